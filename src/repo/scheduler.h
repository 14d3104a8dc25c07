#pragma once

#include <memory>
#include <optional>

#include "repo/backup.h"

namespace tideline::repo {

// Runs on the primary. A scheduled backup's id comes from the time at which it fell due, so a new
// primary finds it done or carries it on, and never takes a second. Destroy it before the runner.
class Scheduler {
 public:
  // Has another node run a backup, and gives how that run ended.
  using Delegate = std::function<Result<BackupProgress>(const BackupRequest&, const std::stop_token&)>;

  // Start it even without a schedule: it also keeps overview() fresh. `runner` does what `delegate` could
  // not.
  static std::unique_ptr<Scheduler> start(std::shared_ptr<Repository> repository, BackupRunner& runner,
                                          const ScheduleOptions& options, Delegate delegate = {});
  virtual ~Scheduler() = default;

  // For metrics, without I/O: as of the last look, which is at most a minute old while the repository
  // answers.
  [[nodiscard]] virtual std::optional<Overview> overview() const = 0;
};

}  // namespace tideline::repo
