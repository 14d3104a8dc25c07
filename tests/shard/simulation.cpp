// The world around the simulated nodes: the network, etcd, the faults and the checks.
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "shard/simulated_shard.h"

namespace tideline::model {
namespace {

constexpr std::size_t kSteps = 1500;
constexpr std::size_t kCalmRounds = 60;
constexpr std::size_t kMostInFlight = 48;

enum Action : std::uint8_t {
  kDeliver,
  kReadEtcd,
  kClaimWisely,
  kConclude,
  kConnect,
  kReceive,
  kWrite,
  kRead,
  kRecord,
  kChangeSyncSet,
  kClaimRashly,
  kCrash,
  kStart,
  kDisconnect,
  kSnapshot,
  kDamage,
  kCutOff,
  kResync,
  kCopyFolder,
  kActions
};

// How often each action is drawn, before a run scales each by its own factor.
constexpr std::array<std::uint64_t, kActions> kWeights = {400, 40, 30, 60, 80, 90, 70, 10, 70, 40,
                                                          3,   4,  25, 2,  5,  1,  6,  1,  4};

bool starts_with(const Records& log, const Records& prefix) {
  return log.size() >= prefix.size() && std::equal(prefix.begin(), prefix.end(), log.begin());
}

}  // namespace

Shard::Shard(std::uint64_t seed, Omission omission, Bequests bequests)
    : random_(seed), omission_(omission), bequests_(bequests), nodes_(2 + below(4)) {
  for (std::size_t i = 0; i < nodes_.size(); ++i) {
    nodes_[i].name = fmt::format("n{}", i + 1);
    nodes_[i].memory.incarnation = ++next_id_;
    etcd_.members.push_back({.name = nodes_[i].name});
  }
  etcd_.primary = nodes_.front().name;
}

SimulatedNode& Shard::named(const std::string& name) {
  return *std::ranges::find_if(
      nodes_, [&](const SimulatedNode& node) { return node.name == name && node.has_address; });
}

void Shard::found_again(const SimulatedNode& node) {
  if (second_lost_disk_ == &node) second_lost_disk_ = nullptr;
  if (lost_disk_ == &node) lost_disk_ = std::exchange(second_lost_disk_, nullptr);
}

// The first time, a copy starts beside its original. From then on the two take each other's address, and
// the primary lets either stream. Each is an old disk to the other, so no other disk is lost meanwhile.
void Shard::copy_folder(SimulatedNode& node) {
  if (twin_ != nullptr) {
    for (SimulatedNode& each : nodes_) each.has_address = each.has_address != (each.name == twin_->name);
  } else if (draws_twin_ && lost_disk_ == nullptr && !node.disk.unusable && !etcd_.sync_set.empty()) {
    twin_ = &nodes_.emplace_back(SimulatedNode{.name = node.name, .has_address = false, .disk = node.disk});
    if (!keeps(Omission::kBequeathingOnlyWhenDead)) twin_->machines = node.machines;
    restart(*twin_);
    ++outcome_.twins;
  }
}

void Shard::violate(std::string what) {
  if (!outcome_.violation) outcome_.violation = std::move(what);
}

void Shard::send(SimulatedNode& to, std::function<void(SimulatedNode&)> deliver) {
  in_flight_.emplace_back([&to, incarnation = to.memory.incarnation, deliver = std::move(deliver)] {
    if (to.up && to.memory.incarnation == incarnation) deliver(to);
  });
}

// The request takes effect even if its sender is long gone, and the answer may be lost.
void Shard::send_swap(SimulatedNode& from, ShardRecord next,
                      std::function<void(SimulatedNode&, const ShardRecord&)> on_success) {
  in_flight_.emplace_back([this, &from, incarnation = from.memory.incarnation, next = std::move(next),
                           on_success = std::move(on_success)] {
    if (next.revision != etcd_.revision) return;
    if (next.timeline != etcd_.timeline) {
      ++outcome_.elections;
    } else if (next.sync_set != etcd_.sync_set) {
      ++outcome_.sync_set_changes;
    }
    etcd_ = next;
    ++etcd_.revision;
    check_record();
    if (from.memory.incarnation != incarnation) return;
    send(from, [on_success, stored = etcd_](SimulatedNode& self) { on_success(self, stored); });
  });
}

void Shard::deliver_one() {
  if (in_flight_.empty()) return;
  // The oldest message is often left waiting, so that some are very late.
  const std::size_t oldest = in_flight_.size() > 4 && below(16) != 0 ? 4 : 0;
  const std::size_t index = calm_ ? 0 : oldest + below(in_flight_.size() - oldest);
  const std::function<void()> message = in_flight_[index];
  const std::uint64_t fate = calm_ ? 2 : below(32);
  if (fate != 0) in_flight_.erase(in_flight_.begin() + static_cast<std::ptrdiff_t>(index));
  if (fate != 1) message();
}

void Shard::restart(SimulatedNode& node) {
  node.up = true;
  node.memory = {.incarnation = ++next_id_};
  if (bequests_ == Bequests::kLeft) {
    if (below(4) == 0) std::ranges::reverse(node.machines);
    if (below(4) == 0) node.old_disk = node.disk;
    if (below(8) == 0) node.machines.front() = {};
    inherit(node);
  }
  // Beyond the assumptions, a second disk may go where both losses can be seen. The shard may then wait.
  const bool second = lost_disk_ != nullptr && lost_disk_ != &node && lost_disk_was_empty_ &&
                      second_lost_disk_ == nullptr && below(2) == 0;
  if (!calm_ && twin_ == nullptr && (second || (lost_disk_ == nullptr && below(3) == 0))) {
    const bool unusable = node.disk.unusable;
    lost_disk_was_empty_ = second || below(2) == 0;
    node.disk = lost_disk_was_empty_ ? Disk{} : node.old_disk;
    node.disk.unusable = unusable;
    (second ? second_lost_disk_ : lost_disk_) = &node;
    lost_two_disks_ = lost_two_disks_ || second;
    ++outcome_.lost_disks;
  }
  if (!keeps(Omission::kDistrustAfterRestart)) node.memory.allegiance.became_primary();
}

void Shard::check_saved(const SimulatedNode& primary, Lsn saved) {
  const Records records(primary.disk.log.begin(),
                        primary.disk.log.begin() + static_cast<std::ptrdiff_t>(saved.offset()));
  if (starts_with(records, saved_)) {
    saved_ = records;
  } else if (!starts_with(saved_, records)) {
    violate(fmt::format("{} saved a log that lacks a saved record", primary.name));
  }
  check_record();
}

// I9 and I10.
void Shard::check_record() {
  if (etcd_.timeline == Timeline{}) return;
  if (!starts_with(shipped_[etcd_.timeline.id], saved_))
    violate("the recorded timeline lacks a saved record");
  const auto holds_all = [&](const std::string& name) {
    return std::ranges::any_of(nodes_, [&](const SimulatedNode& node) {
      return node.name == name && (lost_its_disk(node) || starts_with(node.disk.log, saved_));
    });
  };
  if (!holds_all(etcd_.primary)) violate("the recorded primary lacks a saved record");
  if (!etcd_.sync_set.empty() && std::ranges::none_of(etcd_.sync_set, holds_all)) {
    violate("no recorded sync standby has every saved record");
  }
}

void Shard::act(SimulatedNode& node, std::size_t action) {
  if (action == kDeliver) return deliver_one();
  if (!node.up) return action == kStart ? restart(node) : void();
  switch (action) {
    case kReadEtcd:
      return read_etcd(node);
    case kClaimWisely:
      return claim(node, true);
    case kClaimRashly:
      return claim(node, false);
    case kConclude:
      return conclude(node);
    case kConnect:
      return connect(node);
    case kReceive:
      return receive(node);
    case kWrite:
      return write(node);
    case kRead:
      return read(node);
    case kRecord:
      return record_timeline(node);
    case kChangeSyncSet:
      return change_sync_set(node);
    case kDisconnect:
      return stop_turn(node);
    case kCrash:
      node.up = false;
      node.memory = {.incarnation = ++next_id_};
      return;
    case kCutOff:
      node.cut_off =
          !node.cut_off && std::ranges::count_if(nodes_, &SimulatedNode::cut_off) < std::ssize(nodes_) / 2;
      return;
    case kResync:
      resync(node);
      return check_record();
    case kCopyFolder:
      return copy_folder(node);
    case kSnapshot:
      node.old_disk = node.disk;
      return;
    case kDamage:  // To its pages, so the log stays.
      if (etcd_.members.size() < 4 || twin_ != nullptr || etcd_.sync_set.empty()) return;
      if (std::ranges::any_of(nodes_, [](const SimulatedNode& each) { return each.disk.unusable; })) return;
      node.disk.unusable = true;
      return stop_turn(node);
    default:
      return;
  }
}

std::string Shard::describe() const {
  std::string text =
      fmt::format("claimed {} by {}, recorded {} with {} and [{}]", etcd_.claimed.number, etcd_.claimant,
                  etcd_.timeline.number, etcd_.primary, fmt::join(etcd_.sync_set, " "));
  if (etcd_.closed_at)
    text += fmt::format(", closed at {}@{}", etcd_.closed_at->timeline.number, etcd_.closed_at->end.offset());
  for (const SimulatedNode& node : nodes_) {
    const NodeReport state = report(node);
    text +=
        fmt::format("\n  {}: promised {}, log {}@{}, ceiling {}, trusted {}, sound {}, leading {}", node.name,
                    state.promised.number, state.history.timeline_until(state.end).number, state.end.offset(),
                    state.ceiling.offset(), state.trusted, state.sound, state.leading);
  }
  return text;
}

// Once the faults end, the shard must save writes again without an operator.
void Shard::settle() {
  calm_ = true;
  in_flight_.clear();
  if (twin_ != nullptr) {  // An operator stops it, and its disk is gone with it.
    SimulatedNode& original = *std::ranges::find(nodes_, twin_->name, &SimulatedNode::name);
    *std::exchange(twin_, nullptr) = {.up = false, .has_address = false};
    original.has_address = true;
    original.up = false;
    lost_disk_ = &original;
  }
  for (SimulatedNode& node : nodes_) {
    if (!node.up && node.has_address) restart(node);
    node.cut_off = false;
    if (node.memory.stream) stop_turn(node);  // Its primary may have dropped the connection.
  }
  const std::size_t saved_before = saved_.size();
  for (std::size_t round = 0; round < kCalmRounds && saved_.size() <= saved_before + 2; ++round) {
    for (const Action action : {kReadEtcd, kClaimWisely, kConclude, kConnect, kConnect, kConnect, kReceive,
                                kRecord, kChangeSyncSet, kWrite}) {
      for (SimulatedNode& node : nodes_) {
        act(node, action);
        while (!in_flight_.empty()) deliver_one();
      }
    }
    for (SimulatedNode& node : nodes_) {
      const bool timed_out = node.memory.tenure && !node.memory.tenure->sync && round % 10 == 9;
      if (timed_out) stop_turn(node);
    }
  }
  // A primary that starts alone may have the only copy of the log that it began from.
  const auto has_that_log = [&](const SimulatedNode& node) {
    const LogTip closed_at = *etcd_.closed_at;
    return end_of(node.disk.log) >= closed_at.end &&
           node.disk.history.timeline_until(closed_at.end) == closed_at.timeline;
  };
  const bool lost_only_holder =
      etcd_.closed_at && lost_its_disk(named(etcd_.primary)) && std::ranges::none_of(nodes_, has_that_log);
  if (saved_.size() <= saved_before + 2 && !lost_only_holder && !(lost_two_disks_ && lost_disk_ != nullptr))
    violate("the shard never saved a write again: " + describe());
}

Outcome Shard::run() {
  std::array<std::uint64_t, kActions> bounds{};
  std::uint64_t total = 0;
  for (std::size_t i = 0; i < kActions; ++i)
    bounds[i] = total += kWeights[i] * (i == kDeliver ? 3 : 1 + below(4));
  for (std::size_t step = 0; step < kSteps && !outcome_.violation; ++step) {
    const auto action =
        static_cast<std::size_t>(std::ranges::upper_bound(bounds, below(total)) - bounds.begin());
    act(nodes_[below(nodes_.size())], action);
    while (in_flight_.size() > kMostInFlight) deliver_one();
  }
  if (!outcome_.violation) settle();
  outcome_.saved_records = saved_.size();
  return outcome_;
}

Outcome run(std::uint64_t seed, Omission omission, Bequests bequests) {
  return Shard(seed, omission, bequests).run();
}

}  // namespace tideline::model
