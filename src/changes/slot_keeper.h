// A primary's charge of the slots: it alone changes them, and grants each to one session of any node.
#pragma once

#include <functional>
#include <map>

#include "changes/slot_table.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "sql/audit.h"

namespace tideline::changes {

inline constexpr std::size_t kMaxSlots = 100;
// A holder that has been silent for this long may be replaced, and has stopped sending by itself.
inline constexpr Duration kLeaseTime = 5s;
// After this long it has given up, and its temporary slot goes.
inline constexpr Duration kAbandonedAfter = 30s;

// The repository has never had, or has expired, this history's log from `needed` up to that position.
using FindArchiveStart = std::function<Result<Lsn>(const History&, Lsn needed, const std::stop_token&)>;

struct SlotRequest {
  // The progress in a kRenewIdle is shown, but not stored.
  enum class Kind : std::uint8_t { kCreate, kTake, kRenew, kRenewIdle, kRelease, kDrop };

  [[nodiscard]] Bytes encode() const;
  static Result<SlotRequest> decode(ByteView bytes);

  Kind kind;
  Slot slot;  // Its name, who asks as its holder, and the positions to raise it to.
  std::optional<sql::AuditEntry> entry;  // For the commit that creates or drops it.
};

// Lives for one tenure. Thread-safe.
class SlotKeeper {
 public:
  struct Tenure {
    std::string shard_id;
    Timeline timeline;
    std::uint64_t lossy_timeline = 0;  // Saved log of earlier timelines may have been given up.
    std::uint64_t log_limit = UINT64_MAX;
    std::function<Result<>(Instant deadline, const std::stop_token&)> confirm_role;
    FindArchiveStart find_archive_start;  // Optional.
  };

  static Result<std::unique_ptr<SlotKeeper>> open(txn::Database& database, Tenure tenure);
  SlotKeeper(txn::Database& database, Tenure tenure, const std::vector<Slot>& slots);

  // Gives the slot as it then is. The answer, even a refusal, is saved and current (I7, I11). kConflict if
  // another holds the slot. A request may be repeated.
  [[nodiscard]] Result<Slot> answer(const SlotRequest& request, Instant deadline,
                                    const std::stop_token& stop);

  // For one whose creation was given up. Its consumer may hold commits that the shard has not.
  [[nodiscard]] Result<> keep_as_lost(const std::string& name);

  // The rest never wait for a disk.
  [[nodiscard]] std::vector<Slot> slots() const { return with_idle_progress(stored_slots()); }
  [[nodiscard]] std::vector<Slot> with_idle_progress(std::vector<Slot> slots) const;
  // The oldest log that a slot needs, here or after a failover, or that a later one will. Lsn::max() if there
  // has been neither a slot nor a published change in this tenure.
  [[nodiscard]] Lsn need();
  // A pulse is about to take need() and the names below. The first brings the names from before a loss.
  void begin_pulse(const std::set<std::string>& before_loss, std::stop_source hurry_next);
  [[nodiscard]] std::set<std::string> lasting_names() const;  // With those that are being created.
  [[nodiscard]] std::set<std::string> names_before_loss() const;
  // That pulse is stored, with this need(). A slot is created only once one names it and covers it.
  void note_spared(Lsn need);

 private:
  [[nodiscard]] Result<Slot> decide(const SlotRequest& request) REQUIRES(turn_);
  [[nodiscard]] Result<Slot> create(SlotRequest request) REQUIRES(turn_);
  [[nodiscard]] Result<Slot> store_new(SlotRequest request) REQUIRES(turn_);
  [[nodiscard]] Result<> store(const Slot& slot, const std::optional<sql::AuditEntry>& entry = {})
      REQUIRES(turn_);
  [[nodiscard]] Result<> erase(const std::string& name, const std::optional<sql::AuditEntry>& entry = {})
      REQUIRES(turn_);
  [[nodiscard]] std::optional<Slot> find(const std::string& name) const;
  [[nodiscard]] std::vector<Slot> stored_slots() const;
  [[nodiscard]] Slot judged(Slot slot) const;
  [[nodiscard]] bool is_held(const Slot& slot, Duration patience) const REQUIRES(turn_);
  [[nodiscard]] Lsn present_need() const REQUIRES(mutex_);
  [[nodiscard]] Result<> await_saved(Instant deadline, const std::stop_token& stop);
  void start_sweeping() REQUIRES(turn_);
  void sweep();
  void look_for_log(const std::stop_token& stop);
  [[nodiscard]] Result<> await_spared(Instant deadline, const std::stop_token& stop);
  // Whether a pulse that begins after this call was stored in time.
  bool await_new_pulse(Instant deadline, const std::stop_token& stop);
  [[nodiscard]] Result<Slot> take_turn(const SlotRequest& request, Instant deadline,
                                       const std::stop_token& stop);
  [[nodiscard]] Result<> store_as_lost(const std::string& name) REQUIRES(turn_);
  [[nodiscard]] Result<> store_forgotten() REQUIRES(turn_);

  txn::Database& database_;
  const Tenure tenure_;
  const Instant began_ = now();

  Mutex turn_;  // Held through a decision and its commit.
  std::map<std::string, Instant> heard_ GUARDED_BY(turn_);

  mutable Mutex mutex_;
  std::map<std::string, Slot> slots_ GUARDED_BY(mutex_);  // As committed.
  Lsn last_commit_ GUARDED_BY(mutex_);
  Lsn need_ GUARDED_BY(mutex_);               // It falls at once, and rises when that is saved.
  Lsn next_restart_ GUARDED_BY(mutex_);       // No later slot needs older log.
  bool creating_ GUARDED_BY(mutex_) = false;  // That stands still meanwhile.
  std::map<std::string, Lsn> idle_progress_ GUARDED_BY(mutex_);
  std::multiset<std::string> announced_ GUARDED_BY(mutex_);  // Lasting slots that are being created.
  std::set<std::string> first_names_ GUARDED_BY(mutex_);     // Those that the tenure began with.
  std::set<std::string> before_loss_ GUARDED_BY(mutex_);
  bool lacks_forgotten_ GUARDED_BY(mutex_) = false;  // Some of those may be missing from `slots_`.
  std::uint64_t pulses_begun_ GUARDED_BY(mutex_) = 0;
  std::stop_source hurry_pulse_ GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> last_stored_pulse_ = 0;
  std::atomic<Lsn> spared_from_ = Lsn::max();
  std::atomic<Lsn> gone_before_;  // Neither this node nor the repository has older log.

  Task sweeper_;  // These two run once there is a slot, or has been a loss.
  Task log_watcher_;
};

}  // namespace tideline::changes
