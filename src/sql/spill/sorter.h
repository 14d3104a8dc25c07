// Sorts records by the bytes of their keys, in bounded memory.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "sql/expr/context.h"
#include "sql/spill/run.h"

namespace tideline::sql {

// add() every record, finish(), then read with next(). Equal keys come in any order.
class Sorter {
 public:
  Sorter(Workspace& workspace, Overseer& session);
  Sorter(const Sorter&) = delete;
  Sorter& operator=(const Sorter&) = delete;
  ~Sorter();

  // Frees everything, and starts again.
  void reset();
  // Only the first `count` records will be read, so others may be dropped early.
  void keep_first(std::uint64_t count) { wanted_ = count; }
  // False for a key that is already known not to be among those.
  [[nodiscard]] bool wants(ByteView key) const { return !cutoff_ || key < *cutoff_; }

  void add(ByteView key, ByteView payload);
  void finish();
  bool next();
  // After finish(): next() starts from the first again.
  void rewind();
  // Valid until the next call of next().
  [[nodiscard]] const SpillRecord& record() const { return record_; }

  // Before finish(), the records that have not spilled, in the order of their arrival.
  [[nodiscard]] bool spilled() const { return file_ != nullptr; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] SpillRecord at(std::size_t index) const { return SpillRecord::read(entries_[index].record); }

 private:
  // Most comparisons are settled by the first 16 bytes, without a cache miss.
  struct Entry {
    std::uint64_t high;
    std::uint64_t low;
    const char* record;
  };
  class Merger;

  void append(const SpillRecord& record);
  void sort_part(std::span<Entry> entries, std::size_t helpers) const;
  void sort_entries();
  void drop_unwanted();
  void spill();
  void merge_pass(std::size_t fan_in);

  Workspace& workspace_;
  Overseer& session_;
  MemoryGrant grant_;
  MemoryCharge buffers_;  // For writing runs and for merging them.
  Arena arena_;
  std::vector<Entry> entries_;
  std::uint64_t held_bytes_ = 0;
  std::size_t largest_record_ = 0;
  std::uint64_t wanted_ = std::numeric_limits<std::uint64_t>::max();
  std::optional<Bytes> cutoff_;
  std::unique_ptr<RunFile> file_;
  std::vector<Run> runs_;
  std::unique_ptr<Merger> merger_;
  std::size_t next_entry_ = 0;
  SpillRecord record_;
};

}  // namespace tideline::sql
