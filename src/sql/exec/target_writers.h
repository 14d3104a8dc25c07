// The writers of a statement's target: its own, or if it is partitioned, one for each leaf that rows go to.
// Those are made when they are first needed.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include "sql/catalog/partitions.h"
#include "sql/exec/table_writer.h"

namespace tideline::sql {

class TargetWriters {
 public:
  struct Leaf {
    Leaf(Execution& execution, const Table& of, Trigger::Flags operations)
        : table(of), writer(execution, of, operations) {}

    const Table& table;
    TableWriter writer;
    // For an INSERT to keep.
    std::optional<std::vector<const Index*>> arbiters;
    std::vector<std::uint64_t> deferred_lines;

   private:
    friend class TargetWriters;
    bool is_in_use_ = false;
    MemoryCharge memory_;
  };

  TargetWriters(Execution& execution, const Table& table, Trigger::Flags operations);
  TargetWriters(const TargetWriters&) = delete;
  TargetWriters& operator=(const TargetWriters&) = delete;
  ~TargetWriters() = default;

  // As in TableWriter. Only the target's own triggers fire for the statement.
  void limit_updates_to(const std::vector<bool>& assigned);
  void check_updates_by(RowCheck check);
  void begin_statement() { own_.writer.begin_statement(); }
  void end_statement() { own_.writer.end_statement(); }
  void release_buffers() noexcept;

  [[nodiscard]] bool is_partitioned() const { return map_ != nullptr; }
  [[nodiscard]] Leaf& current() const { return *current_; }
  // These choose it, for a partitioned target. So does an update that moves its row.
  void turn_to(Leaf& leaf) { current_ = &leaf; }
  void turn_to(Oid leaf);
  void route(const Value* row);
  // All that have been current in this execution.
  [[nodiscard]] std::span<Leaf* const> used() const {
    return map_ != nullptr ? used_ : std::span(&current_, 1);
  }
  // Each leaf has buffers that cannot spill. If memory is short, this has `finish` write out all of them.
  template <class Finish>
  void relieve_memory(Finish finish) {
    if (used_.size() < 2 || !holds_too_much()) return;
    finish();
    least_held_ = execution_.runtime().account.held();
  }

 private:
  bool holds_too_much();
  std::unique_ptr<Leaf> make_leaf(const Table& table);
  txn::Outcome move_row(txn::Row& stored, const Value* before, Value* after);
  [[noreturn]] void fail_to_route(EvalContext& context);

  Execution& execution_;
  const PartitionMap* map_ = nullptr;
  Trigger::Flags operations_;
  Leaf own_;
  Leaf* current_ = &own_;

  TableWriter::Mover mover_;
  RowCheck update_check_;
  std::optional<std::vector<bool>> assigned_;
  boost::unordered_flat_map<Oid, std::unique_ptr<Leaf>> leaves_;
  std::vector<Leaf*> used_;
  std::int64_t least_held_ = 0;  // By the session, since the leaves' buffers were last written out.
  Bytes key_;
  Arena key_arena_{execution_.memory()};
  Arena moved_row_{execution_.memory()};
};

}  // namespace tideline::sql
