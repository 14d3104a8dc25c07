#include "txn/history_window.h"

#include <algorithm>

#include "base/logging.h"
#include "log/each_record.h"
#include "pages/edit.h"
#include "runtime/fault.h"
#include "txn/parts.h"

namespace tideline::txn {
namespace {

constexpr Duration kRoundInterval = 500ms;
// A busy log is read sooner, while it is still in memory.
constexpr std::uint64_t kRoundBytes = 16 * kMiB;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kWarningInterval = 30s;
constexpr Duration kLeastClockStep = 100ms;
constexpr Duration kWaitForLastWord = 1s;  // Reads of the past wait meanwhile.
constexpr Duration kWaitForLateWord = 1min;
// Whoever reads the open stretch reads the log from its base.
constexpr std::uint64_t kLongestWithoutCommits = 256 * kKiB;

Stretch open_stretch(Lsn start, WallTime since, const Snapshot::View& base) {
  return {.start = start,
          .since = since,
          .base = base.position,
          .decided = base.decided,
          .catalog_version = base.catalog_version};
}

Result<ListedCommit> commit_in(const Record& record) {
  ListedCommit commit{record.end, TRY(CommitPayload::decode(record.payload)).time};
  TRY(for_each_edit(record.edits, [&](const Edit& edit) {
    if (edit.page == kMetaPage) commit.changes_catalog = true;
  }));
  return commit;
}

}  // namespace

void set_succession(Database& database, Succession succession) {
  database.parts().succession = std::move(succession);
}

Lsn cover_clock(Database& database) { return database.parts().history->cover_clock(); }

HistoryWindow::HistoryWindow(Database::Parts& database, Primary& primary)
    : database_(database),
      primary_(primary),
      chronicle_(database.cache),
      began_from_(database.cache.applied()) {
  if (began_at_ < database.succession.shown_until)
    clock_steps_.push_back({began_at_, database.succession.shown_until});
  if (!is_off()) unlisted_log_ = database.cache.log().retention().hold_all("history window");
  if (!database.options.background_clean_up) return;
  // Before the first commit. If it fails, the next round tries again.
  if (!is_off())
    (void)ceiling_.emplace(database.cache, *primary.space, began_at_, database.succession.shown_until)
        .renew();
  bool has_work = !is_off();
  if (!has_work) (void)chronicle_.each_stretch([&](const Stretch&) { return std::exchange(has_work, true); });
  if (has_work)
    thread_ = start_task("history", [this](const std::stop_token& stop) { run_in_background(stop); });
}

bool HistoryWindow::is_off() const { return database_.options.history_window == Duration(); }

void HistoryWindow::run_in_background(const std::stop_token& stop) {
  for (Instant next_round, next_warning; sleep_for(kPollInterval, stop);) {
    const bool clock_stepped = !has_noted_unclear_times() && follows_predecessor_;
    if (!clock_stepped && now() < next_round && database_.cache.applied() < read_to_.load() + kRoundBytes)
      continue;
    next_round = now() + kRoundInterval;
    const Result<> ran = run_round();
    if (ran ? is_off() : ran.error().code == ErrorCode::kStopped) return;
    if (ran || ran.error().code == ErrorCode::kDiskFull || now() < next_warning) continue;
    report_warning("history.failed", "{}", ran.error().message);
    next_warning = now() + kWarningInterval;
  }
}

// So the window takes at most a third of the room that there would be without it, and none of the last.
std::uint64_t HistoryWindow::affordable_bytes() const {
  Log& log = database_.cache.log();
  return log.disk_room().for_writes.bytes_since(log.end()) / 2;
}

// It gives way even while rounds fail.
Lsn HistoryWindow::hold() const {
  if (is_off()) return Lsn::max();
  return std::max(oldest_base_.load(), Lsn(database_.cache.applied().bytes_since(Lsn(affordable_bytes()))));
}

std::optional<HistoryStart> HistoryWindow::start() const {
  const MutexLock lock(start_mutex_);
  return start_;
}

Result<> HistoryWindow::run_round() {
  const MutexLock lock(mutex_);
  TRY(database_.waits.check_running());
  if (is_off()) return chronicle_.forget(*primary_.space, Lsn(), Lsn::max());
  Result<> listed = move_ceiling();
  if (listed) listed = list_new_commits();
  if (!listed) open_.reset();
  // A round may fail for want of the room that this log takes.
  unlisted_log_.move_to(open_ ? open_->base : database_.cache.applied());
  TRY(forget_old_stretches());
  return listed;
}

// It comes down too, or a clock that was once years ahead would have each successor refuse all times.
Result<> HistoryWindow::move_ceiling() {
  if (!ceiling_) return {};
  TRY(ceiling_->renew());
  const WallTime time = wall_now();
  return has_noted_unclear_times() ? ceiling_->lower_for(time) : Result<>();
}

Result<> HistoryWindow::list_new_commits() {
  Log& log = database_.cache.log();
  Space& space = *primary_.space;
  TRY(log.admit());
  if (!open_) {
    Stretch last{.commits = 1};
    Lsn whole_from;
    TRY(chronicle_.each_stretch([&](const Stretch& stretch) {
      if (stretch.start != std::exchange(last, stretch).end) whole_from = stretch.start;
      return true;
    }));
    // A round that was cut short may have begun the next.
    TRY(chronicle_.forget(space, last.start + 1, Lsn::max()));
    whole_from_ = whole_from;
    read_to_ = last.base;
    if (last.open()) open_ = last;
  }
  if (open_) {
    const Stretch open = *open_;
    if (!follows_predecessor_) TRY(follow_predecessor(open));
    follows_predecessor_ = true;
    TRY(store_clock_steps(open));
    if (has_log_from(read_to_) && open.base >= primary_.cleaning_to.load())
      return extend(open, primary_.view(database_.cache));
    TRY(chronicle_.forget(space, open.start, Lsn::max()));
  }
  follows_predecessor_ = true;
  const Snapshot::View present = primary_.view(database_.cache);
  const Stretch first = open_stretch(present.position, wall_now(), present);
  read_to_ = whole_from_ = first.start;
  open_ = first;
  return chronicle_.put(space, first);
}

// A rollback undoes the listing of its last kept commits, whose log the nodes may have deleted since.
bool HistoryWindow::has_log_from(Lsn from) const {
  const Lsn start = database_.cache.log().start();
  return from >= start || (database_.succession.last_cut >= start && !archive_failed_);
}

Result<> HistoryWindow::each_record(Lsn from, Lsn until, const Succession::Visit& visit) {
  Log& log = database_.cache.log();
  if (const Lsn cut = std::min(database_.succession.last_cut, until); from < std::min(cut, log.start())) {
    const Result<> read = database_.succession.each_archived(std::exchange(from, cut), cut, visit);
    archive_failed_ = !read;
    TRY(read);
  }
  return for_each_record(log, from, until, visit);
}

// The task may be held up anywhere. So a step is judged by the least time that can have passed between two
// readings, and what it makes unclear by the most.
void HistoryWindow::watch_clock() {
  const ClockReading last = std::exchange(clock_, {});
  const auto least = std::chrono::floor<WallTime::duration>(clock_.before - last.after);
  const auto most = std::chrono::ceil<WallTime::duration>(clock_.after - last.before);
  if (clock_.showed + kLeastClockStep < last.showed + least)
    clock_steps_.push_back({clock_.showed - most, last.showed + most});
}

bool HistoryWindow::has_noted_unclear_times() {
  const MutexLock lock(clock_mutex_);
  watch_clock();
  return follows_predecessor_ && clock_steps_.empty();
}

Result<> HistoryWindow::store_clock_steps(const Stretch& open) {
  std::vector<UnclearTimes> steps;
  {
    const MutexLock lock(clock_mutex_);
    watch_clock();
    steps = clock_steps_;
  }
  for (const UnclearTimes& step : steps) TRY(chronicle_.put_unclear(*primary_.space, open.start, step));
  const MutexLock lock(clock_mutex_);
  clock_steps_.erase(clock_steps_.begin(), clock_steps_.begin() + std::ssize(steps));
  return {};
}

// The last primary's clock may have been ahead, and its last commits may have been given up.
Result<> HistoryWindow::follow_predecessor(const Stretch& open) {
  Log& log = database_.cache.log();
  const Lsn cut = database_.succession.last_cut;
  const WallTime shown_until = database_.succession.shown_until;
  WallTime latest = open.since;
  WallTime last_kept = open.since;
  if (has_log_from(open.base) && open.base < began_from_) {
    if (!log.written().wait(began_from_, now() + kWarningInterval, {}))
      return fail(ErrorCode::kUnavailable, "the log is not being written");
    TRY(each_record(open.base, began_from_, [&](const Record& record) -> Result<> {
      if (record.kind != RecordKind::kCommit) return {};
      latest = std::max(latest, TRY(CommitPayload::decode(record.payload)).time);
      if (record.end <= cut) last_kept = latest;
      return {};
    }));
  }
  const auto word = database_.succession.last_word(kWaitForLastWord, {});
  if (!word && !late_word_.joinable()) {
    late_word_ = start_task("last-word",
                            [this, latest](const std::stop_token& stop) { await_last_word(latest, stop); });
  }
  if (const auto again = passed_again(word.value_or(Succession::LastWord()), latest))
    TRY(chronicle_.put_unclear(*primary_.space, open.start, *again));
  const UnclearTimes given_up{last_kept + 1us, std::max(began_at_, shown_until)};
  if (open.base > cut || TRY(chronicle_.is_unclear(given_up.from, cut + 1))) return {};
  return chronicle_.put_unclear(*primary_.space, open.start, given_up);
}

std::optional<UnclearTimes> HistoryWindow::passed_again(const Succession::LastWord& word,
                                                        WallTime last_commit) const {
  const WallTime shown_until = database_.succession.shown_until;
  const WallTime latest = std::max(last_commit, word.time);
  if (began_at_ + kLeastClockStep >= latest || shown_until >= latest) return std::nullopt;
  return UnclearTimes{std::max(began_at_, shown_until),
                      latest + std::chrono::ceil<WallTime::duration>(word.silence)};
}

// After a power cut, the repository may come back later than the nodes.
void HistoryWindow::await_last_word(WallTime last_commit, const std::stop_token& stop) {
  while (sleep_for(kRoundInterval, stop)) {
    const auto word = database_.succession.last_word(kWaitForLateWord, stop);
    if (!word) continue;
    const MutexLock lock(clock_mutex_);
    if (const auto again = passed_again(*word, last_commit)) clock_steps_.push_back(*again);
    return;
  }
}

Result<> HistoryWindow::extend(Stretch open, const Snapshot::View& present) {
  Log& log = database_.cache.log();
  if (!log.written().wait(present.position, now() + kRoundInterval, {})) return {};
  std::vector<ListedCommit> commits;
  if (read_to_.load() < present.position) {
    TRY(each_record(read_to_, present.position, [&](const Record& record) -> Result<> {
      if (record.kind == RecordKind::kCommit) commits.push_back(TRY(commit_in(record)));
      if (record.kind != RecordKind::kRestorePoint) return {};
      return chronicle_.put_point(*primary_.space, record.payload, record.end);
    }));
  }
  read_to_ = present.position;
  if (!commits.empty()) return close(open, commits, present);

  // Clean-up finishes only once the horizon has passed its own records. An idle log must then stay still.
  const bool clean_up_waits = TRY(read_meta(database_.cache)).position > open.base;
  if (!clean_up_waits && present.position < open.base + kLongestWithoutCommits && open.base >= log.start())
    return {};
  open = open_stretch(open.start, open.since, present);
  open_ = open;
  return chronicle_.put(*primary_.space, open);
}

Result<> HistoryWindow::close(Stretch stretch, std::span<const ListedCommit> commits,
                              const Snapshot::View& present) {
  const auto [earliest, latest] = std::ranges::minmax(commits, {}, &ListedCommit::time);
  stretch.commits = commits.size();
  stretch.end = present.position;
  stretch.unstarted = present.unstarted;
  stretch.earliest = earliest.time;
  stretch.latest = latest.time;
  const Stretch next = open_stretch(stretch.end, stretch.latest, present);
  open_ = next;
  // Nobody looks past an open stretch, so the last write makes all three count.
  TRY(chronicle_.put_commits(*primary_.space, stretch, commits));
  TRY(chronicle_.put(*primary_.space, next));
  TRY(fault_point("txn.history.before_closing"));
  return chronicle_.put(*primary_.space, stretch);
}

Result<> HistoryWindow::forget_old_stretches() {
  const auto window = std::chrono::duration_cast<WallTime::duration>(database_.options.history_window);
  const WallTime time = wall_now();
  const Lsn kept_from = std::max(hold(), primary_.cleaning_to.load());
  const std::uint64_t affordable = affordable_bytes();
  const Lsn whole_from = whole_from_;
  WallTime short_until = short_until_;
  std::optional<Stretch> oldest;
  std::optional<HistoryStart> start;
  TRY(chronicle_.each_stretch([&](const Stretch& stretch) {
    if (!oldest) {
      // In either direction, or a clock that was once far ahead would hold clean-up until then.
      if (!stretch.open() && std::chrono::abs(time - stretch.latest) > window) return true;
      // A little log can make many pages.
      if (stretch.base < kept_from || database_.cache.log().new_page_bytes_since(stretch.base) > affordable) {
        short_until = (stretch.open() ? time : stretch.latest) + window;
        return true;
      }
      oldest = stretch;
    }
    if (stretch.start >= whole_from) start = {stretch.start, stretch.since, time < short_until};
    return !start;
  }));
  short_until_ = short_until;
  oldest_base_ = oldest ? oldest->base : database_.cache.applied();
  if (!oldest) open_.reset();
  {
    const MutexLock lock(start_mutex_);
    start_ = start;
  }
  return chronicle_.forget(*primary_.space, Lsn(), oldest ? oldest->start : Lsn::max());
}

}  // namespace tideline::txn
