// What foreign keys and AFTER triggers must still do, in the order of the writes.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "sql/spill/run.h"
#include "sql/types/value.h"

namespace tideline::sql {

struct QueuedEvent {
  enum Kind : std::uint8_t { kChildWritten, kParentErased, kParentUpdated, kTrigger };
  // It is written as it is, so it must have no padding.
  struct Head {
    Kind kind;
    bool supersedes;  // This check of a child takes the place of the row's earlier ones.
    bool deferrable;
    bool initially_deferred;
    Oid source;   // The foreign key or the trigger,
    Oid table;    // the table that has it,
    Oid written;  // and the table that was written.
  };
  static Head head_for(Kind kind, const auto& source, Oid table, Oid written) {
    return {kind, false, source.deferrable, source.initially_deferred, source.oid, table, written};
  }

  Head head;
  ByteView row;  // The key of the child's row, or what has caused a trigger to fire.
  // Packed, one for each column of the foreign key or of the trigger's table. After an update of a parent, or
  // one that fires a trigger, the old and then the new.
  ByteView values;
};

// A list that overflows to disk.
class EventList {
 public:
  using Visitor = std::function<void(std::uint64_t number, const QueuedEvent&)>;

  EventList(Workspace& workspace, MemoryAccount& account)
      : workspace_(&workspace), account_(&account), memory_(&account) {}

  void add(const QueuedEvent& event);
  [[nodiscard]] std::uint64_t size() const { return size_; }
  void truncate(std::uint64_t size) noexcept;
  // `visit` must not change this list.
  void for_each(const Visitor& visit) const { visit_all(0, spilled_, recent_, visit); }
  // From event number `first` on. `visit` may add events and take those away again. It is not given them.
  void for_each_so_far(std::uint64_t first, const Visitor& visit) const;

 private:
  struct Spilled {
    Run run;
    std::uint64_t end;  // The number after that of its last event.
  };

  [[nodiscard]] std::uint64_t spilled_count() const { return spilled_.empty() ? 0 : spilled_.back().end; }
  void spill();
  void make_room(std::size_t bytes);
  void visit_all(std::uint64_t first, std::span<const Spilled> spilled, ByteView recent,
                 const Visitor& visit) const;

  Workspace* workspace_;
  MemoryAccount* account_;
  MemoryCharge memory_;
  std::uint64_t size_ = 0;
  std::unique_ptr<RunFile> file_;
  std::vector<Spilled> spilled_;
  Bytes recent_;  // The events after those, as SpillRecords.
  Bytes key_;
};

}  // namespace tideline::sql
