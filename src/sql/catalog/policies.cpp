#include "sql/catalog/policies.h"

#include <fmt/format.h>

namespace tideline::sql {

std::vector<View> conditions_of(const Policy& policy) {
  std::vector<View> all;
  for (const Bytes* stored : {&policy.filter, &policy.check}) {
    if (!stored->empty()) all.push_back(condition_in(*stored));
  }
  return all;
}

std::string find_missing_need(const View& condition, const Catalog& catalog) {
  const auto is_missing = [&](Oid oid) {
    return oid >= kFirstUserOid && find_object_with_oid(catalog, oid) == nullptr && !catalog.name_of(oid);
  };
  if (std::ranges::any_of(types_used_by(condition), is_missing)) return "a type or a function";
  if (std::ranges::any_of(condition.needs(), is_missing)) return "a relation";
  for (const Mention& mention : condition.mentions) {
    if (mention.kind != Mention::Kind::kRelation) continue;
    const std::vector<MentionedColumn> present = columns_of(catalog, mention.oid);
    for (const MentionedColumn& column : mention.columns) {
      if (column.used && std::ranges::count(present, column.number, &MentionedColumn::number) == 0)
        return fmt::format("column {}", column.name);
    }
  }
  return {};
}

}  // namespace tideline::sql
