// Chooses the order of joins, and how each relation's rows are found. It builds nothing.
#pragma once

#include <map>

#include "sql/plan/access_path.h"
#include "sql/plan/from.h"

namespace tideline::sql {

// How one relation's rows will be found, given those joined before it.
struct JoinStep {
  const JoinGroup::Item* item = nullptr;
  Conjuncts conjuncts;
  PathChoice direct;  // Under all the conjuncts. Only a table has a path.
  // Terms with effects that read no later step. Each is tested once for a row of this step, when the later
  // steps have first joined that row.
  std::vector<ExprPtr> effects;

  // With `stored`, the rows that satisfy `local` are kept in a Lookup, under `inner_keys`.
  bool stored = false;
  Conjuncts local;
  Conjuncts residual;
  std::vector<SortKey> inner_keys;
  std::vector<SortKey> outer_keys;

  double setup_cost = 0;
  double cost = 0;  // For each outer row, as is `rows`.
  double rows = 1;
};

class JoinOrder {
 public:
  // The relations in `outside` have a current row whenever the group is read.
  JoinOrder(const QueryScope& scope, const JoinGroup& group, RelationSet outside, const WantedOrder& order,
            Precision precision);
  JoinOrder(const JoinOrder&) = delete;
  JoinOrder& operator=(const JoinOrder&) = delete;
  ~JoinOrder() = default;

  // What a derived relation is asked for under these conjuncts.
  [[nodiscard]] Demand demand_of(const Relation& relation, const Conjuncts& conjuncts,
                                 const WantedOrder& order) const;
  // Whether the relation is a derived one that tests it in its reader's place.
  [[nodiscard]] bool is_taken_over(const Relation& relation, const Conjunct& conjunct) const;
  // Whether the one relation is a derived one, which is left to estimate itself as it is planned.
  [[nodiscard]] bool is_lone_query() const;
  void choose();

  std::vector<JoinStep> steps;
  Estimate estimate;
  std::vector<ExprPtr> gates;  // Conditions that read none of the group's relations.
  Precision precision;         // With which the steps were chosen.

 private:
  void add_guards_first();
  struct Candidate {
    std::vector<JoinStep> steps;
    Estimate estimate;
    double cost = 0;
  };

  // As a Demand has it. Null if it cannot be moved there.
  [[nodiscard]] ExprPtr inside(const Relation& relation, const ExprPtr& expr) const;
  [[nodiscard]] bool waits_for_joins(const Expr& term, const References& needs) const;
  [[nodiscard]] std::size_t last_step_read_by(const Conjunct& effect, const Candidate& order) const;
  void lessen_effects(Candidate& best);
  void place_effects(Candidate& best) const;
  [[nodiscard]] Candidate best_order();
  [[nodiscard]] Candidate greedy_order(const JoinGroup::Item& start);
  [[nodiscard]] Conjuncts conjuncts_of(const JoinGroup::Item& item, RelationSet joined) const;
  [[nodiscard]] JoinStep step_for(const JoinGroup::Item& item, RelationSet joined, const WantedOrder& order);
  [[nodiscard]] PathChoice read(const Relation& relation, const Conjuncts& conjuncts,
                                const WantedOrder& order);
  [[nodiscard]] PathChoice read_derived(const Relation& relation, const Conjuncts& conjuncts,
                                        const WantedOrder& order);
  void consider_storing(JoinStep& step, bool has_outer_rows) const;
  bool add_key(JoinStep& step, const Expr& term) const;

  const QueryScope& scope_;
  JoinGroup group_;
  RelationSet outside_;
  const WantedOrder& order_;
  std::vector<Conjunct> conjuncts_;
  std::vector<Conjunct> effects_;  // See JoinStep::effects.
  bool repeats_;                   // The group is read again for other rows of an enclosing query.
  std::map<std::tuple<const Relation*, Conjuncts, bool>, PathChoice> known_reads_;
  std::map<std::pair<const JoinGroup*, RelationSet>, Estimate> known_sides_;
};

}  // namespace tideline::sql
