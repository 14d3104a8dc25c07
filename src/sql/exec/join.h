// Every join is a nested loop. What makes it an index, hash or merge join is its inner side.
#pragma once

#include "sql/exec/operators.h"
#include "sql/spill/keyed_store.h"

namespace tideline::sql {

// The rows of one relation that match the current outer row, for a join or a correlated subquery.
//
// There are no statistics, so it decides as it runs. It starts with index probes, if there is an
// index. After the first few, it fills a hash table between them, for as long as the probes have taken, and
// uses that when it is complete. So it costs about twice the better of the two plans at worst, in the cache
// or out of it.
class Lookup final : public Operator {
 public:
  struct Plan {
    OperatorPtr probe;  // Gives exactly the matches. May be null.
    OperatorPtr all;    // Gives a superset for every outer row.
    std::vector<SortKey> inner_keys;
    std::vector<SortKey> outer_keys;
    ExprPtr residual;  // What equal keys do not imply.
    SlotList kept;
  };

  Lookup(Slots& slots, Plan plan)
      : Operator(slots), plan_(std::move(plan)), store_(workspace(), overseer()) {}

  void open() override;
  bool next() override;
  void close() noexcept override;
  // The next open() reads `all` anew.
  void forget() noexcept;
  [[nodiscard]] OperatorPtr copy(Copying& copying) const override;
  void visit_inputs(const Visitor& visit) const override {
    if (plan_.probe) visit(*plan_.probe);
    visit(*plan_.all);
  }

  // Whether the table is on disk, and should be probed in the order of outer_keys().
  [[nodiscard]] bool wants_sorted_probes() const {
    return complete_ && store_.spilled() && !outer_keys().empty();
  }
  [[nodiscard]] const std::vector<SortKey>& outer_keys() const { return plan_.outer_keys; }
  void expect_sorted_probes() { sorted_probes_ = true; }

  bool may_sort_probes = false;

 private:
  void build(std::uint64_t rows);

  Plan plan_;
  KeyedStore store_;
  std::uint64_t probes_ = 0;
  Duration probing_time_{};
  Duration building_time_{};
  bool building_ = false;
  bool complete_ = false;
  bool sorted_probes_ = false;
  bool uses_store_ = false;
  bool null_key_ = false;
  Bytes key_;
  Bytes payload_;
};

struct JoinPlan {
  OperatorPtr outer;
  OperatorPtr inner;  // Opened for each outer row, and gives only its matches.
  bool keeps_unmatched = false;
  SlotList inner_slots;
  // Set when `inner` is this, and the order of the outer rows does not matter.
  Lookup* sortable_for = nullptr;
  SlotList outer_slots;
};

[[nodiscard]] OperatorPtr make_join(Slots& slots, JoinPlan plan);

}  // namespace tideline::sql
