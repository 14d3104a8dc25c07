// How fast a primary may write log, so that a standby that returns is current and whole by a deadline. That
// takes backlog / (intake - rate of log), which nothing else bounds while clients write flat out. Backlog and
// intake count log and pages alike. No I/O, and no clock of its own. It decides only speed.
// journal/rejoin-deadline.md has the reasons.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "runtime/clock.h"

namespace tideline {

struct RejoinRule {
  Duration deadline{};     // From when the standby begins to replay.
  double floor_share = 1;  // Of the rate that the clients had. They are never held below that.
};

// A standby that is connected, and replays log.
struct Returner {
  std::string node;
  std::uint64_t stream = 0;  // Differs for each of its connections.
  Lsn replayed;
  std::uint64_t lacking_bytes = 0;  // Of the pages that it has yet to copy after a leap.
  bool current = false;
  bool excused = false;       // By flow control, so nothing else keeps it from falling behind.
  bool may_hold_back = true;  // Not if it limps or is barred.
};

struct RejoinOutlook {
  std::optional<double> most_bytes_per_second;  // Only while writes must wait for it.
  std::optional<Duration> left;  // Until it has caught up. None while it does not gain on the log.
  bool late = false;             // It would miss the deadline even with writes at the floor.
};
using RejoinOutlooks = std::map<std::string, RejoinOutlook>;

class RejoinPace {
 public:
  explicit RejoinPace(RejoinRule rule) : rule_(rule) {}

  // Call it often. Gives an outlook for each rejoin. One begins when a standby connects, lacks pages or is
  // excused, and lasts until it is current and whole.
  [[nodiscard]] RejoinOutlooks judge(Instant at, Lsn saved, std::span<const Returner> standbys);

 private:
  // In bytes a second, averaged over about `window`.
  struct Speed {
    double average = 0;
    void note(std::uint64_t bytes, Duration step, Duration window);
  };
  struct Rejoin {
    Instant began;
    Instant judged;
    Returner standby;  // These two are as of then.
    Lsn saved;
    Speed intake;
    Speed log;
    double demand = 0;  // The highest rate of log. If it followed the held rate down, so would the floor.
    bool over = false;
  };

  [[nodiscard]] RejoinOutlook outlook_of(Rejoin& rejoin, const Returner& standby, Instant at,
                                         Lsn saved) const;

  const RejoinRule rule_;
  std::map<std::string, Rejoin> rejoins_;
};

}  // namespace tideline
