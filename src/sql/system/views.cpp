#include "sql/system/views.h"

#include <array>

namespace tideline::sql {

std::span<const SystemView> system_views() {
  static const std::array<SystemView, 1> views{
      {{1259,
        "pg_class",
        {{"oid", TypeId::kOid}, {"relname", TypeId::kName}, {"relkind", TypeId::kChar}},
        [](const Catalog& catalog, Environment&, const SystemView::Emit& emit) {
          for (const auto& [name, relation] : catalog.names) {
            emit(std::array{Value::integer(relation.oid), Value::bytes(name),
                            Value::integer(static_cast<char>(relation.kind))});
          }
        }}}};
  return views;
}

}  // namespace tideline::sql
