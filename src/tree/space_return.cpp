#include "tree/space_return.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kStepTime = 250ms;
constexpr double kBusyLogBytesPerSecond = 512 * kKiB;
constexpr double kTrickleSeconds = 600;
constexpr double kSlicePages = 4.0 * kMiB / kPageBytes;
constexpr double kMostStepPages = 64.0 * kMiB / kPageBytes;
// Kept for the pages of versions, which come and go all the time.
constexpr std::size_t kMostKeptExtents = 64;

}  // namespace

Result<> SpaceReturn::step(Instant time) {
  if (time < stepped_at_ + kStepTime) return {};
  const double seconds = to_seconds(time - std::exchange(stepped_at_, time));
  const Log& log = space_.cache().log();
  const auto surplus_pages = [&, kept = std::min(kMostKeptExtents, space_.extents() / 16)] {
    return (std::max(space_.spare_extents(), kept) - kept) * Space::kExtentPages;
  };
  const std::uint64_t room_bytes = log.disk_room().for_writes.bytes_since(log.end());
  const bool busy = static_cast<double>(log.end().bytes_since(log_end_)) > kBusyLogBytesPerSecond * seconds;
  const bool patient = busy && room_bytes > surplus_pages() * kPageBytes;
  const double earned = static_cast<double>(surplus_pages()) * seconds / kTrickleSeconds;
  credit_ = patient ? std::min(credit_ + earned, kMostStepPages) : kMostStepPages;

  if (credit_ >= kSlicePages) {
    // Finding a page vacant already costs little, but not nothing.
    const auto spend = [&](std::size_t pages) {
      credit_ -= static_cast<double>(std::max<std::size_t>(pages, 1));
    };
    while (credit_ > 0 && surplus_pages() > 0) spend(TRY(space_.vacate_spare_extent()));
    // Small holes cut the files into many pieces, so they are the last resort.
    while (credit_ > 0 && room_bytes == 0) {
      const std::optional<std::size_t> vacated = TRY(space_.vacate_gaps());
      if (!vacated) break;
      spend(*vacated);
    }
    credit_ = 0;
  }
  log_end_ = log.end();
  return {};
}

}  // namespace tideline
