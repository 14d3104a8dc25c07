// What a node says about itself.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/histogram.h"
#include "log/history.h"
#include "log/kept_log.h"
#include "log/retention.h"
#include "node/parts/concerns.h"
#include "node/peers/strays.h"
#include "node/repository/last_place.h"
#include "pages/pages.h"
#include "replication/sender.h"
#include "repo/upkeep/inspection.h"
#include "runtime/clock.h"
#include "shard/flow.h"
#include "shard/health.h"
#include "shard/record.h"
#include "shard/rehearsal.h"
#include "shard/rejoin_pace.h"
#include "sql/replication_slots.h"
#include "sql/subscriber.h"
#include "txn/moment.h"

namespace tideline {

// Only a primary or a standby serves (I14).
enum class NodeState : std::uint8_t { kCatchingUp, kPrimary, kStandby, kRewinding, kResyncing, kUnusable };
enum class RejoinMethod : std::uint8_t { kReplay, kRewind, kResync };

// The names in `status --json`.
[[nodiscard]] std::string_view name_of(NodeState state);
[[nodiscard]] std::string_view name_of(RejoinMethod method);

// From the node's start, or from losing its role, until it served as a standby.
struct Rejoin {
  RejoinMethod method = RejoinMethod::kReplay;
  std::uint64_t bytes_copied = 0;
  Duration took{};
  std::optional<Duration> whole_after;  // Until it needed no other node's pages. Empty while it does.
};

struct WorkProgress {
  std::uint64_t bytes_done = 0;
  std::uint64_t bytes_total = 0;
};

// What a forced failover onto one node would do.
struct FailoverPlan {
  Names silent;            // Recorded holders of saved writes that did not answer, or are not trusted.
  Names unheard;           // All members that did not answer.
  bool may_lose = false;   // Whether saved writes past `log_end` may exist only on those.
  Lsn log_end;             // Of the best log that can be reached.
  std::string best_owner;  // Who has it.
};

struct SecondRepoStatus {
  std::string url;
  std::string archiver;
  Lsn archived;
  Duration delay{};
  std::optional<std::uint64_t> backups_lacking;  // Unknown until both repositories have answered.
  Duration backup_delay{};                       // The age of the oldest of those.
  std::string error;
};

// Of a node that follows a repository.
struct FollowStatus {
  WallTime as_of;  // It shows every commit until then, by the primary's clock. Zero if that is unknown.
  Lsn archive_end;
  std::string trouble;  // Why it cannot go on, or empty.

  [[nodiscard]] std::optional<Duration> lag() const {
    return as_of == WallTime() ? std::nullopt : std::optional(std::max<Duration>(wall_now() - as_of, 0s));
  }
};

struct NodeStatus {
  std::string name;
  NodeState state = NodeState::kCatchingUp;
  std::string reason;                      // Why it is in that state, or what it waits for.
  std::optional<ShardRecord> record;       // As last read.
  std::string etcd_error;                  // Empty while etcd answers.
  std::vector<std::string> etcd_troubles;  // See Etcd::troubles().
  std::string following;                   // The node that it streams from.
  bool trusted = false;                    // I10, step 3.
  std::uint64_t role_changes = 0;

  History history;
  Lsn log_start;
  Lsn redo;
  Lsn flushed;
  Lsn saved;
  Lsn replayed;
  Lsn archived;

  Duration archive_delay{};     // On the primary: the age of the oldest saved log that is not archived.
  Duration saving_stalled{};    // On the primary: for how long commits have waited in vain.
  std::string archiver;         // On the primary: which node archives.
  std::string archive_error;    // On the primary: why archiving fails now.
  std::string safeguard_error;  // See repo::Presence::failure().
  std::optional<SecondRepoStatus> second_repo;           // On the primary.
  std::vector<StandbyProgress> standbys;                 // On the primary.
  std::optional<FlowLimit> flow_limit;                   // Likewise.
  RejoinOutlooks rejoins;                                // Likewise.
  std::vector<sql::ReplicationSlot> slots;               // Likewise.
  std::optional<txn::HistoryStart> readable_from;        // Likewise.
  std::vector<sql::SubscriptionActivity> subscriptions;  // Likewise.

  std::optional<FollowStatus> follow;

  std::vector<Retention::Need> log_needs;  // Who holds the log, the oldest need first.
  Lsn members_need;                        // See Storage::needed_by_members().
  std::uint64_t log_bytes = 0;
  std::uint64_t log_bytes_per_second = 0;  // Written lately.
  std::uint64_t disk_free_bytes = 0;
  std::optional<Duration> time_until_full;  // At the recent growth; empty while nothing grows.
  std::string refusing_writes;              // Why, or empty.

  std::optional<Rejoin> last_rejoin;
  std::optional<WorkProgress> copy;            // A running rewind or resync.
  std::optional<repo::Inspection> repository;  // On the primary: its last look that succeeded.
  std::string expiry_error;                    // Why the last scheduled expiry failed, if it did.
  std::string repository_error;                // Why the last look failed, if it did.
  std::optional<LastPlace::Place> last_repository;
  std::map<std::string, std::uint64_t> repository_counts;  // By URL; see repo::Tally.
  bool lacks_second_repo = false;  // The shard has one, and this node's file does not.
  PageStatistics pages{};
  bool read_only = false;
  bool has_gap = false;       // See pages/gap.h.
  bool pages_vetted = false;  // See duties/page_vetting.h.
  std::string fetch_error;    // See OriginLink::trouble().
  KeptStatistics kept_log;
  std::uint64_t sessions = 0;
  Histogram::Counts commit_times;
  std::vector<Stray> strays;
  Vitals vitals;

  bool schedules_backups = false;
  std::map<std::string, WallTime> certificate_ends;  // By setting.
  std::string unusable_file;                         // What is wrong with it, or empty.
  std::uint64_t pages_checked = 0;
  std::uint64_t mendings = 0;
  std::string page_trouble;  // What the check found and nothing has mended, or empty.
  std::vector<Concern> concerns;
  std::optional<Rehearsal> rehearsal;                   // Of a few seconds ago.
  bool cut_off = false;                                 // It has long heard no primary.
  std::map<std::string, WorkProgress> running_backups;  // By id.
  std::uint64_t rollbacks = 0;
  std::uint64_t deadlocks = 0;
  Incarnation incarnation = Incarnation::kNone;
  Duration read_delay{};  // How long a new query waits for this standby's replay.

  [[nodiscard]] bool holds_reads() const { return read_delay > 1s; }
};

}  // namespace tideline
