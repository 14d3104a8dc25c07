#include "sql/plan/sizes.h"

#include <algorithm>
#include <ranges>

#include "sql/exec/inverted_search.h"
#include "sql/exec/subquery.h"
#include "sql/plan/cost.h"
#include "sql/types/array.h"
#include "txn/census.h"

namespace tideline::sql {
namespace {

constexpr double kTolerance = 3;  // A plan stays while its sizes are within this factor.
constexpr double kFewRows = 16;
constexpr Duration kDataCheckInterval = 100ms;
constexpr double kUnknown = -1;
constexpr double kValuesPerList = 10;
constexpr std::size_t kRangesCounted = 16;  // Further ones are taken to be like those.
constexpr double kMostSkips = 500;
constexpr std::size_t kPathsRemembered = 64;

bool is_constant(const ExprPtr& expr) { return expr->kind == ExprKind::kConstant; }

bool same_value(const ExprPtr& left, const ExprPtr& right) {
  return left == right || (left && right && same_expr(*left, *right));
}

bool same_keys(const AccessPath& left, const AccessPath& right) {
  const auto same_part = [](const AccessPath::Part& a, const AccessPath::Part& b) {
    return a.kind == b.kind && same_value(a.value, b.value);
  };
  return left.index == right.index &&
         std::ranges::equal(left.searches, right.searches, same_value, &AccessPath::Search::condition,
                            &AccessPath::Search::condition) &&
         std::ranges::equal(left.parts, right.parts, same_part) &&
         same_value(left.lower.value, right.lower.value) && same_value(left.upper.value, right.upper.value) &&
         same_value(left.pattern, right.pattern);
}

AccessPath first_parts(const AccessPath& path, std::size_t count) {
  return {.table = path.table,
          .index = path.index,
          .parts = {path.parts.begin(), path.parts.begin() + static_cast<std::ptrdiff_t>(count)},
          .most_skips = path.most_skips};
}

}  // namespace

Sizes& Sizes::of(Execution& execution) {
  if (!execution.assumptions) execution.assumptions = std::make_unique<Sizes>(execution);
  return static_cast<Sizes&>(*execution.assumptions);  // NOLINT(*-static-cast-downcast)
}

bool Sizes::is_known(const ExprPtr& expr) {
  const auto needs_row = [](const Expr& node) {
    return node.kind == ExprKind::kColumn || node.kind == ExprKind::kSubquery || calls_routine(node);
  };
  if (expr->volatility == Volatility::kVolatile || any_node(*expr, needs_row)) return false;
  if (execution_.parameters != nullptr || !contains(*expr, ExprKind::kParameter)) return true;
  is_provisional_ = true;
  return false;
}

// An error in a value is for the execution to raise, if it comes so far.
double Sizes::attempt(const std::function<double()>& measure) {
  slots_.start(nullptr);
  try {
    return measure();
  } catch (const SqlError&) {
    execution_.runtime().check_interrupts();
    return kUnknown;
  }
}

double Sizes::assume(std::function<double()> measure, bool each_time, double indifferent_below) {
  execution_.runtime().grow_plan(sizeof(Assumption) + 2 * sizeof(AccessPath));
  const double size = attempt(measure);
  const double floor = std::max(indifferent_below, kFewRows);
  assumptions_.push_back({std::move(measure), size / kTolerance > floor ? size / kTolerance : kUnknown,
                          std::max(size, floor) * kTolerance, each_time});
  return size;
}

bool Sizes::still_hold() {
  if (is_provisional_) return false;
  const Instant at = now();
  const bool checks_data = at - data_checked_at_ >= kDataCheckInterval;
  if (checks_data) data_checked_at_ = at;
  return std::ranges::all_of(assumptions_, [&](const Assumption& assumed) {
    if (!assumed.each_time && !checks_data) return true;
    const double size = attempt(assumed.measure);
    return size >= assumed.least && size <= assumed.most;
  });
}

double Sizes::count(TreeId tree, txn::KeyRange range) const {
  return must(txn::count_entries(execution_.runtime().services.database, tree, range));
}

double Sizes::table_rows(const Table& table) {
  const auto [entry, added] = groups_.try_emplace({table.tree, 0});
  if (added) entry->second = assume([this, &table] { return count(table.tree, {}); }, false, 0);
  return entry->second == kUnknown ? kAssumedTableRows : entry->second;
}

std::optional<std::vector<const Table*>> Sizes::leaves_for_now(const Pruning& pruning) {
  std::optional<std::vector<const Table*>> leaves;
  for (const AccessPath& key : pruning.keys) {
    if (!key.all_values([this](const ExprPtr& value) { return is_known(value); })) return leaves;
  }
  attempt([&] {
    PartitionPruner pruner(slots_, pruning);
    const auto selected = pruner.select();
    leaves.emplace(selected.begin(), selected.end());
    return 0;
  });
  return leaves;
}

const Table* Sizes::large_one_of(std::span<const Table* const> leaves) const {
  constexpr std::size_t kMostCounted = 32;
  const Table* largest = leaves[0];
  double most = 0;
  for (std::size_t i = 0; leaves.size() > 1 && i < leaves.size(); i += 1 + leaves.size() / kMostCounted) {
    const double rows = count(leaves[i]->tree, {});
    if (rows > most) std::tie(largest, most) = std::pair(leaves[i], rows);
  }
  return largest;
}

double Sizes::length_of(const ExprPtr& list, double otherwise) {
  const bool is_call = list->kind == ExprKind::kSetCall;
  if (list->kind == ExprKind::kArray) return static_cast<double>(list->args.size());
  if (is_call && function_name(*list) == "unnest") return length_of(list->args[0], otherwise);
  const bool is_series = function_name(*list) == "generate_series" && list->args.size() == 2 &&
                         (list->type.id == TypeId::kInt4 || list->type.id == TypeId::kInt8);
  if ((is_call && !is_series) || !is_known(list)) return otherwise;
  const auto measure = [this, list, is_call] {
    const Value first = slots_.evaluate(is_call ? *list->args[0] : *list);
    if (first.is_null()) return 0.0;
    if (!is_call) return static_cast<double>(ArrayReader(first).size());
    const auto last = static_cast<double>(slots_.evaluate(*list->args[1]).as_integer());
    return std::max(last - static_cast<double>(first.as_integer()) + 1, 0.0);
  };
  const auto [entry, added] = lengths_.try_emplace(list);
  if (added) {
    const bool fixed = is_call ? std::ranges::all_of(list->args, is_constant) : is_constant(list);
    entry->second = fixed ? attempt(measure) : assume(measure, true, 0);
  }
  return entry->second == kUnknown ? otherwise : entry->second;
}

double Sizes::number(const ExprPtr& value, double otherwise) {
  if (!is_known(value)) return otherwise;
  const auto measure = [this, value] {
    const Value given = slots_.evaluate(*value);
    return given.is_null() ? kUnknown : static_cast<double>(given.as_integer());
  };
  const double found = contains(*value, ExprKind::kParameter) ? assume(measure, true, 0) : attempt(measure);
  return found < 0 ? otherwise : found;
}

ExprPtr Sizes::filled(const ExprPtr& expr) const {
  return rewrite(expr, [this](const ExprPtr& node) {
    return node->kind == ExprKind::kParameter ? make_constant(node->type, execution_.parameters[node->index])
                                              : nullptr;
  });
}

ExprPtr Sizes::with_parameters(const ExprPtr& expr) {
  if (execution_.parameters == nullptr) return expr;
  is_provisional_ = true;
  return filled(expr);
}

bool Sizes::given_parameters(const ExprPtr& expr, std::function<bool(const ExprPtr&)> test) {
  if (execution_.parameters == nullptr) {
    is_provisional_ = true;
    return false;
  }
  std::function<double()> measure = [this, expr, test = std::move(test)] {
    return test(fold_constants(filled(expr), execution_.runtime())) ? 1.0 : 0.0;
  };
  const double outcome = attempt(measure);
  assumptions_.push_back({std::move(measure), outcome, outcome, true});
  return outcome > 0;
}

double Sizes::listed_ranges(const AccessPath& path) {
  double ranges = 1;
  for (const auto& [kind, value] : path.parts) {
    if (kind != AccessPath::Part::kAnyOf) continue;
    ranges *= value->kind == ExprKind::kSubquery ? execution_.subqueries[value->index]->expected_rows
                                                 : length_of(value->args[1], kValuesPerList);
  }
  return ranges;
}

// The median of three, each as likely to be in a group as the group is large.
double Sizes::sample_group(const AccessPath& path, std::size_t parts) const {
  std::vector<double> groups;
  for (const double share : {0.17, 0.51, 0.86}) {
    const auto key = must(txn::sample_key(execution_.runtime().services.database, path.tree(), share));
    if (!key) continue;
    ByteView rest = *key;
    Arena arena;
    bool has_null = false;
    for (std::size_t i = 0; i < parts; ++i) {
      const bool is_null = take_key(path.key_part(i).type, path.key_part(i).order, rest, arena).is_null();
      has_null =
          has_null || (is_null && i < path.parts.size() && path.parts[i].kind != AccessPath::Part::kIsNull);
    }
    if (has_null) continue;  // No equality finds those.
    const Bytes prefix = key->substr(0, key->size() - rest.size());
    groups.push_back(count(path.tree(), {prefix, prefix + kAfterKeyPrefix}));
  }
  std::ranges::sort(groups);
  return groups.empty() ? kUnknown : groups[groups.size() / 2];
}

double Sizes::entries_per_key(const AccessPath& path, std::size_t parts) {
  const auto [entry, added] = groups_.try_emplace({path.tree(), parts});
  if (added) entry->second = assume([this, path, parts] { return sample_group(path, parts); }, false, 0);
  return entry->second == kUnknown ? kValuesPerList : entry->second;
}

PathSize Sizes::measure(const AccessPath& path) {
  if (!path.searches.empty()) return {1, InvertedSearch(slots_, path).estimate()};
  const double most_skips = std::min(path.most_skips, kMostSkips);
  double skips = 0;
  KeyRanges ranges(slots_, path, [&](txn::KeyRange range) -> std::optional<Bytes> {
    if (++skips > most_skips) return std::nullopt;
    return must(txn::first_key(execution_.runtime().services.database, path.tree(), range));
  });
  PathSize size{0, 0};
  for (ranges.open(); size.ranges < kAssumedTableRows && ranges.next(); ++size.ranges) {
    if (size.ranges < kRangesCounted)
      size.entries += path.whole_keys ? 1 : count(path.tree(), {ranges.from(), ranges.until()});
  }
  if (skips > most_skips) return {kUnlimited, 0};
  size.entries *= std::max(size.ranges / kRangesCounted, 1.0);
  return size;
}

PathSize Sizes::known_path_size(const AccessPath& path, double indifferent_below) {
  if (path.parts.empty() && path.searches.empty() && !path.has_bounds() &&
      !(path.index != nullptr && path.index->predicate))
    return {1, table_rows(*path.table)};
  for (const MeasuredPath& known : std::views::reverse(paths_) | std::views::take(kPathsRemembered)) {
    if (same_keys(known.path, path)) return known.size;
  }
  const auto last = std::make_shared<PathSize>(1, kAssumedTableRows);
  const auto total = [this, path, last] {
    *last = measure(path);
    return last->ranges + last->entries;
  };
  (void)assume(total, !path.all_values(is_constant), indifferent_below);
  return paths_.emplace_back(path, *last).size;
}

PathSize Sizes::path_size(const AccessPath& path, double indifferent_below) {
  // Parameters may point to another leaf than the sample each time.
  const auto known = [&](const ExprPtr& value) {
    return !is_discreet_ && !(path.is_sample && contains(*value, ExprKind::kParameter)) && is_known(value);
  };
  const auto skipped = std::ranges::find(path.parts, AccessPath::Part::kEach, &AccessPath::Part::kind);
  if (skipped == path.parts.end() && !path.whole_keys && path.all_values(known))
    return known_path_size(path, indifferent_below);

  if (!path.searches.empty()) return {1, kFewRows};
  PathSize size{listed_ranges(path), 0};
  if (skipped != path.parts.end()) {
    const AccessPath values = first_parts(path, skipped - path.parts.begin() + 1);
    size.ranges *= values.all_values(known) ? known_path_size(values, 0).ranges : kUnlimited;
    if (size.ranges == kUnlimited) return size;
    if (path.all_values(known)) return known_path_size(path, indifferent_below);
  }
  if (path.whole_keys) return {size.ranges, size.ranges};
  if (first_parts(path, path.parts.size()).all_values(known)) {
    size.entries = known_path_size(first_parts(path, path.parts.size()), 0).entries;
  } else {
    size.entries = std::min(size.ranges * entries_per_key(path, path.parts.size()), table_rows(*path.table));
  }
  if (path.has_bounds()) size.entries /= path.pattern || (path.lower.value && path.upper.value) ? 100 : 3;
  return size;
}

}  // namespace tideline::sql
