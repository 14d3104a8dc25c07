// What a node does next within one turn, as a function from events to actions. No I/O, and no clock of its
// own.
//
//   Follow --lost--> AskLeader --silent--> AskMembers --would win--> ReadRecord --still would--> Stand
//     ^---- it leads ----'  ^------- Rest <------ otherwise, and after any failure ------------------'
//
// Under an order it begins at AskMembers, and ends with the first outcome.
#pragma once

#include <variant>

#include "runtime/backoff.h"
#include "shard/election.h"

namespace tideline::role {

// Follow and Stand last for as long as the node follows or leads. The stream and the claim have deadlines of
// their own.
struct Follow {};
struct AskLeader {
  Instant deadline;
};
struct AskMembers {
  Mandate mandate;
  Instant deadline;
  std::string except;
};
struct ReadRecord {};  // The etcd client's patience follows etcd's latency.
struct Stand {
  ShardRecord record;
  std::vector<NodeReport> reports;
  std::string why;
  Instant flushed_by;  // A node whose own log is not on disk by then does not claim.
};
struct Rest {
  Instant until;
};
struct End {
  Error why;
};
using Action = std::variant<Follow, AskLeader, AskMembers, ReadRecord, Stand, Rest, End>;

struct Began {};
struct Parted {
  Error why;
  bool streamed = false;
  std::optional<Instant> last_heard;  // From the primary.
};
struct LeaderAnswered {
  Result<NodeReport> report;
};
struct MembersAnswered {
  ShardRecord known;
  std::vector<NodeReport> reports;  // With this node's own.
};
struct RecordRead {
  ShardRecord record;
};
struct Rested {};
struct Failed {
  Error why;
};
using Event = std::variant<Began, Parted, LeaderAnswered, MembersAnswered, RecordRead, Rested, Failed>;

class Machine {
 public:
  // `leader` claimed the turn's timeline, and is empty if nobody did. `order` is kNone without an order.
  Machine(std::string self, std::string leader, Mandate order, Duration failover_timeout, Names lost = {})
      : self_(std::move(self)),
        leader_(std::move(leader)),
        order_(order),
        lost_(std::move(lost)),
        timeout_(failover_timeout) {}

  [[nodiscard]] Action step(Event event, Instant now);
  // What the node waits for, if the last step had news of that.
  [[nodiscard]] std::optional<std::string> take_reason() { return std::exchange(reason_, std::nullopt); }

 private:
  Action on(Began);
  Action on(const Parted& parted);
  Action on(LeaderAnswered answer);
  Action on(MembersAnswered answers);
  Action on(RecordRead read);
  Action on(Rested);
  Action on(const Failed& failed);

  [[nodiscard]] bool has_other_leader() const { return !leader_.empty() && leader_ != self_; }
  Action look_around();
  Action ask_members();
  Action rest() { return Rest{now_ + pause_.next()}; }
  bool time_to_claim(const ShardRecord& record);

  const std::string self_;
  const std::string leader_;
  const Mandate order_;
  const Names lost_;  // The disks that the order declares lost.
  const Duration timeout_;

  Instant now_;
  Instant last_heard_;
  Duration patience_ = timeout_ / 5;
  Backoff pause_{2ms, 200ms};
  bool failed_to_follow_ = false;
  bool follows_after_rest_ = false;
  Result<NodeReport> leaders_answer_ = fail(ErrorCode::kNotFound, "no other node leads");
  std::vector<NodeReport> reports_;
  std::optional<Instant> claimable_since_;
  int looks_ = 0;
  int tries_ = 0;
  std::string why_ = "the shard had no primary";
  std::optional<std::string> reason_;
};

}  // namespace tideline::role
