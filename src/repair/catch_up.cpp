// catch_up_by_pages(), of repair/rewind.h.
#include "base/logging.h"
#include "log/data_folder.h"
#include "pages/patches.h"
#include "pages/room.h"
#include "repair/data_folder.h"
#include "repair/page_copier.h"
#include "runtime/fault.h"

namespace tideline {

Result<bool> catch_up_by_pages(DataFolder& folder, Sources sources, const RepairPlan& plan,
                               CopyProgress& progress, const std::stop_token& stop) {
  Control& control = folder.control();
  Log& log = folder.log();
  const ControlState before = control.state();
  // No copy is then older than what this node has written or patched.
  const Lsn present = TRY(from_source(sources.witness.begin(before.redo))).replay_start;
  const CopyStart start = TRY(from_source(sources.pages.begin(present)));
  if (before.condition != Condition::kSound || start.history != before.history) return false;

  std::vector<PageId> pages;  // The patches go with the old log, so their pages are copied too.
  TRY(add_patched_pages(control, pages));
  for (const PageRange& range : TRY(from_source(sources.pages.changed_since(before.redo)))) {
    for (std::uint64_t i = 0; i < range.count; ++i) pages.push_back(range.first + i);
  }
  sort_and_deduplicate(pages);
  if (pages.size() * kPageBytes > plan.costs.by_log) {
    report_info("catch_up.chosen",
                "by log after all: with those that have patches, {} MiB of pages are to copy",
                pages.size() * kPageBytes / kMiB);
    return false;
  }

  folder.discarded_rows.await_pages();
  const PageCopier::BeforeWrite cover = raising_consistency_point(control, sources.witness);
  const auto files = TRY(PageFiles::open(control, before.page_count, Urgency::kCatchingUp));
  // No kept file is collected during a copy, but replay frees the old values as it goes.
  if (const Result<> room =
          require_room(control.data_dir() / data_folder::kPages, TRY(bytes_to_place(*files, pages)));
      !room) {
    report_info("catch_up.chosen", "by log after all: to copy, {}", room.error().message);
    return false;
  }
  TRY(files->grow(start.page_count));
  PageCopier copier(*files, sources, progress, stop, cover);
  TRY(copier.copy(pages));
  const PageCopier::Outcome copied = TRY(copier.finish());
  TRY(cover(start.replay_start));
  TRY(control.update([&](ControlState& state) { state.page_count = copied.page_count; }));
  folder.discarded_rows.await_listing();
  TRY(fault_point("catch_up.before_restart"));
  if (const Lsn restart = std::min(start.replay_start, plan.log_from); restart > log.end()) {
    TRY(log.restart_at(restart, before.history));
    return true;
  }
  // The log has arrived already, or others need it. Only its replay is spared.
  const Lsn redo = std::min(start.replay_start, log.flushed().get());
  TRY(control.update([&](ControlState& state) {
    state.redo = redo;
    state.ceiling = std::max(state.ceiling, redo);
    state.patches.clear();
  }));
  return true;
}

}  // namespace tideline
