// The state of the simulation. simulated_node.cpp has what nodes do; simulation.cpp has the world.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "shard/allegiance.h"
#include "shard/election.h"
#include "shard/simulation.h"
#include "shard/sync_set.h"

namespace tideline::simulation {

// Each record is the id of the timeline that wrote it, which with its position identifies it.
using Records = std::vector<std::uint64_t>;

inline Lsn end_of(const Records& log) { return Lsn(log.size()); }

struct Disk {
  History history;
  Records log;
  Lsn ceiling;
  Lsn owed;  // While it is rebuilt from nothing.
  bool unusable = false;
};

struct Campaign {
  ShardRecord claim;
  std::vector<NodeReport> reports;
};

struct Standby {
  std::uint64_t stream = 0;
  Incarnation incarnation{};
  Lsn owed;
  Lsn flushed;
};

struct Tenure {
  Timeline timeline;
  Lsn started;
  std::optional<Seats> first_set;  // Sent to etcd.
  std::optional<SyncSet> sync;     // Once recorded.
  std::int64_t swapped_revision = 0;
  std::map<std::string, Standby> standbys;  // The newest stream under each name.
  Lsn saved;
  std::optional<std::uint64_t> read_began_under;  // The timeline that etcd held when a waiting read came.
  std::uint64_t probe = 0;
};

struct Stream {
  std::uint64_t id;
  std::size_t primary;
  Timeline timeline;
};

// All that a restart forgets.
struct Memory {
  std::uint64_t incarnation = 0;
  Allegiance allegiance;
  std::optional<ShardRecord> record;
  std::optional<Campaign> campaign;
  std::optional<Tenure> tenure;
  std::optional<Stream> stream;
};

struct Node {
  std::string name;
  bool up = true;
  bool has_address = true;  // Only one process of a name does, and so hears probes and fences.
  bool cut_off = false;     // From etcd and from elections, though not from log streams.
  Disk disk;
  Disk old_disk;
  Memory memory;
};

class Shard {
 public:
  Shard(std::uint64_t seed, Omission omission);
  Outcome run();

 private:
  // The world.
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  bool keeps(Omission step) const { return omission_ != step; }
  // `deliver` runs later, or never, or twice, and only in the receiver's present incarnation.
  void send(Node& to, std::function<void(Node&)> deliver);
  void send_swap(Node& from, ShardRecord next, std::function<void(Node&, const ShardRecord&)> on_success);
  void deliver_one();
  void restart(Node& node);
  void act(Node& node, std::size_t action);
  void settle();
  [[nodiscard]] std::string describe() const;
  void check_saved(const Node& primary, Lsn saved);
  void check_record();
  void violate(std::string what);
  Node& named(const std::string& name);
  [[nodiscard]] bool lost_its_disk(const Node& node) const {
    return &node == lost_disk_ || &node == second_lost_disk_;
  }
  void found_again(const Node& node);
  void copy_folder(Node& node);

  // The nodes.
  NodeReport report(const Node& node) const;
  void promise(Node& node, Timeline timeline);
  void stop_turn(Node& node);
  void learn(Node& node, const ShardRecord& record);
  void read_etcd(Node& node);
  void claim(Node& node, bool rehearse);
  void fence_others(Node& node);
  void conclude(Node& node);
  bool adopt(Node& node, const History& history, bool may_rewind);
  void connect(Node& node);
  void greet(Node& node, const Stream& stream, const History& history, Lsn log_end, bool recorded);
  void receive(Node& node);
  void acknowledge(Node& node);
  void write(Node& node);
  void read(Node& node);
  void answer_read(Tenure& tenure);
  Seat seat_of(const Node& node) const;
  Lsn flushed_by(const Tenure& tenure, const Seat& seat) const;
  Seats counted(const Tenure& tenure) const;
  void resync(Node& node);
  void raise_saved(Node& node);
  void record_timeline(Node& node);
  void change_sync_set(Node& node);

  std::mt19937_64 random_;
  const Omission omission_;
  bool calm_ = false;
  std::deque<Node> nodes_;  // The members, and then perhaps a twin of one.
  Node* twin_ = nullptr;
  const bool draws_twin_ = below(4) == 0;
  // As under a record that version 0.2.1 wrote. Only trust then tells a restarted node from the one that was
  // counted.
  const bool goes_by_names_ = !draws_twin_ && below(2) == 0;
  ShardRecord etcd_;
  std::vector<std::function<void()>> in_flight_;
  std::map<std::uint64_t, Records> shipped_;  // By timeline id; it outlives the primary, as packets do.
  Records saved_;
  const Node* lost_disk_ = nullptr;  // Until it is trusted again.
  const Node* second_lost_disk_ = nullptr;
  bool lost_disk_was_empty_ = false;
  bool lost_two_disks_ = false;
  std::uint64_t next_id_ = 0;
  Outcome outcome_;
};

}  // namespace tideline::simulation
