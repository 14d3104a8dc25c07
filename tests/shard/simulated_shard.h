// The state of the simulation. simulated_node.cpp has what nodes do; simulation.cpp has the world.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "shard/allegiance.h"
#include "shard/election.h"
#include "shard/simulation.h"
#include "shard/sync_set.h"

namespace tideline::model {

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
  Bequest inherited;
};

// What outlasts a process, but not a reboot.
struct MachineMemory {
  Bequest left;
  Lsn trusted_from;
};

struct SimulatedNode {
  std::string name;
  bool up = true;
  bool has_address = true;  // Only one process of a name does, and so hears probes and fences.
  bool cut_off = false;     // From etcd and from elections, though not from log streams.
  Disk disk;
  Disk old_disk;
  Memory memory;
  std::array<MachineMemory, 2> machines;  // It runs on the first.
};

class Shard {
 public:
  Shard(std::uint64_t seed, Omission omission, Bequests bequests);
  Outcome run();

 private:
  // The world.
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  bool keeps(Omission step) const { return omission_ != step; }
  // `deliver` runs later, or never, or twice, and only in the receiver's present incarnation.
  void send(SimulatedNode& to, std::function<void(SimulatedNode&)> deliver);
  void send_swap(SimulatedNode& from, ShardRecord next,
                 std::function<void(SimulatedNode&, const ShardRecord&)> on_success);
  void deliver_one();
  void restart(SimulatedNode& node);
  void act(SimulatedNode& node, std::size_t action);
  void settle();
  [[nodiscard]] std::string describe() const;
  void check_saved(const SimulatedNode& primary, Lsn saved);
  void check_record();
  void violate(std::string what);
  SimulatedNode& named(const std::string& name);
  [[nodiscard]] bool lost_its_disk(const SimulatedNode& node) const {
    return &node == lost_disk_ || &node == second_lost_disk_;
  }
  void found_again(const SimulatedNode& node);
  void copy_folder(SimulatedNode& node);

  // The nodes.
  NodeReport report(const SimulatedNode& node) const;
  void begin_bequest(SimulatedNode& node, Timeline timeline, Lsn trusted_from) const;
  void note_flush(SimulatedNode& node) const;
  static void inherit(SimulatedNode& node);
  void promise(SimulatedNode& node, Timeline timeline);
  void stop_turn(SimulatedNode& node);
  void learn(SimulatedNode& node, const ShardRecord& record);
  void read_etcd(SimulatedNode& node);
  void claim(SimulatedNode& node, bool rehearse);
  void fence_others(SimulatedNode& node);
  void conclude(SimulatedNode& node);
  bool adopt(SimulatedNode& node, const History& history, bool may_rewind);
  void connect(SimulatedNode& node);
  void greet(SimulatedNode& node, const Stream& stream, const History& history, Lsn log_end, bool recorded);
  void receive(SimulatedNode& node);
  void acknowledge(SimulatedNode& node);
  void write(SimulatedNode& node);
  void read(SimulatedNode& node);
  void answer_read(Tenure& tenure);
  Seat seat_of(const SimulatedNode& node) const;
  Lsn flushed_by(const Tenure& tenure, const Seat& seat) const;
  Seats counted(const Tenure& tenure) const;
  void resync(SimulatedNode& node);
  void raise_saved(SimulatedNode& node);
  void record_timeline(SimulatedNode& node);
  void change_sync_set(SimulatedNode& node);

  std::mt19937_64 random_;
  const Omission omission_;
  const Bequests bequests_;
  bool calm_ = false;
  std::deque<SimulatedNode> nodes_;  // The members, and then perhaps a twin of one.
  SimulatedNode* twin_ = nullptr;
  const bool draws_twin_ = below(4) == 0;
  // As under a record that version 0.2.1 wrote. Only trust then tells a restarted node from the one that was
  // counted.
  const bool goes_by_names_ = !draws_twin_ && bequests_ == Bequests::kNone && below(2) == 0;
  ShardRecord etcd_;
  std::vector<std::function<void()>> in_flight_;
  std::map<std::uint64_t, Records> shipped_;  // By timeline id; it outlives the primary, as packets do.
  Records saved_;
  const SimulatedNode* lost_disk_ = nullptr;  // Until it is trusted again.
  const SimulatedNode* second_lost_disk_ = nullptr;
  bool lost_disk_was_empty_ = false;
  bool lost_two_disks_ = false;
  std::uint64_t next_id_ = 0;
  Outcome outcome_;
};

}  // namespace tideline::model
