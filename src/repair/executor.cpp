#include "repair/executor.h"

#include "base/logging.h"
#include "base/memory.h"
#include "log/segment_headers.h"
#include "log/unfinished_work.h"
#include "repair/kept_values.h"
#include "repair/pages_past.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::size_t kScanBytes = 4 * kMiB;

Result<bool> intact(Log& log, Lsn from, Lsn to, const std::stop_token& stop) {
  const AlignedBuffer buffer(kScanBytes);
  while (from < to) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the resync was stopped");
    const Result<std::size_t> size = log.read(from, to, buffer.span());
    // A read that merely failed says nothing about the log.
    if (!size && size.error().code != ErrorCode::kCorrupt) return fail(size.error());
    if (size.value_or(0) == 0) return false;
    from = from + *size;
  }
  return true;
}

// Saved never falls, and is past a cut only where data loss was accepted.
Result<> reopen_log_saved_past(DataFolder& folder, Lsn cut) {
  if (folder.log().saved().get() <= cut) return {};
  return folder.reshaping([&] {
    folder.close_log();
    return folder.open_log();
  });
}

// The plan has ruled out the one innocent reason for missing log.
Result<RewindPlan> missing_is_damage(Result<RewindPlan> outcome) {
  if (outcome || outcome.error().code != ErrorCode::kNotFound) return outcome;
  return fail(ErrorCode::kCorrupt, "{}", outcome.error().message);
}

std::unexpected<Error> source_changed_history() {
  return fail(ErrorCode::kUnavailable, "the source changed its history during the copy");
}

// Leaves a mark in the control file only if the resync can carry on from it.
Result<std::unique_ptr<PageFiles>> open_for_resync(Control& control) {
  const ControlState state = control.state();
  if (state.resync_mark && state.resync_mark->replay_start >= std::max(state.redo, state.log_start)) {
    auto files = PageFiles::open_to_resume(control, *state.resync_mark);
    if (files || files.error().code != ErrorCode::kCorrupt) return files;
  }
  TRY(control.update([](ControlState& next) {
    next.resync_mark.reset();
    next.version_digests.clear();  // It records every page's version anew.
  }));
  return PageFiles::open(control, 0, Urgency::kCatchingUp);
}

}  // namespace

Result<> Repair::prepare_log(const std::function<void()>& before_dropping_log, const std::stop_token& stop) {
  Control& control = folder_.control();
  if (!plan_.resumes) TRY(drop_resync_mark(control));
  if (plan_.pages == PagesToCopy::kDiverged) {
    if (plan_.resumes) return resume_rewind();
    if (plan_.follows_rollback && control.state().condition == Condition::kSound)
      TRY(note_discarded_log(folder_, plan_.fork, Lsn::max()));
    if (!plan_.log_first) {
      // An interrupted rewind must know whose pages it has copied.
      return control.update([&](ControlState& state) { state.promised = primary_.history.newest(); });
    }
    return cut_before_rewind(stop);
  }
  if (plan_.pages != PagesToCopy::kDiffering) return cut_log(folder_, primary_.history, true);

  if (folder_.has_log()) folder_.log().forget_flushed();
  // The log may be the second copy of a saved write, and the pages the only others. So a sound node stays so.
  const std::optional<Stretch> kept = TRY(log_to_keep(stop));
  const ControlState state = control.state();
  if (kept && kept->start <= folder_.log().start() && state.condition == Condition::kSound &&
      !needs_rewind(state, primary_.history) && !plan_.predates_restore) {
    return cut_log(folder_, primary_.history, false);
  }
  // After a rollback, the catalog would not know the tables of those commits.
  if (folder_.has_log())
    TRY(note_discarded_log(folder_, plan_.fork, plan_.predates_restore ? Lsn::max() : plan_.fork));
  if (!kept) before_dropping_log();
  return set_log_aside(kept, plan_.log_from);
}

// The log that names the pages goes first, so their list is stored. Without it, a resync would have to follow
// an interruption.
Result<> Repair::cut_before_rewind(const std::stop_token& stop) {
  Control& control = folder_.control();
  RewindPlan rewind =
      TRY(missing_is_damage(plan_rewind(control, folder_.log(), primary_.history, fork_kind(plan_), stop)));
  diverged_ = std::move(rewind.pages);
  if (rewind.discarded_log_bytes > 0) TRY(keep_discarded_log(folder_, rewind.fork));
  const Result<> listed = store_rewind_list(control, rewind.fork, diverged_);
  if (!listed && listed.error().code != ErrorCode::kDiskFull) return listed;
  const Stretch shared{folder_.log().start(), rewind.fork};
  TRY(set_log_aside(shared.end < shared.start ? std::nullopt : std::optional(shared), rewind.fork));
  if (!listed) return {};
  return control.update([&](ControlState& state) {
    mark_unfinished(state, UnfinishedWork::kRewindBesideLog);
    state.rewind_from = rewind.fork;
  });
}

Result<> Repair::resume_rewind() {
  Control& control = folder_.control();
  const Result<> listed = add_rewind_list(control, control.state().rewind_from, diverged_);
  if (listed) return cut_log(folder_, primary_.history, false);
  TRY(control.update([](ControlState& state) { state.unusable_because.clear(); }));
  return fail(ErrorCode::kUnavailable, "it must resync: {}", listed.error().message);
}

// All that is shared if it is intact, or else what a new log would have to fetch again.
Result<std::optional<Repair::Stretch>> Repair::log_to_keep(const std::stop_token& stop) const {
  if (!folder_.has_log() || plan_.fork == Lsn()) return std::nullopt;
  Log& log = folder_.log();
  const Retention::Hold hold = log.retention().hold_all("resync");
  if (plan_.fork < std::max(plan_.log_from, hold.position())) return std::nullopt;
  for (const Lsn start : {hold.position(), std::max(hold.position(), plan_.log_from)}) {
    if (!TRY(has_intact_headers(folder_.control().data_dir(), start, plan_.fork))) continue;
    if (TRY(intact(log, start, plan_.fork, stop))) return Stretch{start, plan_.fork};
  }
  return std::nullopt;
}

// Parts the log from the pages. From here until finish(), only a resync repairs the folder.
Result<> Repair::set_log_aside(std::optional<Stretch> kept, Lsn new_start) {
  return folder_.reshaping([&]() -> Result<> {
    folder_.close_log();
    const Result<> marked = folder_.control().update([&](ControlState& state) {
      state.condition = Condition::kResyncing;
      state.unusable_because.clear();
      if (!kept) {
        state.consistency_point = primary_.log_end;  // With this, an election knows what the new log lacks.
        return;
      }
      if (patches_diverged(state, kept->end)) state.patches.clear();
      state.history = primary_.history;  // Under it, what lies past the fork no longer verifies.
      state.log_start = std::max(state.log_start, kept->start);
      state.log_reached = kept->end;
      state.redo = std::max(state.log_start, std::min(state.redo, kept->end));
      state.ceiling = std::max(state.log_start, std::min(state.ceiling, kept->end));
      state.consistency_point = std::min(state.consistency_point, primary_.log_end);
    });
    TRY(marked);
    if (!kept) TRY(Log::restart_closed(folder_.control(), new_start, primary_.history));
    return folder_.open_log();
  });
}

Result<> Repair::copy_pages(Sources sources, const std::stop_token& stop) {
  if (plan_.pages == PagesToCopy::kDiffering) return resync(sources, stop);
  if (plan_.log_first) return take_back_beside_log(sources, stop);
  if (plan_.pages == PagesToCopy::kChanged) {
    return folder_.reshaping([&]() -> Result<> {
      if (!TRY(catch_up_by_pages(folder_, sources, plan_, progress_, stop))) return {};
      report_info("follow.copied_pages", "copied {} bytes of changed pages in place of the log before {}",
                  progress_.bytes_copied.load(), folder_.control().state().redo);
      folder_.close_log();  // Its holds and its saved mark are of the old redo pointer.
      return folder_.open_log();
    });
  }
  RewindPlan done;
  const Result<> rewound = folder_.reshaping([&]() -> Result<> {
    done = TRY(missing_is_damage(rewind(folder_, sources, progress_, stop, fork_kind(plan_))));
    return {};
  });
  if (!rewound && rewound.error().code == ErrorCode::kDiskFull && plan_.follows_rollback) {
    // That frees the values that were given up.
    report_info("catch_up.chosen", "it cuts its log before it rewinds, since {}", rewound.error().message);
    plan_.log_first = true;
    TRY(cut_before_rewind(stop));
    return take_back_beside_log(sources, stop);
  }
  TRY(rewound);
  diverged_ = std::move(done.pages);
  return reopen_log_saved_past(folder_, done.fork);
}

Result<CopyStart> Repair::begin_copy(Sources sources, Lsn at_least) {
  const ControlState state = folder_.control().state();
  folder_.discarded_rows.await_pages();
  CopyStart start = TRY(
      from_source(sources.pages.begin(std::max({primary_.saved, state.redo, state.log_start, at_least}))));
  if (start.history != primary_.history) return source_changed_history();
  return start;
}

// `at_least` is for the consistency point.
Result<> Repair::sync_copy(PageCopier& copier, Lsn replay_start, Lsn at_least) {
  const PageCopier::Outcome synced = TRY(copier.finish());
  if (synced.history != primary_.history) return source_changed_history();
  copied_ = {replay_start, std::max(at_least, synced.consistency_point), synced.page_count};
  return {};
}

Result<> Repair::take_back_beside_log(Sources sources, const std::stop_token& stop) {
  Control& control = folder_.control();
  const CopyStart start = TRY(begin_copy(sources, Lsn()));
  const auto files = TRY(PageFiles::open(control, control.state().page_count, Urgency::kCatchingUp));
  PageCopier copier(*files, sources, progress_, stop);
  TRY(copier.take_back(diverged_));
  return sync_copy(copier, start.replay_start, start.replay_start);
}

Result<> Repair::resync(Sources sources, const std::stop_token& stop) {
  Control& control = folder_.control();
  const CopyStart start = TRY(begin_copy(sources, control.state().resync_mark.value_or(ResyncMark()).newest));
  const auto files = TRY(open_for_resync(control));
  const ControlState before = control.state();
  const bool sound = before.condition == Condition::kSound && files->page_count() >= before.page_count;
  ResyncMark mark = before.resync_mark.value_or(ResyncMark{.replay_start = start.replay_start});
  mark.pages = std::min(mark.pages, start.page_count);
  mark.timeline = start.history.newest();
  if (before.resync_mark)
    report_info("resync.resumed", "the first {} of {} pages are in place", mark.pages, start.page_count);
  TRY(control.update([&](ControlState& state) {
    if (!sound) state.condition = Condition::kResyncing;
    state.page_count = sound ? std::min(state.page_count, start.page_count) : 0;
    if (state.resync_mark) state.resync_mark->pages = mark.pages;
  }));
  TRY(fault_point("resync.marked"));
  TRY(files->shrink(start.page_count));
  if (!before.resync_mark && sources.kept)
    TRY(take_kept_values(control, *files, start.page_count, sources.kept, progress_, stop));
  PageCopier copier(*files, sources, progress_, stop,
                    sound ? raising_consistency_point(control, sources.witness) : PageCopier::BeforeWrite());
  while (true) {
    mark.pages = TRY(copier.copy_differing(mark.pages, start.page_count, now() + mark_interval_));
    // The files grow just ahead of the copy, so a vacant page has disk space only for a moment.
    TRY(files->grow(mark.pages));
    TRY(sync_copy(copier, mark.replay_start, start.replay_start));
    if (mark.pages == start.page_count) return {};
    mark.newest = copied_.consistency_point;
    TRY(control.update([&](ControlState& state) { state.resync_mark = mark; }));
    TRY(fault_point("resync.progress_marked"));
  }
}

Result<> Repair::finish() {
  if (!plan_.log_first) return {};
  TRY(fault_point("resync.before_finish"));
  Log& log = folder_.log();
  const Lsn replay_start = std::min(copied_.replay_start, log.flushed().get());
  log.saved().raise(replay_start);
  TRY(folder_.control().update([&](ControlState& state) {
    if (plan_.pages == PagesToCopy::kDiffering) {
      state.redo = state.ceiling = replay_start;
      state.patches.clear();
      state.consistency_point = {};
      state.resync_mark.reset();
      state.note_whole();
      // It has every page now. But were it to lead before the log that it skipped is archived, it would leave
      // a hole there.
      const bool lacks_log = state.gap_from && primary_.archived.value_or(Lsn::max()) < state.log_start;
      state.gap_from = lacks_log ? std::optional(replay_start) : std::nullopt;
    }
    state.condition = Condition::kSound;
    state.consistency_point = std::max(state.consistency_point, copied_.consistency_point);
    state.page_count = copied_.page_count;
    state.unusable_because.clear();
  }));
  remove_rewind_list(folder_.control());
  return {};
}

Result<> cut_log(DataFolder& folder, const History& history, bool keep_discarded) {
  Log& log = folder.log();
  const Lsn fork = log.history().fork_from(history);
  if (keep_discarded && fork < log.end()) TRY(keep_discarded_log(folder, fork));
  TRY(folder.reshaping([&] { return log.adopt(history); }));
  return reopen_log_saved_past(folder, fork);
}

}  // namespace tideline
