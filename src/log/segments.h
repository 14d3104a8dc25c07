// The log's files: a gapless chain under `log/`, each named by its first position in hexadecimal. A
// file is one header block and then log, so a position's offset is as aligned as the position.
// Other names in the folder are never opened. Internal to this folder.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "log/bin.h"
#include "log/flush_mark.h"
#include "runtime/file.h"
#include "runtime/held_folder.h"
#include "runtime/sync.h"

namespace tideline {

class KeptFiles;

constexpr Lsn block_start(Lsn position) {
  return Lsn(position.offset() / kDirectAlignment * kDirectAlignment);
}
constexpr Lsn block_end(Lsn position) { return Lsn(round_up_to_block(position.offset())); }

// Positions, sizes and buffers are direct-I/O aligned. Thread-safe, with one writer.
class Segments {
 public:
  struct Extent {
    Lsn start;
    Lsn end;
    [[nodiscard]] std::uint64_t size() const { return end.bytes_since(start); }
  };

  static constexpr std::size_t kHeaderBytes = kDirectAlignment;
  [[nodiscard]] static std::string name_of(Lsn start);
  [[nodiscard]] static std::optional<Lsn> start_in(const std::string& name);

  // Takes the chain that holds `log_start`. Changes no file. No segment goes before `kept` has passed it up.
  static Result<std::unique_ptr<Segments>> open(KeptFiles& kept, Lsn log_start);
  // Where files began, on opening, that lie past `log_start` and that no chain from there leads to.
  [[nodiscard]] std::optional<Lsn> foreign() const { return foreign_; }
  // Deletes the segments outside the chain, which a crash left behind.
  [[nodiscard]] Result<> remove_strays(Lsn log_start);
  // Deletes every segment; the chain will begin at `log_start`. No write may be under way.
  [[nodiscard]] Result<> restart_at(Lsn log_start);

  [[nodiscard]] Extent extent() const;
  [[nodiscard]] std::optional<Extent> oldest() const;

  // Fills less than `into` only at the chain's end. The bytes are meaningless if their segment was
  // retired meanwhile.
  [[nodiscard]] Result<std::size_t> read(Lsn from, ByteSpan into) const;
  // The first block that cannot be read, or `to`.
  [[nodiscard]] Result<Lsn> find_bad_sector(Lsn from, Lsn to) const;
  // Durable on return. False, having written nothing, if the chain is too short. The mark of an `earlier`
  // write, which ended in the segment of `from`, goes under the same sync.
  [[nodiscard]] Result<bool> write(Lsn from, std::span<const ByteView> parts,
                                   std::optional<FlushMark> earlier);
  // Into the header of each segment of the last write, under a sync of its own.
  [[nodiscard]] Result<> mark_last_write(FlushMark mark);
  // Not if that write filled a segment, which could be retired before the mark came.
  [[nodiscard]] bool may_mark_later() const { return filled_.empty(); }
  // For log that an earlier run wrote, and `end` ends.
  [[nodiscard]] Result<> mark_found(Lsn end, FlushMark mark) const;
  [[nodiscard]] Result<> sync(Lsn from, Lsn to) const;

  // Adds a segment of about `size`, from the bin if it has one, unless the chain reaches `until` by now.
  // Writing a new one's zeros first spares later syncs the file system's bookkeeping.
  // New ones are made `at_once` side by side.
  static constexpr std::size_t kMostAtOnce = 4;
  [[nodiscard]] Result<> extend(Lsn until, std::uint64_t size, bool write_zeros, std::size_t at_once = 1);
  // Deletes the oldest segment, or moves it to the chain's end. Its log must be given up durably.
  [[nodiscard]] Result<> retire_oldest(bool recycle);
  // Deletes the newest segment if it begins at or past `unused_from` and was never written to.
  [[nodiscard]] Result<bool> drop_spare(Lsn unused_from);
  // An earlier run wrote at `position`, so its segment is no spare.
  void note_written(Lsn position);

  // Where deleted segments go. Their space is free once it is emptied.
  [[nodiscard]] Bin& bin() { return bin_; }

 private:
  explicit Segments(KeptFiles& kept);
  [[nodiscard]] Result<> remove_strays_from(Lsn first);
  [[nodiscard]] Path path_of(Lsn start) const;
  [[nodiscard]] std::optional<Extent> find(Lsn position) const;
  [[nodiscard]] Result<File> open_checked(Extent segment, bool write) const;
  [[nodiscard]] Result<File> make_file(const Path& path, std::uint64_t size, bool write_zeros) const;
  [[nodiscard]] Result<> join_chain(const File& file, std::uint64_t size);

  struct Facts {
    Lsn end;
    mutable bool header_checked = false;
  };

  KeptFiles& kept_;
  Path folder_;
  std::unique_ptr<HeldFolder> held_;
  Bin bin_;
  std::optional<Lsn> foreign_;
  Mutex growth_mutex_;                      // Held while the chain's end moves.
  std::atomic<int> waiting_to_extend_ = 0;  // Zeros only save time, so nobody waits for them.
  mutable Mutex mutex_;                     // Guards the next three, and is never held across I/O.
  std::map<Lsn, Facts> chain_;              // By start.
  Lsn end_;
  Lsn written_until_;

  Extent current_;  // The writer's.
  File current_file_;
  std::vector<Extent> filled_;  // By the last write.
};

}  // namespace tideline
