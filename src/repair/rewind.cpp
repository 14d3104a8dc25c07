#include "repair/rewind.h"

#include "log/data_folder.h"
#include "pages/patches.h"
#include "pages/room.h"
#include "repair/damaged_pages.h"
#include "repair/data_folder.h"
#include "repair/diverged_log.h"
#include "repair/page_copier.h"
#include "repair/pages_past.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

Result<DivergedLog> read_from_log(const ControlState& state, Log& log, const History& target, Lsn fork) {
  if (fork < log.start() || state.history.fork_from(target) < state.consistency_point) {
    return fail(ErrorCode::kNotFound, "this node has no log of the changes that it holds past the fork at {}",
                fork);
  }
  return DivergedLog::scan(log, fork, state.ceiling);
}

// The rollback's leader lists the commits.
Result<DivergedLog> read_from_versions(Control& control, Log& log, Lsn fork, const std::stop_token& stop) {
  const ControlState state = control.state();
  DivergedLog diverged{.discarded = {.fork = fork},
                       .pages = TRY(stored_pages_past(control, log, fork, stop))};
  if (state.condition == Condition::kRewinding && state.redo > fork)
    TRY(add_rewind_list(control, fork, diverged.pages));
  return diverged;
}

Result<DivergedLog> find_divergence(Control& control, Log& log, const History& target, Fork kind,
                                    const std::stop_token& stop) {
  const ControlState state = control.state();
  if (state.condition == Condition::kResyncing || state.condition == Condition::kUnusable) {
    return fail(ErrorCode::kNotFound, "only a resync can repair this node");
  }
  Lsn fork = std::min(state.history.fork_from(target), log.end());
  // Only after an operator accepted data loss can a second attempt meet a different fork.
  if (state.condition == Condition::kRewinding) fork = std::min(fork, state.rewind_from);
  DivergedLog diverged = TRY(kind == Fork::kRollback ? read_from_versions(control, log, fork, stop)
                                                     : read_from_log(state, log, target, fork));
  if (patches_diverged(state, fork)) TRY(add_patched_pages(control, diverged.pages));
  const std::vector<PageId> damaged = damaged_pages(control);
  if (damaged.empty() && !state.unusable_because.empty())
    return fail(ErrorCode::kNotFound, "{}, and the list of pages to fetch is lost", state.unusable_because);
  std::ranges::copy(damaged, std::back_inserter(diverged.pages));
  sort_and_deduplicate(diverged.pages);
  return diverged;
}

RewindPlan plan_of(const DivergedLog& diverged) {
  return {diverged.discarded.fork, diverged.discarded.log_bytes, diverged.pages};
}

}  // namespace

bool patches_diverged(const ControlState& state, Lsn fork) {
  return state.redo > fork ||
         std::ranges::any_of(state.patches, [&](const PatchFile& file) { return file.reach > fork; });
}

Result<RewindPlan> plan_rewind(Control& control, Log& log, const History& target, Fork kind,
                               const std::stop_token& stop) {
  return plan_of(TRY(find_divergence(control, log, target, kind, stop)));
}

// The diverged log stays until the last step, so a second attempt makes the plan anew.
Result<RewindPlan> rewind(DataFolder& folder, Sources sources, CopyProgress& progress,
                          const std::stop_token& stop, Fork kind) {
  Control& control = folder.control();
  const ControlState before = control.state();
  const History target = TRY(from_source(sources.pages.begin({}))).history;
  if (target.newest() < before.history.timeline_until(before.ceiling)) {
    return fail(ErrorCode::kUnavailable, "the source is on an older timeline than this node's pages");
  }
  const DivergedLog diverged = TRY(find_divergence(control, folder.log(), target, kind, stop));
  const Lsn fork = diverged.discarded.fork;
  TRY(from_source(sources.pages.begin(fork)));
  if (diverged.discarded.log_bytes > 0) TRY(keep_discarded(folder, diverged.discarded));
  const auto files = TRY(PageFiles::open(control, before.page_count, Urgency::kCatchingUp));
  if (kind == Fork::kRollback)
    TRY(require_room(control.data_dir() / data_folder::kPages, TRY(bytes_to_place(*files, diverged.pages))));
  if (kind == Fork::kRollback && before.redo > fork) TRY(store_rewind_list(control, fork, diverged.pages));

  TRY(fault_point("rewind.planned"));
  TRY(control.update([&](ControlState& state) {
    state.condition = Condition::kRewinding;
    state.rewind_from = fork;
  }));
  TRY(fault_point("rewind.marked"));

  PageCopier copier(*files, sources, progress, stop, [&](Lsn) -> Result<> {
    folder.discarded_rows.await_pages();
    return {};
  });
  TRY(copier.take_back(diverged.pages));
  const PageCopier::Outcome copied = TRY(copier.finish());
  if (before.history.fork_from(copied.history) != before.history.fork_from(target)) {
    return fail(ErrorCode::kUnavailable, "the source changed its history during the rewind");
  }

  folder.discarded_rows.await_pages();
  TRY(fault_point("rewind.before_cut"));
  Lsn consistency_point = std::max(std::min(before.consistency_point, before.history.fork_from(target)),
                                   copied.consistency_point);
  if (fork < folder.log().start()) {
    // This tells a log that has no segment yet from a volume that is not mounted.
    consistency_point = std::max(consistency_point, fork);
    TRY(control.update([&](ControlState& state) { state.consistency_point = consistency_point; }));
    TRY(folder.restart_log(fork, copied.history));
  }
  TRY(folder.log().adopt(copied.history, [&](ControlState& state) {
    state.condition = Condition::kSound;
    state.unusable_because.clear();
    if (patches_diverged(state, fork)) state.patches.clear();
    state.redo = std::min(state.redo, fork);
    state.ceiling = std::min(state.ceiling, fork);
    state.consistency_point = consistency_point;
    state.page_count = copied.page_count;
  }));
  if (kind == Fork::kRollback) remove_rewind_list(control);
  TRY(fault_point("rewind.finished"));
  return plan_of(diverged);
}

}  // namespace tideline
