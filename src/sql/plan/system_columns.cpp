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

}  // namespace

ExprPtr system_column(const QueryScope& scope, Relation& relation, std::string_view name, bool is_outer,
                      const std::function<ExprPtr(std::size_t column)>& reference) {
  static const Function function{.name = "CTID", .result = kTid, .body = identify_row, .strict = false};
  if (name == "xmax" && relation.xmax && !is_outer) return make_column(TypeId::kOid, *relation.xmax);
  if (name != "ctid" || relation.table == nullptr) return nullptr;
  const Index* key = relation.table->primary_key();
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
