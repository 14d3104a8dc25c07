#pragma once

#include <memory>

#include "repo/backup/backup.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {

// Runs on the primary. A scheduled backup's id comes from the time at which it fell due, so a new
// primary finds it done or carries it on, and never takes a second. Destroy it before the runner.
class Scheduler {
 public:
  // Has another node run a backup, and gives how that run ended.
  using Delegate = std::function<Result<BackupProgress>(const BackupRequest&, const std::stop_token&)>;

  struct Policy {
    std::function<ScheduleOptions()> schedule;  // Asked each second.
    // Asked before each expiry. Nothing keeps all.
    std::function<Result<std::optional<Keep>>(const std::stop_token&)> retention;
    // The shard's other repository, if any. It may still have an id that this one no longer shows.
    std::shared_ptr<Repository> second;
  };

  // `runner` does what `delegate` could not.
  static std::unique_ptr<Scheduler> start(std::shared_ptr<Repository> repository, BackupRunner& runner,
                                          Policy policy, Delegate delegate = {});
  virtual ~Scheduler() = default;

  // Empty unless expiry is refused, or has failed several times in a row. Thread-safe.
  [[nodiscard]] virtual std::string expiry_failure() const = 0;
};

}  // namespace tideline::repo
