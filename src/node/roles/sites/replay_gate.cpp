#include "node/roles/sites/replay_gate.h"

namespace tideline {
namespace {
constexpr Duration kLookGap = 1ms;
}  // namespace

ReplayGate::ReplayGate(Instance& instance, txn::LoggedHorizon horizon, Duration longest_hold)
    : instance_(instance),
      horizon_(horizon),
      longest_hold_(longest_hold),
      task_(start_task("replay-gate", std::bind_front(&ReplayGate::run, this))) {}

void ReplayGate::expect(const Record& record) {
  const std::optional<Lsn> horizon = horizon_.raised_by(record);
  if (!horizon) return;
  const MutexLock lock(mutex_);
  clean_ups_.push_back({record.start, *horizon, now() + longest_hold_});
}

std::optional<ReplayGate::CleanUp> ReplayGate::take_before(Lsn position) {
  const MutexLock lock(mutex_);
  if (clean_ups_.empty() || clean_ups_.front().start >= position) return std::nullopt;
  const CleanUp first = clean_ups_.front();
  clean_ups_.pop_front();
  return first;
}

void ReplayGate::run(const std::stop_token& stop) {
  Log& log = instance_.cache().log();
  while (!stop.stop_requested() && log.flushed().wait(log.saved().get() + 1, kNever, stop)) {
    const Lsn flushed = log.flushed().get();
    while (const std::optional<CleanUp> next = take_before(flushed)) {
      log.saved().raise(next->start);
      (void)instance_.replayer().replayed().wait(next->horizon, next->due, stop);
      while (instance_.database().oldest_snapshot() < next->horizon && now() < next->due) {
        if (!sleep_for(kLookGap, stop)) return;
      }
    }
    log.saved().raise(flushed);
  }
}

}  // namespace tideline
