#include "node/roles/sites/archive_fill.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "repo/archive/pulse.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kProgressGap = 100ms;
constexpr Format kFormat{"TLFILLED", 1};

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

Result<> fill_from_archive(Storage& storage, Links& links, Repairs& repairs,
                           const std::shared_ptr<repo::Repository>& repository, const repo::RestorePlan& plan,
                           const std::stop_token& stop) {
  const Config& config = links.config;
  const ShardRecord record = *links.records.known();
  const std::string backup = plan.backups.empty() ? "the log" : plan.backups.back().id;
  report_info("follow.filling", "restoring to {} from {}", plan.target, backup);
  TRY(FolderFill::unknown().store(config.data_dir, record));  // After a crash, it may hold either.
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
  const Lsn blanks_before = plan.backups.empty() ? Lsn() : plan.backups.back().end;
  TRY(FolderFill(backup, repo::Mark::on(plan.history, blanks_before)).store(config.data_dir, record));
  return storage.open_log();
}

FolderFill FolderFill::unknown() { return {random_hex(8), {Lsn::max(), {}}}; }

FolderFill FolderFill::of(const Path& data_dir, const ShardRecord& record) {
  const Result<Bytes> stored = read_file(data_dir / data_folder::kFilledFrom);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return {};
  const Result<ByteView> payload = stored ? kFormat.open(*stored) : fail(stored.error());
  if (!payload) return unknown();
  Decoder in(*payload);
  if (in.get<std::uint64_t>() != record.followed_since) return {};
  const repo::Mark blanks_before{in.get<Lsn>(), in.get<Timeline>()};
  return {std::string(in.rest()), blanks_before};
}

Result<> FolderFill::store(const Path& data_dir, const ShardRecord& record) const {
  Bytes payload;
  Encoder(payload).put(record.followed_since).put(blanks_before.position).put(blanks_before.timeline);
  return replace_file(data_dir / data_folder::kFilledFrom, kFormat.seal(payload + source));
}

void note_leaders_fill(ShardRecord& claim, const Path& data_dir) {
  if (claim.given_numbers && claim.breaks.last_promotion().timeline.number > claim.timeline.number)
    claim.filled_from = FolderFill::of(data_dir, claim).source;
}

Breaks breaks_for_folder(const Control& control, const ShardRecord& record, const History& primary) {
  Breaks breaks = record.breaks;
  const Timeline promotion = breaks.last_promotion().timeline;
  if (promotion == Timeline()) return breaks;
  const History own = control.state().history;
  std::uint64_t followed_term = 0;
  for (const History::Entry& entry : primary.entries()) {
    if (term_of(entry.timeline) < term_of(promotion)) {
      followed_term = term_of(entry.timeline);
    } else if (repo::descends(own, entry.timeline)) {
      return breaks;  // It has followed a primary since.
    }
  }
  // One that was away all the while may also have missed a break that the record no longer lists.
  if (term_of(own.newest()) < followed_term ||
      FolderFill::of(control.data_dir(), record).source != record.filled_from)
    breaks.add({.kind = Break::Kind::kRestore, .timeline = promotion});
  return breaks;
}

}  // namespace tideline
