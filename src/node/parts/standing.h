// Where a node stands in its shard: what it has promised, and the turn that its role thread is in.
//
// A turn is all the work done under one promise. Whatever acknowledges, saves or confirms for a turn
// registers a callback on the turn's stop token. A newer promise requests that stop under the lock, so
// by the time a fence is answered, the node can acknowledge nothing older (I10).
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "node/parts/bequest_file.h"
#include "node/parts/status.h"
#include "replication/primary_clock.h"
#include "runtime/promise.h"
#include "runtime/sync.h"
#include "runtime/watermark.h"
#include "shard/allegiance.h"
#include "shard/flow.h"
#include "shard/losses.h"

namespace tideline {

// An operator's or a primary's request that this node lead.
class Order {
 public:
  Order(Mandate mandate, Losses losses) : mandate_(mandate), losses_(std::move(losses)) {}
  [[nodiscard]] Mandate mandate() const { return mandate_; }
  [[nodiscard]] const Losses& losses() const { return losses_; }
  [[nodiscard]] Promise<Result<>> outcome() const { return outcome_; }
  // Only the first answer counts.
  void answer(Result<> outcome) { outcome_.keep(std::move(outcome)); }

 private:
  Mandate mandate_;
  Losses losses_;
  Promise<Result<>> outcome_;
};

struct Turn {
  Timeline timeline;
  std::string leader;  // Who claimed it. Empty when nobody did.
  std::stop_token stop;
  std::shared_ptr<Order> order;
  std::function<void(const Turn&)> reserved_for;  // Takes the place of following and leading.
};

// What a primary concludes from its table of progress, for other threads and other nodes.
struct Steering {
  std::uint8_t strain_percent = 0;  // For these two, see NodeReport.
  Names behind;
  std::optional<FlowLimit> limit;
  RejoinOutlooks rejoins;
};

// Thread-safe.
class Standing {
 public:
  enum class Activity : std::uint8_t { kIdle, kFollowing, kCampaigning, kLeading };

  struct View {
    NodeState state = NodeState::kCatchingUp;
    std::string reason = "starting";
    std::uint64_t role_changes = 0;
    Activity activity = Activity::kIdle;
    std::string leader;
    std::optional<Rejoin> last_rejoin;

    [[nodiscard]] bool serving() const {
      return state == NodeState::kPrimary || state == NodeState::kStandby;
    }
  };

  // `describe_log` fills in a report's facts about the disk. It runs under the lock.
  Standing(std::string name, std::function<void(NodeReport&)> describe_log, BequestFile* bequest = nullptr)
      : name_(std::move(name)), describe_log_(std::move(describe_log)), bequest_(bequest) {}

  [[nodiscard]] Seat self() const { return {name_, incarnation_}; }

  // Empty after close().
  [[nodiscard]] std::optional<Turn> begin_turn();
  // The turn of this node's own claim. kConflict if a newer one is promised.
  [[nodiscard]] Result<Turn> begin_own_turn(Timeline claimed);
  void end_turn();
  // Ends the turn, unless this node campaigns or leads.
  [[nodiscard]] bool end_turn_unless_leading();
  [[nodiscard]] Result<Promise<Result<>>> order(Mandate mandate, const Losses& losses = {});
  // Has the role thread run `work` as its next turn. The promise says whether it has, or never will.
  [[nodiscard]] Result<Promise<bool>> reserve_next_turn(std::function<void(const Turn&)> work);
  void end_turn_if_reserved();
  void close();
  // Requested by close().
  [[nodiscard]] std::stop_token stopping() const { return stopping_.get_token(); }

  void promise(Timeline timeline, const std::string& leader);
  void read_from_etcd(const ShardRecord& record);
  // For the copy on disk, which says nothing of the present, but shows what etcd once held.
  void remember(const ShardRecord& record);
  // What a leader knows of etcd shows this node that an older record is not current.
  void led_under(std::uint64_t generation);
  void recall_members_mark(std::uint64_t epoch);
  [[nodiscard]] bool informed() const;
  [[nodiscard]] bool may_follow(Timeline timeline) const;
  [[nodiscard]] NodeReport report();

  // `flushed` must live until the next set_activity().
  void set_following(const Watermark& flushed, Lsn primary_log_end, Inheritance offered = {});
  // Whatever would notice the primary's silence may itself be stuck on the disk.
  void hears_primary_until(Instant until) { hears_until_ = until; }
  // Of the last primary that this node followed.
  void set_primary_clock(const PrimaryClock& clock);
  [[nodiscard]] PrimaryClock primary_clock() const;
  void set_activity(Activity activity);
  // Gives those before.
  Vitals set_vitals(const Vitals& vitals);
  [[nodiscard]] Vitals vitals() const;
  // Tells the peers at once, and keeps the reason for when the tenure ends.
  void announce_giving_way(std::string reason);
  [[nodiscard]] std::string take_reason_for_giving_way();
  // Ends the turn if this node still leads `timeline`.
  void resign(Timeline timeline);
  // Ends the turn of a node that campaigns or is being promoted, so that others may claim.
  void give_up_claim();
  // The present step of a campaign should end by then.
  void expect_progress_by(Instant due) { progress_due_ = due; }
  [[nodiscard]] bool campaign_overdue() const;
  void became_primary(Timeline timeline, Lsn flushed);
  void set_starved(bool starved) { starved_ = starved; }
  // For how long a primary has had log that it could not save.
  void set_saving_stalled(Duration length) { saving_stalled_ = length; }
  [[nodiscard]] Duration saving_stalled() const { return saving_stalled_; }
  // For these two, see NodeReport.
  bool set_preparing(bool preparing) { return preparing_.exchange(preparing); }
  void set_withdrawn(const std::string& successor, bool withdrawn);
  // It lapses with the activity.
  void set_steering(Steering steering);
  [[nodiscard]] Steering steering() const;
  void giving_up_log();

  // Logs a new state or reason.
  void set_state(NodeState state, std::string reason);
  void set_reason(std::string reason, bool worth_logging = true);
  void rejoined(const Rejoin& rejoin);

  [[nodiscard]] View view() const;
  // Gives the view as it is when `holds`, the deadline, the stop or close() ends the wait.
  View wait(const std::function<bool(const View&)>& holds, Instant deadline,
            const std::stop_token& stop) const;

 private:
  void promise_locked(Timeline timeline, const std::string& leader);
  void set_activity_locked(Activity activity);
  Turn next_turn_locked();
  void drop_reservation_locked();

  struct Reservation {
    std::function<void(const Turn&)> work;
    Promise<bool> done;
  };

  const std::string name_;
  const Incarnation incarnation_{random_id() | 1};
  const std::function<void(NodeReport&)> describe_log_;
  BequestFile* const bequest_;  // Used under mutex_.

  mutable Mutex clock_mutex_;  // So that the stream never waits for a promise.
  PrimaryClock primary_clock_ GUARDED_BY(clock_mutex_);

  std::stop_source stopping_;
  std::atomic<bool> starved_ = false;
  std::atomic<Duration> saving_stalled_{};
  std::atomic<bool> preparing_ = false;
  std::atomic<Instant> progress_due_ = kNever;
  std::atomic<Instant> hears_until_ = kNever;

  mutable Mutex mutex_;  // Guards all below.
  mutable CondVar changed_;
  Allegiance allegiance_;
  const Watermark* flushed_ = nullptr;  // While following.
  std::stop_source turn_;
  std::shared_ptr<Order> order_;
  std::optional<Reservation> reservation_;
  std::uint64_t record_generation_ = 0;
  std::uint64_t led_generation_ = 0;
  std::uint64_t members_mark_ = 0;
  bool closed_ = false;
  Vitals vitals_;
  Steering steering_;
  Names withdrawn_;
  std::string giving_way_;
  View view_;
};

}  // namespace tideline
