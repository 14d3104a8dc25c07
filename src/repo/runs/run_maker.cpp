#include "repo/runs/run_maker.h"

#include <map>
#include <set>

#include "base/logging.h"
#include "repo/runs/run_building.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kLevels = 4;
constexpr std::size_t kShortestAtOnce = 8;  // At peak five a second are due, and each waits for three puts.
constexpr std::size_t kHeadsAtOnce = 8;
constexpr std::size_t kChunksAtOnce = 4;
constexpr std::uint64_t kMostHeldBytes = 160 * kMiB;  // Of lists. Merging them may take as much again.
constexpr std::uint64_t kRunsTakenOver = 8;  // Of each length, that an earlier archiver may have left undone.

Lsn round_down(Lsn position, std::uint64_t length) { return Lsn(position.offset() / length * length); }

class RunMaker final : public ArchiveFollower {
 public:
  RunMaker(std::shared_ptr<Repository> repository, History history, const ArchiveOptions& options,
           std::shared_ptr<Leftover> leftover)
      : repository_(std::move(repository)),
        leftover_(std::move(leftover)),
        spared_bytes_(options.room_for_runs),
        archive_(*repository_, std::move(history)) {
    for (std::size_t level = 0; level < kLevels; ++level)
      lengths_[level] = level == 0 ? options.run_bytes : lengths_[level - 1] * options.runs_merged;
    for (std::size_t level = 0; level < kLevels; ++level)
      tasks_[level] = start_task("runs", std::bind_front(&RunMaker::keep_making, this, level));
    from_memory_ = start_task("runs", std::bind_front(&RunMaker::keep_making_from_memory, this));
  }

  void on_stored(ByteView records, Lsn start) override {
    for (const Stretch stretch : Stretch{start, start + records.size()}.split(lengths_.front())) {
      Result<Bytes> list = list_changes(records, start, stretch);
      if (!list) return;
      list->shrink_to_fit();
      Held held{stretch, *std::move(list)};
      const MutexLock lock(mutex_);
      if (held_bytes_ + held.memory_bytes() > kMostHeldBytes) return;
      held_bytes_ += held.memory_bytes();
      held_.emplace(stretch.from, std::move(held));
    }
  }

  void on_archived(Lsn end) override {
    Lsn unknown = Lsn::max();
    begun_.compare_exchange_strong(unknown, end);
    archived_.raise(end);
  }

 private:
  struct Held {
    Stretch stretch;
    Bytes list;

    [[nodiscard]] std::size_t memory_bytes() const { return 2 * sizeof *this + list.size(); }
  };

  // These add little to the log's bytes, and wait for nothing: one that is missed costs all of its log again.
  void keep_making_from_memory(const std::stop_token& stop) {
    const std::uint64_t length = lengths_.front();
    if (!archived_.wait(Lsn(1), kNever, stop)) return;
    for (Lsn next = round_down(begun_, length); !stop.stop_requested();) {
      ready_.front().raise(next);
      if (!archived_.wait(next + length, kNever, stop)) return;
      const std::vector<Stretch> due = Stretch{next, round_down(archived_.get(), length)}.split(length);
      (void)parallel_for("runs", kShortestAtOnce, due.size(), [&](std::size_t i) -> Result<> {
        make_from_memory(due[i], stop);
        return {};
      });
      next = due.back().to;
    }
  }

  void make_from_memory(Stretch stretch, const std::stop_token& stop) {
    std::vector<Bytes> lists;
    std::uint64_t log_bytes = 0;
    std::uint64_t memory_bytes = 0;
    MutexLock lock(mutex_);
    for (auto one = held_.lower_bound(stretch.from); one != held_.end() && one->first < stretch.to;
         one = held_.erase(one)) {
      log_bytes += one->second.stretch.bytes();
      memory_bytes += one->second.memory_bytes();
      lists.push_back(std::move(one->second.list));
    }
    lock.unlock();
    Run run = new_run(stretch);
    const bool stored = log_bytes == stretch.bytes() && require_room(stretch, stop) &&
                        run.append(merge_changes(std::move(lists)), stop) && run.store_head(stop);
    lock.lock();
    held_bytes_ -= memory_bytes;
    if (stored) made_from_memory_.insert(stretch.from);
  }

  // All other runs are made from what the repository holds, with what the archive leaves of its link.
  void keep_making(std::size_t level, const std::stop_token& stop) {
    const std::uint64_t length = lengths_[level];
    if (!ready_[level].wait(Lsn(1), kNever, stop)) return;
    const Lsn begun = round_down(begun_, length);
    Lsn next(begun.offset() - std::min(begun.offset(), kRunsTakenOver * length));
    std::vector<RunName> made;
    persist({next, begun}, stop, [&]() -> Result<> {
      made = TRY(list_runs(*repository_, length, archive_.history(), {next, begun}, stop));
      return {};
    });
    while (!stop.stop_requested() && ready_[level].wait(next + length, kNever, stop)) {
      const Stretch due{next, next + length};
      if (std::ranges::find(made, due, &RunName::stretch) == made.end())
        persist(due, stop, [&] { return make(level, due, stop); });
      next = due.to;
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
    if (const MutexLock lock(mutex_); level == 0 && made_from_memory_.erase(stretch.from) != 0) return {};
    TRY(require_room(stretch, stop));
    Run run = new_run(stretch);
    if (level == 0) {
      TRY(run.append(TRY(changes_in_archive(archive_, stretch, kChunksAtOnce, stop, leftover_.get())), stop));
    } else {
      TRY(merge_runs(TRY(load(stretch.split(lengths_[level - 1]), stop)), run, stop, leftover_.get()));
    }
    return run.store_head(stop);
  }

  // The last room is for the log and for backups.
  [[nodiscard]] Result<> require_room(Stretch stretch, const std::stop_token& stop) const {
    if (TRY(repository_->store().free_bytes(stop)) >= spared_bytes_ + stretch.bytes()) return {};
    TRY(fault_point("runs.no_room"));
    return fail(ErrorCode::kDiskFull, "the repository has no room for runs");
  }

  [[nodiscard]] Run new_run(Stretch stretch) const {
    return {repository_.get(), RunName::on(archive_.history(), stretch)};
  }

  Result<Runs> load(const std::vector<Stretch>& stretches, const std::stop_token& stop) const {
    Runs runs(stretches.size());
    TRY(parallel_for("runs", kHeadsAtOnce, runs.size(), [&](std::size_t i) -> Result<> {
      runs[i] = std::make_shared<Run>(
          TRY(Run::load(*repository_, RunName::on(archive_.history(), stretches[i]), stop)));
      return {};
    }));
    return runs;
  }

  const std::shared_ptr<Repository> repository_;
  const std::shared_ptr<Leftover> leftover_;
  const std::uint64_t spared_bytes_;
  ChunkFinder archive_;
  std::array<std::uint64_t, kLevels> lengths_{};
  Watermark archived_;
  std::array<Watermark, kLevels> ready_;  // What each level is made from is there up to here.
  std::atomic<Lsn> begun_{Lsn::max()};    // How far the archive reached at first.

  Mutex mutex_;
  std::map<Lsn, Held> held_ GUARDED_BY(mutex_);
  std::uint64_t held_bytes_ GUARDED_BY(mutex_) = 0;
  std::set<Lsn> made_from_memory_ GUARDED_BY(mutex_);  // Until keep_making() has passed them.

  std::array<Task, kLevels> tasks_;  // A long merge must not hold up the short ones.
  Task from_memory_;
};

}  // namespace

std::shared_ptr<ArchiveFollower> start_making_runs(std::shared_ptr<Repository> repository, History history,
                                                   const ArchiveOptions& options,
                                                   std::shared_ptr<Leftover> leftover) {
  return std::make_shared<RunMaker>(std::move(repository), std::move(history), options, std::move(leftover));
}

}  // namespace tideline::repo
