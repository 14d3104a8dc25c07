#include "node/roles/archive_fill.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "repo/archive/fence.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kProgressGap = 100ms;
constexpr Format kFormat{"TLFILLED", 1};

Fill unknown_fill() { return {random_hex(8), Lsn::max()}; }

Result<> store(const Path& data_dir, const Fill& fill) {
  Bytes payload;
  Encoder(payload).put(fill.blanks_before).put_raw(fill.source);
  return replace_file(data_dir / data_folder::kFilledFrom, kFormat.seal(payload));
}

// The follower replays on from there, and keeps the delay by each commit's time.
Result<std::optional<Lsn>> position_before(repo::Repository& repository, WallTime time,
                                           const std::stop_token& stop) {
  const repo::Overview overview = TRY(repo::overview(repository, stop));
  std::optional<Lsn> position;
  if (overview.from_beginning)
    position = Lsn(record_bytes(sizeof(WallTime), 0));  // The first timeline's start.
  for (const repo::BackupInfo& backup : overview.backups) {
    if (!backup.restorable_on(overview.history) || backup.outlives_log) continue;
    if (!position || backup.ended_at <= time) position = backup.end;
  }
  return position;
}

}  // namespace

Result<repo::RestorePlan> plan_fill(repo::Repository& repository, Duration delay,
                                    const std::stop_token& stop) {
  repo::RestoreTarget target;
  if (delay > 0s) {
    const auto age = std::chrono::duration_cast<WallTime::duration>(delay);
    target.lsn = TRY(position_before(repository, wall_now() - age, stop));
  }
  return repo::plan_restore(repository, target, stop);
}

Result<> fill_from_archive(Storage& storage, Repairs& repairs, const Config& config,
                           const std::shared_ptr<repo::Repository>& repository, const repo::RestorePlan& plan,
                           const std::stop_token& stop) {
  const std::string backup = plan.backups.empty() ? "" : plan.backups.back().id;
  report_info("follow.filling", "restoring to {} from {}", plan.target, backup.empty() ? "the log" : backup);
  TRY(store(config.data_dir, unknown_fill()));  // After a crash, it may hold either.
  repo::Progress progress;
  const Task watcher = start_task("fill-progress", [&](const std::stop_token& done) {
    do {
      repairs.copy_progress.bytes_total = progress.total.load();
      repairs.copy_progress.bytes_done = progress.done.load();
    } while (sleep_for(kProgressGap, done));
  });
  storage.close_log();
  TRY(repo::restore_member(repository, plan, storage.control(),
                           {.cache_bytes = std::max(config.cache_size, repo::kLeastRestoreMemory)}, progress,
                           stop));
  repairs.note_repair(RejoinMethod::kResync, plan.page_bytes);
  TRY(store(config.data_dir, {backup, backup.empty() ? Lsn() : plan.backups.back().end}));
  return storage.open_log();
}

Fill filled_from(const Path& data_dir) {
  const Result<Bytes> stored = read_file(data_dir / data_folder::kFilledFrom);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return {};
  const Result<ByteView> payload = stored ? kFormat.open(*stored) : fail(stored.error());
  if (!payload) return unknown_fill();
  Decoder in(*payload);
  const auto blanks_before = in.get<Lsn>();
  return {std::string(in.rest()), blanks_before};
}

Result<> note_fill(const Path& data_dir, const std::string& source, Lsn blanks_before) {
  const Fill earlier = filled_from(data_dir);
  if (source.empty() && earlier.source.empty()) return {};
  return store(data_dir, {source, std::max(earlier.blanks_before, blanks_before)});
}

bool predates_promotion(const History& history, const ShardRecord& record) {
  return repo::term_of(history.newest()) < repo::term_of(record.claimed);
}

std::uint64_t restored_timeline_for(const Control& control, const ShardRecord& record) {
  if (!predates_promotion(control.state().history, record) ||
      filled_from(control.data_dir()).source == record.filled_from)
    return record.restored_timeline;
  return std::max(record.restored_timeline, repo::term_of(record.claimed) * repo::kTimelinesATerm);
}

}  // namespace tideline
