#include "changes/slot_lease.h"

namespace tideline::changes {
namespace {

using sql::SqlError;

constexpr sql::SqlState kObjectInUse = "55006";
constexpr Duration kRenewalGap = 1s;
// A crash repeats the commits that were confirmed in about this time.
constexpr Duration kConfirmationGap = 25ms;
constexpr std::uint64_t kIdleProgressBytes = 256 * kKiB;

}  // namespace

SqlError refusal_of(const Error& error) {
  using enum ErrorCode;
  if (error.code == kConflict) return {kObjectInUse, "{}", error.message};
  if (error.code == kUnsupported) return {sql::sqlstate::kNotInPrerequisiteState, "{}", error.message};
  if (error.code == kTimeout || error.code == kStopped || error.code == kUnavailable) {
    return SqlError(sql::sqlstate::kCannotConnectNow, "no primary answers about the replication slot: {}",
                    error.message)
        .with_hint("The request may have taken effect. Connect again.");
  }
  return SqlError(error);
}

void require_usable(const Slot& slot) {
  if (!slot.lost()) return;
  throw SqlError(sql::sqlstate::kNotInPrerequisiteState, "can no longer access replication slot \"{}\"",
                 slot.name)
      .with_detail(fmt::format("It is lost, since {}.", slot.why_lost()))
      .with_hint("Drop it, create it again, and copy the tables anew.");
}

SlotLease::SlotLease(AskKeeper ask, GiveBack give_back, const Slot& granted, Instant asked_at)
    : ask_(std::move(ask)),
      give_back_(std::move(give_back)),
      wanted_(granted),
      stored_(granted),
      renewed_at_(asked_at),
      renewer_(start_task("slot-lease", [this](const std::stop_token& stop) {
        for (Instant last = now(); sleep_for(kConfirmationGap, stop);) {
          if (now() < last + kRenewalGap && !has_unstored_commit()) continue;
          renew(stop);
          last = now();
        }
      })) {}

SlotLease::~SlotLease() {
  renewer_ = {};
  give_back_(wanted_);
}

Slot SlotLease::slot() const {
  const MutexLock lock(mutex_);
  return wanted_;
}

bool SlotLease::is_fresh() const {
  const MutexLock lock(mutex_);
  require_usable(stored_);
  if (refusal_) throw refusal_of(*refusal_);
  return now() < renewed_at_ + kLeaseTime;
}

bool SlotLease::has_unstored_commit() const {
  const MutexLock lock(mutex_);
  return urgent_ > stored_.confirmed;
}

Instant SlotLease::renewed_at() const {
  const MutexLock lock(mutex_);
  return renewed_at_;
}

void SlotLease::advance(Lsn restart, Lsn confirmed, bool passes_commit) {
  const MutexLock lock(mutex_);
  wanted_.restart = std::max(wanted_.restart, restart);
  wanted_.confirmed = std::max(wanted_.confirmed, confirmed);
  if (passes_commit) urgent_ = wanted_.confirmed;
}

void SlotLease::set_temporary(bool temporary) {
  const MutexLock lock(mutex_);
  wanted_.temporary = temporary;
}

void SlotLease::store_now(const std::stop_token& stop) {
  const Slot wanted = slot();
  const Result<Slot> stored = ask_({SlotRequest::Kind::kRenew, wanted}, now() + kAbandonedAfter, stop);
  if (!stored) throw refusal_of(stored.error());
  require_usable(*stored);
  if (stored->confirmed < wanted.confirmed)
    throw SqlError(sql::sqlstate::kDiskFull, "the primary has no room to move replication slot \"{}\"",
                   wanted.name);
}

void SlotLease::renew(const std::stop_token& stop) {
  const Instant asked_at = now();
  MutexLock lock(mutex_);
  const bool stores = urgent_ > stored_.confirmed || wanted_.restart > stored_.restart + kIdleProgressBytes ||
                      wanted_.confirmed > stored_.confirmed + kIdleProgressBytes;
  SlotRequest request{stores ? SlotRequest::Kind::kRenew : SlotRequest::Kind::kRenewIdle, wanted_};
  lock.unlock();
  const Result<Slot> answer = ask_(std::move(request), asked_at + kLeaseTime / 2, stop);
  lock.lock();
  if (!answer) {
    const ErrorCode code = answer.error().code;
    if (code == ErrorCode::kConflict || code == ErrorCode::kNotFound ||
        asked_at > renewed_at_ + kAbandonedAfter)
      refusal_ = answer.error();
    return;
  }
  stored_ = *answer;
  renewed_at_ = asked_at;
}

}  // namespace tideline::changes
