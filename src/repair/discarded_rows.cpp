#include "repair/discarded_rows.h"

#include <algorithm>
#include <deque>
#include <map>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/logging.h"
#include "base/memory.h"
#include "log/old_log.h"
#include "pages/edit.h"
#include "pages/patches.h"
#include "pages/peek.h"
#include "repair/diverged_log.h"
#include "repair/log_excerpt.h"
#include "tree/large_copy.h"
#include "txn/commit_rows.h"
#include "txn/database.h"

namespace tideline {
namespace {

using txn::CommitRow;
using txn::CommitSummary;
using txn::Operation;

// These bound the listing's memory.
constexpr std::size_t kMostPages = 16'384;
constexpr std::size_t kMostListedBytes = 256 * kMiB;
constexpr std::size_t kReadsAtOnce = 32;
constexpr std::size_t kPieceBytes = 4 * kMiB;

// The node's log, and after detach() the files that it had then.
class LastingLog final : public LogSource {
 public:
  explicit LastingLog(Log& log) : log_(log) {}

  Result<> detach(const Control& control, const History& history, Lsn from, Lsn to) {
    const MutexLock lock(mutex_);
    if (!old_) old_ = TRY(OldLog::open(control, history, from, to));
    return {};
  }

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    MutexLock lock(mutex_);
    if (!old_) {
      lock.unlock();  // Or detach() might never get its turn.
      Result<std::size_t> size = log_.read(from, limit, into);
      lock.lock();
      if (!old_) return size;
    }
    return old_->read(from, limit, into);
  }

 private:
  Log& log_;
  Mutex mutex_;
  std::unique_ptr<OldLog> old_ GUARDED_BY(mutex_);
};

// Replays log onto copies of pages, and lists each discarded commit's rows as it passes.
class RowReplay {
 public:
  // Large rows have room of their own, so that they leave no later commit without its values.
  explicit RowReplay(Discarded& discarded, std::size_t room_for_large_rows = 0)
      : discarded_(discarded), next_(discarded.commits.begin()), room_for_large_rows_(room_for_large_rows) {}

  // Edits of other pages are left out.
  void add(PageId id, char* page, bool whole) { copies_[id] = {page, whole}; }
  void remove(PageId id) { copies_.erase(id); }
  [[nodiscard]] bool has(PageId id) const { return copies_.contains(id); }
  // Before the first record.
  void note(PageId id) { finder_.note(id); }

  bool apply(const Edit& edit, Lsn position) {
    const auto copy = copies_.find(edit.page);
    if (copy == copies_.end()) return false;
    auto& [page, whole] = copy->second;
    return whole = apply_edit(page, !whole, edit, position);
  }

  Result<> take(const Record& record) {
    TRY(for_each_edit(record.edits, [&](const Edit& edit) {
      if (apply(edit, record.end)) finder_.note(edit.page);
    }));
    if (next_ != discarded_.commits.end() && next_->position == record.end) list(*next_++, record.edits);
    return {};
  }

 private:
  struct Copy {
    char* page;
    bool whole;  // By the checksum of its last edit.
  };

  [[nodiscard]] const char* whole_page(PageId id) const {
    const auto copy = copies_.find(id);
    return copy != copies_.end() && copy->second.whole ? copy->second.page : nullptr;
  }

  // The shard's catalog will be used to read the values, and it knows nothing of what was discarded.
  void note_catalog(const CommitSummary::Write& write) {
    catalog_changed_ = catalog_changed_ || txn::is_catalog_tree(make_tree_id(write.tree_serial, 0));
  }

  void list(DiscardedCommit& commit, ByteView edits) {
    const auto summary = CommitSummary::decode(commit.summary);
    if (!summary) return;
    auto rows = listed_bytes_ < kMostListedBytes ? finder_.rows_of(commit.position, edits) : std::nullopt;
    for (const auto* writes : {&summary->writes, &summary->later_kinds}) {
      for (const CommitSummary::Write& write : *writes) {
        if (!rows) note_catalog(write);
        if (write.operation == Operation::kDropTree && rows) rows->push_back({write});
      }
    }
    if (!rows) return;
    for (const CommitRow& row : *rows) note_catalog(row.write);
    std::size_t large_bytes = 0;
    for (CommitRow& row : *rows) {
      if (!row.large_after.empty() && large_bytes < room_for_large_rows_ && !catalog_changed_) {
        row.after = read_copied_value(row.large_after, std::bind_front(&RowReplay::whole_page, this));
        large_bytes += row.after ? row.after->size() : 0;
      }
      hide_created_tree(discarded_, row.write);
      if (catalog_changed_) row.before = row.after = std::nullopt;
    }
    commit.summary = CommitRow::encode(*rows);
    listed_bytes_ += commit.summary.size() - large_bytes;
    room_for_large_rows_ -= std::min(room_for_large_rows_, large_bytes);
  }

  Discarded& discarded_;
  std::vector<DiscardedCommit>::iterator next_;
  boost::unordered_flat_map<PageId, Copy> copies_;
  std::size_t room_for_large_rows_;
  txn::CommitRowFinder finder_{std::bind_front(&RowReplay::whole_page, this)};
  bool catalog_changed_ = false;
  std::size_t listed_bytes_ = 0;
};

class RowLister {
 public:
  RowLister(const Control& control, Log& log, Discarded discarded)
      : control_(control), log_(log), discarded_(std::move(discarded)) {}

  Result<> keep_log() {
    const Lsn fork = discarded_.fork;
    from_ = std::min(control_.state().redo, fork);
    hold_ = TRY(log_.retention().hold("the list of discarded rows", from_));
    raw_start_ = Lsn(fork.offset() - std::min(kRowsLookBack, fork.bytes_since(from_)));
    const Lsn end = std::min(discarded_.commits.back().position, fork + kMostListedBytes);
    raw_ = AlignedBuffer(end.bytes_since(raw_start_));
    return parallel_for(
        "discarded-rows", kReadsAtOnce, (raw_.size() + kPieceBytes - 1) / kPieceBytes, [&](std::size_t i) {
          const ByteSpan rest = raw_.span().subspan(i * kPieceBytes);
          return log_.read_raw(raw_start_ + i * kPieceBytes, rest.first(std::min(kPieceBytes, rest.size())));
        });
  }

  Result<> detach() { return lasting_.detach(control_, history_, from_, discarded_.fork); }

  Result<> copy_pages(const std::function<void()>& on_copied) {
    near_fork_ = LogExcerpt::within(view_of(raw_.span()), raw_start_, history_);
    if (near_fork_.start > discarded_.fork)
      return fail(ErrorCode::kCorrupt, "the log is damaged near {}", discarded_.fork);
    const std::map<PageId, bool> pages = TRY(pages_edited_near_the_fork());
    memory_ = AlignedBuffer(pages.size() * kPageBytes);
    std::vector<PageId> ids;
    std::vector<PageBuffer> stored;
    for (char* memory = memory_.data(); const auto& [id, cleared] : pages) {
      replay_.add(id, memory, false);
      if (!cleared) ids.push_back(id);
      if (!cleared) stored.push_back({id, memory});
      memory += kPageBytes;
    }
    if (!ids.empty()) TRY(load(stored));
    // Patch files outlast a few checkpoints, so replay need not wait while they are read. But it may add
    // to them. Those that reach past the fork go with the rewind.
    const bool lasting = !patches_diverged(control_.state(), discarded_.fork);
    if (lasting) on_copied();
    TRY(for_each_patch(control_, ids, [&](const Edit& edit, Lsn position) {
      if (!lasting || position <= discarded_.fork) replay_.apply(edit, position);
    }));
    for (const PageId id : ids) replay_.note(id);
    return {};
  }

  Result<> replay_and_store() {
    const auto replay = std::bind_front(&RowReplay::take, &replay_);
    TRY(for_each_record(lasting_, from_, near_fork_.start, replay));
    for (RecordCursor cursor = near_fork_.cursor(); const auto record = cursor.next();) TRY(replay(*record));
    return write_discarded(control_.data_dir(), discarded_);
  }

 private:
  // With each, whether its first edit there clears it, so that it need not be read.
  Result<std::map<PageId, bool>> pages_edited_near_the_fork() const {
    std::map<PageId, bool> before;
    std::map<PageId, bool> past;
    for (RecordCursor cursor = near_fork_.cursor(); const auto record = cursor.next();) {
      auto& pages = record->end > discarded_.fork ? past : before;
      TRY(for_each_edit(record->edits, [&](const Edit& edit) {
        if (pages.size() < kMostPages) pages.try_emplace(edit.page, edit.clears);
      }));
    }
    for (const auto& [id, cleared] : before) {
      if (past.size() < kMostPages || past.contains(id)) past[id] = cleared;
    }
    return past;
  }

  Result<> load(const std::vector<PageBuffer>& stored) {
    const std::size_t share = (stored.size() + kReadsAtOnce - 1) / kReadsAtOnce;
    TRY(parallel_for("discarded-rows", kReadsAtOnce, (stored.size() + share - 1) / share, [&](std::size_t i) {
      const auto rest = std::span(stored).subspan(i * share);
      return peek_at_pages(control_.data_dir(), rest.first(std::min(share, rest.size())));
    }));
    for (const auto& [id, page] : stored) replay_.add(id, page, page_is_intact(id, page));
    return {};
  }

  const Control& control_;
  Log& log_;
  LastingLog lasting_{log_};
  Discarded discarded_;
  Lsn from_;
  Retention::Hold hold_;
  const History history_ = log_.history();
  Lsn raw_start_;
  AlignedBuffer raw_;  // Up to the last commit. The cut takes it from the log.
  LogExcerpt near_fork_;
  AlignedBuffer memory_;
  RowReplay replay_{discarded_};
};

void report_brief(const Error& why) {
  report_warning("rewind.rows_not_listed", "discarded commits are listed in brief: {}", why.message);
}

}  // namespace

Result<> list_saved_rows(Discarded& discarded, LogSource& log, Lsn look_from, PageSource& at_fork,
                         std::uint64_t memory_bytes) {
  if (discarded.commits.empty()) return {};
  const Lsn end = discarded.commits.back().position;
  const std::size_t most_pages = std::max(kMostPages, memory_bytes / kPageBytes / 2);
  boost::unordered_flat_set<PageId> seen;
  std::vector<PageId> ids;
  TRY(for_each_record(log, look_from, end, [&](const Record& record) {
    return for_each_edit(record.edits, [&](const Edit& edit) {
      if (ids.size() == most_pages || !seen.insert(edit.page).second) return;
      if (!edit.clears || record.end <= discarded.fork) ids.push_back(edit.page);
    });
  }));
  std::ranges::sort(ids);
  const AlignedBuffer old_pages(ids.size() * kPageBytes);
  if (!ids.empty()) TRY(at_fork.read(ids, old_pages.span()));
  RowReplay replay(discarded, kMostListedBytes);
  for (std::size_t i = 0; i < ids.size(); ++i) {
    replay.add(ids[i], old_pages.data() + i * kPageBytes, true);
    replay.note(ids[i]);
  }

  // Most new pages hold large values. Those are needed only until their commit, so the oldest go.
  std::deque<PageId> large_pages;
  boost::unordered_flat_map<PageId, std::vector<char>> new_pages;
  const auto is_large = [&](PageId id) {
    const auto found = new_pages.find(id);
    return found != new_pages.end() && kind_of(page_body(found->second.data())) == PageKind::kLargeValue;
  };
  return for_each_record(log, discarded.fork, end, [&](const Record& record) -> Result<> {
    std::vector<PageId> added;
    TRY(for_each_edit(record.edits, [&](const Edit& edit) {
      if (!edit.clears || replay.has(edit.page) || new_pages.size() == most_pages + kMostPages) return;
      replay.add(edit.page, new_pages.try_emplace(edit.page, kPageBytes).first->second.data(), false);
      added.push_back(edit.page);
    }));
    TRY(replay.take(record));
    std::ranges::copy_if(added, std::back_inserter(large_pages), is_large);
    for (; large_pages.size() > kMostPages; large_pages.pop_front()) {
      if (!is_large(large_pages.front())) continue;  // It has been put to another use.
      replay.remove(large_pages.front());
      new_pages.erase(large_pages.front());
    }
    return {};
  });
}

void DiscardedRows::begin(const Control& control, Log& log, Discarded discarded) {
  if (discarded.commits.empty()) return;
  auto lister = std::make_shared<RowLister>(control, log, std::move(discarded));
  if (const Result<> kept = lister->keep_log(); !kept) return report_brief(kept.error());
  await_listing();
  {
    const std::lock_guard lock(mutex_);
    stage_ = Stage::kCopyingPages;
    detach_ = [lister] { return lister->detach(); };
  }
  task_ = start_task("discarded-rows", [this, lister = std::move(lister)](const std::stop_token&) mutable {
    Result<> listed = lister->copy_pages([this] { reach(Stage::kReplaying); });
    reach(Stage::kReplaying);
    if (listed) listed = lister->replay_and_store();
    if (listed)
      report_info("rewind.rows_listed", "`tideline discarded` shows the rows of the discarded commits");
    if (!listed) report_brief(listed.error());
    lister.reset();
    reach(Stage::kIdle);
  });
}

void DiscardedRows::outlast_restart() {
  if (const std::lock_guard lock(mutex_); !detach_ || detach_()) return;
  await_listing();
}

void DiscardedRows::reach(Stage stage) {
  const std::lock_guard lock(mutex_);
  if (stage == Stage::kIdle) detach_ = nullptr;  // The lister's hold must not outlive the log.
  stage_ = stage;
  reached_.notify_all();
}

void DiscardedRows::await(Stage stage) const {
  std::unique_lock lock(mutex_);
  reached_.wait(lock, [&] { return stage_ >= stage; });
}

}  // namespace tideline
