#include "node/watches/load_trial.h"

#include "node/watches/disk_trial.h"

namespace tideline {
namespace {

// A load must differ by this factor from the one that was tried, and a disk must be short of it by as much:
// passing the first member over costs every client another login.
constexpr double kClearly = 1.3;
constexpr int kLastingTimeouts = 5;
constexpr int kTimeoutsUntilRetry = 600;
constexpr double kTransfersOfAnyDisk = 500;

}  // namespace

void LoadTrial::observe(const Load& primary, std::size_t place) {
  const Duration timeout = config_.failover_timeout;
  const auto cores = static_cast<double>(cpu_count());
  // Time is stolen in long stretches, so a busy primary suffers long before it runs out of cores.
  lacks_cores_ = primary.cores > cores || (primary.cores > 1 && (1 - steal_.share()) * kClearly < 1);
  const bool retry = failed_ && now() > tried_at_ + timeout * kTimeoutsUntilRetry;
  const bool news =
      retry || (!failed_ && primary.transfers > std::max(tried_transfers_ * kClearly, kTransfersOfAnyDisk));
  if (untried_.observe(news && !trying_) < timeout * (kLastingTimeouts + static_cast<int>(place))) return;
  tried_transfers_ = primary.transfers;
  tried_at_ = now();
  trying_ = true;
  const Work work{.operations = primary.transfers * to_seconds(kTrialTime) / kClearly};
  trial_ = start_task("load-trial", [this, work](const std::stop_token&) {
    const Result<> tried = try_disk(folder_on(Resource::kPageDisk, config_.data_dir), work, kTrialTime);
    failed_ = !tried && tried.error().code == ErrorCode::kTimeout;
    trying_ = false;
  });
}

}  // namespace tideline
