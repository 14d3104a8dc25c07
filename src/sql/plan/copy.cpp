// COPY, as operators between the client and a table or a query.
#include "sql/copy/format.h"
#include "sql/exec/insert.h"
#include "sql/plan/joins.h"
#include "sql/plan/row_security.h"

namespace tideline::sql {
namespace {

struct CopySpec {
  NodeList options;  // The statement's syntax tree outlives its plan.
  std::vector<CopyColumn> columns;

  [[nodiscard]] WireFormat format() const {
    return copy_is_binary(options) ? WireFormat::kBinary : WireFormat::kText;
  }
};

class CopyInput final : public Operator, public RowOrigin {
 public:
  CopyInput(Slots& slots, Slot first, std::string table, CopySpec spec)
      : Operator(slots), first_(first), table_(std::move(table)), spec_(std::move(spec)) {}

  void open() override {
    reader_ = make_copy_reader(spec_.options, table_, spec_.columns, runtime(), [this] { return receive(); });
    must(runtime().client.copy_in_start(spec_.format(), spec_.columns.size()));
  }
  bool next() override {
    tick();
    arena_.reset();
    row_bytes_ = 0;
    return reader_->next({slots().from(first_), spec_.columns.size()}, arena_);
  }
  void close() noexcept override { reader_.reset(); }

  [[nodiscard]] std::uint64_t line() const override { return reader_->line(); }
  [[nodiscard]] std::string describe(std::uint64_t line) const override { return copy_context(table_, line); }

 private:
  std::optional<ByteView> receive() {
    Result<std::optional<ByteView>> data = runtime().client.copy_in_read();
    runtime().check_interrupts();
    if (!data && data.error().code == ErrorCode::kInvalid) {
      throw SqlError(sqlstate::kProtocolViolation, "{}", data.error().message);
    }
    if (!data && data.error().code == ErrorCode::kCancelled) {
      throw SqlError(sqlstate::kQueryCanceled, "COPY from stdin failed: {}", data.error().message);
    }
    const std::optional<ByteView> piece = must(std::move(data));
    // The reader keeps a row's pieces in a buffer that doubles.
    row_bytes_ += piece.value_or("").size();
    execution().charge_buffer(charged_, 2 * row_bytes_);
    return piece;
  }

  Slot first_;
  std::string table_;
  CopySpec spec_;
  std::unique_ptr<CopyReader> reader_;
  std::size_t row_bytes_ = 0;
  std::size_t charged_ = 0;
  Arena arena_{memory()};
};

class CopyOutput final : public Operator {
 public:
  CopyOutput(Slots& slots, QueryPtr query, CopySpec spec)
      : Operator(slots), query_(std::move(query)), spec_(std::move(spec)) {}

  void open() override { query_->open(nullptr); }
  bool next() override {
    Client& client = runtime().client;
    const std::unique_ptr<CopyWriter> writer = make_copy_writer(spec_.options, spec_.columns, runtime());
    Bytes data;
    const auto send = [&] {
      if (!data.empty()) must(client.copy_out_data(data));
      data.clear();
    };
    must(client.copy_out_start(spec_.format(), spec_.columns.size()));
    writer->header(data);
    // Drivers expect the binary header in one message with the first row.
    if (spec_.format() == WireFormat::kText) send();
    std::uint64_t rows = 0;
    for (; query_->next(); ++rows) {
      std::size_t row_bytes = 0;
      for (const Value value : query_->row()) row_bytes += value.is_large() ? value.as_bytes().size() : 0;
      execution().charge_buffer(charged_, 2 * row_bytes);
      writer->row(query_->row(), data);
      send();
    }
    writer->trailer(data);
    send();
    must(client.copy_out_done());
    execution().rows_written = rows;
    return false;
  }
  void close() noexcept override { query_->close(); }

 private:
  QueryPtr query_;
  std::size_t charged_ = 0;
  CopySpec spec_;
};

std::vector<std::uint16_t> copied_columns(const Table& table, const PgQuery__CopyStmt& copy) {
  std::vector<std::uint16_t> columns = find_columns(table, strings_of(NODES(copy, attlist)));
  if (std::erase_if(columns, [&](std::uint16_t column) { return table.columns[column].generated; }) > 0 &&
      copy.n_attlist > 0)
    throw SqlError(sqlstate::kInvalidColumnReference, "generated columns cannot be used in COPY");
  return columns;
}

PlannedStatement plan_copy_in(Planning planning, const PgQuery__CopyStmt& copy) {
  const Table& table = find_table(planning.execution.runtime(), *planning.execution.catalog, *copy.relation);
  planning.execution.write_action = "COPY FROM";
  planning.use(table, txn::LockMode::kWrite, privilege::kInsert);
  for (const std::uint16_t column : copied_columns(table, copy))
    planning.require_on_column(table, privilege::kInsert, column);
  if (is_policed(planning, table))
    throw unsupported_anywhere("COPY FROM with row-level security")
        .with_hint("Use INSERT statements instead.");
  auto query = std::make_unique<Query>(planning.execution);
  Slots& slots = query->slots;
  const Slot row = slots.add(table.columns.size() + 1);  // And TableSlots::leaf_slot().
  InsertPlan insert{&table, row, row, {}, {}};
  for (const Column& column : table.columns) insert.values.push_back(default_of(column));

  CopySpec spec{NODES(copy, options), {}};
  const auto first = static_cast<Slot>(slots.size());
  for (const std::uint16_t index : copied_columns(table, copy)) {
    const Column& column = table.columns[index];
    insert.values[index] = make_column(column.type, slots.add());
    spec.columns.push_back({column.name, column.type});
  }
  auto input = std::make_unique<CopyInput>(slots, first, table.name, std::move(spec));
  insert.origin = input.get();
  query->root = make_insert(slots, std::move(input), std::move(insert));
  return {std::move(query), "COPY", false, true};
}

QueryPtr plan_copied_rows(Planning planning, const PgQuery__CopyStmt& copy) {
  if (copy.query != nullptr) {
    PlannedStatement planned = plan_statement(planning, *copy.query);
    if (!planned.returns_rows)
      throw SqlError(sqlstate::kFeatureNotSupported, "COPY query must have a RETURNING clause");
    return std::move(planned.query);
  }
  const Table& table =
      find_stored_rows(planning.execution.runtime(), *planning.execution.catalog, *copy.relation);
  if (table.is_partitioned()) {
    throw SqlError(sqlstate::kWrongObjectType, "cannot copy from partitioned table \"{}\"", table.name)
        .with_hint("Try the COPY (SELECT ...) TO variant.");
  }
  planning.use(table, txn::LockMode::kRead, privilege::kSelect);
  QueryScope scope(planning, nullptr);
  Relation& relation = scope.add_table(table, table.name);
  scope.limit_to_readable(relation, table);
  add_guards(scope, relation, Policy::Command::kSelect);
  for (const std::uint16_t column : copied_columns(table, copy)) {
    scope.query->outputs.push_back(scope.reference({&relation, column, {}}));
    scope.query->columns.push_back(relation.columns[column]);
  }
  JoinGroup from;
  from.add(relation);
  scope.query->root = plan_joins(scope, from).root;
  return std::move(scope.query);
}

}  // namespace

PlannedStatement plan_copy(Planning planning, const PgQuery__CopyStmt& copy) {
  if (copy.is_program == 0 && *copy.filename != '\0') {
    throw unsupported("COPY with a file on the server")
        .with_hint("Use psql's \\copy, or COPY with STDIN or STDOUT.");
  }
  refuse_other_fields(copy.base, {"relation", "query", "attlist", "is_from", "filename", "options"});
  if (copy.is_from != 0) return plan_copy_in(planning, copy);

  QueryPtr rows = plan_copied_rows(planning, copy);
  CopySpec spec{NODES(copy, options), {}};
  for (const OutputColumn& column : rows->columns) spec.columns.push_back({column.name, column.type});
  auto query = std::make_unique<Query>(planning.execution);
  query->root = std::make_unique<CopyOutput>(query->slots, std::move(rows), std::move(spec));
  return {std::move(query), "COPY", false, true};
}

}  // namespace tideline::sql
