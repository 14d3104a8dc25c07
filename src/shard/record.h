// What etcd holds for each shard.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/breaks.h"
#include "log/incarnation.h"
#include "shard/continuity.h"
#include "shard/etcd.h"
#include "shard/feature_level.h"

namespace tideline {

inline constexpr std::size_t kMaxMembers = 16;
inline constexpr std::uint64_t kGenerationsAnEpoch = 1'000'000;

// The first generation of the same epoch.
[[nodiscard]] inline std::uint64_t epoch_of(std::uint64_t generation) {
  return generation - generation % kGenerationsAnEpoch;
}

struct Member {
  std::string name;
  std::string zone;
  Address peer;
  Address client;
  Address admin;
  bool operator==(const Member&) const = default;
};

using Names = std::vector<std::string>;  // Sorted.

// One incarnation of a member.
struct Seat {
  std::string name;
  Incarnation incarnation{};
  auto operator<=>(const Seat&) const = default;
};
using Seats = std::vector<Seat>;  // Sorted.

[[nodiscard]] Names names_of(const Seats& seats);

// The better log compares greater.
struct LogTip {
  Timeline timeline;  // Of the last record.
  Lsn end;
  auto operator<=>(const LogTip&) const = default;
};

struct ShardRecord {
  std::string name;
  std::string id;  // Random. A restored shard gets a new one.
  std::vector<Member> members;

  // The newest claim. While it is newer than `timeline`, an election is under way, and only the
  // claimant may change the four fields after it.
  Timeline claimed;
  std::string claimant;

  Timeline timeline;    // Zero until the first election ends.
  std::string primary;  // Before that, the member that starts the shard.
  Names sync_set;
  // The process of each member. Until 0.5.0 only the primary and the sync set had one, and in 0.2.1 nobody.
  std::map<std::string, Incarnation> incarnations;

  // For these four, see rivals.h. 0.5.0 drops them when it writes.
  bool confirmed = false;      // The primary has ruled out a rival since this epoch began.
  std::uint64_t departed = 0;  // So many members were removed since it last did.
  bool departed_lost = false;  // The disk of one of those was declared lost.
  bool uses_notices = false;   // Every member gives them; see wants_notices().

  // No older witness has yet stored that these were added. Until then they neither lead nor save writes: etcd
  // and the primary's machine could forget them, and the others would elect without those writes.
  Names newcomers;

  // The primary was the only member, and goes on saving alone until one that was added can join the set.
  bool growing = false;
  // It saves alone, and its machine has a mark of how far. So a missing mark was lost.
  bool marked = false;
  // The primary started alone, and no client has been let in since the log ended here.
  std::optional<LogTip> closed_at;

  FeatureLevel level{};  // Every member supports it.

  // For these six, see sites.h. They are stored only in a shard that has met another site.
  std::string fenced_in;  // The repository where it met that site's fence. No node leads or serves.
  std::string follows;    // The repository that every node replays. None leads, and `paused` stops replay.
  Duration follow_delay{};
  std::uint64_t followed_since = 0;  // The number of the claim that last made a follower of it.
  // From a promotion until a primary has moved the sequences past them. See sql::GivenNumbers.
  std::optional<Bytes> given_numbers;
  std::string filled_from;  // Of the node that led first since then.

  bool paused = false;  // No automatic failover.
  Names barred;         // These neither lead nor join the sync set.
  Serials revoked;      // The certificates of removed nodes. No decision about roles rests on it.
  Breaks breaks;
  // These four hold until the next timeline is recorded.
  bool awaits_archive = false;   // The archive has saved log that no member has, which the winner must fetch.
  bool lost_repository = false;  // It need not read one that `recover-etcd` was told is lost.
  bool lost_second_repository = false;
  std::optional<Lsn> stopped_at;  // The primary has stopped, and acknowledged nothing past here.

  WallTime clock_at_stop;  // Of the last primary that stopped. The leader of a rollback may be behind it.

  // Rises with each swap, so that a node notices an etcd that was restored from an older snapshot.
  std::uint64_t generation = 0;
  std::int64_t revision = 0;  // etcd's; not stored in the value.

  // A new shard with a fresh id. The first member starts it, from an empty or a restored folder.
  static ShardRecord fresh(std::string name, std::vector<Member> members);

  [[nodiscard]] const Member* member(std::string_view node) const;
  [[nodiscard]] bool has(std::string_view node, const Address& peer) const;
  [[nodiscard]] bool is_sync(std::string_view node) const;
  [[nodiscard]] bool is_barred(std::string_view node) const;
  [[nodiscard]] bool is_newcomer(std::string_view node) const;
  [[nodiscard]] Seat seat(const std::string& node) const;
  [[nodiscard]] Seats sync_seats() const;
  // Any other primary with an empty sync set lets no client in.
  [[nodiscard]] bool saves_alone() const { return members.size() == 1 || growing; }
  [[nodiscard]] bool electing() const { return claimed != timeline; }
  // The timelines' numbers of those in Breaks, or zero.
  [[nodiscard]] std::uint64_t last_cut() const { return breaks.last_cut().timeline.number; }
  [[nodiscard]] std::uint64_t last_loss() const { return breaks.last_loss().timeline.number; }
  [[nodiscard]] std::uint64_t last_rollback() const { return breaks.last_rollback().timeline.number; }
  [[nodiscard]] std::uint64_t last_restore() const { return breaks.last_restore().timeline.number; }
  // A claim has given up saved log, and no timeline was recorded since.
  [[nodiscard]] bool cut_is_pending() const { return last_cut() > timeline.number; }

  // For a change of who may save writes, by one who knows this record to be current. Any other swap stays in
  // its epoch, so it cannot make an old record pass for a later one.
  void begin_epoch() {
    generation = epoch_start() + kGenerationsAnEpoch;
    confirmed = false;
  }
  [[nodiscard]] std::uint64_t epoch_start() const { return epoch_of(generation); }

  void forget_departed() {
    departed = 0;
    departed_lost = false;
  }

  void set_stop(std::optional<Lsn> position, WallTime clock) {
    stopped_at = position;
    clock_at_stop = clock;
  }

  // The rules for membership. Each changes nothing when it fails.
  [[nodiscard]] Result<> add_member(const Member& added);
  // Refuses the primary and a member of the sync set; a running primary takes those out first.
  [[nodiscard]] Result<> remove_member(std::string_view node);
  // Refuses the primary, and to leave fewer than two members that can save a write.
  [[nodiscard]] Result<> set_barred(const std::string& node, bool bar);

  [[nodiscard]] Bytes encode() const;
  static Result<ShardRecord> decode(ByteView value);
  bool operator==(const ShardRecord&) const = default;
};

// Thread-safe.
class ShardStore {
 public:
  explicit ShardStore(const EtcdOptions& options);
  ShardStore(std::unique_ptr<Etcd> etcd, std::string prefix);

  // kExists if another shard has the name.
  [[nodiscard]] Result<ShardRecord> create(ShardRecord record);
  [[nodiscard]] Result<ShardRecord> read(const std::string& name, const std::stop_token& stop = {});
  [[nodiscard]] Result<std::vector<ShardRecord>> list();

  // One compare-and-swap against `next.revision`. See Etcd::swap() for what its errors mean.
  [[nodiscard]] Result<ShardRecord> swap(ShardRecord next, const std::stop_token& stop = {});
  // Reads, changes and swaps, again after a lost race, so `change` may find its work already done.
  [[nodiscard]] Result<ShardRecord> update(const std::string& name,
                                           const std::function<Result<>(ShardRecord&)>& change,
                                           const std::stop_token& stop = {});

  [[nodiscard]] Etcd& etcd() const { return *etcd_; }
  [[nodiscard]] std::string key_of(std::string_view name) const;
  [[nodiscard]] Continuity continuity_of(std::string_view name) const;

 private:
  std::unique_ptr<Etcd> etcd_;
  std::string prefix_;
};

}  // namespace tideline
