#pragma once

#include "repo/runs/run_building.h"

namespace tideline::repo {

// Few runs that together hold every change of a stretch, and maybe earlier ones. It takes the longest that
// the repository has. Where there is none, or one proves lost or damaged, it takes shorter ones, and at last
// makes its own from the log. Thread-safe.
class RunCover {
 public:
  // Its own runs stay in memory up to `memory_bytes`. The rest go to the folder `scratch`, which it removes.
  RunCover(ChunkFinder& archive, FetchCache& cache, Stretch stretch, Path scratch, std::uint64_t memory_bytes,
           std::uint64_t own_run_bytes = ArchiveOptions().run_bytes)
      : archive_(archive),
        cache_(cache),
        stretch_(stretch),
        scratch_folder_(std::move(scratch)),
        own_run_bytes_(own_run_bytes),
        spare_bytes_(memory_bytes) {}
  RunCover(const RunCover&) = delete;
  RunCover& operator=(const RunCover&) = delete;
  ~RunCover();

  // Call it once, first.
  [[nodiscard]] Result<> open(const std::stop_token& stop);
  [[nodiscard]] Runs runs() const;
  // See read_changes().
  [[nodiscard]] Result<Bytes> changes(std::span<const PageRange> pages, const std::stop_token& stop);

 private:
  Result<Bytes> read_portion(std::span<const PageRange> pages, const std::stop_token& stop);
  Result<Runs> cover(Stretch stretch, std::span<const std::uint64_t> lengths, const std::stop_token& stop);
  Result<Runs> make_own(Stretch stretch, const std::stop_token& stop);
  Result<Runs> merge_own(const Runs& runs, const std::stop_token& stop);
  Result<Run> new_own(Stretch stretch, std::uint64_t bytes);
  Result<> replace(const std::shared_ptr<const Run>& spoiled, const std::stop_token& stop);

  ChunkFinder& archive_;
  FetchCache& cache_;
  const Stretch stretch_;
  const Path scratch_folder_;
  const std::uint64_t own_run_bytes_;
  std::vector<std::uint64_t> lengths_;

  mutable Mutex mutex_;
  Runs runs_ GUARDED_BY(mutex_);
  std::uint64_t spare_bytes_ GUARDED_BY(mutex_);
  std::shared_ptr<Repository> scratch_ GUARDED_BY(mutex_);
  std::uint64_t bytes_under_way_ GUARDED_BY(mutex_) = 0;
  CondVar portion_ended_;
};

}  // namespace tideline::repo
