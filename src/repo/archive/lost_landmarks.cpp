#include "repo/archive/lost_landmarks.h"

#include <algorithm>

#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kListingsAtOnce = 32;

// A name does not say how many there are, so one landmark in the chunk would prove nothing.
Result<std::vector<std::string>> restore_points_in(const Chunk& chunk, Repository& repository,
                                                   const History& history, const std::stop_token& stop) {
  Blob records;
  Blob scratch;
  const Result<> loaded = load_chunk(repository, chunk, history, records, scratch, stop);
  if (!loaded && is_about_contents(loaded.error())) return {};  // It may have expired meanwhile.
  TRY(loaded);
  return LandmarkFinder(history, WallTime()).keys_for(records.view(), chunk.start);
}

}  // namespace

Result<std::vector<std::string>> lost_landmarks(Repository& repository, const ArchiveIndex& archive,
                                                const std::vector<Lsn>& starts, Lsn end,
                                                const Landmarks& known, const std::stop_token& stop) {
  std::vector<std::string> keys;
  Mutex mutex;
  Mutex loading;  // One chunk at a time is in memory.
  TRY(parallel_for("landmarks", kListingsAtOnce, starts.size(), [&](std::size_t batch) -> Result<> {
    ArchiveIndex index = archive.copy_for_another_thread();
    const Lsn until = batch + 1 < starts.size() ? starts[batch + 1] : end;
    std::vector<std::string> found;
    std::optional<Chunk> timed = TRY(index.timed_chunk_by(starts[batch]));
    for (Lsn position = starts[batch]; position < until;) {
      auto chunk = TRY(index.at_or_after(position));
      if (!chunk || chunk->start >= until) break;
      position = chunk->usable_end;
      if (chunk->has_restore_point) {
        const std::lock_guard one(loading);
        std::ranges::move(TRY(restore_points_in(*chunk, repository, index.history(), stop)),
                          std::back_inserter(found));
      }
      // The name of a chunk that is cut short may owe its time to another history.
      if (chunk->latest == WallTime() || chunk->usable_end < chunk->end) continue;
      if (timed && timed->usable_end == timed->end && chunk->latest < timed->latest - kClockTolerance) {
        const auto step =
            std::ranges::lower_bound(known.clock_steps, timed->start, {}, &Landmarks::ClockStep::start);
        if (step == known.clock_steps.end() || step->start > chunk->start)
          found.push_back(
              Landmarks::ClockStep{chunk->start, timed->latest, chunk->latest}.key(index.history()));
      }
      timed = std::move(chunk);
    }
    const std::lock_guard lock(mutex);
    std::ranges::move(found, std::back_inserter(keys));
    return {};
  }));
  return keys;
}

}  // namespace tideline::repo
