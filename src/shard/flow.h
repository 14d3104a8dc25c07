// How fast a primary may write log, so that nobody who works it off falls behind without bound. No I/O, and
// no clock of its own. It decides only speed. journal/flow-control.md has the reasons.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "runtime/clock.h"

namespace tideline {

struct Consumer {
  enum class Kind : std::uint8_t {
    kReplay,
    kArchive,
    kCheckpoints,
    kRejoin
  };  // See rejoin_pace.h for the last.

  Kind kind{};
  std::string node;
  Lsn position;
  std::uint64_t usual_bytes =
      0;  // It may be this far behind at any rate, so holding writes back would not help.
  bool sound = true;
  bool may_lead = true;  // Of a standby. No failover waits for one that may not, so no write does either.
  bool current = false;  // Of a standby, by the table of progress.
};

struct FlowLimit {
  double bytes_per_second = 0;
  Consumer::Kind kind{};
  std::string node;

  [[nodiscard]] std::string describe() const;
};

class Flow {
 public:
  // The standby that is furthest ahead is kept well within `lag_limit`, the next of three or more within
  // about that, and the others within a few of those.
  explicit Flow(Duration lag_limit);

  // Call it often while the log moves. Leave out a consumer whose position is not known yet.
  [[nodiscard]] std::optional<FlowLimit> judge(Instant at, Lsn saved, std::span<const Consumer> consumers);
  // Whether it has let go of that standby, as of the last call.
  [[nodiscard]] bool excuses_replay_on(const std::string& node) const;

 private:
  // When a position moved, and whither.
  class Track {
   public:
    void note(Instant at, Lsn position, Duration memory);
    // Over about the last `window`, or its last step.
    [[nodiscard]] double speed(Instant at, Duration window) const;
    // Zero before the first note.
    [[nodiscard]] Lsn position_at(Instant at) const;
    [[nodiscard]] Instant moved_at() const { return moves_.back().first; }

   private:
    std::deque<std::pair<Instant, Lsn>> moves_;
  };

  // From when a consumer has fallen behind until it has caught up.
  struct Spell {
    double speed = 0;   // Its own, smoothed.
    double demand = 0;  // The log's, before anything was held back for it.
    Instant too_slow_until{};
  };
  struct Account {
    Track track;
    std::optional<Spell> spell;
    bool excused = false;  // It was away, or is hopelessly behind. It counts again once it has caught up.
  };

  [[nodiscard]] Duration allowance(Consumer::Kind kind) const;
  // Gives the rate that would bring it back to `allowance` behind, unless it is well within that.
  [[nodiscard]] std::optional<double> follow(const Consumer& consumer, const Track& track, Duration allowance,
                                             double haste, std::optional<Spell>& spell) const;
  [[nodiscard]] std::optional<double> judge_one(const Consumer& consumer, Account& account) const;
  [[nodiscard]] double excess(const Consumer& consumer) const;

  const Duration lag_limit_;
  Instant at_;
  Duration step_{};
  Track log_;
  std::map<std::pair<Consumer::Kind, std::string>, Account> accounts_;
  std::optional<Spell> successor_;
  std::optional<Spell> partner_;
};

}  // namespace tideline
