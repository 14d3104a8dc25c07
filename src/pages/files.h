#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_set>
#include <vector>

#include "pages/absent_pages.h"
#include "pages/position_file.h"
#include "pages/source.h"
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
  // position than it was written at fails that check, like a torn one. So does a logged page whose record is
  // lost. An absent page is fetched first, or else the read fails.
  [[nodiscard]] Result<> read(std::span<const PageBuffer> pages);
  // Without that check, for a caller that compares them with another node's.
  [[nodiscard]] Result<> read_as_stored(std::span<const PageBuffer> pages);
  // Vacant and blank pages become holes.
  [[nodiscard]] Result<> write(std::span<const PageBuffer> pages);
  // Takes disk space for all pages below `page_count`, unless they are absent or will be logged.
  enum class Growth : std::uint8_t { kAllocated, kSparse, kSparseWithSlack };
  [[nodiscard]] Result<> grow(std::uint64_t page_count, Growth growth = Growth::kAllocated);
  // In place of a write, for a page that was read and is right as it is stored.
  [[nodiscard]] Result<> affirm(PageId page, Lsn position);
  [[nodiscard]] bool may_lack_place(PageId page, const PageVersion& version) const;
  // Takes disk space for a page that is about to be used, be it past the end or a hole.
  [[nodiscard]] Result<> take_room(PageId page);
  // In place of that, for a page that will be logged.
  [[nodiscard]] Result<> expect_logged(PageId page);
  // Runs of logged pages in one file whose disk space is worth giving back, the best first. One caller at a
  // time.
  [[nodiscard]] Result<std::vector<PageRange>> choose_spare_places(std::uint64_t file_index);
  // Does that for those of a run that still need none.
  [[nodiscard]] Result<> give_back_places(PageRange range);
  [[nodiscard]] Result<PageVersion> version_of(PageId page);
  // For telling which pages from `first` on have changed. An absent one counts as at its origin's position.
  [[nodiscard]] Result<> read_versions(PageId first, std::span<PageVersion> versions);
  [[nodiscard]] std::uint64_t occupied_bytes() const;
  // Drops all pages from `page_count` on. Nothing else may use the files meanwhile.
  [[nodiscard]] Result<> shrink(std::uint64_t page_count);
  // Makes earlier writes and growth durable, and gives the page count that is now safe to record.
  [[nodiscard]] Result<std::uint64_t> sync();

  // Null if the node is whole.
  [[nodiscard]] AbsentPages* absent() const { return lacks_pages_ ? absent_.get() : nullptr; }
  void note_whole() { lacks_pages_ = false; }

  // There must be a page.
  [[nodiscard]] Device& device() const { return segments_.front()->file.device(); }
  [[nodiscard]] PositionFile& positions() { return *positions_; }
  [[nodiscard]] std::uint64_t page_count() const { return page_count_.load(); }
  [[nodiscard]] std::uint64_t file_count() const {
    return (page_count() + kSegmentPages - 1) / kSegmentPages;
  }

  static constexpr std::uint64_t kSegmentPages = 4 * kGiB / kPageBytes;

 private:
  friend class AbsentPages;

  struct Segment {
    explicit Segment(File opened) : file(std::move(opened)) {}
    [[nodiscard]] bool is_spare(std::uint64_t at) const { return (spare[at / 64] >> at % 64 & 1) != 0; }

    File file;
    std::atomic<bool> unsynced = true;  // A flag, not a queue, so it cannot fill (I5).
    // A bit for each page that is known to have disk space, and may come to need none.
    // Of the blank pages that this run has added, no other has any.
    std::array<std::atomic<std::uint64_t>, kSegmentPages / 64> spare{};
    bool surveyed = false;  // For others that have. Only choose_spare_places() uses it.
  };

  PageFiles(Path folder, std::unique_ptr<PositionFile> positions, Urgency urgency);
  Result<> transfer(std::span<const PageBuffer> pages, bool writing);
  Result<> write_in_place(std::span<const PageBuffer> pages);
  void sync_places(std::span<const PageBuffer> pages) const;
  Result<std::vector<PageVersion>> read_with_versions(std::span<const PageBuffer> pages);
  Result<> read_partly_logged(std::span<const PageBuffer> pages, std::span<PageVersion> versions);
  [[nodiscard]] Segment& segment_of(PageId page) const { return *segments_[number_of(page) / kSegmentPages]; }

  // These are in places.cpp. The first two are for neighbours in one file, and false where the file system
  // has no holes.
  Result<bool> punch(PageRange range);
  Result<bool> store_as_hole(std::span<const PageBuffer> run);
  Result<> refill(PageId page, std::uint64_t stretch_pages);
  Result<> take_places(PageRange range) const;     // In one file.
  bool set_spare(PageId page, bool spare);         // Gives what it was.
  void note_growth(PageRange added, bool sparse);  // In one file.
  // Keeps give_back_places() from those that are logged, and gives whether any is.
  bool promise_places(std::span<const PageBuffer> pages);
  void forget_kept_promises();
  Result<bool> has_unknown_spare_places(PageRange file, std::uint64_t tolerated);

  Path folder_;
  std::unique_ptr<HeldFolder> held_;
  Urgency urgency_;
  KeptLog* kept_ = nullptr;
  std::unique_ptr<PositionFile> positions_;
  std::unique_ptr<AbsentPages> absent_;
  std::atomic<bool> lacks_pages_ = false;
  Mutex grow_mutex_;
  std::unordered_set<std::uint64_t> refilled_;  // Stretches without holes. Guarded by grow_mutex_.
  // Logged pages that will be written, with their versions. Guarded by grow_mutex_.
  std::map<PageId, Lsn> promised_;
  Mutex sync_mutex_;
  std::vector<std::unique_ptr<Segment>> segments_;  // Fixed size; set below page_count_.
  std::atomic<std::uint64_t> page_count_ = 0;
  std::uint64_t page_count_at_open_ = 0;
  std::atomic<bool> folder_unsynced_ = true;
};

}  // namespace tideline
