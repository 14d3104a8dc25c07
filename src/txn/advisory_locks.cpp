// The advisory locks of waits.h.
#include <algorithm>

#include "txn/waits.h"

namespace tideline::txn {
namespace {

using Claims = std::vector<AdvisoryClaim>;

bool conflict(const AdvisoryClaim& one, const AdvisoryClaim& other) {
  return one.owner != other.owner && !(one.lock.shared && other.lock.shared);
}

Claims::iterator find_claim(Claims& claims, const Waiter& owner, const AdvisoryLock& lock) {
  return std::ranges::find_if(
      claims, [&](const AdvisoryClaim& claim) { return claim.owner == &owner && claim.lock == lock; });
}

// A session that holds the key already goes before those who wait, as they may be waiting for it.
bool is_in_the_way(const AdvisoryClaim& other, const AdvisoryClaim& wanted, bool courteous) {
  return conflict(other, wanted) &&
         (other.granted() || (courteous && !wanted.jumps_queue && &other < &wanted));
}

bool is_free(const Claims& claims, const AdvisoryClaim& wanted, bool courteous = true) {
  return std::ranges::none_of(
      claims, [&](const AdvisoryClaim& other) { return is_in_the_way(other, wanted, courteous); });
}

}  // namespace

Result<bool> Waits::lock_advisory(Waiter& waiter, const AdvisoryLock& lock, bool waits) {
  std::unique_lock guard(mutex_);
  TRY(check_running());
  if (advisory_claims_ == kMaxAdvisoryLocks)
    return fail(ErrorCode::kTooLarge, "a node holds {} advisory locks at most", kMaxAdvisoryLocks);
  Claims& claims = advisory_[lock.key];
  if (const auto held = find_claim(claims, waiter, lock); held != claims.end()) {
    ++held->count;
    return true;
  }
  const bool holds_key = std::ranges::count(claims, &waiter, &AdvisoryClaim::owner) > 0;
  claims.push_back({.owner = &waiter, .lock = lock, .jumps_queue = holds_key});
  ++advisory_claims_;

  Result<bool> granted = is_free(claims, claims.back());
  if (!*granted && waits) {
    waiter.wanted_advisory = lock;
    const Result<> waited = sleep_until(guard, waiter, [&](bool overdue) {
      const AdvisoryClaim& claim = *find_claim(claims, waiter, lock);
      // Letting earlier waiters go first must not deadlock.
      return is_free(claims, claim) ||
             (overdue && is_free(claims, claim, false) && waits_for_itself(waiter, Courtesy::kToEarlier));
    });
    granted = waited ? Result<bool>(true) : std::unexpected(waited.error());
    waiter.wanted_advisory.reset();
  }
  if (!granted.value_or(false)) {
    drop_claim(waiter, lock);
    return granted;
  }
  find_claim(claims, waiter, lock)->count = 1;
  if (lock.for_session) {
    waiter.session_advisory.insert(lock);
  } else {
    waiter.transaction_advisory.push_back(lock);
  }
  return true;
}

bool Waits::unlock_advisory(Waiter& waiter, const AdvisoryLock& lock) {
  if (!waiter.session_advisory.contains(lock)) return false;
  const std::lock_guard guard(mutex_);
  if (--find_claim(advisory_.at(lock.key), waiter, lock)->count > 0) return true;
  drop_claim(waiter, lock);
  waiter.session_advisory.erase(lock);
  return true;
}

void Waits::unlock_all_advisory(Waiter& waiter) {
  for (const AdvisoryLock& lock : std::exchange(waiter.session_advisory, {})) {
    const std::lock_guard guard(mutex_);
    drop_claim(waiter, lock);
  }
}

void Waits::release_last_advisory(Waiter& waiter) {
  const std::lock_guard guard(mutex_);
  drop_claim(waiter, waiter.transaction_advisory.back());
  waiter.transaction_advisory.pop_back();
}

void Waits::drop_claim(const Waiter& waiter, const AdvisoryLock& lock) {
  const auto entry = advisory_.find(lock.key);
  Claims& claims = entry->second;
  claims.erase(find_claim(claims, waiter, lock));
  --advisory_claims_;
  for (const AdvisoryClaim& claim : claims) {
    if (!claim.granted() && is_free(claims, claim)) claim.owner->wake.notify_one();
  }
  if (claims.empty()) advisory_.erase(entry);
}

void Waits::add_advisory_blockers(const Waiter& waiter, const AdvisoryLock& lock, Courtesy courtesy,
                                  std::vector<const Waiter*>& found) const {
  const Claims& claims = advisory_.at(lock.key);
  const auto wanted = std::ranges::find_if(
      claims, [&](const AdvisoryClaim& claim) { return claim.owner == &waiter && !claim.granted(); });
  for (const AdvisoryClaim& other : claims) {
    if (is_in_the_way(other, *wanted, courtesy != Courtesy::kNone)) found.push_back(other.owner);
  }
}

std::vector<ListedAdvisoryLock> Waits::advisory_locks() const {
  const std::lock_guard guard(mutex_);
  std::vector<ListedAdvisoryLock> all;
  all.reserve(advisory_claims_);
  for (const auto& [key, claims] : advisory_) {
    for (const AdvisoryClaim& claim : claims)
      all.push_back({claim.owner->session, claim.lock, claim.granted()});
  }
  return all;
}

}  // namespace tideline::txn
