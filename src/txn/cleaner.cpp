#include "txn/cleaner.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "txn/parts.h"

namespace tideline::txn {
namespace {

constexpr Duration kWipeInterval = 5s;
constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 320ms;
constexpr Duration kWarningInterval = 30s;
constexpr Duration kTidyingPause = 1min;
// What a round achieves outlasts a restart only once it ends.
constexpr std::size_t kPagesPerRound = 1024;
constexpr std::size_t kChoresPerRound = 8192;  // Writers may be waiting for its end.

}  // namespace

Cleaner::Cleaner(Database::Parts& database, Primary& primary, const Meta& meta)
    : database_(database),
      primary_(primary),
      recorded_horizon_(meta.horizon),
      announcements_{{database.cache.applied(), meta.settled}},
      logged_settled_(meta.settled),
      logged_decided_(meta.first_undecided()),
      sweeper_(*primary.space, primary.lanes->recent()),
      untidy_trees_(database.cache, sweeper_.remover()),
      space_return_(*primary.space) {
  if (!database.options.background_clean_up) return;
  thread_ = start_task("cleaner", [this](const std::stop_token& stop) { run_in_background(stop); });
}

void Cleaner::run_in_background(const std::stop_token& stop) {
  Instant next_warning;
  for (Duration pause = kShortestPause; sleep_for(pause, stop);) {
    const auto progressed = run_round_and_return_space();
    if (!progressed) {
      if (progressed.error().code == ErrorCode::kStopped) return;
      if (now() >= next_warning) {
        report_warning("cleanup.failed", "{}", progressed.error().message);
        next_warning = now() + kWarningInterval;
      }
      pause = kLongestPause;
    } else if (*progressed) {
      const std::lock_guard lock(mutex_);
      pause = has_backlog_ ? Duration() : kShortestPause;
    } else {
      pause = std::clamp(2 * pause, kShortestPause, kLongestPause);
    }
  }
}

// A round that fails for lack of room must not keep room from being made.
Result<bool> Cleaner::run_round_and_return_space() {
  Result<bool> progressed = run_round();
  const bool stored = TRY(space_return_.store_saved());
  const std::lock_guard lock(mutex_);
  TRY(database_.cache.log().await_buffer_room());
  using enum SpaceReturn::Standbys;
  const bool logged = TRY(space_return_.step(now(), primary_.turnstile.limits() ? kLag : kKeepUp));
  if (!progressed || (!stored && !logged)) return progressed;
  has_backlog_ = true;
  return true;
}

Result<bool> Cleaner::run_round() {
  const std::lock_guard lock(mutex_);
  progressed_ = has_backlog_ = TRY(primary_.space->survey());
  saved_ = database_.cache.log().saved().get();
  horizon_ = choose_horizon();
  for (; !decisions_.empty() && decisions_.front().first <= horizon_; decisions_.pop_front())
    ended_behind_horizon_ = decisions_.front().second;

  Lanes& lanes = *primary_.lanes;
  TransactionId first_unsettled = lanes.next_id();
  lanes_.resize(lanes.count());
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    // In this order: a transaction that is no longer active has moved the end.
    const TransactionId active = lanes[index].active.load();
    LaneState& lane = lanes_[index];
    lane.end = lanes[index].finished();
    if (active != TransactionId{}) first_unsettled = std::min(first_unsettled, active);
    if (lane.end.page != 0 && lane.settling.at.page == 0)
      lane.settling.at = {lanes[index].first_page.load(), kFirstRecordOffset};
  }
  TransactionId first_undecided = first_unsettled;
  const Result<> followed = follow_lanes();
  for (const LaneState& lane : lanes_) {
    if (lane.settling.at != lane.end) first_unsettled = std::min(first_unsettled, lane.settling.first_left());
    if (lane.deciding.at != lane.end) first_undecided = std::min(first_undecided, lane.deciding.first_left());
  }
  TRY(sweeper_.remover().leave_leaf());
  TRY(untidy_trees_.note());
  TRY(announce(first_unsettled, first_undecided));
  TRY(free_spent_pages());
  TRY(followed);
  TRY(tidy_postponed_leaves());
  if (TRY(primary_.receipts->sweep(now()))) progressed_ = has_backlog_ = true;
  return progressed_;
}

// An attempt may wait long for a repository, so after two failures it is made only now and then.
Result<> Cleaner::tidy_postponed_leaves() {
  if (now() < next_tidying_) return {};
  const Result<> done = [&]() -> Result<> {
    TRY(sweeper_.remover().finish());
    if (!has_backlog_ && TRY(untidy_trees_.search())) progressed_ = true;
    return {};
  }();
  if (std::exchange(tidying_failed_, !done) && !done) next_tidying_ = now() + kTidyingPause;
  return done;
}

Lsn Cleaner::choose_horizon() {
  const DatabaseOptions& options = database_.options;
  const Instant time = now();
  const Lsn end = database_.cache.applied();
  if (log_ends_.empty() || time - log_ends_.back().first >= options.standby_hold_time / 64) {
    log_ends_.emplace_back(time, end);
  }
  const auto expired = [&](std::size_t index) {
    return time - log_ends_[index].first >= options.standby_hold_time;
  };
  while (log_ends_.size() > 1 && expired(1)) log_ends_.pop_front();
  const Lsn standbys =
      std::max({database_.standby_horizon.load(), expired(0) ? log_ends_.front().second : Lsn(),
                Lsn(end.bytes_since(Lsn(options.standby_hold_bytes)))});

  const Lsn allowed = std::min({saved_, standbys, database_.history->hold()});
  primary_.cleaning_to = std::max(primary_.cleaning_to.load(), allowed);
  return std::max(recorded_horizon_.load(), database_.waits.oldest_snapshot(allowed));
}

// Only before work that needs it, or an idle primary would log for ever.
Result<> Cleaner::record_horizon() {
  if (horizon_ == recorded_horizon_.load()) return {};
  TRY(update_meta(database_.cache, [&](Meta& meta) { meta.horizon = horizon_; }));
  recorded_horizon_.store(horizon_);
  return fault_point("txn.clean.after_horizon");
}

// All lanes advance together, a page at a time. Pages that were written at the same time lie side by side,
// so a backlog that has left the cache is read in large pieces, and only once.
Result<> Cleaner::follow_lanes() {
  std::vector<Turn> turns;
  for (LaneState& lane : lanes_) {
    if (lane.deciding.newest <= lane.settling.newest) lane.deciding = lane.settling;
    if (lane.settling.at != lane.end) turns.push_back({&lane, Pass::kSettle});
    if (lane.deciding.at != lane.end) turns.push_back({&lane, Pass::kDecide});
  }
  // One lane's trouble, such as an undo that needs a page of a full disk, must not stop the others from
  // freeing space.
  Result<> outcome;
  std::vector<PageId> pages;
  const std::size_t group = std::max<std::size_t>(database_.cache.prefetch_limit(), 1);
  for (std::size_t taken = 0; !turns.empty() && taken < kPagesPerRound && chores_done_ < kChoresPerRound;) {
    TRY(database_.waits.check_running());
    std::size_t kept = 0;
    for (std::size_t index = 0; index < turns.size(); ++index, ++taken) {
      if (index % group == 0) {
        pages.clear();
        for (const Turn& turn : std::span(turns).subspan(index, std::min(group, turns.size() - index)))
          pages.push_back(page_id(turn.progress().at.page));
        database_.cache.prefetch(pages);
      }
      const Result<bool> more = follow_page(turns[index]);
      if (!more) outcome = fail(more.error());
      if (more.value_or(false)) turns[kept++] = turns[index];
    }
    turns.resize(kept);
  }
  has_backlog_ = has_backlog_ || !turns.empty();
  // Holding writers back helps only if their chores are what takes the time.
  primary_.backlog.rows.report_round(chores_done_, !turns.empty() && chores_done_ >= kPagesPerRound);
  primary_.backlog.pages.report_round(pages_spent_,
                                      std::ranges::count(turns, Pass::kSettle, &Turn::pass) > 0);
  chores_done_ = pages_spent_ = 0;
  return outcome;
}

Result<bool> Cleaner::follow_page(const Turn& turn) {
  LaneState& lane = *turn.lane;
  Progress& progress = turn.progress();
  const bool settles = turn.pass == Pass::kSettle;
  if (!settles && lane.deciding.newest < lane.settling.newest) lane.deciding = lane.settling;
  if (progress.at == lane.end) return false;
  TRY(database_.cache.log().await_buffer_room());
  TRY(batch_.read(database_.cache, progress.at, lane.end));
  to_free_.clear();
  sweeper_.clear();
  // A failure leaves `progress` as it was, to go over the page again.
  Progress reached = progress;
  reached.at = batch_.following();
  reached.too_new.reset();
  while (const auto entry = batch_.next()) {
    if (type_of(entry->record) != RecordType::kStatus) {
      if (reached.transaction == TransactionId{} || (!settles && reached.committed)) continue;
      if (is_row_record(entry->record)) {
        TRY(sweeper_.add(reached.transaction, reached.committed, *entry));
      } else if (settles) {
        TRY(free_if_due(reached, *entry));
      }
      continue;
    }
    const auto status = Decoder(entry->record).get<StatusRecord>();
    const TransactionId transaction = status.transaction;
    if (Lsn(status.commit) > (settles ? horizon_ : saved_)) {
      reached.too_new = transaction;
      reached.at = entry->at;
      break;
    }
    reached.newest = transaction;
    reached.transaction = transaction < logged_settled_ ? TransactionId{} : transaction;
    reached.committed = status.commit != 0;
  }
  if (!sweeper_.empty()) {
    TRY(database_.cache.log().admit_clean_up());
    TRY(record_horizon());
    TRY(sweeper_.sweep(horizon_, logged_settled_,
                       primary_.backlog.rows.behind() ? ended_behind_horizon_ : TransactionId{}));
    chores_done_ += sweeper_.size();
  }
  TRY(free_listed_pages(progress.at.page));

  if (settles && reached.at.page != progress.at.page) {
    lane.spent.push_back({progress.at.page, reached.at.page, reached.newest});
    ++pages_spent_;
  }
  progressed_ = progressed_ || reached.at != progress.at;
  progress = reached;
  return !progress.too_new && progress.at != lane.end;
}

Result<> Cleaner::free_if_due(const Progress& progress, const RecordBatch::Entry& entry) {
  const RecordType type = type_of(entry.record);
  const RecordType due = progress.committed ? RecordType::kFreeIfCommitted : RecordType::kFreeIfAborted;
  if (type != due && type != RecordType::kFreeAlways) return {};

  TRY(record_horizon());
  const auto record = Decoder(entry.record).get<SpaceRecord>();
  const TreeId tree = record.tree;
  if (record.page != 0) {
    to_free_.push_back({entry.at.offset, serial_of(tree), record.page});
    return {};
  }
  TRY(sweeper_.remover().leave_leaf());
  primary_.sequences.forget(tree);
  return Tree(database_.cache, tree).destroy(*primary_.space);
}

// A page can be freed only once, so the same Change strikes its record out.
Result<> Cleaner::free_listed_pages(PageNumber version_page) {
  if (to_free_.empty()) return {};
  std::ranges::sort(to_free_, {}, &PageToFree::page);
  const PagePin records_pin = TRY(database_.cache.pin(page_id(version_page)));
  for (auto next = to_free_.begin(); next != to_free_.end();) {
    TRY(fault_point("txn.clean.before_free"));
    const PagePin map_pin = TRY(database_.cache.pin(Space::map_of(next->page)));
    const WriteLatch records(records_pin);
    const WriteLatch map(map_pin);
    Change change(database_.cache);
    for (; next != to_free_.end() && Space::map_of(next->page) == map.id(); ++next) {
      change.set(records, next->record_offset + offsetof(RecordHead, type), RecordType::kFreeNothing);
      primary_.space->release(change, map, next->owner, next->page);
    }
    change.commit();
  }
  return {};
}

Result<> Cleaner::announce(TransactionId first_unsettled, TransactionId first_undecided) {
  const bool settles = first_unsettled > logged_settled_;
  if (!settles && first_undecided <= logged_decided_) return {};
  TRY(fault_point("txn.clean.before_settling"));
  const TransactionId decided = std::max({first_unsettled, first_undecided, primary_.decided.load()});
  // In memory first, so that every snapshot at or past the record knows.
  primary_.decided.store(decided);
  const Lsn position = TRY(update_meta(database_.cache, [&](Meta& meta) {
    meta.decided = decided;
    if (!settles) return;
    meta.settled = first_unsettled;
    meta.horizon = horizon_;
  }));
  logged_decided_ = decided;
  if (decisions_.empty() || position >= decisions_.back().first + kMiB)
    decisions_.emplace_back(position, decided);
  if (settles) {
    recorded_horizon_.store(horizon_);
    logged_settled_ = first_unsettled;
    announcements_.emplace_back(position, first_unsettled);
  }
  progressed_ = true;
  return {};
}

Result<> Cleaner::free_spent_pages() {
  for (; !announcements_.empty() && announcements_.front().first <= horizon_; announcements_.pop_front()) {
    settled_for_all_ = announcements_.front().second;
  }
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    for (auto& spent = lanes_[lane].spent; !spent.empty() && spent.front().last_writer < settled_for_all_;
         spent.pop_front()) {
      TRY(database_.cache.log().await_buffer_room());
      TRY(record_horizon());
      TRY(primary_.lanes->free_first(lane, spent.front().page, spent.front().next));
      lanes_[lane].wiped_at = now();
      lanes_[lane].wiped_to = {};
      progressed_ = true;
    }
    TRY(wipe_settled(lanes_[lane]));
  }
  return {};
}

// A page is freed only once it is full and all its writers have settled. Until then it would keep old values.
Result<> Cleaner::wipe_settled(LaneState& lane) {
  if (lane.wiped_to == lane.end || now() - lane.wiped_at < kWipeInterval) return {};
  // What comes before the first status of the lane's first page has settled, or the page before would be
  // there.
  const PageNumber first = lane.spent.empty() ? lane.settling.at.page : lane.spent.front().page;
  const PagePin pin = TRY(database_.cache.pin(page_id(first)));
  lane.wiped_at = now();
  NodeImage image = load<NodeImage>(ReadLatch(pin).body());
  std::size_t end = kFirstRecordOffset;
  bool holds_values = false;
  for (ByteView record; !(record = record_at(image.data(), end)).empty(); end += record.size()) {
    if (type_of(record) == RecordType::kStatus &&
        Decoder(record).get<StatusRecord>().transaction >= settled_for_all_)
      break;
    if (!is_row_record(record) && type_of(record) != RecordType::kShortcut) continue;
    const std::span fields = std::span(image).subspan(end, record.size()).subspan(sizeof(RecordHead));
    holds_values = holds_values || std::ranges::any_of(fields, std::identity());
    std::ranges::fill(fields, '\0');
  }
  if (holds_values) {
    TRY(database_.cache.log().admit_clean_up());
    TRY(record_horizon());
    const WriteLatch page(pin);
    Change change(database_.cache);
    change.write(page, kFirstRecordOffset, view_of(image).substr(0, end).substr(kFirstRecordOffset));
    change.commit();
  }
  lane.wiped_to = {first, static_cast<std::uint16_t>(end)};
  return {};
}

}  // namespace tideline::txn
