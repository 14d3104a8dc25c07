// The rare places in the log that a restore must know of, so that it need not list the whole archive:
//
//   landmarks/<position>-<timeline id>-<kind>-<two numbers>
//
// They are stored before the chunk that they lie in. Only indexed streams have them. A primary adds those
// steps of its clock that it sees itself; see clock_watch.h.
#pragma once

#include <vector>

#include "repo/archive/chunk.h"

namespace tideline::repo {

// Commits take their times just before their places in the log, and machines' clocks differ a little.
inline constexpr auto kClockTolerance = 2s;

struct Landmarks {
  struct RestorePoint {
    Lsn start;
    std::uint64_t name_checksum;
  };
  // In or just before the chunk that begins at `start`, the times go back. Or else the clock did, just after
  // the record that holds that position.
  struct ClockStep {
    Lsn start;
    WallTime from;
    WallTime to;

    [[nodiscard]] std::string key(const History& history) const;
  };
  // Commits with times from `first` to `last` once followed `fork`. For a repository that lacks that log.
  struct GivenUp {
    Lsn fork;
    WallTime first;
    WallTime last;

    [[nodiscard]] std::string key(const History& history) const;
  };
  std::vector<GivenUp> given_up;
  std::vector<RestorePoint> restore_points;  // Both are in log order.
  std::vector<ClockStep> clock_steps;

  static Result<Landmarks> read(Repository& repository, const History& history, const std::stop_token& stop);
  // Ignores one that is off that history.
  void add(std::string_view key, const History& history);
  // Those about times, which cannot all be found again in the log.
  static Result<> copy_times(Repository& from, Repository& to, const History& history,
                             const std::stop_token& stop);
  // `time` is the log's at that position, or zero. A step stays until the log has passed the time that it
  // left.
  static Result<> remove_before(Repository& repository, Lsn position, WallTime time,
                                const std::stop_token& stop);
};

// Is shown consecutive chunks.
class LandmarkFinder {
 public:
  // `latest` is the last time in the log before the first of them.
  LandmarkFinder(History history, WallTime latest) : history_(std::move(history)), highest_(latest) {}

  // Of the empty objects to store.
  [[nodiscard]] std::vector<std::string> keys_for(ByteView records, Lsn start);

 private:
  History history_;
  WallTime highest_;  // Since the last step.
};

}  // namespace tideline::repo
