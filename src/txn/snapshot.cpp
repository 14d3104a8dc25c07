// Taking and holding snapshots.
#include <algorithm>

#include "runtime/task.h"
#include "txn/meta.h"
#include "txn/state.h"

namespace tideline::txn {
namespace {

// The meta page may be ahead of the replayed prefix. The snapshot is then of that page's moment,
// which the second pin waits for.
Result<Snapshot::View> view_on_standby(PageCache& cache) {
  const Lsn applied = cache.applied();
  const auto [meta, position] = TRY(read_meta(cache));
  if (position > applied) TRY(cache.pin(kMetaPage));
  return Snapshot::View{.position = std::max(applied, position),
                        .decided = meta.first_undecided(),
                        .unstarted = make_transaction_id(meta.transaction_count, 0),
                        .catalog_version = meta.catalog_version,
                        .may_be_overtaken = true};
}

}  // namespace

Snapshot::View Primary::view(PageCache& cache) const {
  for (;; yield_task()) {
    const std::uint64_t catalog = catalog_state.load();
    const TransactionId first_undecided = decided.load();
    const Lsn position = cache.applied();
    // Both must be those of the position's moment.
    if (catalog % 2 != 0 || catalog_state.load() != catalog || decided.load() != first_undecided) continue;
    return {.position = position,
            .decided = first_undecided,
            .unstarted = lanes->unstarted(),
            .catalog_version = catalog / 2};
  }
}

Result<Snapshot::View> TransactionState::view_of_now() {
  looked = true;
  // Clean-up reads the log's position and then the sessions'. If it misses this store, the position
  // that is read below is no older than its horizon.
  if (held_positions.empty()) waiter.oldest_snapshot.store(database.cache.applied());
  // Logins, and the questions of clients that look for the primary, read no table and must not wait.
  const bool may_last =
      !waiter.table_locks.empty() || (open && isolation != Isolation::kReadCommitted && !first_view);
  if (may_last && database.primary.load() == nullptr) {
    if (const Result<> passed = database.snapshot_gate.pass(waiter); !passed) {
      publish_oldest_snapshot();
      return fail(passed.error());
    }
  }
  Primary* primary = database.primary.load();
  if (primary == nullptr) {
    auto view = view_on_standby(database.cache);
    if (!view) publish_oldest_snapshot();
    return view;
  }
  const Snapshot::View view = primary->view(database.cache);
  reader.recent = &primary->lanes->recent();
  reader.depend_on(primary->catalog_commit.load());
  return view;
}

void TransactionState::hold(Lsn position) { held_positions.push_back(position); }

void TransactionState::let_go(Lsn position) {
  held_positions.erase(std::ranges::find(held_positions, position));
  publish_oldest_snapshot();
}

void TransactionState::publish_oldest_snapshot() {
  waiter.oldest_snapshot.store(held_positions.empty() ? Lsn::max() : std::ranges::min(held_positions),
                               std::memory_order_release);
}

Snapshot::Snapshot(TransactionState& owner, const View& view) : owner_(&owner), view_(view) {
  view_.own_writes = owner.reader.own.writes;
  owner.hold(view.oldest());
}

Snapshot::Snapshot(Snapshot&& other) noexcept
    : owner_(std::exchange(other.owner_, nullptr)), view_(other.view_) {}

Snapshot& Snapshot::operator=(Snapshot&& other) noexcept {
  Snapshot taken(std::move(other));
  std::swap(owner_, taken.owner_);
  std::swap(view_, taken.view_);
  return *this;
}

Snapshot::~Snapshot() {
  if (owner_ != nullptr) owner_->let_go(view_.oldest());
}

Result<Snapshot> Transaction::snapshot() {
  TransactionState& state = *state_;
  const bool follows_commits = state.isolation == Isolation::kReadCommitted;
  if ((follows_commits && !state.reads) || !state.open) return latest_snapshot();
  Snapshot::View view = state.first_view && !follows_commits ? *state.first_view : TRY(state.view_of_now());
  if (!state.first_view) {
    state.first_view = view;
    state.hold(view.oldest());
  }
  view.records_reads = state.reads && !view.may_be_overtaken;
  return Snapshot(state, view);
}

Result<Snapshot> Transaction::latest_snapshot() { return Snapshot(*state_, TRY(state_->view_of_now())); }

Result<> Transaction::adopt(const Snapshot& exported) {
  TransactionState& state = *state_;
  if (state.first_view) return fail(ErrorCode::kInvalid, "the transaction already has a snapshot");
  (void)TRY(state.view_of_now());  // It prepares the reader.
  state.first_view = exported.view();
  state.hold(exported.view().oldest());
  state.publish_oldest_snapshot();
  // Waits out a look by clean-up that has passed this session, and might miss the exporter too.
  (void)state.database.waits.oldest_snapshot(Lsn::max());
  return {};
}

Snapshot Transaction::share(const Transaction& owner, const Snapshot& snapshot) {
  VersionReader& reader = state_->reader;
  reader.recent = owner.state_->reader.recent;
  const auto own = owner.state_->reader.own;  // The owner may be this one.
  reader.own.writes = snapshot.view().own_writes;
  if (&owner != this) state_->reads = owner.state_->reads;
  Snapshot::View view = snapshot.view();
  view.records_reads = state_->reads && !view.may_be_overtaken;
  Snapshot shared(*state_, view);
  reader.own = own;
  return shared;
}

void Transaction::depend_on(Lsn position) { state_->reader.depend_on(position); }

Result<std::uint64_t> Transaction::catalog_version() {
  state_->looked = true;  // Also under an old snapshot, whose statements check the newest rights so.
  const Primary* primary = state_->database.primary.load();
  if (primary == nullptr) return TRY(view_on_standby(state_->database.cache)).catalog_version;
  std::uint64_t catalog_state = 0;
  while ((catalog_state = primary->catalog_state.load()) % 2 != 0) yield_task();
  state_->reader.depend_on(primary->catalog_commit.load());
  return catalog_state / 2;
}

}  // namespace tideline::txn
