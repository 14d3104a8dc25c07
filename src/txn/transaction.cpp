// Beginning, ending and partly undoing a transaction, and what it does besides rows.
#include "txn/transaction.h"

#include <algorithm>
#include <deque>

#include "runtime/fault.h"
#include "runtime/task.h"
#include "txn/meta.h"
#include "txn/state.h"
#include "txn/undo.h"

namespace tideline::txn {
namespace {

Result<> retype(PageCache& cache, VersionRef record, RecordType type) {
  const PagePin pin = TRY(cache.pin(page_id(record.page)));
  const WriteLatch page(pin);
  Change change(cache);
  change.set(page, record.offset + offsetof(RecordHead, type), type);
  change.commit();
  return {};
}

// Undoes a transaction's writes since a savepoint, many at a time and in the order of their keys, so that
// a leaf is read once for them all, together with others.
class PartialUndo {
 public:
  PartialUndo(TransactionState& state, Primary& primary, std::uint64_t keep)
      : state_(state), primary_(primary), remover_(*primary.space), keep_(keep) {}

  Result<> run(VersionRef from) {
    for (const VersionRef end = state_.lane.next(); from != end;) {
      TRY(fault_point("txn.savepoint.undo"));
      TRY(state_.database.waits.check_running());
      RecordBatch& batch = batches_.emplace_back();
      TRY(batch.read(state_.database.cache, from, end));
      while (const auto entry = batch.next()) TRY(add(*entry));
      from = batch.following();
      if (from == end || batches_.size() == kPagesAtOnce) TRY(undo_gathered());
    }
    return remover_.finish();
  }

 private:
  static constexpr std::size_t kPagesAtOnce = 128;
  static constexpr std::size_t kRowsAtOnce = 256;  // So few are undone in spite of a cancel or a full disk.

  struct Write {
    RowRecord row;
    VersionRef at;
  };

  Result<> add(const RecordBatch::Entry& entry) {
    const RecordType type = type_of(entry.record);
    if (is_row_record(entry.record)) {
      writes_.push_back({TRY(RowRecord::decode(entry.record)), entry.at});
    } else if (type == RecordType::kFreeIfAborted) {
      TRY(retype(state_.database.cache, entry.at, RecordType::kFreeAlways));
    } else if (type == RecordType::kFreeIfCommitted) {
      TRY(retype(state_.database.cache, entry.at, RecordType::kFreeNothing));
    }
    return {};
  }

  Result<> undo_gathered() {
    const auto place = [](const Write& write) { return std::pair(write.row.tree, write.row.key); };
    if (batches_.size() == kPagesAtOnce) step_aside();
    if (!std::ranges::is_sorted(writes_, {}, place)) std::ranges::stable_sort(writes_, {}, place);
    for (std::span<const Write> rest = writes_; !rest.empty();) {
      if (std::exchange(has_begun_, true)) {
        TRY(state_.database.waits.check_interrupt(state_.waiter));
        TRY(state_.database.cache.log().admit_clean_up());
      }
      const std::span<const Write> some = rest.first(std::min(rest.size(), kRowsAtOnce));
      rest = rest.subspan(some.size());
      if (some.size() == kRowsAtOnce && Transaction::prefetching_pays()) read_leaves_ahead(some);
      for (const auto& [row, at] : some) {
        if (state_.reads) state_.note_given_up(row.tree, row.key);
        const auto left = TRY(remover_.undo(row.tree, row.key, state_.lane.id(), keep_, &row, at));
        if (!left || left->writer != state_.lane.id()) primary_.waypoints.forget(row.tree, row.key);
      }
    }
    writes_.clear();
    batches_.clear();
    return {};
  }

  void read_leaves_ahead(std::span<const Write> writes) {
    std::vector<PageId> leaves;
    for (const Write& write : writes) {
      const PageNumber leaf = Tree(state_.database.cache, write.row.tree).guess_leaf(write.row.key);
      if (leaf != 0 && (leaves.empty() || leaves.back() != page_id(leaf))) leaves.push_back(page_id(leaf));
    }
    state_.database.cache.prefetch(leaves);
  }

  TransactionState& state_;
  Primary& primary_;
  RowRemover remover_;
  std::uint64_t keep_;
  std::deque<RecordBatch> batches_;  // Which `writes_` point into.
  std::vector<Write> writes_;
  bool has_begun_ = false;
};

}  // namespace

Result<Primary*> TransactionState::primary() {
  looked = true;
  if (Primary* found = database.primary.load()) return found;
  return fail(ErrorCode::kReadOnly, "cannot write on a standby; connect to the primary");
}

Result<> TransactionState::prepare_write(TreeId tree, bool frees_space) {
  CHECK(open);
  Primary& writable = *TRY(primary());
  if (Result<> admitted =
          database.admit(frees_space || (has_dropped && (tree == TreeId{} || is_catalog_tree(tree))));
      !admitted) {
    const Log& log = database.cache.log();
    if (!is_vital || admitted.error().code != ErrorCode::kDiskFull ||
        log.end() >= log.disk_room().for_deletions)
      return admitted;
    TRY(log.await_buffer_room());
  }
  if (is_catalog_tree(tree) && !meta_page) meta_page = TRY(database.cache.pin(kMetaPage));
  if (++writes_since_turn == Turnstile::kMostWritesInTurn || !lane.started()) wait_for_turn(writable);
  if (lane.started()) return {};
  TRY(lane.start(*writable.lanes, database.cache, waiter));
  reader.own.id = lane.id();
  waiter.transaction.store(lane.id(), std::memory_order_relaxed);
  return {};
}

void TransactionState::wait_for_turn(Primary& writable) {
  if (!lane.started()) {
    const std::uint64_t pages = std::exchange(draft.record_bytes, 0) / kPageBodyBytes;
    const auto is_interrupted = [this] { return !database.waits.check_interrupt(waiter); };
    Duration for_rows = ChoreQueue::kFirstPatience;  // It never grows, since payments leave such chores too.
    writable.backlog.rows.wait_for_turn(std::exchange(draft.chores, 0), for_rows, is_interrupted);
    writable.backlog.pages.wait_for_turn(pages, backlog_patience, is_interrupted);
  }
  writable.turnstile.wait_for_turn(std::exchange(writes_since_turn, 0));
}

Result<> TransactionState::append(const SpaceRecord& space_record, Space::Claim* claim) {
  TRY(lane.make_room(sizeof space_record));
  const bool starts_tree = claim != nullptr && space_record.page == 0;
  const WriteLatch root = starts_tree ? WriteLatch(claim->page()) : WriteLatch();
  const WriteLatch versions(lane.last_page());
  Change change(database.cache);
  if (starts_tree) Tree::format(change, root, space_record.tree);
  lane.append(change, versions, bytes_of(space_record));
  const WriteLatch map = claim != nullptr ? WriteLatch(claim->map()) : WriteLatch();
  if (claim != nullptr) claim->record(change, map);
  change.commit();
  ++reader.own.writes;
  return {};
}

Savepoint TransactionState::savepoint() const {
  return {reader.own.writes,
          lane.has_records() ? lane.next() : VersionRef(),
          waiter.table_locks.size(),
          waiter.transaction_advisory.size(),
          summary.mark(),
          shared_rows.size(),
          notes.size()};
}

Result<> TransactionState::undo_since(const Savepoint& since) {
  notes.truncate(since.note_bytes);
  if (reader.own.writes == since.writes) return {};
  spoil_since(since);
  TRY(PartialUndo(*this, *TRY(primary()), since.writes)
          .run(since.next_version.page != 0 ? since.next_version : lane.status()));
  if (spoiled_since >= since.writes) spoiled_since = kUnspoiled;
  summary.truncate(since.summary);
  ++lane.lane().releases;
  database.waits.rows_released(lane.lane());
  return {};
}

Lsn TransactionState::log_commit() {
  if (notes.in_use()) notes.flush();
  commit_payload.clear();
  CommitPayload{{}, static_cast<std::uint64_t>(lane.id()), summary.finish(), author}.encode(commit_payload);
  const WriteLatch status(lane.status_page());
  Change change(database.cache);
  change.stamp_position(status, lane.status().offset + offsetof(StatusRecord, commit));
  const WriteLatch for_receipt = receipt_page ? WriteLatch(receipt_page) : WriteLatch();
  if (receipt_page) Receipts::store(change, for_receipt, receipt);
  const WriteLatch for_fate = fates_page ? WriteLatch(fates_page) : WriteLatch();
  if (fates_page) Fates::store_commit(change, for_fate, number_of(lane.id()));
  const auto log_with_time = [&] {
    std::atomic<int>& stamping = database.counters_of(lane.id()).stamping;
    ++stamping;
    const Lsn position = change.commit_transaction(commit_payload);
    --stamping;
    return position;
  };
  if (!meta_page) return log_with_time();

  Primary& writable = *database.primary.load();
  const WriteLatch meta(meta_page);
  const std::uint64_t version = load<Meta>(meta.body()).catalog_version + 1;
  change.set(meta, offsetof(Meta, catalog_version), version);
  writable.catalog_state.store(2 * version - 1);
  const Lsn position = log_with_time();
  writable.catalog_commit.store(position);
  writable.catalog_state.store(2 * version);
  return position;
}

void TransactionState::end(Lsn commit_or_aborted) {
  if (notes.in_use()) notes.end(commit_or_aborted != RecentCommits::kAborted);
  noted_tree = {};
  leave_line();
  reads.reset();
  if (!shared_rows.empty()) database.primary.load()->shared_rows.release(shared_rows, 0);
  if (lane.started()) {
    Lane& given_up = lane.lane();
    auto& counters = database.counters_of(lane.id());
    lane.finish(commit_or_aborted);
    database.waits.rows_released(given_up);
    waiter.transaction.store({}, std::memory_order_relaxed);
    ++(commit_or_aborted == RecentCommits::kAborted ? counters.rollbacks : counters.commits);
  }
  database.waits.release_tables(waiter, 0);
  database.waits.release_advisory(waiter, 0);
  if (first_view) let_go(first_view->oldest());
  first_view.reset();
  reader.own = {};
  writes_for_id = 0;
  meta_page = {};
  receipt_page = {};
  fates_page = {};
  summary.truncate({});
  spoiled_since = kUnspoiled;
  has_dropped = is_vital = false;
  open = false;
}

Transaction::Transaction(Database& database, std::uint64_t session)
    : state_(std::make_unique<TransactionState>(database.parts())),
      check_interrupt_(std::make_shared<const std::function<Result<>()>>(
          [&state = *state_] { return state.database.waits.check_interrupt(state.waiter); })) {
  state_->waiter.session = session;
  state_->database.waits.add(state_->waiter);
}

Transaction::~Transaction() {
  rollback();
  state_->database.waits.remove(state_->waiter);
}

void Transaction::begin(Isolation isolation) {
  CHECK(!state_->open);
  state_->open = true;
  set_isolation(isolation);
}

void Transaction::set_isolation(Isolation isolation) {
  const bool is_serializable = isolation == Isolation::kSerializable;
  state_->isolation = is_serializable ? Isolation::kRepeatableRead : isolation;
  if (is_serializable != static_cast<bool>(state_->reads))
    state_->reads = is_serializable ? std::make_shared<ReadSet>(state_->database.read_sets_budget) : nullptr;
}

bool Transaction::open() const { return state_->open; }
Lsn Transaction::dependency() const { return state_->reader.dependency; }
bool Transaction::take_look() { return std::exchange(state_->looked, false); }
bool Transaction::has_written() const { return state_->lane.has_records(); }
bool Transaction::has_written_data() const {
  return has_written() && state_->reader.own.writes > state_->writes_for_id;
}
bool Transaction::wrote(const RowHeader& version) const {
  return state_->lane.started() && version.writer == state_->lane.id();
}
bool Transaction::changed_catalog() const { return static_cast<bool>(state_->meta_page); }

Result<Lsn> Transaction::commit() {
  TransactionState& state = *state_;
  if (state.spoiled_since != TransactionState::kUnspoiled) {
    rollback();
    return fail(ErrorCode::kConflict,
                "the transaction was rolled back, because one of its writes failed halfway");
  }
  TRY(prepare_commit());
  // To the holder of an advisory lock, a commit says that the lock has lasted.
  if (!state.waiter.transaction_advisory.empty() || !state.waiter.session_advisory.empty())
    state.looked = true;
  const Lsn position = state.lane.has_records() ? state.log_commit() : Lsn();
  if (changed_catalog())
    state.database.primary.load()->sequences.end_changes(state.database, *this, position);
  state.end(position);
  state.reader.depend_on(position);
  return dependency();
}

Result<> Transaction::commit_with_receipt(PageNumber page, ByteView receipt) {
  state_->receipt_page = TRY(state_->database.cache.pin_written(page_id(page)));
  state_->receipt = receipt;
  return {};
}

void Transaction::rollback() {
  if (changed_catalog())
    state_->database.primary.load()->sequences.end_changes(state_->database, *this, Lsn());
  state_->end(RecentCommits::kAborted);
}

Savepoint Transaction::savepoint() const { return state_->savepoint(); }

Result<> Transaction::rollback_to(const Savepoint& savepoint) {
  TRY(state_->undo_since(savepoint));
  if (state_->shared_rows.size() > savepoint.shared_rows) {
    if (state_->reads) state_->reads->note_key_locks_released();
    TRY(state_->primary())->shared_rows.release(state_->shared_rows, savepoint.shared_rows);
    ++state_->lane.lane().releases;
    state_->database.waits.rows_released(state_->lane.lane());
  }
  state_->database.waits.release_tables(state_->waiter, savepoint.table_locks);
  state_->database.waits.release_advisory(state_->waiter, savepoint.advisory_locks);
  return {};
}

void Transaction::leave_out_of_summaries(TreeId tree) { state_->summary.leave_out(tree); }
void Transaction::set_author(Bytes author) { state_->author = std::move(author); }

void Transaction::mark_as_unlisted() { state_->summary.mark_as_unlisted(); }
void Transaction::mark_as_vital() { state_->is_vital = true; }

Result<TreeId> Transaction::create_tree(ByteView label) {
  TransactionState& state = *state_;
  TRY(state.prepare_write({}, false));
  std::uint32_t serial = 0;
  TRY(update_meta(state.database.cache, [&](Meta& meta) {
    if (meta.next_tree_serial != UINT32_MAX) serial = meta.next_tree_serial++;
  }));
  if (serial == 0)
    return fail(ErrorCode::kTooLarge, "this shard has created its limit of {} tables and indexes",
                UINT32_MAX);
  Space::Claim root = TRY(TRY(state.primary())->space->reserve(serial));
  const TreeId tree = make_tree_id(serial, root.number());
  TRY(state.append(SpaceRecord::of(RecordType::kFreeIfAborted, tree, 0), &root));
  state.summary.add(tree, Operation::kCreateTree, label);
  return tree;
}

Result<> Transaction::drop_tree(TreeId tree, std::string_view name) {
  CHECK(!is_catalog_tree(tree));
  TRY(state_->prepare_write(tree, true));
  state_->has_dropped = true;
  TRY(state_->append(SpaceRecord::of(RecordType::kFreeIfCommitted, tree, 0)));
  state_->summary.add(tree, Operation::kDropTree, name);
  return {};
}

Result<> Transaction::lock_table(std::uint64_t table, LockMode mode, Duration patience) {
  if (mode != LockMode::kRead) state_->looked = true;
  return state_->database.waits.lock_table(state_->waiter, {table, mode}, patience);
}

Result<bool> Transaction::lock_table_or_give_way(std::uint64_t table, LockMode mode, Duration patience) {
  state_->waiter.gives_way = true;
  const Result<> locked = lock_table(table, mode, patience);
  state_->waiter.gives_way = false;
  if (!locked && locked.error().code != ErrorCode::kDeadlock) return fail(locked.error());
  return locked.has_value();
}

Result<bool> Transaction::try_lock_table(std::uint64_t table, LockMode mode, Duration patience) {
  if (patience == Duration()) patience = state_->database.waits.first_patience();
  Duration& timeout = state_->waiter.limits.lock_timeout;
  const Duration usual = timeout;
  const bool shortened = usual == Duration() || usual > patience;
  if (shortened) timeout = patience;
  Result<bool> locked = lock_table_or_give_way(table, mode, patience);
  timeout = usual;
  if (!locked && locked.error().code == ErrorCode::kLockTimeout && shortened) return false;
  return locked;
}

Result<bool> Transaction::lock_advisory(const AdvisoryLock& lock, bool waits) {
  return state_->database.waits.lock_advisory(state_->waiter, lock, waits);
}

bool Transaction::unlock_advisory(const AdvisoryLock& lock) {
  return state_->database.waits.unlock_advisory(state_->waiter, lock);
}

void Transaction::unlock_all_advisory() { state_->database.waits.unlock_all_advisory(state_->waiter); }

bool Transaction::holds_session_locks() const { return !state_->waiter.session_advisory.empty(); }

std::vector<ListedTableLock> Transaction::all_table_locks() const {
  return state_->database.waits.table_locks();
}

std::vector<ListedAdvisoryLock> Transaction::all_advisory_locks() const {
  state_->looked = true;
  return state_->database.waits.advisory_locks();
}

Result<std::optional<std::int64_t>> Transaction::next_value(TreeId sequence, const SequenceRules& rules,
                                                            const RangePayload& payload, LeapGuard* guard) {
  Primary& primary = *TRY(state_->primary());
  TRY(state_->database.admit(false));
  return primary.sequences.next(state_->database, sequence, rules, payload, guard, state_->reader.dependency);
}

Result<> Transaction::set_sequence(TreeId sequence, SequenceState state, const RangePayload& payload,
                                   LeapGuard* guard) {
  Primary& primary = *TRY(state_->primary());
  TRY(state_->database.admit(false));
  return primary.sequences.set(state_->database, sequence, state, payload, guard, state_->reader.dependency);
}

Result<std::optional<SequenceState>> Transaction::read_sequence(TreeId sequence) {
  state_->looked = true;
  PageCache& cache = state_->database.cache;
  Primary* primary = state_->database.primary.load();
  if (primary != nullptr) return primary->sequences.read(cache, sequence, state_->reader.dependency);
  auto state = Sequences::read_logged(cache, sequence, state_->reader.dependency);
  // The caller's catalog has the sequence, so clean-up has overtaken its snapshot (X6).
  if (!state && state.error().code == ErrorCode::kNotFound) return snapshot_too_old();
  return state;
}

void Transaction::set_limits(const WaitLimits& limits) {
  state_->waiter.limits = limits;
  state_->waiter.cancelled.store(false, std::memory_order_relaxed);
  auto& heeded = Reading::of_this_task().check_interrupt;
  if (heeded.owner_before(check_interrupt_) || check_interrupt_.owner_before(heeded))
    heeded = check_interrupt_;
}

void Transaction::set_lock_timeout(Duration timeout) { state_->waiter.limits.lock_timeout = timeout; }

void Transaction::on_delay(std::function<void()> action) { state_->waiter.on_delay = std::move(action); }

void Transaction::cancel() { state_->database.waits.cancel(state_->waiter); }
Result<> Transaction::check_interrupt() const {
  share_processor();
  return state_->database.waits.check_interrupt(state_->waiter);
}

}  // namespace tideline::txn
