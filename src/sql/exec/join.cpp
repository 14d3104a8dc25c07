#include "sql/exec/join.h"

#include <algorithm>

namespace tideline::sql {
namespace {

// A short statement never pays for a table.
constexpr Duration kProbingBeforeBuilding = 1ms;
// One slow probe says little: its thread may only have had to wait for a processor.
constexpr std::uint64_t kProbesBeforeBuilding = 8;
constexpr std::uint64_t kRowsPerBuildingStep = 256;

template <class Next>
bool next_match(Slots& slots, const Lookup::Plan& plan, Next next_with_key) {
  while (const std::optional<ByteView> match = next_with_key()) {
    slots.execution.tick();
    slots.restore(plan.kept, *match);
    if (slots.passes(plan.residual)) return true;
  }
  return false;
}

class Join final : public Operator {
 public:
  Join(Slots& slots, JoinPlan plan)
      : Operator(slots), plan_(std::move(plan)), sorted_(workspace(), overseer()) {
    if (plan_.sortable_for != nullptr) plan_.sortable_for->may_sort_probes = true;
  }

  void open() override {
    plan_.outer->open();
    has_outer_ = outer_is_sorted_ = false;
  }

  bool next() override {
    for (;;) {
      if (has_outer_ && plan_.inner->next()) return matched_ = true;
      if (std::exchange(has_outer_, false) && plan_.keeps_unmatched && !matched_) {
        for (const Slot slot : plan_.inner_slots) slots()[slot] = {};
        return true;
      }
      if (!next_outer()) return false;
      plan_.inner->open();
      has_outer_ = true;
      matched_ = false;
    }
  }

  void close() noexcept override {
    plan_.inner->close();  // First, as its helper threads may be reading the outer row.
    plan_.outer->close();
    sorted_.reset();
  }

  void visit_inputs(const Visitor& visit) const override {
    visit(*plan_.outer);
    visit(*plan_.inner);
  }

  [[nodiscard]] OperatorPtr copy(Copying& copying) const override {
    JoinPlan copied{plan_.outer->copy(copying), plan_.inner->copy(copying), plan_.keeps_unmatched,
                    plan_.inner_slots};
    return copied.outer && copied.inner ? make_join(copying.slots, std::move(copied)) : nullptr;
  }

 private:
  bool next_outer() {
    tick();
    if (!outer_is_sorted_) {
      if (plan_.sortable_for == nullptr || !plan_.sortable_for->wants_sorted_probes())
        return plan_.outer->next();
      sort_remaining_outer_rows();
    }
    if (!sorted_.next()) return false;
    slots().restore(plan_.outer_slots, sorted_.record().payload);
    return true;
  }

  void sort_remaining_outer_rows() {
    Bytes key;
    Bytes payload;
    for (sorted_.reset(); plan_.outer->next(); key.clear(), payload.clear()) {
      append_keys(slots(), plan_.sortable_for->outer_keys(), key);
      slots().save(plan_.outer_slots, payload);
      sorted_.add(key, payload);
    }
    sorted_.finish();
    outer_is_sorted_ = true;
    plan_.sortable_for->expect_sorted_probes();
  }

  JoinPlan plan_;
  Sorter sorted_;
  bool has_outer_ = false;
  bool matched_ = false;
  bool outer_is_sorted_ = false;
};

// A helper thread's view of a Lookup whose table is complete and in memory.
class SharedLookup final : public Operator {
 public:
  SharedLookup(Slots& slots, const Lookup::Plan& plan, const KeyedStore& store)
      : Operator(slots), plan_(plan), store_(store) {}

  void open() override {
    key_.clear();
    matches_ = append_keys(slots(), plan_.outer_keys, key_) ? KeyedStore::Matches(store_, key_)
                                                            : KeyedStore::Matches();
  }
  bool next() override {
    return next_match(slots(), plan_, [this] { return matches_.next(); });
  }

 private:
  const Lookup::Plan& plan_;
  const KeyedStore& store_;
  Bytes key_;
  KeyedStore::Matches matches_;
};

}  // namespace

OperatorPtr Lookup::copy(Copying& copying) const {
  if (!building_) return plan_.probe ? plan_.probe->copy(copying) : nullptr;
  const bool shareable =
      is_shareable(plan_.residual) && std::ranges::all_of(plan_.outer_keys, is_shareable, &SortKey::expr);
  if (!complete_ || store_.spilled() || !shareable) return nullptr;
  return std::make_unique<SharedLookup>(copying.slots, plan_, store_);
}

void Lookup::build(std::uint64_t rows) {
  if (!std::exchange(building_, true)) plan_.all->open();
  for (; rows > 0; --rows) {
    if (!plan_.all->next()) {
      store_.finish();
      complete_ = true;
      return;
    }
    key_.clear();
    if (!append_keys(slots(), plan_.inner_keys, key_)) continue;
    payload_.clear();
    slots().save(plan_.kept, payload_);
    store_.add(key_, payload_);
  }
}

void Lookup::open() {
  if (!complete_ && !plan_.probe) build(UINT64_MAX);
  // On disk, the table is of use only if its probes can be sorted.
  const bool has_probed_enough = ++probes_ > kProbesBeforeBuilding;
  while (!complete_ && has_probed_enough && (may_sort_probes || !store_.will_spill()) &&
         probing_time_ > building_time_ + kProbingBeforeBuilding) {
    const Instant start = now();
    build(kRowsPerBuildingStep);
    building_time_ += now() - start;
  }
  uses_store_ = complete_ && (!plan_.probe || !store_.spilled() || sorted_probes_);
  if (!uses_store_) {
    const Instant start = now();  // A probe that groups or sorts does all its work here.
    plan_.probe->open();
    probing_time_ += now() - start;
    return;
  }
  key_.clear();
  null_key_ = !append_keys(slots(), plan_.outer_keys, key_);
  if (!null_key_) store_.find(key_);
}

bool Lookup::next() {
  if (!uses_store_) {
    const Instant start = now();
    const bool found = plan_.probe->next();
    probing_time_ += now() - start;
    return found;
  }
  return !null_key_ && next_match(slots(), plan_, [this] { return store_.next_match(); });
}

void Lookup::close() noexcept {
  if (plan_.probe) plan_.probe->close();
  plan_.all->close();
  forget();
}

void Lookup::forget() noexcept {
  if (building_) store_.reset();
  probes_ = 0;
  probing_time_ = building_time_ = {};
  building_ = complete_ = sorted_probes_ = false;
}

OperatorPtr make_join(Slots& slots, JoinPlan plan) { return std::make_unique<Join>(slots, std::move(plan)); }

}  // namespace tideline::sql
