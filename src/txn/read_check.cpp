// Whether all that a SERIALIZABLE transaction has read is still true, and every commit's way through the
// line.
#include "runtime/clock.h"
#include "runtime/fault.h"
#include "runtime/futex.h"
#include "runtime/task.h"
#include "tree/scan.h"
#include "txn/state.h"

namespace tideline::txn {
namespace {

constexpr Lsn kAfterAllCommits{UINT64_MAX - 1};  // Before RecentCommits::kAborted.

// A commit in the line mostly takes microseconds, and wakes nobody.
template <class Done>
Result<> await_in_line(TransactionState& state, Done is_done) {
  constexpr Duration kSpinTime = 20us;
  constexpr Duration kLongestPause = 2ms;
  if (is_done()) return {};
  for (const Instant until = now() + kSpinTime; now() < until && !is_done();) spin_pause();
  if (!is_done()) yield_task();
  for (Duration pause = kSpinTime; !is_done(); pause = std::min(2 * pause, kLongestPause)) {
    TRY(state.database.waits.check_interrupt(state.waiter));
    TRY(fault_point("txn.line.waiting"));
    sleep_for(pause);
  }
  return {};
}

// Reads the ranges again, and looks closer only at versions that may be newer than their reads.
class ReadCheck {
 public:
  // With a ticket it judges by all commits that will come before its own, and otherwise by those so far.
  ReadCheck(TransactionState& state, const Snapshot::View& first, std::uint64_t ticket)
      : state_(state),
        ticket_(ticket),
        present_{.position = ticket != 0 ? kAfterAllCommits : state.database.cache.applied(),
                 .decided = first.decided,
                 .unstarted = TransactionId{UINT64_MAX}} {}

  Result<> run(std::span<const Read> reads) {
    for (const Read& read : reads) {
      if (TRY(read.is_one_key ? holds_for_key(read) : holds_for_range(read))) continue;
      return fail(ErrorCode::kConflict,
                  "could not serialize access, because another transaction has changed what this one read{}",
                  state_.judge != nullptr ? state_.judge->place_of(read.tree) : "");
    }
    return {};
  }

 private:
  Result<bool> holds_for_key(const Read& read) {
    if (++keys_ % kKeysPerInterruptCheck == 0) TRY(check_interrupt());
    if (!TRY(state_.copy_newest(present_, read.tree, read.from, 0, newest_))) return true;
    return holds_for(read, newest_.stored);
  }

  Result<bool> holds_for_range(const Read& read) {
    const KeyRange range = read.range();
    const auto leaves = std::make_unique<LeafScan>(Tree(state_.database.cache, read.tree), range.from,
                                                   range.until, Direction::kForward);
    for (bool is_first = true; TRY(leaves->advance()); is_first = false) {
      if (!is_first) TRY(check_interrupt());
      const TreeNode leaf = leaves->leaf();
      for (const std::uint16_t index : leaves->entries()) {
        if (!TRY(holds_for(read, leaf.value(index))) && !read.read_again.contains(leaf.key(index)))
          return false;
      }
    }
    return true;
  }

  // Both views leave the transaction's own versions out.
  Result<bool> holds_for(const Read& read, ByteView newest) {
    const TransactionId writer = header_of(newest).writer;
    if (writer < present_.decided) return true;
    if (ticket_ != 0 && writer != state_.reader.own.id) TRY(await_if_earlier(writer));
    now_ = newest;
    const Recalled is_there = TRY(state_.reader.recall(present_, now_));
    Snapshot::View past = present_;
    past.position = read.position;
    then_ = now_;
    if (TRY(state_.reader.recall(past, then_)) != is_there) return false;
    if (header_of(then_) == header_of(now_)) return true;
    if (read.is_strict) return false;
    if (is_there == Recalled::kAbsent || read.columns == kNoColumns) return true;
    TRY(state_.reader.fill(past, then_, row_then_));
    TRY(state_.reader.fill(present_, now_, row_now_));
    return row_then_.value == row_now_.value ||
           (read.columns != kAllColumns && state_.judge != nullptr &&
            state_.judge->are_alike(read.tree, read.columns, row_then_.value, row_now_.value));
  }

  // A writer with a later ticket, or none, will wait for this check instead.
  Result<> await_if_earlier(TransactionId writer) {
    const Lane& lane = state_.database.primary.load()->lanes->of(writer);
    return await_in_line(state_, [&] {
      if (lane.active.load() != writer) return true;
      const std::uint64_t theirs = lane.ticket.load();
      return theirs == 0 || theirs > ticket_;
    });
  }

  Result<> check_interrupt() {
    share_processor();
    return state_.database.waits.check_interrupt(state_.waiter);
  }

  static constexpr unsigned kKeysPerInterruptCheck = 256;

  TransactionState& state_;
  const std::uint64_t ticket_;
  const Snapshot::View present_;
  unsigned keys_ = 0;
  Row newest_;
  Bytes now_;
  Bytes then_;
  Row row_now_;
  Row row_then_;
};

Result<> check(TransactionState& state, std::span<const Read> reads, std::uint64_t ticket) {
  if (!state.first_view) return {};
  if (state.judge != nullptr) TRY(state.judge->check_definitions());
  return ReadCheck(state, *state.first_view, ticket).run(reads);
}

// Finds the transaction's writes in its lane.
Result<> await_those_who_read_its_writes(TransactionState& state, CommitLine::Places& earlier) {
  const auto is_no_obstacle = [](const auto& place) {
    return !place->reads || place->reads->empty() || place->has_left.load();
  };
  std::erase_if(earlier, is_no_obstacle);
  RecordBatch batch;
  for (VersionRef from = state.lane.status(), end = state.lane.next(); from != end && !earlier.empty();
       from = batch.following()) {
    TRY(batch.read(state.database.cache, from, end));
    while (const auto entry = batch.next()) {
      if (!is_row_record(entry->record)) continue;
      const RowRecord row = TRY(RowRecord::decode(entry->record));
      for (const auto& place : earlier) {
        if (place->covers(row.tree, row.key))
          TRY(await_in_line(state, [&] { return place->has_left.load(); }));
      }
    }
    std::erase_if(earlier, is_no_obstacle);
  }
  return {};
}

}  // namespace

Result<> TransactionState::pass_line() {
  if (!lane.has_records()) return check_reads_so_far();
  Lane& own = lane.lane();
  if (own.ticket.load(std::memory_order_relaxed) != 0) return {};
  const bool changes_catalog = static_cast<bool>(meta_page);
  if (reads || changes_catalog) {
    place = std::make_shared<CommitLine::Place>(reads ? std::optional(reads->unprotected()) : std::nullopt,
                                                changes_catalog);
  }
  CommitLine::Places earlier = database.primary.load()->commit_line.enter(own, place);
  // Every checker has read the catalog.
  for (const auto& other : earlier) {
    if ((changes_catalog && other->reads) || (reads && other->changes_catalog))
      TRY(await_in_line(*this, [&] { return other->has_left.load(); }));
  }
  if (place && place->reads) TRY(check(*this, *place->reads, own.ticket.load()));
  if (!earlier.empty()) TRY(await_those_who_read_its_writes(*this, earlier));
  return place ? fault_point("txn.line.passed") : Result<>();
}

void TransactionState::leave_line() {
  if (lane.started()) lane.lane().ticket.store(0, std::memory_order_release);
  if (place) database.primary.load()->commit_line.leave(*std::exchange(place, nullptr));
}

Result<> TransactionState::check_reads_so_far() {
  const bool has_moved = reads && isolation == Isolation::kReadCommitted;
  return has_moved ? check(*this, reads->unprotected(), 0) : Result<>();
}

Result<> Transaction::prepare_commit() {
  Result<> passed = state_->pass_line();
  if (!passed) rollback();
  return passed;
}

Result<> Transaction::check_reads() { return state_->check_reads_so_far(); }

Result<> Transaction::move_to_present() {
  TransactionState& state = *state_;
  if (!state.reads || state.isolation == Isolation::kReadCommitted) return {};
  TRY(state.primary());
  if (state.first_view) TRY(check(state, state.reads->unprotected(), 0));
  state.isolation = Isolation::kReadCommitted;
  return {};
}

void Transaction::judge_reads_by(ReadJudge& judge) { state_->judge = &judge; }

}  // namespace tideline::txn
