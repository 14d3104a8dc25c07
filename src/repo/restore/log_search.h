// Finds times, names and commits in the archived log of one history.
#pragma once

#include <map>
#include <optional>

#include "repo/archive/archive_index.h"
#include "repo/archive/landmarks.h"
#include "repo/archive/pulse.h"
#include "repo/backup/backup_list.h"

namespace tideline::repo {

// 0 is the shard's present history.
struct TimelineChoice {
  std::uint64_t number = 0;
  std::optional<std::uint32_t> id_prefix;
};

struct ArchivedCommit {
  Lsn start;
  Lsn position;
  WallTime time;
  std::uint64_t transaction = 0;
  Bytes summary;
  Bytes author;
};

// In indexed streams no search takes longer as the archive grows. For one thread.
class LogSearch {
 public:
  // kConflict if two shards use the repository, and no timeline is named.
  static Result<LogSearch> open(Repository& repository, const TimelineChoice& timeline,
                                const std::stop_token& stop);

  [[nodiscard]] ArchiveIndex& archive() { return archive_; }
  [[nodiscard]] const History& history() const { return archive_.history(); }
  [[nodiscard]] Lsn end() const { return end_; }

  // Landmarks may be lost like any object. This reads the names of all chunks, and finds those again that
  // they show. If that takes more than `most_batches` listings, it does nothing and gives false.
  [[nodiscard]] Result<bool> find_lost_landmarks(std::size_t most_batches);

  // The last record boundary at or before `position`, if the archive has that place.
  [[nodiscard]] Result<Lsn> boundary(Lsn position);
  // The last that ends by `position`, unless it is far away. It ignores unreadable log before `needed_from`.
  [[nodiscard]] Result<std::optional<ArchivedCommit>> last_commit(Lsn position, Lsn needed_from = {});
  // Of the first commit past `position`, unless it is far away.
  [[nodiscard]] Result<std::optional<WallTime>> first_commit_time(Lsn position);
  // Of the last commit or start of a timeline that ends by `position`. Zero if that is far away.
  [[nodiscard]] Result<WallTime> last_time(Lsn position);
  // Just before the first record that was logged after `time`. It refuses where that is in doubt. `hint` is
  // a position by which that time had probably not passed.
  [[nodiscard]] Result<Lsn> end_of_time(WallTime time, Lsn hint);
  // Positions on either side of a time; the archive's ends if the clock was stepped back across it.
  [[nodiscard]] Result<Lsn> shortly_before(WallTime time);
  [[nodiscard]] Result<Lsn> shortly_after(WallTime time);
  // Their names, by their ends. All of them, unless `name` is given.
  [[nodiscard]] Result<std::map<Lsn, std::string>> restore_points(
      const std::optional<std::string>& name = {});
  // The end of the one restore point of that name.
  [[nodiscard]] Result<Lsn> restore_point(const std::string& name);

 private:
  struct Walk;
  struct Later {
    Lsn start;
    WallTime logged;
  };

  LogSearch(Repository& repository, ArchiveIndex archive, std::stop_token stop)
      : repository_(&repository), archive_(std::move(archive)), stop_(std::move(stop)) {}

  // Valid until the next call.
  Result<RecordCursor> records_of(const Chunk& chunk);
  // The next chunk that is part of the archive, gaps or not.
  Result<std::optional<Chunk>> chunk_from(Lsn position);
  Result<const Landmarks*> landmarks();
  Result<bool> passed_twice(WallTime time);
  Result<Lsn> back_to(WallTime time, Lsn position);
  Result<Lsn> bisect(WallTime time, Lsn low, Lsn high);
  Result<> skip_ahead(Walk& walk);
  Result<Lsn> place_of_highest(const Walk& walk);
  Result<std::optional<Later>> first_later_in(const Chunk& chunk, Walk& walk);
  Result<std::optional<Later>> first_later(Walk& walk);
  Result<Lsn> place_of(const Landmarks::ClockStep& step);
  Result<> refuse_for(const Landmarks::ClockStep& step, WallTime time);
  Result<> require_no_step_after(WallTime time, Lsn later, WallTime logged);
  Result<> require_no_step_before(const Walk& walk, Lsn target);

  Repository* repository_;
  ArchiveIndex archive_;
  std::stop_token stop_;
  Lsn end_;
  std::optional<Pulse> pulse_;  // Of the history's last primary.
  std::optional<Landmarks> landmarks_;
  std::string loaded_;  // The key of the chunk in records_.
  Blob records_;
  Blob scratch_;
};

}  // namespace tideline::repo
