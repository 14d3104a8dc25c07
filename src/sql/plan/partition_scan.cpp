#include "sql/plan/partition_scan.h"
#include <ranges>
#include "sql/plan/restrictions.h"
#include "sql/plan/sizes.h"

namespace tideline::sql {
namespace {

using Kind = Restriction::Kind;
using Leaves = std::vector<const Table*>;

AccessPath wanted_keys(const Table& partitioned, const Restrictions& restrictions) {
  AccessPath path{&partitioned, &partitioned.partition_key};
  for (const KeyPart& part : partitioned.partition_key.parts) {
    if (const Restriction* equal = restrictions.find(part, Kind::kEqual)) {
      path.parts.push_back({AccessPath::Part::kEqual, equal->value});
    } else if (restrictions.find(part, Kind::kIsNull) != nullptr) {
      path.parts.push_back({AccessPath::Part::kIsNull, nullptr});
    } else if (const Restriction* list =
                   path.has_one_range() ? restrictions.find(part, Kind::kAnyOf) : nullptr) {
      path.parts.push_back({AccessPath::Part::kAnyOf, list->value});
    } else {
      if (const Restriction* lower = restrictions.find(part, Kind::kLower))
        path.lower = {lower->value, lower->inclusive};
      if (const Restriction* upper = restrictions.find(part, Kind::kUpper))
        path.upper = {upper->value, upper->inclusive};
      break;
    }
  }
  return path;
}

class PartitionPlanner {
 public:
  PartitionPlanner(const QueryScope& scope, const Relation& relation, const Conjuncts& conjuncts,
                   const WantedOrder& order, Precision precision)
      : scope_(scope),
        relation_(relation),
        conjuncts_(conjuncts),
        order_(order),
        precision_(precision),
        map_(partition_map(*scope.planning.execution.catalog, relation.table->oid)),
        restrictions_(scope, relation, conjuncts) {}

  PathChoice plan() {
    if (!relation_.without_partitions) {
      find_pruning();
      for (const Leaves& alike : map_.leaves_by_shape) add_sample(alike);
    }
    if (paths_.samples.empty()) {
      paths_.pruning = {};
      add_path(*relation_.table, 1);
    }
    whole_.estimate.rows = std::max(whole_.estimate.rows, 1.0);
    keep_order();
    whole_.partitions = std::make_shared<PartitionPaths>(std::move(paths_));
    return std::move(whole_);
  }

 private:
  [[nodiscard]] Sizes& sizes() const { return Sizes::of(scope_.planning.execution); }

  void find_pruning() {
    paths_.pruning.map = &map_;
    for (const PartitionMap* level : map_.one_for_each_key) {
      const AccessPath& key = paths_.pruning.keys.emplace_back(wanted_keys(*level->table, restrictions_));
      is_fixed_ = is_fixed_ &&
                  key.all_values([](const ExprPtr& value) { return value->kind == ExprKind::kConstant; });
    }
    paths_.expected = sizes().leaves_for_now(paths_.pruning);
    is_fixed_ = is_fixed_ && paths_.expected;
  }

  void add_sample(const Leaves& alike) {
    Leaves expected = paths_.expected.value_or(alike);
    std::erase_if(expected, [&](const Table* leaf) { return leaf->index_shape != alike[0]->index_shape; });
    if (is_fixed_ && expected.empty()) return;
    const Table* sample = alike[0];
    if (precision_ != Precision::kBounds) {
      // Other values may lead to larger leaves than today's.
      Leaves largest{sizes().large_one_of(is_fixed_ ? expected : alike)};
      if (!is_fixed_ && !expected.empty()) largest.push_back(sizes().large_one_of(expected));
      sample = sizes().large_one_of(largest);
    }
    add_path(*sample, std::max(static_cast<double>(expected.size()), 1.0));
  }

  void add_path(const Table& sample, double leaves) {
    const PathChoice& one = paths_.samples.emplace_back(
        choose_path_in(sample, scope_, relation_, conjuncts_, order_, precision_));
    const auto add = [&](double& total, double each) {
      total = paths_.pruning.leaves_one_at_most() ? std::max(total, each) : total + leaves * each;
    };
    add(whole_.estimate.cost, one.estimate.cost);
    add(whole_.estimate.rows, one.estimate.rows);
    add(whole_.estimate.ties, one.estimate.ties);
    whole_.varies = whole_.varies || one.varies;
  }

  void keep_order() {
    std::size_t given = order_.keys.size();
    for (const PathChoice& one : paths_.samples) {
      if (!one.estimate.ordered) given = std::min(given, one.estimate.presorted);
    }
    if (given == 0) return;
    whole_.estimate.ordered = given == order_.keys.size();
    whole_.estimate.presorted = whole_.estimate.ordered ? 0 : given;
    if (paths_.pruning.leaves_one_at_most()) return;
    if (paths_.samples.size() == 1 && bounds_follow(order_.keys[0])) {
      paths_.pruning.backward = order_.keys[0].order.descending;
    } else {
      std::ranges::copy(std::span(order_.keys).first(given), std::back_inserter(paths_.merged_by));
    }
  }

  [[nodiscard]] bool bounds_follow(const SortKey& key) const {
    const std::vector<KeyPart>& parts = map_.table->partition_key.parts;
    return map_.table->partitioning == Partitioning::kRange && parts.size() == 1 &&
           map_.default_member() == nullptr &&
           restrictions_.is_part(without_relabelling(*key.expr), parts[0]) &&
           std::ranges::all_of(map_.members, [](const auto& member) { return member.map == nullptr; });
  }

  const QueryScope& scope_;
  const Relation& relation_;
  const Conjuncts& conjuncts_;
  const WantedOrder& order_;
  Precision precision_;
  const PartitionMap& map_;
  Restrictions restrictions_;
  bool is_fixed_ = true;  // Every execution will read the expected leaves.
  PartitionPaths paths_;
  PathChoice whole_{.estimate = {.rows = 0}};
};

}  // namespace

PathChoice choose_partition_paths(const QueryScope& scope, const Relation& relation,
                                  const Conjuncts& conjuncts, const WantedOrder& order, Precision precision) {
  return PartitionPlanner(scope, relation, conjuncts, order, precision).plan();
}

std::string describe_leaves(const PartitionPaths& paths) {
  constexpr std::size_t kMostNames = 8;
  if (paths.pruning.map == nullptr) return "none";
  if (!paths.expected) return "chosen while running";
  std::string names;
  for (const Table* leaf : *paths.expected | std::views::take(kMostNames))
    names += (names.empty() ? "" : ", ") + leaf->name;
  if (paths.expected->size() > kMostNames)
    names += fmt::format(" and {} more", paths.expected->size() - kMostNames);
  return names.empty() ? "none" : names;
}

}  // namespace tideline::sql
