#include "pages/gap_fill.h"

#include "base/logging.h"
#include "base/memory.h"
#include "log/tightest_disk.h"
#include "pages/parts.h"
#include "pages/room.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::size_t kThreads = 8;
constexpr std::size_t kBatchPages = 512;
constexpr Duration kFullDiskGap = 200ms;
constexpr Duration kArchiveGap = 20ms;

// Large values come last, since replay replaces many of them meanwhile, and those need no copy.
enum class Pass : bool { kTrees, kValues };

class GapFill {
 public:
  GapFill(Control& control, PageCache::Parts& parts, PageSource& source, std::stop_token stop)
      : control_(control), parts_(parts), gap_(*parts.base.gap()), source_(source), stop_(std::move(stop)) {}

  Result<> run(const std::function<Lsn()>& archived, const AfterListing& after_listing) {
    // A copy must hold all that the files and patches may, and the list must name every page that this node
    // has written since it leapt: a crash may have torn that, and no log would mend it.
    if (TRY(source_.begin(parts_.position.consistent_at)).history != parts_.log.history())
      return fail(ErrorCode::kUnavailable, "the source has another history");
    const GapCopies::Supply supply(*parts_.gap_copies, source_);
    TRY(fault_point("gap.before_list"));
    changed_ = TRY(source_.changed_since(gap_.from()));
    if (!std::ranges::all_of(changed_, [](const PageRange& range) {
          return range.count <= kMaxPageCount && number_of(range.first) <= kMaxPageCount - range.count;
        }))
      return fail(ErrorCode::kUnavailable, "the source names pages that cannot exist");
    // The pages that leave the gap need their patches, so readers are better off with copies until then.
    TRY(parts_.pending.await_inherited());
    gap_.narrow_to(changed_);
    report_info("gap.listed", "{} MiB of pages are to copy", gap_.pages_left() * kPageBytes / kMiB);
    if (after_listing) after_listing(changed_);
    TRY(copy_all(Pass::kTrees));
    TRY(copy_all(Pass::kValues));
    if (gap_.pages_left() > 0)
      return fail(ErrorCode::kUnavailable, "the source has left out {} pages", gap_.pages_left());
    while (archived() < parts_.log.start()) {
      if (!sleep_for(kArchiveGap, stop_)) return fail(ErrorCode::kStopped, "filling the gap was stopped");
    }
    return record_whole();
  }

 private:
  Result<> copy_all(Pass pass) {
    MutexLock lock(mutex_);
    next_ = {};
    lock.unlock();
    std::atomic<bool> failed = false;
    return parallel_for("gap-filler", kThreads, kThreads, [&](std::size_t) -> Result<> {
      const AlignedBuffer buffer(kBatchPages * kPageBytes);
      while (!failed) {
        const std::vector<PageId> pages = next_batch(pass);
        if (pages.empty()) break;
        if (Result<> copied = copy_once_there_is_room(pages, pass, buffer.span()); !copied) {
          failed = true;
          return copied;
        }
      }
      return {};
    });
  }

  std::vector<PageId> next_batch(Pass pass) {
    const auto is_value = [this](PageId page) {
      return parts_.files->version_of(page).value_or(PageVersion()).logged;
    };
    std::vector<PageId> pages;
    const MutexLock lock(mutex_);
    while (next_.range < changed_.size() && pages.size() < kBatchPages) {
      if (next_.page == changed_[next_.range].count) {
        next_ = {.range = next_.range + 1};
        continue;
      }
      const PageId page = changed_[next_.range].first + next_.page++;
      if (gap_.lacks(page) && (pass == Pass::kValues || !is_value(page))) pages.push_back(page);
    }
    return pages;
  }

  Result<> copy_once_there_is_room(std::span<const PageId> pages, Pass pass, ByteSpan buffer) {
    for (bool told = false;; told = true) {
      if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "filling the gap was stopped");
      Result<> copied = copy(pages, pass, buffer);
      if (copied || copied.error().code != ErrorCode::kDiskFull) return copied;
      if (!told) report_warning("gap.failed", "{}", copied.error().message);
      sleep_for(kFullDiskGap, stop_);
    }
  }

  // Through frames, so that the one writer of pages keeps its rules for these too.
  Result<> copy(std::span<const PageId> pages, Pass pass, ByteSpan buffer) {
    TRY(fault_point("gap.batch"));
    TRY(leave_room_for_writes(pages));
    set_disk_urgency(Urgency::kCatchingUp);
    TRY(parts_.gap_copies->read(source_, pages, buffer));
    for (std::size_t done = 0; done < pages.size();) {
      const auto some = pages.subspan(done, std::min(parts_.merger.batch_pages(), pages.size() - done));
      const bool keeps = pass == Pass::kTrees && parts_.table.has_room();
      for (const PageId page : some)
        parts_.gap_copies->take(TRY(parts_.table.find_or_add(page)), &buffer[done++ * kPageBytes]);
      TRY(parts_.merger.write(some, Lsn::max(), keeps ? Merger::Frames::kKept : Merger::Frames::kFreed,
                              stop_));
    }
    return {};
  }

  // A standby without room holds the shard's writes back.
  Result<> leave_room_for_writes(std::span<const PageId> pages) const {
    const std::uint64_t bytes = TRY(bytes_to_place(*parts_.files, pages));
    const ReservedDisk disk = TRY(tightest_disk(control_.data_dir(), LogOptions().reserve_bytes));
    if (bytes == 0 || disk.free_bytes > disk.reserve_bytes + bytes) return {};
    return fail(ErrorCode::kDiskFull, "the disk of {} has no room for the pages that changed",
                control_.data_dir().string());
  }

  // After this, a crash leaves only the log to mend a page. So every copy is synced, and the patches no
  // longer hold edits from before the gap for a copied page: they would spoil it if a later write tore.
  Result<> record_whole() {
    if (!parts_.position.replayed.wait(gap_.newest_copy(), kNever, stop_))
      return fail(ErrorCode::kStopped, "replay has stopped");
    TRY(fault_point("gap.before_sync"));
    TRY(parts_.merger.write(dirty_as_a_whole(), Lsn::max(), Merger::Frames::kAsFound, stop_));
    TRY(parts_.checkpointer.record_writes(stop_));
    TRY(fault_point("gap.before_whole"));
    TRY(control_.update([](ControlState& state) { state.gap_from.reset(); }));
    gap_.close();
    return {};
  }

  // Those include every copy that is yet to be written, whoever fetched it.
  std::vector<PageId> dirty_as_a_whole() const {
    std::vector<PageId> pages;
    for (const Frame& frame : parts_.table.frames()) {
      if (!frame.dirty()) continue;
      const PagePin pin = parts_.table.find(frame.id);
      if (!pin) continue;
      if (const ReadLatch latch(pin); pin.frame().changed.bytes() == kPageBytes) pages.push_back(pin.id());
    }
    sort_and_deduplicate(pages);
    return pages;
  }

  struct Cursor {
    std::size_t range = 0;
    std::uint64_t page = 0;
  };

  Control& control_;
  PageCache::Parts& parts_;
  Gap& gap_;
  PageSource& source_;
  const std::stop_token stop_;
  std::vector<PageRange> changed_;
  Mutex mutex_;
  Cursor next_ GUARDED_BY(mutex_);
};

}  // namespace

Result<std::uint64_t> fill_gap(Control& control, PageCache& cache, PageSource& primary,
                               const std::function<Lsn()>& archived, const std::stop_token& stop,
                               const AfterListing& after_listing) {
  PageCache::Parts& parts = cache.parts();
  if (parts.base.gap() == nullptr) return 0;
  TRY(GapFill(control, parts, primary, stop).run(archived, after_listing));
  return parts.gap_copies->bytes_copied();
}

std::uint64_t bytes_in_gap_of(PageCache& cache) {
  const Gap* const gap = cache.parts().base.gap();
  return gap != nullptr ? gap->pages_left() * kPageBytes : 0;
}

Lsn newest_copy_in(PageCache& cache) {
  const Gap* const gap = cache.parts().base.gap();
  return gap != nullptr ? gap->newest_copy() : Lsn();
}

}  // namespace tideline
