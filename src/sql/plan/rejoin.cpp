#include "sql/plan/rejoin.h"

#include <algorithm>

#include "sql/plan/effects.h"
#include "sql/plan/row_security.h"

namespace tideline::sql {
namespace {

bool has_only_formulas(const JoinGroup& group) {
  return std::ranges::all_of(group.items, [](const JoinGroup::Item& item) {
    return item.relation != nullptr ? item.relation->formula.has_value()
                                    : has_only_formulas(*item.optional_side);
  });
}

Formula used_part(Formula formula, const std::vector<bool>& used) {
  for (std::size_t i = 0; i < formula.outputs.size(); ++i) {
    if (!used[i]) formula.outputs[i] = nullptr;
  }
  return formula;
}

// Only their rows can have changed.
RelationSet locked_in(const JoinGroup& group) {
  RelationSet locked = 0;
  for (const JoinGroup::Item& item : group.items) {
    if (item.relation != nullptr && item.relation->key) locked |= item.relation->bit;
  }
  return locked;
}

// Beside a table that had no match, a formula must not be computed: that would give half a match.
Rejoin plan_group(const QueryScope& scope, const JoinGroup& group, bool computes) {
  Rejoin rejoin{.condition = guarded_filter(scope, locked_in(group), group.conditions)};
  for (const JoinGroup::Item& item : group.items) {
    if (const Relation* relation = item.relation; relation == nullptr) {
      Rejoin side =
          plan_group(scope, *item.optional_side, computes && has_only_formulas(*item.optional_side));
      rejoin.steps.push_back({.optional_side = std::make_shared<Rejoin>(std::move(side)),
                              .slots = scope.used_slots(item.relations)});
    } else if (relation->formula && computes) {
      rejoin.steps.push_back(
          {.formula = used_part(*relation->formula, relation->used), .first = relation->first});
    } else if (!relation->lateral_inputs.empty()) {
      rejoin.steps.push_back({.slots = relation->lateral_inputs});
    }
  }
  return rejoin;
}

}  // namespace

Rejoin plan_rejoin(const QueryScope& scope, const JoinGroup& from) { return plan_group(scope, from, true); }

}  // namespace tideline::sql
