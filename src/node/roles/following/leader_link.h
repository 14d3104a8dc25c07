#pragma once

#include "node/roles/following/stuck_leader.h"
#include "repair/plan.h"
#include "replication/receiver.h"
#include "runtime/sync.h"

namespace tideline {

// A follower's connection to the turn's leader, and what it has learned over that.
class LeaderLink {
 public:
  explicit LeaderLink(const FollowingNode& node) : node_(node) {}

  // Finds the leader's addresses. It comes before all else.
  [[nodiscard]] Result<> locate();
  // Promises the leader's timeline and takes its greeting. No log flows yet.
  [[nodiscard]] Result<> connect();
  void disconnect();
  // Requests a stop of `ended` when the stream is lost. The functions run on the receiver's threads.
  [[nodiscard]] Result<> start_stream(const EitherStop& ended, std::function<StandbyReport()> report,
                                      std::function<Lsn()> horizon = {},
                                      std::function<Lsn()> disk_limit = {});
  void end_stream();
  // Takes note of the leader's report, if that comes soon.
  void ask_leader(const std::stop_token& stop);

  // Clients stay only if etcd answers at once.
  [[nodiscard]] Result<> read_record();
  // For when this node may hold what the shard has given up.
  [[nodiscard]] Result<> read_record_without_clients();

  [[nodiscard]] bool is_connected() const { return receiver_ != nullptr; }
  [[nodiscard]] LogReceiver& receiver() const { return *receiver_; }
  [[nodiscard]] const Member& leader() const { return leader_; }
  // As of the connection.
  [[nodiscard]] const PrimaryFacts& primary() const { return primary_; }
  [[nodiscard]] const NodeReport& last_report() const { return last_report_; }
  // From any thread.
  [[nodiscard]] Lsn heard_saved() const { return heard_saved_; }
  [[nodiscard]] std::optional<Instant> last_heard() const { return last_heard_; }
  // Why the last stream ended.
  [[nodiscard]] const std::optional<Error>& lost() const { return lost_; }
  // For the node's status.
  [[nodiscard]] std::string following() const;

 private:
  [[nodiscard]] Result<> require_known_history(const History& leaders);
  void hear(const NodeReport& leader);

  const FollowingNode& node_;
  Member leader_;
  PrimaryFacts primary_;
  NodeReport last_report_;
  std::atomic<Lsn> heard_saved_;
  std::optional<Instant> last_heard_;
  std::optional<Error> lost_;
  StuckLeaderWatch stuck_{node_};
  std::unique_ptr<LogReceiver> receiver_;
};

}  // namespace tideline
