// The sizes that a plan is chosen by. There are no stored statistics: the planner looks into the trees, with
// the statement's own values. Each answer is kept as an assumption, and a plan is made anew when one stops
// holding.
#pragma once

#include "sql/exec/key_ranges.h"
#include "sql/exec/partition_pruner.h"

namespace tideline::sql {

struct PathSize {
  double ranges = 1;
  double entries = 0;
};

class Sizes final : public Assumptions {
 public:
  explicit Sizes(Execution& execution) : execution_(execution), slots_(execution) {}
  // That of the statement.
  static Sizes& of(Execution& execution);

  // For a statement that reads where some rows are hidden from its user. Its EXPLAIN then goes by typical
  // values, and counts only the result. Otherwise it would tell which values those rows have.
  static void note_hidden_rows(Execution& execution) {
    if (execution.is_explained) of(execution).is_discreet_ = true;
  }
  [[nodiscard]] bool is_discreet() const { return is_discreet_; }

  [[nodiscard]] double table_rows(const Table& table);
  // These two are no assumptions. The first gives nothing if the values cannot be known yet.
  [[nodiscard]] std::optional<std::vector<const Table*>> leaves_for_now(const Pruning& pruning);
  [[nodiscard]] const Table* large_one_of(std::span<const Table* const> leaves) const;
  // Changes below `indifferent_below` entries will not lead to a new plan.
  [[nodiscard]] PathSize path_size(const AccessPath& path, double indifferent_below = 0);
  // How many ranges the lists of a path make.
  [[nodiscard]] double listed_ranges(const AccessPath& path);
  // How many entries share the first `parts` parts of a key with a typical entry.
  [[nodiscard]] double entries_per_key(const AccessPath& path, std::size_t parts);
  // Of an array, or of a call that gives a set. `otherwise` if that cannot be known yet.
  [[nodiscard]] double length_of(const ExprPtr& list, double otherwise);
  [[nodiscard]] double number(const ExprPtr& value, double otherwise);

  // Whether `test` holds once the statement's parameters stand in `expr`. The plan may rely on the answer.
  [[nodiscard]] bool given_parameters(const ExprPtr& expr, std::function<bool(const ExprPtr&)> test);
  // The expression with those values in it. The plan is then good for no others.
  [[nodiscard]] ExprPtr with_parameters(const ExprPtr& expr);

  bool still_hold() override;

 private:
  struct Assumption {
    std::function<double()> measure;
    double least;
    double most;
    bool each_time;  // It follows from the values of an execution, and not only from the data.
  };
  struct MeasuredPath {
    AccessPath path;
    PathSize size;
  };

  // Whether it can be evaluated now.
  bool is_known(const ExprPtr& expr);
  double assume(std::function<double()> measure, bool each_time, double indifferent_below);
  [[nodiscard]] ExprPtr filled(const ExprPtr& expr) const;
  double attempt(const std::function<double()>& measure);
  double count(TreeId tree, txn::KeyRange range) const;
  PathSize measure(const AccessPath& path);
  PathSize known_path_size(const AccessPath& path, double indifferent_below);
  double sample_group(const AccessPath& path, std::size_t parts) const;

  Execution& execution_;
  Slots slots_;
  std::vector<Assumption> assumptions_;
  bool is_provisional_ = false;  // It was made without the parameters, or holds their values.
  bool is_discreet_ = false;
  Instant data_checked_at_ = now();

  std::map<std::pair<TreeId, std::size_t>, double>
      groups_;  // By the parts that they share; none for a whole tree.
  std::map<ExprPtr, double> lengths_;
  std::vector<MeasuredPath> paths_;
};

}  // namespace tideline::sql
