// Binds a FROM list, and flattens its joins as far as their order is free.
#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

// Relations that are inner-joined under `conditions`, and the optional sides of outer joins.
struct JoinGroup {
  struct Item {
    Relation* relation = nullptr;
    std::shared_ptr<JoinGroup> optional_side;  // Its conditions include the join's ON.
    RelationSet relations = 0;
    RelationSet after = 0;                   // These must be joined first.
    std::vector<ExprPtr> inner_expressions;  // All that a full join evaluates.
  };

  void add(Relation& relation) {
    items.push_back({&relation, nullptr, relation.bit, relation.needs.relations});
  }
  [[nodiscard]] RelationSet relations() const;
  void for_each_condition(const std::function<void(const ExprPtr&)>& visit) const;

  std::vector<Item> items;
  std::vector<ExprPtr> conditions;
  std::vector<ExprPtr> hints;  // See Conjunct.
};

// Adds to `group`, and to the scope's names.
void bind_from(QueryScope& scope, NodeList from, JoinGroup& group);

}  // namespace tideline::sql
