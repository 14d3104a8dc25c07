#include "repo/runs/run_maker.h"

#include <map>
#include <ranges>

#include "base/logging.h"
#include "repo/runs/run_building.h"
#include "runtime/backoff.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kLevels = 4;
constexpr std::size_t kShortestAtOnce = 8;  // At peak five a second are due, and each waits for three puts.
constexpr std::size_t kChunksAtOnce = 2;
constexpr std::uint64_t kReadingBytes = kChunksAtOnce * 2 * ArchiveOptions().chunk_bytes;
constexpr std::uint64_t kMostHeldBytes = 96 * kMiB;      // Of lists that wait for their run.
constexpr std::uint64_t kMostWorkingBytes = 256 * kMiB;  // Of the shortest runs that are being made.
constexpr std::uint64_t kRunsTakenOver = 8;  // Of each length, that an earlier archiver may have left undone.

class RunMaker final : public ArchiveFollower {
 public:
  RunMaker(std::shared_ptr<Repository> repository, History history, const ArchiveOptions& options)
      : repository_(std::move(repository)), archive_(*repository_, std::move(history)) {
    for (std::size_t level = 0; level < kLevels; ++level)
      lengths_[level] = level == 0 ? options.run_bytes : lengths_[level - 1] * options.runs_merged;
    for (std::size_t level = 0; level < kLevels; ++level)
      tasks_[level] = start_task("runs", std::bind_front(&RunMaker::keep_making, this, level));
  }

  void on_stored(ByteView records, Lsn start) override {
    if (!repository_->writes_frames()) return;
    for (const Stretch stretch : Stretch{start, start + records.size()}.split(lengths_.front())) {
      Result<Bytes> list = list_changes(records, start, stretch);
      const MutexLock lock(mutex_);
      if (!list || held_bytes_ >= kMostHeldBytes + kMiB) return;
      Held held{stretch, list->size()};
      if (held_bytes_ + list->capacity() <= kMostHeldBytes) held.list = *std::move(list);
      held_bytes_ += held.memory_bytes();
      held_.emplace(stretch.from, std::move(held));
    }
  }

  void on_archived(Lsn end) override {
    if (!repository_->writes_frames()) return;
    Lsn unknown = Lsn::max();
    begun_.compare_exchange_strong(unknown, end);
    ready_.front().raise(end);
  }

 private:
  struct Held {
    Stretch stretch;
    std::size_t list_bytes;
    std::optional<Bytes> list;  // Unless there was no memory for it.

    [[nodiscard]] std::size_t memory_bytes() const {
      return 2 * sizeof *this + (list ? list->capacity() : 0);
    }
  };

  void keep_making(std::size_t level, const std::stop_token& stop) {
    const std::uint64_t length = lengths_[level];
    if (!ready_[level].wait(Lsn(1), kNever, stop)) return;
    const Lsn begun(begun_.load().offset() / length * length);
    Lsn next(begun.offset() - std::min(begun.offset(), kRunsTakenOver * length));
    std::vector<RunName> made;
    persist({next, begun}, stop, [&]() -> Result<> {
      made = TRY(list_runs(*repository_, length, archive_.history(), {next, begun}, stop));
      return {};
    });
    while (!stop.stop_requested() && ready_[level].wait(next + length, kNever, stop)) {
      const std::vector<Stretch> due =
          Stretch{next, Lsn(ready_[level].get().offset() / length * length)}.split(length);
      (void)parallel_for("runs", level == 0 ? kShortestAtOnce : 1, due.size(),
                         [&](std::size_t i) -> Result<> {
                           if (std::ranges::find(made, due[i], &RunName::stretch) == made.end())
                             persist(due[i], stop, [&] { return make(level, due[i], stop); });
                           return {};
                         });
      next = due.back().to;
      if (level == 0) take_held({Lsn(), next});
      if (level + 1 < kLevels) ready_[level + 1].raise(next);
    }
  }

  // It waits out an outage or a full repository, of which the archiver tells.
  static void persist(Stretch stretch, const std::stop_token& stop,
                      const std::function<Result<>()>& attempt) {
    for (Backoff pause(100ms, 1min); !stop.stop_requested(); sleep_for(pause.next(), stop)) {
      const Result<> done = attempt();
      // The log before it may have expired, or be another shard's.
      if (done || done.error().code == ErrorCode::kNotFound) return;
      if (is_about_contents(done.error()) || done.error().code == ErrorCode::kExists) {
        return report_warning("archive.run_left_out",
                              "restores on demand will be slower for the log from {} to {}: {}", stretch.from,
                              stretch.to, done.error().message);
      }
    }
  }

  Result<> make(std::size_t level, Stretch stretch, const std::stop_token& stop) {
    Run run{repository_.get(), RunName::on(archive_.history(), stretch)};
    if (level == 0) {
      TRY(append_log(run, stop));
    } else {
      TRY(merge_runs(TRY(load(stretch.split(lengths_[level - 1]), stop)), run, stop));
    }
    return run.store_head(stop);
  }

  Result<Runs> load(const std::vector<Stretch>& stretches, const std::stop_token& stop) const {
    Runs runs(stretches.size());
    TRY(parallel_for("runs", runs.size(), runs.size(), [&](std::size_t i) -> Result<> {
      runs[i] = std::make_shared<Run>(
          TRY(Run::load(*repository_, RunName::on(archive_.history(), stretches[i]), stop)));
      return {};
    }));
    return runs;
  }

  Result<> append_log(Run& run, const std::stop_token& stop) {
    MutexLock lock(mutex_);
    const std::uint64_t bytes = std::min(memory_for(run.name.stretch), kMostWorkingBytes);
    if (!made_.wait(lock, stop,
                    [&]() REQUIRES(mutex_) { return working_bytes_ + bytes <= kMostWorkingBytes; }))
      return fail(ErrorCode::kStopped, "stopped");
    working_bytes_ += bytes;
    lock.unlock();
    Result<> stored = [&]() -> Result<> {
      return run.append(TRY(changes_in(run.name.stretch, stop)), stop);
    }();
    lock.lock();
    working_bytes_ -= bytes;
    made_.notify_all();
    return stored;
  }

  // Its lists, before and after their merge. Log that was never seen may be all list.
  std::uint64_t memory_for(Stretch stretch) const REQUIRES(mutex_) {
    std::uint64_t list_bytes = stretch.bytes();
    std::uint64_t to_read = stretch.bytes();
    for (const auto& [from, held] :
         std::ranges::subrange(held_.lower_bound(stretch.from), held_.lower_bound(stretch.to))) {
      list_bytes = list_bytes - held.stretch.bytes() + held.list_bytes;
      if (held.list) to_read -= held.stretch.bytes();
    }
    return 2 * list_bytes + (to_read == 0 ? 0 : kReadingBytes);
  }

  Result<Bytes> changes_in(Stretch stretch, const std::stop_token& stop) {
    std::vector<Held> held = take_held(stretch);
    held.push_back({{stretch.to, stretch.to}, 0, Bytes()});
    std::vector<Bytes> lists;
    for (Lsn next = stretch.from; auto& [covered, bytes, list] : held) {
      if (!list) continue;
      if (next < covered.from)
        lists.push_back(TRY(changes_in_archive(archive_, {next, covered.from}, kChunksAtOnce, stop)));
      lists.push_back(*std::move(list));
      next = covered.to;
    }
    return merge_changes(std::move(lists));
  }

  std::vector<Held> take_held(Stretch stretch) {
    std::vector<Held> taken;
    const MutexLock lock(mutex_);
    for (auto one = held_.lower_bound(stretch.from); one != held_.end() && one->first < stretch.to;
         one = held_.erase(one)) {
      held_bytes_ -= one->second.memory_bytes();
      taken.push_back(std::move(one->second));
    }
    return taken;
  }

  const std::shared_ptr<Repository> repository_;
  ChunkFinder archive_;
  std::array<std::uint64_t, kLevels> lengths_{};
  std::array<Watermark, kLevels> ready_;  // What each level is made from is there up to here.
  std::atomic<Lsn> begun_{Lsn::max()};    // How far the archive reached at first.

  Mutex mutex_;
  std::map<Lsn, Held> held_ GUARDED_BY(mutex_);
  std::uint64_t held_bytes_ GUARDED_BY(mutex_) = 0;
  std::uint64_t working_bytes_ GUARDED_BY(mutex_) = 0;
  CondVar made_;

  std::array<Task, kLevels> tasks_;  // A long merge must not hold up the short ones.
};

}  // namespace

std::shared_ptr<ArchiveFollower> start_making_runs(std::shared_ptr<Repository> repository, History history,
                                                   const ArchiveOptions& options) {
  return std::make_shared<RunMaker>(std::move(repository), std::move(history), options);
}

}  // namespace tideline::repo
