#include "repo/backup/backup.h"

#include <algorithm>
#include <deque>

#include "repo/backup/backup_job.h"
#include "repo/store/names.h"
#include "runtime/sync.h"

namespace tideline::repo {
namespace {

constexpr std::ptrdiff_t kMaxRunning = 3;
constexpr std::size_t kMaxRemembered = 32;

class Runner final : public BackupRunner {
 public:
  Runner(std::shared_ptr<Repository> repository, BackupSource source, const BackupOptions& options)
      : repository_(std::move(repository)), source_(std::move(source)), options_(options) {}

  Result<> start(const BackupRequest& request) override {
    TRY(check_backup_id(request.id));
    const auto finished = [](const Entry& entry) { return entry.job->progress().finished(); };
    const std::lock_guard lock(mutex_);
    if (const auto same = std::ranges::find(jobs_, request.id, &Entry::id); same != jobs_.end()) {
      if (!finished(*same)) return {};
      jobs_.erase(same);
    }
    if (std::ranges::count_if(jobs_, std::not_fn(finished)) >= kMaxRunning) {
      return fail(ErrorCode::kConflict, "{} backups already run on this node; wait for one, or use --from",
                  kMaxRunning);
    }
    if (jobs_.size() >= kMaxRemembered) jobs_.erase(std::ranges::find_if(jobs_, finished));
    jobs_.push_back({request.id, std::make_shared<BackupJob>(repository_, source_, options_, request)});
    return {};
  }

  Result<Bytes> help(ByteView share, const std::stop_token& stop) override {
    if (!connected_) TRY(repository_->connect_to_write(stop));
    connected_ = true;
    CopyCounters counters;
    // The trouble may be this node's own. The one that runs the backup waits out an outage.
    return PageCopy{*repository_->patient(options_.lease), source_, options_, counters}.run_share(share,
                                                                                                  stop);
  }

  Result<BackupProgress> progress(const std::string& id) const override { return TRY(find(id))->progress(); }

  std::map<std::string, BackupProgress> running() const override {
    std::map<std::string, BackupProgress> all;
    const std::lock_guard lock(mutex_);
    for (const auto& [id, job] : jobs_) {
      if (BackupProgress progress = job->progress(); !progress.finished()) all[id] = std::move(progress);
    }
    return all;
  }

  void cancel(const std::string& id) override {
    if (const auto job = find(id)) (*job)->cancel();
  }

  Result<BackupProgress> wait(const std::string& id, const std::stop_token& stop) override {
    const std::shared_ptr<BackupJob> job = TRY(find(id));
    return job->wait(stop);
  }

 private:
  struct Entry {
    std::string id;
    std::shared_ptr<BackupJob> job;
  };

  Result<std::shared_ptr<BackupJob>> find(const std::string& id) const {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(jobs_, id, &Entry::id);
    if (found == jobs_.end()) return fail(ErrorCode::kNotFound, "that backup does not run on this node");
    return found->job;
  }

  const std::shared_ptr<Repository> repository_;
  const BackupSource source_;
  const BackupOptions options_;
  std::atomic<bool> connected_ = false;
  mutable Mutex mutex_;
  std::deque<Entry> jobs_;  // Oldest first. Guarded by mutex_.
};

}  // namespace

std::string new_backup_id() { return fmt::format("{}-{}", time_name(wall_now()), random_hex(3)); }

std::unique_ptr<BackupRunner> BackupRunner::create(std::shared_ptr<Repository> repository,
                                                   BackupSource source, const BackupOptions& options) {
  return std::make_unique<Runner>(std::move(repository), std::move(source), options);
}

}  // namespace tideline::repo
