// Which file under `log/` holds which positions: the segments, and below them the kept files. The names in
// the folder are all that is stored of that. Internal to the log.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "log/kept_log.h"
#include "log/segments.h"

namespace tideline {

struct RecordFile {
  [[nodiscard]] static std::optional<RecordFile> parse_kept(const std::string& name);
  [[nodiscard]] std::string name() const;
  // A pack has only the needed records that touch its positions. Any other file is laid out as a segment.
  [[nodiscard]] bool is_pack() const { return pack != 0; }
  [[nodiscard]] std::uint64_t offset_of(Lsn position) const {
    return Segments::kHeaderBytes + position.bytes_since(block_start(start));
  }

  Lsn start;
  Lsn end;
  std::uint64_t pack = 0;  // Its number, which is higher than that of any file that it replaced.
  std::uint64_t bytes = 0;
  bool kept = true;  // Otherwise it is still a segment.
};
using SharedRecordFile = std::shared_ptr<const RecordFile>;

// Thread-safe.
class KeptFiles {
 public:
  explicit KeptFiles(const Path& data_dir);
  [[nodiscard]] const Path& folder() const { return folder_; }

  // For readers.

  // Lists the folder, unless that was done.
  [[nodiscard]] Result<> load();
  // The file with the byte before `end`, or null.
  [[nodiscard]] SharedRecordFile ending_at(Lsn end) const;
  [[nodiscard]] Result<std::shared_ptr<const File>> open(const SharedRecordFile& file, Urgency urgency);
  // An open file would hide that its name is gone.
  void close_all();
  // No file is renamed or given up meanwhile.
  [[nodiscard]] std::unique_lock<Mutex> hold_still() NOT_ANALYSED { return std::unique_lock(moving_mutex_); }

  // See OldLog.
  [[nodiscard]] std::atomic<int>& old_log_readers() { return old_log_readers_; }

  // For the owner of the records.

  // Durably, and for good.
  [[nodiscard]] Result<> begin_keeping();
  void note_needed(Lsn end);
  // From here on, each needed record is noted.
  void watch_from(Lsn position) { watched_from_ = position; }

  // For the segments.

  // Lists the folder anew. Keeps the segments that lie before the chain, and gives up all that was kept
  // from `log_start` on.
  [[nodiscard]] Result<> fit_to_log(Lsn log_start, Segments::Extent chain, Bin& bin);
  void note_segment(Segments::Extent segment);
  // A segment leaves the log. Gives whether it was kept, under another name.
  [[nodiscard]] Result<bool> offer(Segments::Extent segment);

  // For the collector.

  // Held by whoever replaces kept files, from when it lists them. Two at once could leave packs that overlap.
  [[nodiscard]] Mutex& packing_mutex() { return packing_mutex_; }
  [[nodiscard]] std::vector<SharedRecordFile> list_kept() const;  // In order.
  // Where no file is, before the first segment. No segment will ever be kept there.
  [[nodiscard]] std::vector<Segments::Extent> gaps_before_log(Lsn log_start) const;
  // Whether it is missing or cut short. Nothing may give it up meanwhile.
  [[nodiscard]] bool is_lost(const RecordFile& file) const;
  [[nodiscard]] std::uint64_t next_pack_number() { return ++last_pack_; }
  // The synced file at `written` takes the place of the files within its positions.
  [[nodiscard]] Result<> install(const RecordFile& pack, const Path& written, Bin& bin);
  [[nodiscard]] Result<> give_up(const SharedRecordFile& file, Bin& bin);
  // Bytes that may have become garbage since the last call.
  [[nodiscard]] std::atomic<std::uint64_t>& uncounted_bytes() { return uncounted_bytes_; }
  void note_count(std::uint64_t needed_records, std::uint64_t lost_records) {
    needed_records_ = needed_records;
    lost_records_ = lost_records;
  }

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] KeptStatistics statistics() const;

  static constexpr std::array kUnfinishedPacks{"pack.new", "pack-2.new", "pack-3.new"};
  // See arrivals.h.
  static constexpr std::array kArrivingPacks{"pack-a.new", "pack-b.new", "pack-c.new", "pack-d.new",
                                             "pack-e.new", "pack-f.new", "pack-g.new", "pack-h.new"};

 private:
  static constexpr std::uint64_t kStretchBytes = 256 * kKiB;
  using Files = std::map<Lsn, SharedRecordFile>;  // By start.
  struct Opened {
    SharedRecordFile file;
    Urgency urgency = Urgency::kBulk;
    std::shared_ptr<const File> handle;
  };

  // Gives the kept files that a pack has replaced.
  Result<std::vector<RecordFile>> list_folder() REQUIRES(moving_mutex_);
  Result<> cut_kept_at(Lsn position, Bin& bin) REQUIRES(moving_mutex_);
  Result<bool> keep(const SharedRecordFile& segment, Lsn until) REQUIRES(moving_mutex_);
  Result<> rename(const SharedRecordFile& from, const RecordFile& to) REQUIRES(moving_mutex_);
  // In memory alone.
  void replace(std::span<const SharedRecordFile> old, const std::optional<RecordFile>& with);
  [[nodiscard]] bool may_be_needed(Segments::Extent segment);

  const Path folder_;
  std::atomic<bool> loaded_ = false;
  std::atomic<bool> in_use_ = false;
  std::atomic<Lsn> watched_from_ = Lsn::max();
  std::array<std::atomic<std::uint64_t>, 64> lately_noted_{};  // Stretches, plus one.
  std::atomic<std::uint64_t> last_pack_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> uncounted_bytes_ = 0;
  std::atomic<int> old_log_readers_ = 0;
  std::atomic<std::uint64_t> needed_records_ = 0;
  std::atomic<std::uint64_t> lost_records_ = 0;
  std::atomic<std::uint64_t> moved_bytes_ = 0;

  Mutex packing_mutex_;
  Mutex moving_mutex_;   // Held from a file's renaming until memory knows of it.
  mutable Mutex mutex_;  // Never held across I/O.
  Files kept_ GUARDED_BY(mutex_);
  Files segments_ GUARDED_BY(mutex_);
  std::set<std::uint64_t> noted_ GUARDED_BY(mutex_);  // The stretches in which needed records end.
  std::array<Opened, 509> opened_ GUARDED_BY(mutex_);
};

}  // namespace tideline
