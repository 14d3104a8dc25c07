#include "sql/plan/grouping_sets.h"

#include <algorithm>

#include "sql/error.h"

namespace tideline::sql {
namespace {

using Sets = std::vector<GroupingSet>;
using BindKey = std::function<std::size_t(const Node&)>;

constexpr std::size_t kMaxCubeItems = 12;
constexpr std::size_t kMaxSets = std::size_t{1} << kMaxCubeItems;
constexpr std::size_t kMaxKeysOfAllSets = 32 * kMaxSets;

class SetList {
 public:
  void add(GroupingSet set) {
    keys_ += set.size();
    if (sets.size() == kMaxSets || keys_ > kMaxKeysOfAllSets)
      throw SqlError(sqlstate::kStatementTooComplex, "too many grouping sets present (maximum {})", kMaxSets);
    sets.push_back(std::move(set));
  }

  Sets sets;

 private:
  std::size_t keys_ = 0;
};

Sets product(Sets left, const Sets& right) {
  SetList all;
  for (GroupingSet& one : left) {
    for (const GroupingSet& other : right) {
      GroupingSet both = &other == &right.back() ? std::exchange(one, {}) : one;
      both.insert(other.begin(), other.end());
      all.add(std::move(both));
    }
  }
  return std::move(all.sets);
}

Sets sets_of(const Node& item, const BindKey& bind_key);

Sets product_of(NodeList items, const BindKey& bind_key) {
  Sets all(1);
  for (const Node* item : items) all = product(std::move(all), sets_of(*item, bind_key));
  return all;
}

Sets cube_of(NodeList items, const BindKey& bind_key) {
  if (items.size() > kMaxCubeItems)
    throw SqlError(sqlstate::kTooManyColumns, "CUBE is limited to {} elements", kMaxCubeItems);
  Sets all(1);
  for (const Node* item : items) all = product(std::move(all), {sets_of(*item, bind_key)[0], {}});
  return all;
}

Sets sets_of(const Node& item, const BindKey& bind_key) {
  // Here (a, b) is no row, but the two keys.
  if (NODE_IS(item, ROW_EXPR) && item.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST)
    return product_of(NODES(*item.row_expr, args), bind_key);
  if (!NODE_IS(item, GROUPING_SET)) return {GroupingSet{bind_key(item)}};
  const NodeList items = NODES(*item.grouping_set, content);
  if (item.grouping_set->kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE)
    return cube_of(items, bind_key);
  SetList all;
  if (item.grouping_set->kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) {
    for (const Node* part : items) {
      for (GroupingSet& set : sets_of(*part, bind_key)) all.add(std::move(set));
    }
  } else {  // () is a ROLLUP of nothing.
    all.add({});
    for (const Node* part : items) all.add(product({all.sets.back()}, sets_of(*part, bind_key))[0]);
  }
  return std::move(all.sets);
}

}  // namespace

Sets bind_grouping_sets(const PgQuery__SelectStmt& select, const BindKey& bind_key) {
  if (select.n_group_clause == 0) return {};
  Sets all = product_of(NODES(select, group_clause), bind_key);
  if (select.group_distinct != 0) {
    std::ranges::sort(all);
    all.erase(std::ranges::unique(all).begin(), all.end());
  }
  return all.size() == 1 && !all[0].empty() ? Sets() : all;
}

}  // namespace tideline::sql
