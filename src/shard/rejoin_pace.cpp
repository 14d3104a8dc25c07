#include "shard/rejoin_pace.h"

#include <algorithm>
#include <limits>

namespace tideline {
namespace {

// These three are shares of the deadline. At first the speeds are only measured, so a usual rejoin ends
// before anything is held back.
constexpr double kMeasuring = 0.1;
constexpr double kAim = 0.8;  // The rest is for an intake that falls.
constexpr double kLongestHold = 2;
// Below this share of the standby's intake, slower writes would cost the clients much and gain it little.
constexpr double kLeastShareOfIntake = 0.25;
constexpr double kLongestForecastSeconds = 365 * 24 * 3600;

double seconds_to_close(double gap, double intake, double rate) {
  return intake > rate ? gap / (intake - rate) : std::numeric_limits<double>::infinity();
}

}  // namespace

void RejoinPace::Speed::note(std::uint64_t bytes, Duration step, Duration window) {
  average += (static_cast<double>(bytes) - average * to_seconds(step)) / to_seconds(std::max(window, step));
}

RejoinOutlook RejoinPace::outlook_of(Rejoin& rejoin, const Returner& standby, Instant at, Lsn saved) const {
  const Duration step = at - std::exchange(rejoin.judged, at);
  if (step > Duration()) {
    const Duration window =
        std::min(at - rejoin.began, std::chrono::duration_cast<Duration>(rule_.deadline * kMeasuring));
    const Returner before = std::exchange(rejoin.standby, standby);
    const std::uint64_t copied = before.lacking_bytes - std::min(before.lacking_bytes, standby.lacking_bytes);
    rejoin.intake.note(standby.replayed.bytes_since(before.replayed) + copied, step, window);
    rejoin.log.note(saved.bytes_since(std::exchange(rejoin.saved, saved)), step, window);
  }
  const double deadline = to_seconds(rule_.deadline);
  const double elapsed = to_seconds(at - rejoin.began);
  const auto gap = static_cast<double>(saved.bytes_since(standby.replayed) + standby.lacking_bytes);
  const double intake = rejoin.intake.average;

  RejoinOutlook outlook;
  if (elapsed >= deadline * kMeasuring) {
    rejoin.demand = std::max(rejoin.demand, rejoin.log.average);
    const double floor = std::max(rejoin.demand * rule_.floor_share, intake * kLeastShareOfIntake);
    const double soonest = elapsed + seconds_to_close(gap, intake, std::min(floor, rejoin.demand));
    // The load may have fallen below the floor, as when an operator has heeded this warning.
    outlook.late = elapsed + seconds_to_close(gap, intake, std::min(floor, rejoin.log.average)) > deadline;
    const double time = deadline * kAim - elapsed;
    const double rate = time > 0 ? std::max(intake - gap / time, floor) : floor;
    // Clients must not pay without end for a standby that is simply too slow.
    if (standby.may_hold_back && rate < rejoin.demand && soonest <= deadline * kLongestHold)
      outlook.most_bytes_per_second = rate;
  }
  const double rate =
      std::min(rejoin.log.average, outlook.most_bytes_per_second.value_or(rejoin.log.average));
  if (const double left = seconds_to_close(gap, intake, rate); left < kLongestForecastSeconds)
    outlook.left = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(left));
  return outlook;
}

RejoinOutlooks RejoinPace::judge(Instant at, Lsn saved, std::span<const Returner> standbys) {
  std::erase_if(rejoins_, [&](const auto& known) {
    const auto standby = std::ranges::find(standbys, known.first, &Returner::node);
    return standby == standbys.end() || standby->stream != known.second.standby.stream;
  });
  RejoinOutlooks outlooks;
  for (const Returner& standby : standbys) {
    const Rejoin begun{at, at, standby, saved};
    Rejoin& rejoin = rejoins_.try_emplace(standby.node, begun).first->second;
    // A node with a gap is current at once, and the work that may put it behind comes only then.
    if (rejoin.over && (standby.lacking_bytes > 0 || (standby.excused && standby.may_hold_back)))
      rejoin = begun;
    rejoin.over |= standby.current && standby.lacking_bytes == 0;
    if (!rejoin.over) outlooks[standby.node] = outlook_of(rejoin, standby, at, saved);
  }
  return outlooks;
}

}  // namespace tideline
