// A node's pages: the files, the cache in front of them, and the checkpointer behind.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <stop_token>

#include "log/log.h"
#include "pages/access.h"
#include "pages/source.h"
#include "runtime/clock.h"

namespace tideline {

class PageOrigin;
class StubRules;
class Stubs;

struct PageOptions {
  std::uint64_t cache_bytes = kGiB;
  // The checkpointer keeps the redo pointer within about this much log, and this much time.
  std::uint64_t redo_bytes = 2 * kGiB;
  Duration redo_time = 10s;
  // The most of `cache_bytes` that pending edits may take. 0, and the limit, is three quarters.
  std::uint64_t edit_bytes = 0;
  // For tests: what reading a page is taken to cost, in place of what is measured.
  std::optional<Duration> read_time = std::nullopt;
  PageOrigin* origin = nullptr;           // Gives the absent pages, if there are any.
  const StubRules* stub_rules = nullptr;  // Without them no page keeps a stub.
  bool checks_stubs = false;              // See Stubs::check().

  [[nodiscard]] std::uint64_t pending_bytes() const {
    constexpr std::uint64_t kLeastFrameBytes = 4 * kMiB;  // Only tests go below it.
    const std::uint64_t frames = std::max(cache_bytes / 4, std::min(kLeastFrameBytes, cache_bytes / 4 * 3));
    return std::min(edit_bytes != 0 ? edit_bytes : cache_bytes, cache_bytes - frames);
  }
};

struct StubStatistics {
  std::uint64_t count, bytes;
  std::uint64_t edits, reads;  // Those that went through a stub, and so read no page.
  std::uint64_t rewrites, wrong;
};

struct PageStatistics {
  std::uint64_t cached_pages, dirty_pages, pages_read, pages_written, checkpoints, page_count, disk_bytes;
  std::uint64_t pending_bytes, packed_bytes;
  std::uint64_t disk_reads, pages_unpacked;  // The two kinds of `pages_read`.
  std::uint64_t pages_logged;                // In place of being written.
  std::uint64_t pages_merged, merge_backlog_bytes;
  std::uint64_t absent_bytes;  // Zero only if the node is whole.
  StubStatistics stubs;
};

// Starts under replay (see redo/replayer.h); start_writing() ends that. Thread-safe. Destruction
// writes nothing, like a crash, and needs every pin released.
class PageCache {
 public:
  static Result<std::unique_ptr<PageCache>> open(Control& control, Log& log, const PageOptions& options);
  ~PageCache();

  // Under replay, pages are at different positions. pin() then first waits until replay has passed
  // every page that this thread has read. A reader that holds one latch at a time, and pins anew
  // before each, therefore sees time move only forwards, as it would on a primary.
  // A client's wait for a frame ends with the error of its Reading::check_interrupt, or as kNodeBusy.
  [[nodiscard]] Result<PagePin> pin(PageId id);
  // For a page that must have been written. Zeros pass for a page that never was, but they are also what
  // a failing disk gives; here they count as damage.
  [[nodiscard]] Result<PagePin> pin_written(PageId id);
  // For a page whose first edit will be Change::clear(): skips the read. Past the end of the files
  // or in a hole, it takes disk space first, or fails with kDiskFull.
  [[nodiscard]] Result<PagePin> pin_new(PageId id);
  // The same for a page that this edit will fill with a large value. If logs_values(), it needs no space.
  [[nodiscard]] Result<PagePin> pin_new_value(PageId id);
  // Whether such pages stay in their records here, and are not written.
  [[nodiscard]] bool logs_values() const;
  // Which of these pages are stored so.
  [[nodiscard]] Result<std::vector<bool>> logged_among(PageRange range);
  // Whether the page is in memory. Only a hint. Never waits, so it is allowed under a latch.
  [[nodiscard]] bool holds(PageId id);
  // Reads the absent ones of these pages in one go, up to prefetch_limit() of them.
  void prefetch(std::span<const PageId> pages);
  [[nodiscard]] std::size_t prefetch_limit() const { return usable_pages() / 32; }
  [[nodiscard]] Stubs& stubs() const;

  // Every record up to here shows in the pages: the log's end on a primary, the replayed prefix
  // elsewhere. This is what a snapshot is.
  [[nodiscard]] Lsn applied() const;
  [[nodiscard]] bool writable() const;
  [[nodiscard]] Log& log() const;
  [[nodiscard]] std::size_t capacity_pages() const;
  // Those of them that pending edits and page versions leave at present. Limits on pins go by this.
  [[nodiscard]] std::size_t usable_pages() const;
  // For how long every frame has been pinned while tasks wait for one. Only closing the cache may end that.
  [[nodiscard]] Duration deadlocked_for() const;

  // Requires that replay has reached the log's end and stopped.
  void start_writing();
  // Fails waits for frames and for replay with kStopped, now and later, so that users can be joined.
  void interrupt();

  // Moves the redo pointer to what is applied and saved now, with as few writes as will do.
  [[nodiscard]] Result<> move_redo_pointer(const std::stop_token& stop = {});
  // The same, but it brings the page files themselves that far, taking `spread` over the writes.
  [[nodiscard]] Result<> checkpoint(Duration spread = {}, const std::stop_token& stop = {});

  // This node's pages for backups, rewinds and comparisons. Use it only past the consistency point.
  [[nodiscard]] PageSource& source();
  [[nodiscard]] PageStatistics statistics() const;
  // Set once a page turns out to be damaged beyond what replay mends. The node needs a resync.
  [[nodiscard]] std::optional<Error> damage() const;
  // The same, but for what mend_in_place() can mend.
  [[nodiscard]] std::optional<Error> damage_beyond_pages() const;
  [[nodiscard]] std::optional<PageId> first_damaged() const;
  // A page that a reader of source() has found damaged in the files, though nobody has needed it from there.
  [[nodiscard]] std::optional<PageId> take_suspect();
  // Writes a primary's page anew while it serves: from its frame if that is sound, or else from `standby`.
  [[nodiscard]] Result<> mend_in_place(PageId page, PageSource& standby, const std::stop_token& stop);

  // For this folder and its tests.
  struct Parts;
  [[nodiscard]] Parts& parts() const { return *parts_; }

 private:
  explicit PageCache(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace tideline
