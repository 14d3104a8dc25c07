// A session's hold on a slot. A task of its own renews it with the primary, and takes the progress along, so
// a slow consumer cannot cost the session its slot.
#pragma once

#include "changes/slot_keeper.h"
#include "sql/error.h"

namespace tideline::changes {

// SlotKeeper::answer() of whichever node leads.
using AskKeeper = std::function<Result<Slot>(SlotRequest, Instant deadline, const std::stop_token&)>;
// Has a SlotRequest::Kind::kRelease made, now or later.
using GiveBack = std::function<void(const Slot&)>;

[[nodiscard]] sql::SqlError refusal_of(const Error& error);
// Throws 55000 for one that is lost.
void require_usable(const Slot& slot);

// For one session's task. Throws sql::SqlError.
class SlotLease {
 public:
  // `granted` answered a request that was made at `asked_at`.
  SlotLease(AskKeeper ask, GiveBack give_back, const Slot& granted, Instant asked_at);
  SlotLease(const SlotLease&) = delete;
  SlotLease& operator=(const SlotLease&) = delete;
  // Stores the progress and frees the slot, or drops a temporary one. If that fails, the lease runs out.
  ~SlotLease();

  [[nodiscard]] Slot slot() const;
  // Whether nobody else can have been given the slot. Throws once it is lost or gone.
  [[nodiscard]] bool is_fresh() const;
  // When it made the last request that a primary granted.
  [[nodiscard]] Instant renewed_at() const;
  // Progress past a commit that was sent is stored within a second. A little other progress is only shown: it
  // may be over the last record of progress, and an idle shard would never rest.
  void advance(Lsn restart, Lsn confirmed, bool passes_commit);
  void store_now(const std::stop_token& stop);
  // Whether the slot goes with this lease.
  void set_temporary(bool temporary);

 private:
  [[nodiscard]] bool has_unstored_commit() const;
  void renew(const std::stop_token& stop);

  const AskKeeper ask_;
  const GiveBack give_back_;
  mutable Mutex mutex_;
  Slot wanted_ GUARDED_BY(mutex_);
  Slot stored_ GUARDED_BY(mutex_);
  Lsn urgent_ GUARDED_BY(mutex_);  // Progress up to here does not wait.
  Instant renewed_at_ GUARDED_BY(mutex_);
  std::optional<Error> refusal_ GUARDED_BY(mutex_);
  Task renewer_;
};

}  // namespace tideline::changes
