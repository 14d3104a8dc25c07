#include "pages/checkpointer.h"

#include "base/logging.h"
#include "runtime/device.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// The redo pointer trails by one round and one step, which is a quarter of its distance. Steps are cheap, and
// a node that returns must replay that much first. The rest takes bursts.
constexpr std::size_t kStepsPerRound = 8;
constexpr std::size_t kStepsPerDistance = 36;
constexpr std::uint64_t kLeastLateStepBytes = 16 * kMiB;
constexpr std::uint64_t kStripePages = 128;
constexpr std::size_t kWriters = 3;  // One prepares a batch while the others wait for the disk.

Duration share_of(Duration whole, double share) {
  return std::chrono::duration_cast<Duration>(whole * share);
}

Result<> stopped() { return fail(ErrorCode::kStopped, "the checkpoint was stopped"); }

}  // namespace

Checkpointer::Checkpointer(Control& control, const Log& log, FrameTable& table, PageFiles& files,
                           PageWriter& writer, Loader& loader, Merger& merger, const CachePosition& position,
                           const PageOptions& options)
    : control_(control),
      log_(log),
      table_(table),
      files_(files),
      writer_(writer),
      loader_(loader),
      pending_(loader.pending()),
      merger_(merger),
      position_(position),
      options_(options),
      patches_(control, pending_, table),
      redo_(position.opened_at),
      thread_(start_task("checkpointer", [this](const std::stop_token& stop) { run_continuously(stop); })) {}

Result<> Checkpointer::move_redo_pointer(const std::stop_token& stop) {
  return step([](PageId, Lsn) { return true; }, [&](double) { return !stop.stop_requested(); }, stop);
}

Result<> Checkpointer::checkpoint(Duration spread, const std::stop_token& stop) {
  const Instant began = now();
  const Pace pace = [&](double share) { return sleep_for(began + share_of(spread, share) - now(), stop); };
  return write_everything(position_.settled().get(), pace, stop);
}

Result<> Checkpointer::record_writes(const std::stop_token& stop) {
  ++fills_;
  const Lsn goal = position_.settled().get();
  const Result<> recorded = spill(redo_.get(), goal, stop);
  if (recorded || recorded.error().code != ErrorCode::kDiskFull) return recorded;
  return checkpoint({}, stop);
}

// Each file falls to one page, so that a pass over the pages reads them all, and no step takes long.
Result<> Checkpointer::mend_patches(PageRange range, const std::stop_token& stop) {
  const ControlState state = control_.state();
  for (const PatchFile& file : state.patches) {
    const PageId page{file.number % PatchFiles::kUsualFiles * state.page_count / PatchFiles::kUsualFiles};
    if (page < range.first || page >= range.first + range.count) continue;
    const Result<> checked = check_patch_file(control_, file);
    if (checked) continue;
    if (checked.error().code != ErrorCode::kCorrupt) return checked;
    report_warning("patches.mending",
                   "patch file {} is damaged, so its pages are written from memory; check this node's disk",
                   file.number);
    return checkpoint({}, stop);
  }
  return {};
}

Lsn Checkpointer::admit_replay(Lsn position, const std::stop_token& stop) const {
  const Lsn needed((position + kMaxRecordBytes).bytes_since(Lsn(options_.redo_bytes)));
  // Short of `position`, or this would wait for a step that has nothing to do.
  while (!redo_.wait(std::min(needed, position), now() + 100ms, stop)) {
    if (failing_ || stop.stop_requested()) return Lsn::max();
  }
  return std::max(redo_.get() + options_.redo_bytes, position + kMaxRecordBytes);
}

Lsn Checkpointer::late_from() const { return redo_.get() + options_.redo_bytes / 2; }

// A step costs by its pages. Where log leaves few, it must pass much of that, or it holds back a fast replay.
Lsn Checkpointer::late_step_end() const {
  const std::uint64_t bytes = std::max(options_.redo_bytes / 16, kLeastLateStepBytes);
  std::vector<Lsn> ages;
  for (const Frame& frame : table_.frames()) {
    if (const Lsn since = frame.dirty_since.load(); since != Lsn::max()) ages.push_back(since);
  }
  if (ages.size() <= bytes / kPageBytes) return Lsn::max();
  const auto first_left = ages.begin() + static_cast<std::ptrdiff_t>(bytes / kPageBytes);
  std::ranges::nth_element(ages, first_left);
  return std::max(*first_left, redo_.get() + bytes);
}

// Past three quarters, giving way would only stop replay, or let the log fill the disk.
Urgency Checkpointer::urgency() const {
  const std::uint64_t lag = position_.settled().get().bytes_since(redo_.get());
  if (lag < options_.redo_bytes / 2) return Urgency::kBulk;
  return lag < options_.redo_bytes / 4 * 3 ? Urgency::kCatchingUp : Urgency::kMiss;
}

Result<> Checkpointer::write(std::vector<PageId> pages, Lsn goal, const Pace& pace,
                             const std::stop_token& stop) {
  TRY(fault_point("checkpoint.planned"));
  sort_and_deduplicate(pages);
  const std::size_t batch_pages = merger_.batch_pages();
  const std::size_t writers = std::min(kWriters, (pages.size() + batch_pages - 1) / batch_pages);
  std::atomic<std::size_t> next = 0;
  return parallel_for("checkpointer", writers, writers, [&](std::size_t) -> Result<> {
    for (std::size_t first = 0; (first = next.fetch_add(batch_pages)) < pages.size();) {
      Result<> done = stopped();
      if (pace(static_cast<double>(first) / static_cast<double>(pages.size()))) {
        set_disk_urgency(urgency());
        done = merger_.write(std::span(pages).subspan(first, std::min(batch_pages, pages.size() - first)),
                             goal, Merger::Frames::kAsFound, stop);
        set_disk_urgency(Urgency::kBulk);
      }
      if (done) continue;
      next = pages.size();
      return done;
    }
    return {};
  });
}

// It needs no patch file, and so no space: the pages have theirs.
Result<> Checkpointer::write_everything(Lsn goal, const Pace& pace, const std::stop_token& stop) {
  TRY(pending_.await_inherited());
  while (true) {
    const std::uint64_t fills = fills_;
    std::vector<PageId> pages;
    for (const Frame& frame : table_.frames()) {
      if (frame.dirty_since.load() < goal) pages.push_back(frame.id);
    }
    std::ranges::copy(pending_.pages_past(Lsn()), std::back_inserter(pages));
    const bool any = !pages.empty();
    TRY(write(std::move(pages), goal, pace, stop));
    if (any && !pace(1)) return stopped();
    const auto turn = TRY(await_turn_to_record(stop));
    // A fill may have brought older edits since the list was made, which only the patch files would keep.
    if (fills == fills_) return record(goal, goal, Patches::kDrop, stop);
  }
}

Result<> Checkpointer::step(const Takes& takes, const Pace& pace, const std::stop_token& stop) {
  const Lsn goal = position_.settled().get();
  if (goal <= redo_.get()) return {};
  if (!log_.admit()) return write_everything(goal, pace, stop);  // What is left is the log's reserve (I12).
  Lsn redo = goal;
  std::vector<PageId> to_write;
  for (Frame& frame : table_.frames()) {
    const Lsn since = frame.dirty_since.load();
    if (since >= goal) continue;
    const PageId id = frame.id;
    if (!takes(id, since)) {
      redo = std::min(redo, since);
    } else if (const PagePin pin = FrameTable::pin(frame);
               !pin || !pending_.shelve(pin, EditBudget::kMostPageBytes / 2)) {
      to_write.push_back(id);
    }
  }
  TRY(write(std::move(to_write), goal, pace, stop));
  const Result<> recorded = spill(redo, goal, stop);
  if (!recorded && recorded.error().code == ErrorCode::kDiskFull) return write_everything(goal, pace, stop);
  return recorded;
}

Result<std::unique_lock<Mutex>> Checkpointer::await_turn_to_record(const std::stop_token& stop) {
  std::unique_lock lock(record_mutex_, std::defer_lock);
  // Its holder may be waiting for a standby that never comes, and a mutex would not hear the stop.
  while (!lock.try_lock()) {
    if (!sleep_for(1ms, stop)) return fail(stopped().error());
  }
  return lock;
}

Result<> Checkpointer::spill(Lsn redo, Lsn goal, const std::stop_token& stop) {
  const auto turn = TRY(await_turn_to_record(stop));
  return record(redo, goal, Patches::kSpill, stop);
}

// A spill leaves out the edits of pages that were written, so it counts only once the page files are synced.
Result<> Checkpointer::record(Lsn redo, Lsn goal, Patches patches, const std::stop_token& stop) {
  std::vector<PatchFile> files;
  const bool drops = patches == Patches::kDrop && redo >= redo_.get();
  if (patches == Patches::kDrop && !drops) files = control_.state().patches;
  if (patches == Patches::kSpill) {
    set_disk_urgency(urgency());
    set_firm_share(true);
    Result<std::vector<PatchFile>> spilled = patches_.spill(goal);
    set_firm_share(false);
    files = TRY(std::move(spilled));
    if (!files.empty()) TRY(writer_.cover(files.back().reach, PageWriter::Unsaved::kWait, stop));
  }
  TRY(fault_point("checkpoint.before_sync"));
  const auto page_count = files_.sync();
  if (!page_count && page_count.error().code != ErrorCode::kDiskFull) panic(page_count.error().message);
  if (!page_count) return fail(page_count.error());
  if (auto damage = loader_.damage()) return fail(*damage);
  TRY(fault_point("checkpoint.before_record"));
  TRY(files_.positions().confirm());
  auto recorded = control_.update([&](ControlState& state) {
    state.redo = std::max(state.redo, redo);
    state.page_count = std::max(state.page_count, *page_count);
    state.patches = files;
  });
  if (!recorded) panic(recorded.error().message);
  redo_.raise(redo);
  if (drops) patches_.note_dropped();
  if (patches == Patches::kSpill) patches_.note_recorded();
  ++completed_;
  return fault_point("checkpoint.recorded");
}

void Checkpointer::run_continuously(const std::stop_token& stop) {
  const Duration step_time = options_.redo_time / (kStepsPerRound + 1);
  const double step_bytes = static_cast<double>(options_.redo_bytes) / kStepsPerDistance;
  Instant began = now();
  Lsn began_at = redo_.get();
  const Pace pace = [&](double share) {
    const Instant due = began + share_of(step_time, share);
    const Lsn due_at = std::min(began_at + static_cast<std::uint64_t>(step_bytes * share), late_from());
    // In slices, because a promotion changes which mark moves.
    while (now() < due && !position_.settled().wait(due_at, std::min(due, now() + 500ms), stop)) {
      if (position_.settled().closed() ? !sleep_for(100ms, stop) : stop.stop_requested()) break;
    }
    return !stop.stop_requested();
  };
  for (std::size_t turn = 0; pace(1); turn = (turn + 1) % kStepsPerRound) {
    began = now();
    began_at = position_.settled().get();
    // A turn takes every eighth stripe, so that each has its share of the tables that are dear to write. A
    // late step takes the oldest changes instead, and no more, since replay may be waiting for its end.
    const bool late = began_at >= late_from();
    const Lsn oldest_until = late ? late_step_end() : Lsn();
    const auto takes = [&](PageId id, Lsn since) {
      return late ? since < oldest_until : number_of(id) / kStripePages % kStepsPerRound == turn;
    };
    const Result<> done = step(takes, pace, stop);
    failing_ = !done;
    if (done || stop.stop_requested()) continue;
    report_warning("checkpoint.failed", "{}", done.error().message);
    sleep_for(1s, stop);
  }
  failing_ = true;
}

}  // namespace tideline
