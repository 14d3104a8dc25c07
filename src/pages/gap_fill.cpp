#include "pages/gap_fill.h"

#include "base/logging.h"
#include "base/memory.h"
#include "log/tightest_disk.h"
#include "pages/gap_values.h"
#include "pages/parts.h"
#include "pages/room.h"
#include "runtime/fault.h"
#include "runtime/task_local.h"

namespace tideline {
namespace {

constexpr std::size_t kThreads = 8;
constexpr std::size_t kLeastAskedPages = 64;  // Most may turn out to be large values.
constexpr Duration kFullDiskGap = 200ms;
constexpr Duration kArchiveGap = 20ms;

// The first leaves large values out. The last copies as pages those that could not be taken as records.
enum class Pass : bool { kTrees, kRest };

// A place in the list of changed pages.
struct Cursor {
  std::size_t range = 0;
  std::uint64_t page = 0;
};

struct Copies {
  AlignedBuffer buffer{GapPace::kMostPages * kPageBytes};
};

class GapFill {
 public:
  GapFill(Control& control, PageCache::Parts& parts, PageSource& primary, const FillAids& aids,
          std::stop_token stop)
      : control_(control),
        parts_(parts),
        gap_(*parts.base.gap()),
        primary_(primary),
        aids_(aids),
        pace_(parts.position, aids.heard_saved),
        stop_(std::move(stop)) {}

  Result<> run(const std::function<Lsn()>& archived) {
    TRY(begin(primary_));
    const GapCopies::Supply supply(*parts_.gap_copies, primary_);
    TRY(fault_point("gap.before_list"));
    changed_ = TRY(primary_.changed_since(gap_.from()));
    if (!std::ranges::all_of(changed_, [](const PageRange& range) {
          return range.count <= kMaxPageCount && number_of(range.first) <= kMaxPageCount - range.count;
        }))
      return fail(ErrorCode::kUnavailable, "the source names pages that cannot exist");
    if (aids_.choose_source) TRY(begin(*(source_ = &aids_.choose_source())));
    std::vector<LackingValue> values = TRY(find_values());
    // They go to different files, and the values need not wait for the patches.
    TRY(parallel_for("gap-filler", 2, 2, [&](std::size_t part) {
      return part == 0 ? fill_trees() : fill_values(std::move(values));
    }));
    TRY(copy_all(Pass::kRest));
    if (gap_.pages_left() > 0)
      return fail(ErrorCode::kUnavailable, "the source has left out {} pages", gap_.pages_left());
    while (archived() < parts_.log.start()) {
      gap_.set_awaits_archive(true);
      if (!sleep_for(kArchiveGap, stop_)) return fail(ErrorCode::kStopped, "filling the gap was stopped");
    }
    gap_.set_awaits_archive(false);
    return record_whole();
  }

 private:
  // A copy must hold all that the files and patches may, and the list must name every page that this node
  // has written since it leapt: a crash may have torn that, and no log would mend it.
  Result<> begin(PageSource& source) const {
    if (TRY(source.begin(parts_.position.consistent_at)).history == parts_.log.history()) return {};
    return fail(ErrorCode::kUnavailable, "the source has another history");
  }

  Result<> fill_trees() {
    // The pages that leave the gap need their patches, so readers are better off with copies until then.
    TRY(parts_.pending.await_inherited());
    gap_.narrow_to(changed_);
    report_info("gap.listed", "{} MiB of pages are to copy", gap_.pages_left() * kPageBytes / kMiB);
    if (aids_.after_listing) aids_.after_listing(changed_);
    return copy_all(Pass::kTrees);
  }

  // Replay brings those that are newer than this node's log.
  Result<std::vector<LackingValue>> find_values() {
    const Lsn keepable = parts_.logged.in_use() ? parts_.log.start() : Lsn();
    Mutex mutex;
    std::vector<LackingValue> values;
    std::uint64_t others = 0;
    TRY(for_all_lacking(GapPace::kMostPages, [&](std::span<const PageId> pages) -> Result<> {
      const std::vector<Lsn> ends = TRY(source_->logged_at(pages));
      const MutexLock lock(mutex);
      for (std::size_t i = 0; i < pages.size(); ++i) {
        if (ends[i] == Lsn()) ++others;
        if (gap_.from() < ends[i] && ends[i] <= keepable) values.push_back({ends[i], pages[i]});
      }
      return {};
    }));
    gap_.note_tree_pages(others);
    return values;
  }

  Result<> fill_values(std::vector<LackingValue> values) {
    const Result<> taken = take_values(parts_, *source_, std::move(values), pace_,
                                       std::bind_front(&GapFill::leave_room_for_writes, this), stop_);
    // Some of them may still have their places as pages.
    return !taken && taken.error().code == ErrorCode::kDiskFull ? Result<>() : taken;
  }

  Result<> copy_all(Pass pass) {
    return for_all_lacking(kLeastAskedPages, [&](std::vector<PageId> pages) -> Result<> {
      if (pass == Pass::kTrees) {
        const std::vector<Lsn> ends = TRY(source_->logged_at(pages));
        std::vector<PageId> in_place;
        for (std::size_t i = 0; i < pages.size(); ++i) {
          if (ends[i] == Lsn()) in_place.push_back(pages[i]);
        }
        pages = std::move(in_place);
      }
      AlignedBuffer& buffer = task_local<Copies>().buffer;
      for (std::span<const PageId> rest = pages, some; !rest.empty(); rest = rest.subspan(some.size())) {
        const GapPace::Turn turn = pace_.begin();
        some = rest.first(std::min(rest.size(), turn.pages));
        TRY(copy_once_there_is_room(some, pass, buffer.span()));
        TRY(pace_.give_way(turn, stop_));
      }
      return {};
    });
  }

  // In sorted batches, on several threads.
  Result<> for_all_lacking(std::size_t least,
                           const std::function<Result<>(std::vector<PageId>)>& visit) const {
    Mutex mutex;
    Cursor next;
    std::atomic<bool> failed = false;
    return parallel_for("gap-filler", kThreads, kThreads, [&](std::size_t) -> Result<> {
      while (!failed) {
        MutexLock lock(mutex);
        std::vector<PageId> pages = take_lacking(next, std::max(pace_.begin().pages, least));
        lock.unlock();
        if (pages.empty()) break;
        if (Result<> done = visit(std::move(pages)); !done) {
          failed = true;
          return done;
        }
      }
      return {};
    });
  }

  std::vector<PageId> take_lacking(Cursor& next, std::size_t most) const {
    std::vector<PageId> pages;
    while (next.range < changed_.size() && pages.size() < most) {
      if (next.page == changed_[next.range].count) {
        next = {.range = next.range + 1};
        continue;
      }
      const PageId page = changed_[next.range].first + next.page++;
      if (gap_.lacks(page)) pages.push_back(page);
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
    TRY(leave_room_for_writes(TRY(bytes_to_place(*parts_.files, pages))));
    set_disk_urgency(Urgency::kCatchingUp);
    TRY(parts_.gap_copies->read(*source_, pages, buffer));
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
  Result<> leave_room_for_writes(std::uint64_t bytes) const {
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

  Control& control_;
  PageCache::Parts& parts_;
  Gap& gap_;
  PageSource& primary_;
  PageSource* source_ = &primary_;  // Of all that no reader waits for.
  const FillAids& aids_;
  GapPace pace_;
  const std::stop_token stop_;
  std::vector<PageRange> changed_;
};

}  // namespace

Result<std::uint64_t> fill_gap(Control& control, PageCache& cache, PageSource& primary,
                               const std::function<Lsn()>& archived, const std::stop_token& stop,
                               const FillAids& aids) {
  PageCache::Parts& parts = cache.parts();
  if (parts.base.gap() == nullptr) return 0;
  TRY(GapFill(control, parts, primary, aids, stop).run(archived));
  return parts.gap_copies->bytes_copied();
}

std::uint64_t bytes_in_gap_of(PageCache& cache) {
  const Gap* const gap = cache.parts().base.gap();
  if (gap == nullptr || gap->awaits_archive()) return 0;
  return std::max<std::uint64_t>(gap->pages_left(), 1) * kPageBytes;
}

Lsn newest_copy_in(PageCache& cache) {
  const Gap* const gap = cache.parts().base.gap();
  return gap != nullptr ? gap->newest_copy() : Lsn();
}

}  // namespace tideline
