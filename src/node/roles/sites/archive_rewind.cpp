#include "node/roles/sites/archive_rewind.h"

#include <unordered_set>

#include "base/crypto.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/sites/archive_fill.h"
#include "pages/edit.h"
#include "pages/patches.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_reader.h"
#include "repo/restore/past_pages.h"
#include "repo/restore/reader_lease.h"

namespace tideline {
namespace {

using Repositories = std::vector<std::shared_ptr<repo::Repository>>;

class PagesAtFork final : public PagesOfOneMoment {
 public:
  // Hears of each page that the backup may have left out as free, before that is given. One at a time.
  using OnBlank = std::function<Result<>(PageId)>;

  PagesAtFork(repo::PastPages& past, Lsn fork, const History& history, std::stop_token stop,
              OnBlank on_blank = {})
      : past_(past), fork_(fork), history_(history), stop_(std::move(stop)), on_blank_(std::move(on_blank)) {}

  Result<CopyStart> begin(Lsn /*at_least*/) override {
    return CopyStart{fork_, past_.page_count(), history_};
  }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    TRY(past_.read(pages, into, stop_));
    const MutexLock lock(mutex_);
    for (std::size_t i = 0; on_blank_ && i < pages.size(); ++i) {
      if (page_position(&into[i * kPageBytes]) == Lsn() && number_of(pages[i]) < past_.backed_up_pages())
        TRY(on_blank_(pages[i]));
    }
    return fork_;
  }

 private:
  repo::PastPages& past_;
  const Lsn fork_;
  const History& history_;
  const std::stop_token stop_;
  Mutex mutex_;
  const OnBlank on_blank_;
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

// Replay will go on from `redo`, and must meet no page that a later backup has left out. So this takes an
// earlier one if there is any.
Result<repo::RestorePlan> plan_pages(repo::Repository& repository, const History& history, Lsn redo, Lsn fork,
                                     const std::stop_token& stop) {
  const repo::TimelineChoice timeline{history.newest().number, repo::id_prefix_of(history.newest())};
  const auto plan_to = [&](Lsn target, const std::string& backup) {
    return repo::plan_restore(repository, {.lsn = target, .backup = backup, .timeline = timeline}, stop,
                              repo::Planning::kQuick);
  };
  repo::RestorePlan plan = TRY(plan_to(fork, ""));
  if (plan.target != fork) return fail(ErrorCode::kCorrupt, "no archived record ends at {}", fork);
  if (plan.backups.empty() || plan.backups.back().end <= redo) return plan;
  const Result<repo::RestorePlan> earlier = plan_to(redo, "");
  if (!earlier || earlier->backups.empty()) return plan;
  return plan_to(fork, earlier->backups.back().id).value_or(plan);
}

// Whether its log and page versions tell every page that differs at the fork.
bool can_rewind(const Storage& storage, const ShardRecord& record, const History& target) {
  const ControlState state = storage.control().state();
  const Lsn fork = state.history.fork_from(target);
  const auto may_have_blanked = [&](const History::Entry& entry) {
    return entry.timeline.number <= record.breaks.last_refill().timeline.number && entry.start > fork;
  };
  const repo::Mark blanks = FolderFill::of(storage.control().data_dir(), record).blanks_before;
  return state.consistency_point <= std::max(fork, storage.log().end()) && !state.lacks_pages() &&
         !state.gap_from && std::ranges::none_of(state.history.entries(), may_have_blanked) &&
         (blanks.position == Lsn() || (blanks.position <= fork && blanks.lies_on(target)));
}

// Those that replay or a patch will edit as they were before the backup ended, so that they must not be
// blank. Sorted.
Result<std::vector<PageId>> pages_built_upon(Storage& storage, Lsn backup_end, Lsn fork) {
  const ControlState state = storage.control().state();
  std::vector<PageId> pages;
  if (!patches_diverged(state, fork)) TRY(add_patched_pages(storage.control(), pages));
  std::unordered_set<PageId> seen;
  TRY(for_each_record(storage.log(), std::min(state.redo, backup_end), backup_end, [&](const Record& record) {
    return for_each_edit(record.edits, [&](const Edit& edit) {
      if (seen.insert(edit.page).second && !edit.clears) pages.push_back(edit.page);
    });
  }));
  sort_and_deduplicate(pages);
  return pages;
}

// Gives false if the backup has left one of those out.
Result<bool> take_pages_back(Storage& storage, const ShardRecord& record, Repairs& repairs,
                             repo::PastPages& past, const repo::RestorePlan& plan, const History& history,
                             const std::stop_token& stop) {
  const Path& data_dir = storage.control().data_dir();
  const FolderFill before = FolderFill::of(data_dir, record);
  const Lsn backup_end = plan.backups.empty() ? Lsn() : plan.backups.back().end;
  const std::vector<PageId> built_upon = TRY(pages_built_upon(storage, backup_end, plan.target));
  bool lacks_one = false;
  const repo::Mark blanks_before =
      repo::Mark::on(history, std::max(backup_end, before.blanks_before.position));
  std::vector<PageId> blanked;
  // A node that never changed such a page keeps its old contents (I1).
  PagesAtFork pages(past, plan.target, history, stop, [&](PageId page) -> Result<> {
    lacks_one = lacks_one || std::ranges::binary_search(built_upon, page);
    if (lacks_one) return fail(ErrorCode::kUnsupported, "the backup is too new");
    if (blanked.empty()) TRY(FolderFill(random_hex(8), blanks_before).store(data_dir, record));
    blanked.push_back(page);
    return {};
  });
  CopyProgress& progress = repairs.copy_progress;
  progress.bytes_total = progress.bytes_done = progress.bytes_copied = 0;
  const Result<> rewound = storage.reshaping([&]() -> Result<> {
    const RewindPlan done = TRY(rewind(storage, pages, progress, stop, Fork::kRollback));
    repairs.note_repair(RejoinMethod::kRewind, progress.bytes_copied);
    report_info("rewind.done", "took {} pages back to {}, from the repository", done.pages.size(), done.fork);
    storage.close_log();  // Its holds and its saved mark are of the old history.
    return storage.open_log();
  });
  if (lacks_one) return false;
  TRY(rewound);
  if (blanked.empty()) return true;
  // Nodes that blanked the same pages are equal again. Without this note, one only resyncs at a promotion.
  sort_and_deduplicate(blanked);
  Bytes source = before.source;
  for (const PageId page : blanked) Encoder(source).put(page);
  (void)FolderFill(to_base64(sha256(source)), blanks_before).store(data_dir, record);
  return true;
}

}  // namespace

Result<bool> rewind_to_archive(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                               const std::shared_ptr<repo::Repository>& followed, const History& history,
                               const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const Lsn fork = std::min(storage.log().history().fork_from(history), storage.log().end());
  const bool rewinds = can_rewind(storage, record, history);
  TRY(keep_numbers_of_followed_log(storage, fork));
  const Result<repo::RestorePlan> plan =
      plan_pages(*followed, history, storage.control().state().redo, fork, stop);
  if (!rewinds && !plan && plan.error().code != ErrorCode::kUnavailable) return false;
  TRY(plan);
  // Without the right to write, it can only fail if expiry comes first.
  const auto lease = repo::ReaderLease::take(followed, plan->needs_from(), stop);
  const auto past = TRY(repo::PastPages::open(followed, repo::PastMoment::of(*plan),
                                              {links.config.data_dir / data_folder::kRestoreScratch}, stop));
  PagesAtFork copies(*past, fork, history, stop);
  TRY(list_discarded(storage, {followed, links.repo.repository(), links.repo.second()}, copies, fork,
                     links.config.cache_size, stop));
  if (!rewinds) return false;

  standing.giving_up_log();
  if (!TRY(take_pages_back(storage, record, repairs, *past, *plan, history, stop))) return false;
  storage.enter_timeline();
  storage.heard_saved({});
  storage.set_needs({});
  storage.keep_for_shard(std::min(storage.needed_by_members(), fork));
  return true;
}

Result<> keep_numbers_of_followed_log(Storage& storage, Lsn fork) {
  ShardRecord worst_case;
  worst_case.breaks.add({.kind = Break::Kind::kLoss, .timeline = {UINT64_MAX}});
  return keep_lost_numbers(storage, worst_case, fork);
}

}  // namespace tideline
