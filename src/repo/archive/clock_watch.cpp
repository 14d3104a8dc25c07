#include "repo/archive/clock_watch.h"

#include "base/logging.h"

namespace tideline::repo {
namespace {

constexpr Duration kTick = 200ms;

Lsn just_before(Lsn position) { return position == Lsn() ? position : Lsn(position.offset() - 1); }

}  // namespace

ClockWatch::ClockWatch(History history, std::function<Lsn()> log_end, std::function<WallTime()> wall_clock)
    : history_(std::move(history)),
      log_end_(std::move(log_end)),
      wall_clock_(std::move(wall_clock)),
      task_(start_task("clock-watch", [this](const std::stop_token& stop) { watch(stop); })) {}

void ClockWatch::watch(const std::stop_token& stop) {
  // The task may be held up anywhere. So the time that has passed is measured from inside the two readings.
  Lsn end = log_end_();
  WallTime time = wall_clock_();
  for (Instant since = now(); sleep_for(kTick, stop); since = now()) {
    const Lsn next_end = log_end_();
    const WallTime expected = time + std::chrono::floor<WallTime::duration>(now() - since);
    time = wall_clock_();
    const Lsn earlier_end = std::exchange(end, next_end);
    if (time >= expected - kClockTolerance) continue;
    report_warning("clock.stepped", "the clock went back from {} to {}", format_time(expected),
                   format_time(time));
    // It lies somewhere between these two places.
    keep({just_before(earlier_end), expected, time});
    if (const Lsn later_end = log_end_(); later_end != earlier_end)
      keep({just_before(later_end), expected, time});
  }
}

void ClockWatch::follow(WallTime predecessors_time) {
  if (wall_clock_() < predecessors_time - kClockTolerance)
    keep({history_.entries().back().start, predecessors_time, began_at_});
}

void ClockWatch::keep(const Landmarks::ClockStep& step) {
  const std::lock_guard lock(mutex_);
  steps_.push_back(step);
}

Result<> ClockWatch::store_steps(Repository& repository, const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); !steps_.empty(); steps_.erase(steps_.begin())) {
    const std::string key = steps_.front().key(history_);
    lock.unlock();
    TRY(repository.put(key, {}, stop));
    lock.lock();
  }
  return {};
}

}  // namespace tideline::repo
