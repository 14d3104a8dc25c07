#include "node/parts/repairs.h"

#include "repair/damaged_pages.h"

namespace tideline {

bool may_be_mended(std::span<const PageId> pages, const ShardRecord& record) {
  return record.members.size() >= 2 && !pages.empty() && pages.size() <= kMostPagesMended;
}

bool primary_mends_itself(const ShardRecord& record) { return record.paused && record.members.size() >= 2; }

void Repairs::begin_rejoin() {
  const MutexLock lock(mutex_);
  rejoin_began_ = now();
  rejoin_ = {};
}

void Repairs::note_repair(RejoinMethod method, std::uint64_t bytes_copied) {
  const MutexLock lock(mutex_);
  rejoin_.method = std::max(rejoin_.method, method);
  rejoin_.bytes_copied += bytes_copied;
}

Rejoin Repairs::finish_rejoin() const {
  const MutexLock lock(mutex_);
  return {rejoin_.method, rejoin_.bytes_copied, now() - rejoin_began_};
}

void Repairs::give_up_resync(Error why) {
  const MutexLock lock(mutex_);
  resync_failure_ = std::move(why);
  resync_wanted = ResyncCause::kNone;
}

std::optional<Error> Repairs::take_resync_failure() {
  const MutexLock lock(mutex_);
  return std::exchange(resync_failure_, std::nullopt);
}

RewindSummary Repairs::last_rewind() const {
  const MutexLock lock(mutex_);
  return last_rewind_;
}

void Repairs::set_last_rewind(RewindSummary summary) {
  const MutexLock lock(mutex_);
  last_rewind_ = std::move(summary);
}

}  // namespace tideline
