#include "sql/session/table_from_query.h"
#include "sql/ddl/table_editor.h"
#include "sql/exec/table_writer.h"

namespace tideline::sql {

std::uint64_t fill_table(Runtime& runtime, Oid oid, Portal& rows) {
  const EventQueue::InUse in_use(runtime.events, {{oid}});
  Execution execution(runtime);
  execution.snapshot = runtime.take_snapshot();
  execution.catalog = runtime.shared_catalog();
  TableWriter writer(execution, *execution.catalog->tables.at(oid), Trigger::kInsert);
  writer.take_null_in_domains();
  const auto flush = [&] {
    writer.flush([&](std::size_t, const txn::BatchWrite& write) { writer.insert_deferred(write); });
  };

  const bool defers = writer.can_defer_inserts();
  std::uint64_t count = 0;
  for (rows.resume(); const Value* row = rows.next(); ++count) {
    defers ? writer.defer_insert(row) : writer.insert(row);
    if (writer.wants_flush()) flush();
  }
  flush();
  writer.finish_deferred();
  return count;
}

TableFromQuery::TableFromQuery(const Node& statement) : into_(*into_clause_of(statement)), query_(statement) {
  if (NODE_IS(statement, SELECT_STMT)) {
    for (PgQuery__SelectStmt** link = &query_.select_stmt; *link != nullptr; link = &(*link)->larg)
      *link = &copies_.emplace_back(**link);
    copies_.back().into_clause = nullptr;
    return;
  }
  const PgQuery__CreateTableAsStmt& create = *statement.create_table_as_stmt;
  if (!NODE_IS(*create.query, SELECT_STMT) || !is_plannable(*create.query))
    throw unsupported("CREATE TABLE AS with anything but a query");
  refuse_other_fields(into_.base, {"rel", "col_names", "options", "on_commit", "skip_data"});
  check_storage_options(NODES(into_, options), true);
  if_not_exists_ = create.if_not_exists != 0;
  query_ = *create.query;
}

bool TableFromQuery::is_wanted(Runtime& runtime) const {
  bool wanted = true;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    wanted = change.may_create({runtime, *into_.rel}, if_not_exists_).has_value();
  });
  return wanted;
}

Oid TableFromQuery::create(Runtime& runtime, std::span<const OutputColumn> columns) const {
  const std::vector<std::string> names = strings_of(NODES(into_, col_names));
  if (names.size() > columns.size())
    throw SqlError(sqlstate::kSyntaxError, "too many column names were specified");
  Oid oid = 0;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    TableEditor editor(change, new_table(change, *into_.rel, into_.on_commit, false).value_or(Table()));
    for (std::size_t i = 0; i < columns.size(); ++i)
      editor.add_plain_column(i < names.size() ? names[i] : columns[i].name,
                              {columns[i].type, columns[i].domain});
    editor.save();
    oid = editor.table().oid;
  });
  return oid;
}

// The query begins first, since the new table's name may hide one that it reads.
std::string TableFromQuery::run(Runtime& runtime, const Portal& portal) const {
  std::string tag = "CREATE TABLE AS";
  runtime.prepare_to_write(tag);
  if (!is_wanted(runtime)) return tag;

  Portal rows(runtime);
  rows.prepared = std::make_shared<Prepared>(portal.prepared->script, query());
  rows.prepared->parameters = portal.prepared->parameters;
  rows.parameters = portal.parameters;
  if (into_.skip_data != 0) {
    rows.bind(Portal::Start::kLater);
    create(runtime, rows.plan().statement.query->columns);
    return tag;
  }
  rows.start();
  return fmt::format("SELECT {}",
                     fill_table(runtime, create(runtime, rows.plan().statement.query->columns), rows));
}

}  // namespace tideline::sql
