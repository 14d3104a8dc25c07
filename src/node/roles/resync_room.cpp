#include "node/roles/resync_room.h"

#include "log/tightest_disk.h"

namespace tideline {
namespace {

constexpr std::uint64_t kSlightLogBytes = 16 * kMiB;
constexpr Duration kDeletionGap = 1s;  // The log's keeper looks more often than this.

ReservedDisk disk_of(const Path& data_dir) {
  return tightest_disk(data_dir, LogOptions().reserve_bytes).value_or(ReservedDisk{});
}

bool is_short(const ReservedDisk& disk) { return disk.free_bytes < 2 * disk.reserve_bytes; }

}  // namespace

bool lacks_room_to_resync(const Path& data_dir, std::uint64_t missed_bytes) {
  const ReservedDisk disk = disk_of(data_dir);
  // The rest is for the pages that this log adds, and for the log that is yet to come.
  return is_short(disk) || missed_bytes > std::max(disk.free_bytes / 4, kSlightLogBytes);
}

Result<> shed_replayed_log(const Control& control, Log& log, PageCache& cache,
                           const std::function<void(const std::string& owner)>& on_wait,
                           const std::stop_token& stop) {
  TRY(cache.move_redo_pointer(stop));
  const Lsn redo = control.state().redo;
  std::optional<std::uint64_t> free_before;
  for (ReservedDisk disk = disk_of(control.data_dir()); is_short(disk); disk = disk_of(control.data_dir())) {
    if (log.retention().deletable(redo) + kSlightLogBytes < redo) {
      on_wait(log.retention().needs().front().owner);
    } else if (std::exchange(free_before, disk.free_bytes) >= disk.free_bytes) {
      break;  // Something other than log takes the room.
    }
    if (!sleep_for(kDeletionGap, stop)) return fail(ErrorCode::kStopped, "stopped before its resync");
  }
  return {};
}

}  // namespace tideline
