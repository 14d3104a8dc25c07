#include "node/roles/archive_rewind.h"

#include "base/logging.h"
#include "log/data_folder.h"
#include "node/roles/archive_fill.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_reader.h"
#include "repo/restore/past_pages.h"
#include "repo/restore/reader_lease.h"

namespace tideline {
namespace {

using Repositories = std::vector<std::shared_ptr<repo::Repository>>;

class PagesAtFork final : public PagesOfOneMoment {
 public:
  PagesAtFork(repo::PastPages& past, Lsn fork, const History& history, std::stop_token stop,
              std::function<Result<>()> on_left_out = {})
      : past_(past),
        fork_(fork),
        history_(history),
        stop_(std::move(stop)),
        on_left_out_(std::move(on_left_out)) {}

  Result<CopyStart> begin(Lsn /*at_least*/) override {
    return CopyStart{fork_, past_.page_count(), history_};
  }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    TRY(past_.read(pages, into, stop_));
    const MutexLock lock(mutex_);
    for (std::size_t i = 0; on_left_out_ && i < pages.size(); ++i) {
      if (page_position(&into[i * kPageBytes]) != Lsn() || number_of(pages[i]) >= past_.backed_up_pages())
        continue;
      TRY(on_left_out_());
      on_left_out_ = {};
    }
    return fork_;
  }

 private:
  repo::PastPages& past_;
  const Lsn fork_;
  const History& history_;
  const std::stop_token stop_;
  Mutex mutex_;
  // Called before it first gives a page that the backup may have left out as free.
  std::function<Result<>()> on_left_out_ GUARDED_BY(mutex_);
};

// All of it was saved, so the node may have deleted what either repository holds.
class OwnLog final : public LogSource {
 public:
  OwnLog(Log& log, const Repositories& repositories, const std::stop_token& stop)
      : log_(log), hold_(log.retention().hold_all("the list of discarded commits")) {
    for (const auto& repository : repositories) {
      if (repository) archives_.push_back(repo::read_archive(repository, log.history(), stop));
    }
  }

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    if (from >= hold_.position()) return log_.read(from, limit, into);
    Error why{ErrorCode::kNotFound, fmt::format("no repository has this node's log at {}", from)};
    for (const auto& archive : archives_) {
      Result<std::size_t> size = archive->read(from, limit, into);
      if (size.value_or(0) > 0) return size;
      if (!size && !repo::is_about_contents(size.error())) why = size.error();
    }
    return fail(why);
  }

 private:
  Log& log_;
  const Retention::Hold hold_;
  std::vector<std::unique_ptr<LogSource>> archives_;
};

// It waits for a repository that is away, since the list cannot be made after the rewind.
Result<> list_discarded(Storage& storage, const Repositories& repositories, PageSource& at_fork, Lsn fork,
                        std::uint64_t memory_bytes, const std::stop_token& stop) {
  Log& log = storage.log();
  auto archive = TRY(repo::ArchiveIndex::open(*repositories.front(), log.history(), stop));
  const auto earlier = TRY(archive.at_or_after(Lsn(fork.bytes_since(Lsn(kRowsLookBack))), fork));
  const Result<> listed = [&] {
    OwnLog own(log, repositories, stop);
    return keep_saved_discarded(storage, own, earlier ? std::min(earlier->start, fork) : fork, fork, at_fork,
                                memory_bytes);
  }();
  if (listed || !repo::is_about_contents(listed.error())) return listed;
  report_warning("rewind.rows_not_listed", "discarded commits are listed in part: {}",
                 listed.error().message);
  return note_discarded_log(storage, fork, fork);
}

Result<> take_pages_back(Storage& storage, Links& links, Repairs& repairs,
                         const std::shared_ptr<repo::Repository>& followed, const History& history, Lsn fork,
                         const std::stop_token& stop) {
  const repo::TimelineChoice timeline{history.newest().number, repo::id_prefix_of(history.newest())};
  const repo::RestorePlan plan =
      TRY(repo::plan_restore(*followed, {.lsn = fork, .timeline = timeline}, stop, repo::Planning::kQuick));
  if (plan.target != fork) return fail(ErrorCode::kCorrupt, "no archived record ends at {}", fork);
  // Without the right to write, it can only fail if expiry comes first.
  const auto lease = repo::ReaderLease::take(followed, plan.needs_from(), stop);
  const auto past = TRY(repo::PastPages::open(followed, repo::PastMoment::of(plan),
                                              {links.config.data_dir / data_folder::kRestoreScratch}, stop));
  PagesAtFork copies(*past, fork, history, stop);
  TRY(list_discarded(storage, {followed, links.repo.repository(), links.repo.second()}, copies, fork,
                     links.config.cache_size, stop));

  // A node that never changed such a page keeps its old contents (I1).
  PagesAtFork pages(*past, fork, history, stop,
                    [&] { return note_fill(links.config.data_dir, random_hex(8), plan.backups.back().end); });
  CopyProgress& progress = repairs.copy_progress;
  progress.bytes_total = progress.bytes_done = progress.bytes_copied = 0;
  return storage.reshaping([&]() -> Result<> {
    const RewindPlan done = TRY(rewind(storage, pages, progress, stop, Fork::kRollback));
    repairs.note_repair(RejoinMethod::kRewind, progress.bytes_copied);
    report_info("rewind.done", "took {} pages back to {}, from {}", done.pages.size(), fork, followed->url());
    storage.close_log();  // Its holds and its saved mark are of the old history.
    return storage.open_log();
  });
}

}  // namespace

bool can_rewind_to(const Storage& storage, const History& history) {
  const ControlState state = storage.control().state();
  const Lsn fork = state.history.fork_from(history);
  return state.consistency_point <= std::max(fork, storage.log().end()) && !state.lacks_pages() &&
         filled_from(storage.control().data_dir()).blanks_before <= fork;
}

Result<> rewind_to_archive(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                           const std::shared_ptr<repo::Repository>& followed, const History& history,
                           const std::stop_token& stop) {
  const Lsn fork = std::min(storage.log().history().fork_from(history), storage.log().end());
  standing.giving_up_log();
  TRY(take_pages_back(storage, links, repairs, followed, history, fork, stop));
  storage.enter_timeline();
  storage.heard_saved({});
  storage.set_needs({});
  storage.keep_for_shard(std::min(storage.needed_by_members(), fork));
  return {};
}

}  // namespace tideline
