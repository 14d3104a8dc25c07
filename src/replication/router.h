// Keeps the plan of routes: a tree, or a mesh while the primary's links are full. Internal to this folder.
// Thread-safe.
#pragma once

#include "replication/routes.h"
#include "replication/sender.h"
#include "runtime/position_trail.h"
#include "runtime/sync.h"

namespace tideline {

// Tells from the log that is on its way to the sync set whether two copies are more than the primary's links
// carry.
// If the mesh queues too, the standbys' links may be the fuller ones, so the route that carried more is kept.
class LinkGauge {
 public:
  struct Reading {
    Lsn written;
    Lsn flushed;  // By the best member of the sync set.
    Duration round_trip;
  };

  void note(const Reading& reading, Instant at);
  [[nodiscard]] bool full() const { return full_; }
  // Bytes a second.
  [[nodiscard]] double rate() const { return rate_; }

 private:
  PositionTrail written_{1s};
  double rate_ = 0;
  bool full_ = false;
  double limit_ = 0;  // The most that this route has carried since it began to queue.
  double other_limit_ = 0;
  Instant other_known_until_;
  Instant unqueued_at_;
  Instant busy_at_;  // When the rate was last near the tree's limit.
};

// Tells whether a standby that is behind has failed to gain on the log. That holds until it has caught up.
class Hunger {
 public:
  // One that keeps within its horizon gains only in replay, until that has passed the log that it had.
  struct Backlog {
    std::uint64_t to_flush = 0;
    std::uint64_t to_replay = 0;
  };

  [[nodiscard]] bool judge(Backlog backlog, Instant at, Duration patience);

 private:
  std::optional<std::pair<Instant, Backlog>> mark_;
  bool starved_ = false;
};

class Router {
 public:
  explicit Router(const SenderOptions& options) : options_(options) {}

  // What `progress` says of `places` is filled in here.
  std::map<std::string, Route> plan(std::vector<Place> places, std::span<const StandbyProgress> progress,
                                    Lsn written);
  void spare(std::vector<std::string> names);
  // Adds what the last plan says of the standby.
  void describe(StandbyProgress& standby) const;

 private:
  const SenderOptions& options_;

  mutable Mutex mutex_;  // Guards all below.
  std::vector<std::string> spared_;
  LinkGauge links_;
  std::uint64_t stripe_bytes_ = 0;  // While it is a mesh.
  std::map<std::string, Instant> may_relay_from_;
  std::map<std::string, Hunger> hunger_;
  std::map<std::string, Route> routes_;
};

}  // namespace tideline
