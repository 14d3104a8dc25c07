#include "sql/plan/access_path.h"

#include <algorithm>

#include "sql/expr/settings_read.h"
#include "sql/plan/effects.h"
#include "sql/plan/implication.h"
#include "sql/plan/partition_scan.h"
#include "sql/plan/restrictions.h"
#include "sql/plan/row_security.h"
#include "sql/plan/sizes.h"
#include "sql/routine/session_reliance.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxArms = 1024;
// A plan must stay good while a small table grows, so scanning one is never taken to be cheaper than this.
constexpr double kLeastScanCost = 1000;
// Below this, weighing another path would cost as much as it could save.
constexpr double kGoodEnoughCost = 100;
constexpr double kCostOfCountingSkip = 200;  // Several times what it costs, since it may be in vain.
constexpr double kCostOfForbiddenScan = 1e10;
constexpr double kRowsPerValue = 100;

using Kind = Restriction::Kind;
using Part = AccessPath::Part;

bool is_restricted(const AccessPath& path) {
  return !path.parts.empty() || !path.searches.empty() || path.has_bounds() ||
         (path.index != nullptr && path.index->predicate);
}

// Without a look at the data: to tell which paths to weigh first.
PathSize guess_size(const AccessPath& path) {
  constexpr double kValuesPerList = 10;
  PathSize size{1, kAssumedTableRows};
  for (std::size_t i = 0; i < path.parts.size(); ++i) {
    // A flag or a NULL picks out far more rows than a value does.
    const bool vague = path.key_part(i).type == TypeId::kBool || path.parts[i].kind == Part::kIsNull;
    size.entries = vague ? size.entries / 5 : std::clamp(size.entries / 4, 2.0, kRowsPerValue);
    if (!path.parts[i].is_single()) size.ranges *= kValuesPerList;
  }
  if (path.has_bounds()) size.entries /= path.pattern || (path.lower.value && path.upper.value) ? 100 : 4;
  if (path.index != nullptr && path.index->predicate) size.entries /= 10;
  size.entries = size.ranges * (path.whole_keys ? 1 : std::max(size.entries, 1.5));
  return size;
}

void set_size(PathChoice& choice, PathSize size) {
  const AccessPath& path = choice.path;
  double cost =
      size.ranges * kSeekCost + size.entries * (path.is_secondary() && !path.index_only ? kRowFetchCost : 1);
  if (!is_restricted(path)) cost = std::max(cost, kLeastScanCost);
  choice.estimate.cost = cost;
  choice.estimate.rows = filtered_rows(size.entries, choice.rest);
}

class PathFinder {
 public:
  PathFinder(const Table& table, const QueryScope& scope, const Relation& relation,
             const Conjuncts& conjuncts, const WantedOrder& order, Precision precision)
      : scope_(scope),
        relation_(relation),
        table_(table),
        conjuncts_(conjuncts),
        order_(order),
        precision_(precision),
        restrictions_(scope, relation, conjuncts) {}

  PathChoice best() {
    if (add_paths(table_.primary_key())) return std::move(paths_.back());
    if (!scope_.planning.execution.runtime().mode.built_index) {
      for (const Index& index : table_.secondary_indexes()) {
        if (index.is_valid() && means_the_same_here(index) && covers_rows(index) && add_paths(&index))
          return std::move(paths_.back());
      }
    }
    std::ranges::stable_sort(paths_, {},
                             [this](const PathChoice& choice) { return order_.cost_of(choice.estimate); });
    if (precision_ == Precision::kBounds) {
      weigh_bounds();
    } else if (precision_ == Precision::kChoice && is_obvious(paths_[0])) {
      return std::move(paths_[0]);
    } else {
      weigh_paths();
    }
    if (!is_arm_) weigh_arms();
    if (precision_ != Precision::kBounds && cost_of(cheapest()) > kLeastScanCost) weigh_skipping();
    PathChoice& chosen = cheapest();
    chosen.estimate.rows = rows_;
    return std::move(chosen);
  }

 private:
  [[nodiscard]] Sizes& sizes() const { return Sizes::of(scope_.planning.execution); }

  [[nodiscard]] double cost_of(const PathChoice& choice) const {
    Estimate estimate = choice.estimate;
    estimate.rows = rows_;
    return order_.cost_of(estimate);
  }
  PathChoice& cheapest() {
    return *std::ranges::min_element(weighed_, {},
                                     [this](const PathChoice& choice) { return cost_of(choice); });
  }
  void add_weighed(PathChoice choice) {
    if (scope_.planning.execution.runtime().settings.effects().avoids_whole_tables && choice.arms.empty() &&
        !choice.path.is_secondary() && !is_restricted(choice.path)) {
      choice.estimate.cost += kCostOfForbiddenScan;
    }
    // All paths give the same rows, and the one that reads fewest knows best how many those are.
    if (choice.estimate.cost < kUnlimited) rows_ = std::min(rows_, choice.estimate.rows);
    weighed_.push_back(std::move(choice));
  }

  // Whether no other could be much better, whatever the data.
  [[nodiscard]] bool is_obvious(const PathChoice& choice) const {
    const bool in_order = order_.keys.empty() || choice.estimate.ordered;
    const bool direct = !choice.path.is_secondary() || choice.path.index_only;
    if (choice.rest.empty() && in_order && (direct || order_.limit < kUnlimited) &&
        choice.path.has_one_range())
      return true;
    const auto is_or = [](const Conjunct* conjunct) { return conjunct->expr->kind == ExprKind::kOr; };
    return paths_.size() == 1 && skipping_.empty() && std::ranges::none_of(conjuncts_, is_or);
  }

  void weigh_bounds() {
    for (PathChoice& choice : paths_) {
      const double ranges = choice.path.whole_keys ? sizes().listed_ranges(choice.path) : 1;
      set_size(choice, {ranges, choice.path.whole_keys ? ranges : kAssumedTableRows});
      // Only a scan whose every row counts is sure to stop early.
      if (!choice.rest.empty() && !choice.path.whole_keys) choice.estimate.ordered = false;
      choice.estimate.presorted = 0;
      add_weighed(std::move(choice));
    }
  }

  void weigh_paths() {
    const auto restricted = [](const PathChoice& choice) { return is_restricted(choice.path); };
    // If its only rival reads the whole table, the size of a path matters only once it is large.
    const bool unrivalled = precision_ == Precision::kChoice && paths_.size() == 2 && restricted(paths_[0]) &&
                            !restricted(paths_[1]) && !paths_[1].estimate.ordered;
    for (PathChoice& choice : paths_) {
      const bool whole_table =
          !restricted(choice) && !choice.estimate.ordered && choice.estimate.presorted == 0;
      if (!weighed_.empty() && cost_of(cheapest()) <= (whole_table ? kLeastScanCost : kGoodEnoughCost))
        continue;
      set_size(choice, sizes().path_size(choice.path,
                                         unrivalled ? sizes().table_rows(table_) / (4 * kRowFetchCost) : 0));
      if (choice.estimate.presorted > 0)
        choice.estimate.ties = sizes().entries_per_key(choice.path, choice.tied_parts);
      add_weighed(std::move(choice));
    }
  }

  void weigh_skipping() {
    for (PathChoice& choice : skipping_) {
      choice.path.most_skips = cost_of(cheapest()) / kCostOfCountingSkip;
      set_size(choice, sizes().path_size(choice.path));
      add_weighed(std::move(choice));
    }
  }

  void weigh_arms() {
    for (const Conjunct* conjunct : conjuncts_) {
      const Expr& term = *conjunct->expr;
      if (term.kind != ExprKind::kOr || term.args.size() > kMaxArms ||
          term.volatility == Volatility::kVolatile)
        continue;
      if (cost_of(cheapest()) <= kGoodEnoughCost) return;
      if (std::optional<PathChoice> arms = path_for_arms(*conjunct)) add_weighed(*std::move(arms));
    }
  }

  // One scan for each arm of the OR. Each leaves out the rows that an earlier arm has given.
  std::optional<PathChoice> path_for_arms(const Conjunct& choice) {
    Conjuncts others = conjuncts_;
    std::erase(others, &choice);
    const double to_beat = cheapest().estimate.cost;
    const WantedOrder any_order;
    PathChoice all{.estimate = {.rows = 0}};
    std::vector<ExprPtr> earlier_are_false;
    for (const ExprPtr& arm : choice.expr->args) {
      scope_.planning.execution.runtime().grow_plan(sizeof(TableScan) +
                                                    earlier_are_false.size() * sizeof(ExprPtr));
      std::vector<ExprPtr> terms;
      split_and(arm, terms);
      std::deque<Conjunct> own;
      Conjuncts conjuncts = others;
      for (const ExprPtr& term : terms)
        conjuncts.push_back(&own.emplace_back(Conjunct{term, scope_.references(*term)}));
      PathFinder finder(table_, scope_, relation_, conjuncts, any_order,
                        precision_ == Precision::kBounds ? precision_ : Precision::kRows);
      finder.is_arm_ = true;
      PathChoice one = finder.best();
      all.estimate.cost += one.estimate.cost;
      all.estimate.rows += one.estimate.rows;
      if (all.estimate.cost >= to_beat) return std::nullopt;

      std::vector<ExprPtr> filter = earlier_are_false;
      std::erase_if(one.rest, std::mem_fn(&Conjunct::is_guard));
      split_and(all_of(one.rest), filter);
      all.arms.emplace_back(std::move(one.path), guarded_filter(scope_, relation_.bit, std::move(filter)));
      all.varies = all.varies || one.varies;
      earlier_are_false.push_back(finish({.kind = ExprKind::kBooleanTest,
                                          .index = static_cast<std::uint32_t>(BooleanTest::kNotTrue),
                                          .type = TypeId::kBool,
                                          .args = {arm}}));
    }
    return all;
  }

  // Its entries were made under the default settings, and perhaps by an earlier release.
  [[nodiscard]] bool means_the_same_here(const Index& index) const {
    Runtime& runtime = scope_.planning.execution.runtime();
    if (index.doubt > IndexDoubt::kSlight || runtime.has_newer_index(table_)) return false;
    if (!index.reads_settings && !table_.calls_routines) return true;
    return !index.any_expression([&](const Expr& expr) {
      return departs_from_defaults(expr, runtime) || calls_follow_session(runtime, expr);
    });
  }

  [[nodiscard]] bool covers_rows(const Index& index) const {
    if (!index.predicate) return true;
    const ExprPtr predicate = scope_.as_in_query(index.predicate, relation_.first);
    std::vector<ExprPtr> terms;
    for (const Conjunct* conjunct : conjuncts_) terms.push_back(conjunct->expr);
    if (implies(terms, predicate)) return true;
    if (precision_ == Precision::kBounds) return false;

    SlotList wanted;
    scope_.collect_slots(*predicate, wanted);
    const auto is_wanted = [&](const Expr& node) {
      return node.kind == ExprKind::kColumn && node.levels_up == 0 &&
             std::ranges::count(wanted, node.index) > 0;
    };
    std::erase_if(terms, [&](const ExprPtr& term) { return !any_node(*term, is_wanted); });
    const ExprPtr relevant = make_and(std::move(terms));
    return contains(*relevant, ExprKind::kParameter) &&
           sizes().given_parameters(
               relevant, [predicate](const ExprPtr& filled) { return implies({&filled, 1}, predicate); });
  }

  // How many parts of an entry's key a path can restrict.
  [[nodiscard]] std::size_t usable_parts(const Index& index) const {
    const Index* primary = table_.primary_key();
    return index.parts.size() + (primary != nullptr && !index.unique ? primary->parts.size() : 0);
  }

  // Makes the restriction part of the path, if there is one.
  const Restriction* take(PathChoice& choice, Kind kind) const {
    const Restriction* found = restrictions_.find(choice.path.key_part(choice.path.parts.size()), kind);
    if (found == nullptr) return nullptr;
    if (kind != Kind::kPattern) std::erase(choice.rest, found->conjunct);
    note_needs(choice, found->conjunct->needs);
    return found;
  }

  void note_needs(PathChoice& choice, const References& needs) const {
    choice.varies = choice.varies || needs.outer || (needs.relations & ~relation_.bit) != 0;
  }

  // The conditions stay in the filter, since terms are not exact.
  void add_search(PathChoice choice) {
    for (const Conjunct* conjunct : conjuncts_) {
      const std::optional<AccessPath::Search> search =
          restrictions_.search_for(conjunct->expr, *choice.path.index);
      if (!search) continue;
      choice.path.searches.push_back(*search);
      note_needs(choice, conjunct->needs);
    }
    if (choice.path.searches.empty()) return;
    set_size(choice, {1, kRowsPerValue});
    paths_.push_back(std::move(choice));
  }

  // True if the last that it added gives one row at most.
  bool add_paths(const Index* index) {
    PathChoice choice{.path = {&table_, index}, .rest = conjuncts_};
    choice.path.is_sample = relation_.table->is_partitioned();
    if (index == nullptr) return add(paths_, std::move(choice));
    if (!index->inverted) return extend(paths_, std::move(choice));
    add_search(std::move(choice));
    return false;
  }

  // A list may be longer than what it would leave out, so the path that stops before it is kept too.
  bool extend(std::vector<PathChoice>& into, PathChoice choice) {
    AccessPath& path = choice.path;
    const std::size_t usable = usable_parts(*path.index);
    while (path.parts.size() < usable) {
      if (const Restriction* equal = take(choice, Kind::kEqual)) {
        path.parts.push_back({Part::kEqual, equal->value});
      } else if (take(choice, Kind::kIsNull) != nullptr) {
        path.parts.push_back({Part::kIsNull, nullptr});
      } else {
        break;
      }
    }
    if (path.parts.size() == usable) return add(into, std::move(choice));
    if (restrictions_.find(path.key_part(path.parts.size()), Kind::kAnyOf) != nullptr) {
      PathChoice listed = choice;
      const ExprPtr list = take(listed, Kind::kAnyOf)->value;
      listed.path.parts.push_back({Part::kAnyOf, list});
      extend(into, std::move(listed));
    } else if (&into == &paths_ && path.has_one_range() && restricts_part(path, path.parts.size() + 1)) {
      PathChoice skipping = choice;
      skipping.path.parts.push_back({Part::kEach, nullptr});
      extend(skipping_, std::move(skipping));
    }
    if (const Restriction* lower = take(choice, Kind::kLower)) path.lower = {lower->value, lower->inclusive};
    if (const Restriction* upper = take(choice, Kind::kUpper)) path.upper = {upper->value, upper->inclusive};
    if (const Restriction* like = path.has_bounds() ? nullptr : take(choice, Kind::kPattern))
      path.pattern = like->value;
    return add(into, std::move(choice));
  }

  [[nodiscard]] bool restricts_part(const AccessPath& path, std::size_t part) const {
    return part < path.index->parts.size() &&
           std::ranges::any_of(
               std::array{Kind::kEqual, Kind::kAnyOf, Kind::kLower, Kind::kUpper, Kind::kPattern},
               [&](Kind kind) { return restrictions_.find(path.key_part(part), kind) != nullptr; });
  }

  bool add(std::vector<PathChoice>& into, PathChoice choice) const {
    AccessPath& path = choice.path;
    if (path.index != nullptr) {
      if (!path.has_bounds() && !path.parts.empty() && path.parts.back().kind == Part::kEach) return false;
      path.whole_keys = path.index->unique && path.parts.size() == path.index->parts.size() &&
                        std::ranges::all_of(path.parts, [](const Part& part) {
                          return part.kind == Part::kEqual || part.kind == Part::kAnyOf;
                        });
      find_direction(choice);
      if (path.is_secondary() && !is_restricted(path) && !choice.estimate.ordered &&
          choice.estimate.presorted == 0)
        return false;
      path.index_only = path.is_secondary() && holds_used_columns(path);
    }
    set_size(choice, guess_size(path));
    const bool one_row = path.whole_keys && path.has_one_range();
    into.push_back(std::move(choice));
    return one_row;
  }

  [[nodiscard]] std::size_t entry_parts(const AccessPath& path) const {
    const Index* primary = table_.primary_key();
    return path.index->parts.size() + (primary != nullptr && path.is_secondary() ? primary->parts.size() : 0);
  }

  [[nodiscard]] bool holds_used_columns(const AccessPath& path) const {
    if (relation_.key) return false;
    std::vector<bool> lacking = relation_.table_slots().wanted;
    for (std::size_t i = 0; i < entry_parts(path); ++i) {
      const KeyPart& part = path.key_part(i);
      if (part.column != kNoColumn && key_is_lossless(part.type)) lacking[part.column] = false;
    }
    for (const std::uint16_t column : path.index->included) lacking[column] = false;
    return std::ranges::find(lacking, true) == lacking.end();
  }

  // Finds how far the path gives the wanted order, in one direction or the other.
  void find_direction(PathChoice& choice) const {
    if (order_.keys.empty()) return;
    AccessPath& path = choice.path;
    const bool one_row = path.whole_keys && path.has_one_range();
    const std::size_t parts = entry_parts(path);
    std::optional<bool> backward;
    std::size_t next = path.single_parts();
    std::size_t given = 0;
    for (; given < order_.keys.size(); ++given) {
      const SortKey& key = order_.keys[given];
      const Expr& sorted = without_relabelling(*key.expr);
      // One row is in any order of its own columns, but a join may repeat it with another table's.
      if (!restrictions_.is_own(sorted)) break;
      if (one_row || restrictions_.fixes(sorted)) continue;
      while (next < parts && restrictions_.find(path.key_part(next), Kind::kEqual) != nullptr) ++next;
      if (next == parts || !restrictions_.is_part(sorted, path.key_part(next))) break;
      const KeyPart& part = path.key_part(next);
      const bool reversed = key.order.descending != part.order.descending;
      const bool nulls_agree = (key.order.nulls_first != part.order.nulls_first) == reversed;
      const bool never_null = part.column != kNoColumn && table_.columns[part.column].not_null;
      if (backward.value_or(reversed) != reversed || (!nulls_agree && !never_null) ||
          (reversed && !path.has_one_range()))
        break;
      backward = reversed;
      choice.tied_parts = std::min(++next, usable_parts(*path.index));
    }
    choice.estimate.ordered = given == order_.keys.size();
    if (!choice.estimate.ordered && (!backward || !order_.may_presort)) return;
    if (!choice.estimate.ordered) choice.estimate.presorted = given;
    if (backward.value_or(false)) path.direction = Direction::kBackward;
  }

  const QueryScope& scope_;
  const Relation& relation_;
  const Table& table_;
  const Conjuncts& conjuncts_;
  const WantedOrder& order_;
  Precision precision_;
  Restrictions restrictions_;
  bool is_arm_ = false;

  std::vector<PathChoice> paths_;
  std::vector<PathChoice> skipping_;  // They pass through every value of some part, and are a last resort.
  std::vector<PathChoice> weighed_;
  double rows_ = kUnlimited;
};

}  // namespace

PathChoice choose_path(const QueryScope& scope, const Relation& relation, const Conjuncts& conjuncts,
                       const WantedOrder& order, Precision precision) {
  if (relation.table->is_partitioned())
    return choose_partition_paths(scope, relation, conjuncts, order, precision);
  return choose_path_in(*relation.table, scope, relation, conjuncts, order, precision);
}

PathChoice choose_path_in(const Table& table, const QueryScope& scope, const Relation& relation,
                          const Conjuncts& conjuncts, const WantedOrder& order, Precision precision) {
  return PathFinder(table, scope, relation, conjuncts, order, precision).best();
}

double filtered_rows(double rows, const Conjuncts& conjuncts) {
  constexpr std::size_t kTrusted = 2;  // Conditions often go together, so further ones may remove nothing.
  for (const Conjunct* conjunct : std::span(conjuncts).first(std::min(kTrusted, conjuncts.size()))) {
    const bool equality =
        conjunct->expr->kind == ExprKind::kCompare && conjunct->expr->op == CompareOp::kEqual;
    rows /= equality ? 10 : 2;
  }
  return std::max(rows, 1.0);
}

ExprPtr all_of(const Conjuncts& conjuncts) {
  std::vector<ExprPtr> terms;
  for (const Conjunct* conjunct : conjuncts) {
    if (!conjunct->is_hint) terms.push_back(conjunct->expr);
  }
  return all_of(std::move(terms));
}

}  // namespace tideline::sql
