#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_set>
#include <vector>

#include "pages/position_file.h"
#include "runtime/held_folder.h"
#include "runtime/sync.h"

namespace tideline {

// The page address space, as numbered files under `pages/`. Only those names are ever opened.
// Thread-safe. Restore and rewind use it directly, while no cache is open.
class PageFiles {
 public:
  // kCorrupt if the files are shorter than `synced_page_count`. Drops the mark of an unfinished resync, which
  // holds only while nothing else writes pages.
  static Result<std::unique_ptr<PageFiles>> open(Control& control, std::uint64_t synced_page_count,
                                                 Urgency urgency = Urgency::kBulk);
  // Keeps that mark.
  static Result<std::unique_ptr<PageFiles>> open_to_resume(Control& control, const ResyncMark& mark) {
    return open(control.data_dir(), mark.pages, Urgency::kCatchingUp, &control);
  }
  // Without its control file, the versions have no digests. So that is not for changing a node's folder.
  static Result<std::unique_ptr<PageFiles>> open(const Path& data_dir, std::uint64_t synced_page_count,
                                                 Urgency urgency = Urgency::kBulk,
                                                 Control* control = nullptr);

  // Neighbours in `pages` that are neighbours on disk share one transfer, so sort them. Pages that
  // were never written read as zeros. Callers check and seal pages. A page that comes back at another
  // position than it was written at fails that check, like a torn one.
  [[nodiscard]] Result<> read(std::span<const PageBuffer> pages);
  // Without that check, for a caller that compares them with another node's.
  [[nodiscard]] Result<> read_as_stored(std::span<const PageBuffer> pages);
  // Vacant pages become holes.
  [[nodiscard]] Result<> write(std::span<const PageBuffer> pages);
  // Takes disk space for all pages below `page_count`.
  [[nodiscard]] Result<> grow(std::uint64_t page_count);
  // Takes disk space for a page that is about to be used, be it past the end or a hole.
  [[nodiscard]] Result<> take_room(PageId page);
  [[nodiscard]] Result<bool> is_hole(PageId page);
  [[nodiscard]] std::uint64_t occupied_bytes() const;
  // Drops all pages from `page_count` on. Nothing else may use the files meanwhile.
  [[nodiscard]] Result<> shrink(std::uint64_t page_count);
  // Makes earlier writes and growth durable, and gives the page count that is now safe to record.
  [[nodiscard]] Result<std::uint64_t> sync();

  [[nodiscard]] PositionFile& positions() { return *positions_; }
  [[nodiscard]] std::uint64_t page_count() const { return page_count_.load(); }

 private:
  struct Segment {
    explicit Segment(File opened) : file(std::move(opened)) {}
    File file;
    std::atomic<bool> unsynced = true;  // A flag, not a queue, so it cannot fill (I5).
  };

  PageFiles(Path folder, std::unique_ptr<PositionFile> positions, Urgency urgency);
  Result<> transfer(std::span<const PageBuffer> pages, bool writing);
  Result<std::vector<PageVersion>> read_with_versions(std::span<const PageBuffer> pages);
  // For neighbours in one file. False where the file system has no holes.
  Result<bool> punch(std::span<const PageBuffer> run);

  Path folder_;
  std::unique_ptr<HeldFolder> held_;
  Urgency urgency_;
  std::unique_ptr<PositionFile> positions_;
  Mutex grow_mutex_;
  std::unordered_set<std::uint64_t> refilled_;  // Stretches without holes. Guarded by grow_mutex_.
  Mutex sync_mutex_;
  std::vector<std::unique_ptr<Segment>> segments_;  // Fixed size; set below page_count_.
  std::atomic<std::uint64_t> page_count_ = 0;
  std::atomic<bool> folder_unsynced_ = true;
};

}  // namespace tideline
