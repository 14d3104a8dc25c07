// Fires BEFORE triggers, and queues AFTER triggers: see S21 in ../README.md.
#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

// Those of one TableWriter.
class TableTriggers {
 public:
  // Null if no trigger fires for these operations.
  static std::unique_ptr<TableTriggers> find(Execution& execution, const Table& table,
                                             Trigger::Flags operations);
  TableTriggers(Execution& execution, const Table& table, Trigger::Flags operations);

  // The columns of the SET list, for UPDATE OF.
  void limit_updates_to(const std::vector<bool>& assigned) { assigned_ = assigned; }
  [[nodiscard]] bool fires_before_row(Trigger::Flags operation) const {
    return (before_rows_ & operation) != 0;
  }

  void begin_statement();
  // False if a trigger has cancelled the change. What they put into `new_row` lasts until the next such
  // change.
  [[nodiscard]] bool before_row(Trigger::Flags operation, const Value* old_row, Value* new_row);
  // Triggers fire in the order of their names, among which PostgreSQL's foreign keys have a place.
  enum class Turn : std::uint8_t { kBeforeKeys, kAfterKeys };
  void after_row(const RowChange& change, Turn turn);
  void end_statement();

  void release_buffers() noexcept;

 private:
  [[nodiscard]] bool has(Trigger::Flags occasion) const;
  bool fires(const Trigger& trigger, Trigger::Flags occasion, const Value* old_row, const Value* new_row);
  void queue(const Trigger& trigger, Trigger::Flags operation, std::uint32_t ending);

  Execution& execution_;
  const Table& table_;
  Trigger::Flags operations_;
  Trigger::Flags before_rows_ = 0;
  std::vector<bool> assigned_;
  Bytes packed_;
  MemoryCharge packed_memory_{execution_.memory()};
  Arena scratch_{execution_.memory()};
  // An upsert's update reads the row that was proposed.
  Arena inserted_{execution_.memory()};
  Arena changed_{execution_.memory()};
};

// Whether any that is enabled fires for each row of one of these operations.
[[nodiscard]] bool has_row_triggers(const Execution& execution, const Table& table,
                                    Trigger::Flags operations);
// Unless the trigger has been dropped meanwhile.
void fire_queued_trigger(Runtime& runtime, const QueuedEvent& event);
// `timing` is kBefore or kAfter. The tables must be locked.
void fire_truncate_triggers(Runtime& runtime, std::span<const Oid> tables, Trigger::Flags timing);

}  // namespace tideline::sql
