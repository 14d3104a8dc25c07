#pragma once

#include <deque>

#include "node/parts/instance.h"
#include "runtime/task.h"
#include "txn/logged_horizon.h"

namespace tideline {

// Hands archived log to replay once it is flushed. The primary knows nothing of this node's queries, so
// clean-up that would overtake one waits here instead, for at most `longest_hold`.
class ReplayGate {
 public:
  // Requires that replay has reached the log's end.
  ReplayGate(Instance& instance, txn::LoggedHorizon horizon, Duration longest_hold);

  // For every record, in order, before the log gets it.
  void expect(const Record& record);

 private:
  struct CleanUp {
    Lsn start;
    Lsn horizon;
    Instant due;
  };

  void run(const std::stop_token& stop);
  [[nodiscard]] std::optional<CleanUp> take_before(Lsn position);

  Instance& instance_;
  txn::LoggedHorizon horizon_;
  const Duration longest_hold_;
  Mutex mutex_;
  std::deque<CleanUp> clean_ups_ GUARDED_BY(mutex_);
  Task task_;
};

}  // namespace tideline
