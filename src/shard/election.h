// The decisions of a failover (I10), as pure functions. README.md argues why they are safe.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "shard/allegiance.h"
#include "shard/health.h"
#include "shard/record.h"

namespace tideline {

// By member: it has all saved log before there.
using LogNeeds = std::map<std::string, Lsn>;

using Notices = std::set<std::uint64_t>;  // See notice.h.

// An earlier process of the node on the same machine. That was trusted, is dead, and acknowledged nothing
// past `flushed`.
struct Bequest {
  Incarnation from{};
  LogTip flushed;
  bool operator==(const Bequest&) const = default;
};

// A node's answer to a probe or a fence.
struct NodeReport {
  std::string name;
  Incarnation incarnation{};
  Timeline promised;
  History history;
  Lsn end;      // Of its intact, durable log.
  Lsn ceiling;  // Its log cannot be cut below here without a rewind.
  Lsn owed;     // Log up to here is saved. While its own ends earlier, it may have dropped or lost the rest.
  bool trusted = false;
  bool sound = false;  // Replay alone makes its pages usable.
  bool has_gap =
      false;  // It would be sound, had it not leapt over log. It follows and serves, but cannot lead.

  // These decide only when to try, and who.
  bool leading = false;  // It is primary on `promised`, or campaigns for it.
  bool hears_primary = false;
  bool serving = false;
  bool copying = false;  // A resync or clone has begun, which takes log before it has the pages.
  bool reaches_etcd = false;
  bool preparing = false;           // It gets its log ready to follow the promised timeline.
  bool knows_archive = false;       // Log was archived, though after a restart it does not know how much.
  bool short_of_room = false;       // As primary it would refuse writes.
  bool lacks_pages = false;         // It was restored on demand, and is not whole yet.
  bool has_origin = false;          // It knows of a pin that is yet to be released.
  Names withdrawn;                  // It leads, and no longer hands over to these.
  LogNeeds needs;                   // As far as it has heard.
  bool starved = false;             // It leads, and no standby saves its writes.
  Lsn start;                        // Of its log.
  Lsn replayed;                     // Its redo pointer, while its cache is closed.
  std::uint8_t strain_percent = 0;  // It leads, and the archive or replay has used so much of its slack.
  std::uint64_t gap_bytes = 0;      // The pages that it has yet to copy and store.
  Names behind;                     // It leads, and these standbys are not current.

  Vitals vitals;

  Lsn archived;                         // As far as it has heard.
  std::uint64_t record_generation = 0;  // Of the newest shard record that it has read.
  std::uint64_t led_generation = 0;     // Of the newest that a primary of its had read.
  std::uint64_t members_mark = 0;       // The epoch of a change of members that its machine recalls.
  Notices notices;                      // Those of the newest epoch that it has stored.
  Inheritance inheritance;
  Bequest bequest;
  FeatureLevel level{};  // The highest that its program supports.

  [[nodiscard]] std::uint64_t newest_generation() const {
    return std::max(record_generation, led_generation);
  }
  bool operator==(const NodeReport&) const = default;
};

using Reports = std::span<const NodeReport>;

[[nodiscard]] const NodeReport* report_of(Reports reports, std::string_view name);

// Leaves out rivals of the recorded timeline, and newer ones. Those hold no saved write, or see outdates().
[[nodiscard]] LogTip tip_of(const ShardRecord& record, const NodeReport& report);

// Whether only a bequest shows that the node has all that its recorded process saved.
[[nodiscard]] bool vouches_only_by_bequest(const ShardRecord& record, const NodeReport* report);

// Step 3: the nodes that must still answer before the best of `reports` is known to hold every saved
// byte. Empty when it is. One whose disk an operator has declared `lost` counts as if it answered empty.
[[nodiscard]] Names still_needed(const ShardRecord& record, Reports reports, const Names& lost = {});

// The way out where the only recorded holder has lost its log: it let no client in, and another has all from
// before. Such a claim counts as lossy, since the archive and the followers may have more of that timeline.
[[nodiscard]] bool may_abandon_timeline(const ShardRecord& record, Reports reports);

// Step 4. Among equal logs it gives that of `preferred`.
[[nodiscard]] const NodeReport& best_log(const ShardRecord& record, Reports reports,
                                         std::string_view preferred);

// Whether a node can take on `history` by cutting its log alone.
[[nodiscard]] bool can_adopt(const NodeReport& node, const History& history);

// Whether it has yet to rewind or resync after a rollback.
[[nodiscard]] bool predates_rollback(const ShardRecord& record, const NodeReport& node);

// The newest timeline on which the log has more than a start record, and which etcd must so have recorded.
[[nodiscard]] Timeline last_written(const NodeReport& report);

// Whether following a leader with `history` would cut such a timeline away, though no loss was accepted
// since.
[[nodiscard]] bool has_forgotten_timeline(const NodeReport& report, const History& history,
                                          const ShardRecord& record);

// Whether the node shows that there was a newer record. A standby follows a timeline before it reads of it in
// etcd.
[[nodiscard]] bool outdates(const NodeReport& report, const ShardRecord& record);

// Step 1. `id` is random.
[[nodiscard]] ShardRecord with_claim(ShardRecord record, const std::string& claimant, Reports reports,
                                     std::uint64_t id);

// How long a step of this claim may take on the claimant's disk. It doubles with each claim that came to
// nothing, so that disks which are all slow still get through.
[[nodiscard]] Duration patience_for(const ShardRecord& claim, Duration failover_timeout);

// The end of step 4, and every later change of the sync set. kConflict once a newer claim exists.
[[nodiscard]] Result<> record_leadership(ShardRecord& record, Timeline timeline, const Seat& primary,
                                         const Seats& sync_set);

// After that, for a new timeline with this `history`: sets `closed_at` if it lets no client in yet.
void note_closed(ShardRecord& record, const History& history);

// Whether a node that has no primary should claim, judged from a probe, which binds nobody. A claim
// stops all writes, so this is a rehearsal of the election, and says no unless that would succeed.
struct Candidacy {
  enum class Verdict : std::uint8_t { kFollow, kWait, kClaim };
  Verdict verdict = Verdict::kWait;
  std::size_t rank = 0;  // With kClaim: how many nodes should get their chance first.
  std::string reason;    // With kWait.
};

// What an operator's command overrides.
enum class Mandate : std::uint8_t {
  kNone,
  kTakeOver,        // A live primary, a pause, and the order of the candidates.
  kHandOver,        // The same, for as long as the primary wishes it.
  kAcceptDataLoss,  // Step 3 as well.
};

// Whether the winner records itself with an empty sync set: where the other members must copy pages
// before they can flush anything. It lets no client in until one of them has joined the set.
[[nodiscard]] bool starts_alone(const ShardRecord& record, const std::string& self, Reports reports,
                                Mandate mandate);

// Whether a leader that cannot reach etcd, and cannot save writes without it, keeps another from leading.
[[nodiscard]] bool stands_in_the_way(const ShardRecord& record, const std::string& self, Reports reports);

// Who should take over from a primary with `symptom`, or why nobody. `reports` are the other members', and
// `behind` is from its own.
[[nodiscard]] Result<std::string> choose_relief(const ShardRecord& record, const Symptom& symptom,
                                                const Names& behind, Reports reports);

// `reports` includes that of `self`.
[[nodiscard]] Candidacy consider_claim(const ShardRecord& record, const std::string& self, Reports reports,
                                       Mandate mandate, const Names& lost = {});

}  // namespace tideline
