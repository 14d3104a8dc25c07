#include "pages/filler.h"

#include "base/logging.h"
#include "log/log.h"
#include "log/tightest_disk.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// If not all will fit, it stops while there is still room for writes.
Result<> require_room(const Path& data_dir, std::uint64_t absent_bytes) {
  const ReservedDisk disk = TRY(tightest_disk(data_dir, LogOptions().reserve_bytes));
  if (disk.free_bytes > disk.reserve_bytes + std::min(disk.reserve_bytes, absent_bytes)) return {};
  return fail(ErrorCode::kDiskFull, "the disk of {} has no room for the other pages", data_dir.string());
}

Result<> fetch_all(const Path& data_dir, AbsentPages& absent, PageOrigin& origin,
                   const std::stop_token& stop) {
  std::atomic<Urgency> urgency = Urgency::kCatchingUp;
  const auto take = [&](std::span<const PageBuffer> pages) -> Result<> {
    TRY(fault_point("fill.batch"));
    TRY(require_room(data_dir, absent.count() * kPageBytes));
    set_disk_urgency(urgency);
    return absent.store(pages);
  };
  const auto on_trees_done = [&]() -> Result<> {
    urgency = Urgency::kBulk;
    report_info("fill.trees_done", "only large values are left to fetch");
    return {};
  };
  const auto is_wanted = [&](PageId page) { return absent.is_absent(page).value_or(true); };
  TRY(origin.fill({is_wanted, take, on_trees_done}, stop));
  TRY(absent.take_census(stop));
  if (absent.count() == 0) return {};
  return fail(ErrorCode::kIo, "the repository left out {} pages", absent.count());
}

// Until their versions are durable, a crash makes pages absent again.
Result<> record_whole(Control& control, PageFiles& files) {
  TRY(fault_point("fill.before_sync"));
  const Result<std::uint64_t> synced = files.sync();
  if (!synced && synced.error().code != ErrorCode::kDiskFull) panic(synced.error().message);
  if (!synced) return fail(synced.error());
  TRY(files.positions().confirm());
  TRY(fault_point("fill.before_whole"));
  TRY(control.update([](ControlState& state) { state.note_whole(); }));
  files.note_whole();
  report_info("fill.done", "this node has all its pages");
  return {};
}

Result<> fill(Control& control, PageFiles& files, PageOrigin& origin, const std::stop_token& stop) {
  AbsentPages& absent = *files.absent();
  TRY(absent.take_census(stop));
  if (control.state().is_read_only()) return {};
  if (absent.count() > 0) TRY(fetch_all(control.data_dir(), absent, origin, stop));
  return record_whole(control, files);
}

}  // namespace

Task start_filling(Control& control, PageFiles& files, PageOrigin& origin) {
  return start_task("filler", [&](const std::stop_token& stop) {
    for (Backoff pause(200ms, 10s);; sleep_for(pause.next(), stop)) {
      const Result<> filled = fill(control, files, origin, stop);
      if (filled || stop.stop_requested()) return;
      report_warning("fill.failed", "{}", filled.error().message);
    }
  });
}

}  // namespace tideline
