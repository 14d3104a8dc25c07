#include "tree/space_return.h"

#include <algorithm>

#include "pages/vacant.h"

namespace tideline {
namespace {

constexpr Duration kJudgingTime = 250ms;
constexpr double kBusyLogBytesPerSecond = 512 * kKiB;
constexpr double kIdleLogBytesPerSecond = 16 * kKiB;
constexpr double kTrickleSeconds = 600;
constexpr double kLeastSlicePages = 4.0 * kMiB / kPageBytes;
constexpr double kMostSlicePages = 64.0 * kMiB / kPageBytes;
constexpr std::size_t kMostUnstoredSlices = 2;  // One is stored while the next is being saved.
// Kept for the pages of versions, which come and go all the time.
constexpr std::size_t kMostKeptExtents = 64;

}  // namespace

std::uint64_t SpaceReturn::surplus_pages() const {
  const std::size_t kept = std::min(kMostKeptExtents, space_.extents() / 16);
  return (std::max(space_.spare_extents(), kept) - kept) * Space::kExtentPages;
}

std::uint64_t SpaceReturn::room_bytes() const {
  const Log& log = space_.cache().log();
  return log.disk_room().for_writes.bytes_since(log.end());
}

void SpaceReturn::judge(Instant time) {
  const double seconds = to_seconds(time - std::exchange(judged_at_, time));
  const double log_rate = static_cast<double>(std::exchange(others_bytes_, 0)) / seconds;
  idle_ = log_rate <= kIdleLogBytesPerSecond;
  const bool patient = log_rate > kBusyLogBytesPerSecond && room_bytes() > surplus_pages() * kPageBytes;
  const double earned = static_cast<double>(surplus_pages()) * seconds / kTrickleSeconds;
  credit_ = patient ? std::min(credit_ + earned, kMostSlicePages) : kMostSlicePages;
}

Result<bool> SpaceReturn::step(Instant time, Standbys standbys) {
  const Log& log = space_.cache().log();
  others_bytes_ += log.end().bytes_since(log_end_);
  if (time >= judged_at_ + kJudgingTime) judge(time);
  if (static_cast<double>(others_bytes_) > kIdleLogBytesPerSecond * to_seconds(kJudgingTime)) idle_ = false;
  // Without room, its own log comes out of the reserve, so it must not run ahead of the standbys.
  if (idle_ && standbys == Standbys::kKeepUp && surplus_pages() > 0 && room_bytes() > 0)
    credit_ = kMostSlicePages;
  const bool due = credit_ >= kLeastSlicePages && unstored_.size() < kMostUnstoredSlices;
  const std::size_t had = unstored_.size();
  const Result<> logged = due ? log_slice() : Result<>();
  log_end_ = log.end();
  TRY(logged);
  return unstored_.size() > had;
}

Result<> SpaceReturn::log_slice() {
  std::vector<PageId> pages;
  // Finding a page vacant already costs little, but not nothing.
  const auto spend = [&](const std::vector<PageId>& vacated) {
    credit_ -= static_cast<double>(std::max<std::size_t>(vacated.size(), 1));
    pages.insert(pages.end(), vacated.begin(), vacated.end());
  };
  while (credit_ > 0 && surplus_pages() > 0) spend(TRY(space_.vacate_spare_extent()));
  // Small holes cut the files into many pieces, so they are the last resort.
  for (const bool refused = room_bytes() == 0; refused && credit_ > 0;) {
    const std::optional<std::vector<PageId>> vacated = TRY(space_.vacate_gaps());
    if (!vacated) break;
    spend(*vacated);
  }
  credit_ = 0;
  sort_and_deduplicate(pages);
  if (!pages.empty()) unstored_.push_back({std::move(pages), space_.cache().log().end()});
  return {};
}

// After a failure the pages are still dirty, and a checkpoint writes them.
Result<bool> SpaceReturn::store_saved() {
  if (unstored_.empty() || space_.cache().log().saved().get() < unstored_.front().log_end) return false;
  const Slice slice = std::move(unstored_.front());
  unstored_.pop_front();
  TRY(store_vacated(space_.cache(), slice.pages));
  return true;
}

}  // namespace tideline
