#include "sql/plan/system_columns.h"

#include "base/checksum.h"
#include "sql/expr/function.h"
#include "sql/types/tid.h"

namespace tideline::sql {
namespace {

// Its first `index` arguments are the key.
Value identify_row(const Call& call) {
  if (call[0].is_null()) return {};
  Bytes key;
  Bytes packed;
  std::uint32_t checksum = 0;
  for (std::size_t i = 0; i < call.args.size(); ++i, packed.clear()) {
    if (i < call.expr.index) append_key(call.type_of(i), call[i], {}, key);
    pack_value(call[i], packed);
    checksum = crc32c(packed, checksum);
  }
  return call.keep(key.append(bytes_of(checksum)));
}

// Gives `describe` the row with this table's oid and this key. Volatile, since it takes a snapshot of its
// own.
Value with_row(const Call& call, const auto& describe) {
  Runtime& runtime = call.environment().session();
  const Table* const table = runtime.catalog().find_table(call.oid(0));
  const Index* const primary = table != nullptr ? table->primary_key() : nullptr;
  if (primary == nullptr || primary->parts.size() != call.args.size() - 1) return {};
  Bytes key;
  for (std::size_t at = 1; const KeyPart& part : primary->parts)
    append_key(part.type, call[at++], part.order, key);
  txn::Row row;
  const txn::Snapshot snapshot = must(runtime.transaction.snapshot());
  if (!must(runtime.transaction.get(snapshot, table->tree, key, row, txn::Fetch::kKeys))) return {};
  runtime.transaction.note_version_read(snapshot, table->tree, key);
  return describe(runtime, snapshot, table->tree, row);
}

// `LIFE:WRITE`, and `:first` if that write found no trace of the key. In the past, `:moved` follows if the
// row was later given another key.
Value describe_version(const Call& call) {
  return with_row(call, [&](Runtime& runtime, const txn::Snapshot& snapshot, TreeId tree,
                            const txn::Row& row) {
    const txn::RowHeader& header = row.header;
    const bool moved =
        runtime.mode.in_past() && must(runtime.transaction.was_moved_since(snapshot, tree, row));
    return call.keep(fmt::format("{}:{}.{}.{}{}{}", header.life, std::to_underlying(header.writer),
                                 PageNumber{header.undo.page}, int{header.undo.offset},
                                 header.has(txn::RowHeader::kFirst) ? ":first" : "", moved ? ":moved" : ""));
  });
}

Value count_later_updates(const Call& call) {
  return with_row(call, [](Runtime& runtime, const txn::Snapshot& snapshot, TreeId tree,
                           const txn::Row& row) {
    if (!runtime.mode.in_past()) return Value();
    const std::optional<std::uint64_t> updates = must(runtime.transaction.updates_since(snapshot, tree, row));
    return updates ? Value::integer(static_cast<std::int64_t>(*updates)) : Value();
  });
}

// For `tideline salvage`, which must tell what has become of a row. Null for any other name.
const Function* function_of_row(std::string_view column) {
  static const Function version{.name = "TIDELINE_VERSION",
                                .result = TypeId::kText,
                                .body = describe_version,
                                .volatility = Volatility::kVolatile};
  static const Function later_updates{.name = "TIDELINE_LATER_UPDATES",
                                      .result = TypeId::kInt8,
                                      .body = count_later_updates,
                                      .volatility = Volatility::kVolatile};
  if (column == "tideline_version") return &version;
  return column == "tideline_later_updates" ? &later_updates : nullptr;
}

ExprPtr call_with_key(const Function& function, const Relation& relation,
                      const std::function<ExprPtr(std::size_t)>& reference) {
  Expr call{.kind = ExprKind::kCall, .type = function.result, .function = &function};
  call.args.push_back(relation.has_tableoid()
                          ? reference(relation.visible_columns())
                          : make_constant(TypeId::kOid, Value::integer(relation.table->oid)));
  for (const KeyPart& part : relation.table->primary_key()->parts)
    call.args.push_back(reference(part.column));
  return finish(std::move(call));
}

}  // namespace

ExprPtr system_column(const QueryScope& scope, Relation& relation, std::string_view name, bool is_outer,
                      const std::function<ExprPtr(std::size_t column)>& reference) {
  static const Function function{.name = "CTID", .result = kTid, .body = identify_row, .strict = false};
  if (name == "xmax" && relation.xmax && !is_outer) return make_column(TypeId::kOid, *relation.xmax);
  if (relation.table == nullptr) return nullptr;
  const Index* key = relation.table->primary_key();
  const Function* const of_row = function_of_row(name);
  if (of_row != nullptr && key != nullptr && scope.planning.view_recorder == nullptr)
    return call_with_key(*of_row, relation, reference);
  if (name != "ctid") return nullptr;
  if ((key == nullptr && relation.xmax) || scope.planning.view_recorder != nullptr)
    throw unsupported("ctid in a view, or of a new row without a primary key,");
  Expr call{.kind = ExprKind::kCall, .type = kTid, .function = &function};
  if (key != nullptr) {
    for (const KeyPart& part : key->parts) call.args.push_back(reference(part.column));
  } else {
    scope.make_target(relation);
    for (std::size_t hidden = relation.visible_columns(); hidden < relation.columns.size(); ++hidden)
      call.args.push_back(reference(hidden));
  }
  call.index = static_cast<std::uint32_t>(call.args.size());
  for (std::size_t column = 0; column < relation.table->columns.size(); ++column)
    call.args.push_back(reference(column));
  return finish(std::move(call));
}

}  // namespace tideline::sql
