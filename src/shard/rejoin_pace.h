// How fast a primary may write log, so that a standby that returns catches up by a deadline. A rejoin takes
// gap / (intake - rate of log), which nothing else bounds while clients write flat out. No I/O, and no clock
// of its own. It decides only speed. journal/rejoin-deadline.md has the reasons.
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
  bool current = false;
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

  // Call it often. Gives an outlook for each standby that has not been current since it connected.
  [[nodiscard]] RejoinOutlooks judge(Instant at, Lsn saved, std::span<const Returner> standbys);

 private:
  // In bytes a second, averaged over about `window`.
  struct Speed {
    Lsn position;
    double average = 0;
    void note(Lsn reached, Duration step, Duration window);
  };
  struct Rejoin {
    std::uint64_t stream = 0;
    Instant began;
    Instant judged;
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
