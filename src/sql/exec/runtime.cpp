#include "sql/exec/runtime.h"

#include <algorithm>

#include "base/logging.h"
#include "sql/catalog/audit_trail.h"
#include "sql/catalog/given_numbers.h"
#include "sql/catalog/leaps.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/view.h"
#include "sql/exec/archive_wait.h"
#include "sql/exec/execution.h"
#include "sql/exec/serial_reads.h"
#include "sql/exec/statement_runner.h"
#include "sql/exec/subquery.h"
#include "sql/moment.h"
#include "sql/moving.h"
#include "sql/own_count.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool inherits_same_defaults(const Table& table, const Catalog& one, const Catalog& other) {
  return std::ranges::all_of(table.columns, [&](const Column& column) {
    return column.domain == 0 || column.default_value ||
           one.types.at(column.domain)->default_value.text ==
               other.types.at(column.domain)->default_value.text;
  });
}

}  // namespace

SqlError changed_definition(const Object& object) {
  return SqlError(sqlstate::kSerializationFailure,
                  "could not serialize access due to a concurrent change to the definition of \"{}\"",
                  object.name)
      .with_origin(SqlError::Origin::kRefusalOfSession);
}

SqlError terminated() {
  return {sqlstate::kAdminShutdown, "terminating connection due to administrator command"};
}

Runtime::Runtime(Services& shared, Client& its_client, std::uint32_t session, std::string database,
                 std::stop_token killed)
    : services(shared),
      client(its_client),
      database_name(std::move(database)),
      transaction(shared.database, session),
      settings(*this, &account),
      session_(session),
      killed_(std::move(killed)) {
  memory = &account;
  settings.choose_role = [this](std::string_view name) { return choose_role(name); };
  transaction.on_delay([this] { client.send_overdue(statement_started); });
}

void Runtime::require_nestable() const {
  // It could miss the writes that its caller has put off, and disturb that one's helpers.
  if (runner == nullptr || (frame_->execution != nullptr && !frame_->execution->runs_statements))
    throw SqlError(sqlstate::kInternalError, "a statement that was not planned to run others has tried to");
}

void Runtime::require_not_for_index() const {
  if (!frame_->is_for_index) return;
  throw unsupported("in an index, a function that reads a table or uses anything that is not immutable");
}

void Runtime::enter(StatementFrame& inner) {
  show_catalog_edits();
  const StatementFrame& caller = *frame_;
  const char* const here = static_cast<const char*>(__builtin_frame_address(0));
  inner.depth_ = caller.depth_ + 1;
  inner.stack_start = caller.execution != nullptr ? caller.execution->stack_start() : caller.stack_start;
  if (inner.stack_start == nullptr) inner.stack_start = here;
  if (inner.depth_ > InFrame::kMaxDepth || inner.stack_start - here > kMostStackBytes)
    throw SqlError(sqlstate::kStatementTooComplex, "statements run one another too many levels deep");
  if (!inner.view_.catalog) {  // They are mostly those of its own snapshot too.
    inner.view_ = caller.view_;
    inner.newer_rights_ = caller.newer_rights_;
    inner.label_catalogs_ = caller.label_catalogs_;
    inner.newer_labels_.store(caller.newer_labels_, std::memory_order_relaxed);
  }
  inner.callers_snapshot =
      caller.execution != nullptr ? &caller.execution->snapshot : caller.callers_snapshot;
  inner.bars_writes = caller.bars_writes;
  inner.is_for_index = caller.is_for_index;
  frame_ = &inner;
}

bool Runtime::is_current(const CatalogView& view, std::uint64_t version) const {
  return view.catalog && view.catalog->version == version && !view.only_for &&
         view.edits == (transaction.changed_catalog() ? catalog_edits_ : 0);
}

bool Runtime::has_newest_catalog() { return is_current(frame_->view_, must(transaction.catalog_version())); }

CatalogView Runtime::load_own_catalog(const txn::Snapshot& snapshot, const Catalog* previous) {
  CatalogPtr loaded = load_catalog(transaction, snapshot, previous);
  // However large the catalog is, some sessions must be able to change it.
  const std::size_t bytes =
      std::min<std::size_t>(unshared_bytes(*loaded), services.workspace.budget.limit() / 16);
  return {.catalog = std::move(loaded),
          .edits = catalog_edits_,
          .memory = std::make_shared<MemoryCharge>(&account, bytes)};
}

CatalogView Runtime::view_for_earlier(const txn::Snapshot& snapshot) {
  const auto of_snapshot =
      std::make_shared<CatalogView>(load_own_catalog(snapshot, frame_->view_.catalog.get()));
  const CatalogPtr& seen = of_snapshot->catalog;
  const txn::Snapshot present = must(transaction.snapshot());
  CatalogView view = load_own_catalog(present, seen.get());
  std::set<TreeId> own_loads;
  for (const auto& [tree, writes] : mode.loaded_trees) {
    if (writes > snapshot.view().own_writes) own_loads.insert(tree);
  }
  view.newer_trees =
      std::make_shared<NewerTrees>(find_newer_trees(transaction, present, *seen, *view.catalog, own_loads));
  view.of_snapshot = of_snapshot;
  return view;
}

const Catalog& Runtime::listed_catalog(const CatalogPtr& planned) const {
  const CatalogView& view = frame_->view_;
  return view.of_snapshot && view.catalog == planned ? *view.of_snapshot->catalog : *planned;
}

void Runtime::refresh(CatalogView& view, const txn::Snapshot& snapshot) {
  if (transaction.changed_catalog()) {
    view = load_own_catalog(snapshot, view.catalog.get());
  } else {
    view = {with_own_count(services.catalogs.get(transaction, snapshot)), 0};
    earlier_view_ = {};
  }
}

void Runtime::take_newest_catalog() {
  const std::string& moment = settings.effects().as_of;
  const bool has_begun = mode.has_queried || transaction.has_written();
  const bool is_past = !moment.empty() && (moment == mode.as_of || !has_begun);
  if (!is_past && has_newest_catalog()) return;
  if (is_past || mode.has_queried) {
    (void)take_snapshot();
    return;
  }
  (void)latest_catalog();
  frame_->view_ = latest_view_;
  frame_->newer_rights_.reset();
  frame_->kept_types_.reset();
  frame_->newer_labels_ = nullptr;
  frame_->label_catalogs_.clear();
}

void Runtime::take_own_definitions() {
  if (!transaction.changed_catalog() || frame_->view_.edits == catalog_edits_ ||
      frame_->callers_snapshot == nullptr || frame_->bars_writes || frame_->is_for_index)
    return;
  const AsOf as_caller(*this, transaction.share(transaction, *frame_->callers_snapshot));
  (void)take_snapshot();
}

// A stable function has its caller's snapshot, which may be older than the transaction's own DDL.
void Runtime::follow(const txn::Snapshot& snapshot) {
  const std::uint64_t writes = snapshot.view().own_writes;
  if (!frame_->fixed_snapshot_) {
    writes_with_all_edits_ = std::min(writes_with_all_edits_, writes);
  } else if (transaction.changed_catalog() && writes < writes_with_all_edits_) [[unlikely]] {
    const std::pair moment(snapshot.catalog_version(), writes);
    if (earlier_view_.only_for != moment || earlier_view_.edits != catalog_edits_) {
      earlier_view_ = view_for_earlier(snapshot);
      earlier_view_.only_for = moment;
    }
    frame_->view_ = earlier_view_;
    return;
  }
  if (!is_current(frame_->view_, snapshot.catalog_version())) [[unlikely]]
    refresh(frame_->view_, snapshot);
}

void Runtime::go_back() {
  const std::string& moment = settings.effects().as_of;
  if (mode.has_queried || transaction.has_written()) {
    throw SqlError(sqlstate::kActiveTransaction,
                   "tideline.as_of has changed since the first query of this transaction")
        .with_hint("A transaction sees one moment. End it, and then set another.");
  }
  if (const Result<> went = transaction.go_back_to(parse_moment(moment)); !went)
    must(Result<>(fail(went.error().context(fmt::format("cannot read as of \"{}\"", moment)))));
  mode.isolation = IsolationLevel::kRepeatableRead;
  mode.as_of = moment;
}

txn::Snapshot Runtime::take_snapshot() {
  if (mode.has_outwaited_snapshot) [[unlikely]] {
    throw SqlError(sqlstate::kActiveTransaction,
                   "this transaction's snapshot does not show what it waited for")
        .with_hint("Wait in a transaction of its own.");
  }
  if (settings.effects().as_of != mode.as_of) [[unlikely]]
    go_back();
  txn::Snapshot snapshot = frame_->fixed_snapshot_ ? transaction.share(transaction, frame_->fixed_snapshot_)
                                                   : must(transaction.snapshot());
  mode.has_queried = true;
  show_catalog_edits();
  follow(snapshot);
  frame_->kept_types_.reset();
  if (!frame_->label_catalogs_.empty()) [[unlikely]] {
    frame_->newer_labels_ = nullptr;
    frame_->label_catalogs_.clear();
  }
  if (mode.repeatable() && latest_catalog()->version > snapshot.catalog_version()) [[unlikely]] {
    if (frame_->newer_rights_ != latest_view_.catalog) frame_->newer_rights_ = latest_view_.catalog;
    take_labels_of(frame_->newer_rights_);
  } else if (frame_->newer_rights_) {
    frame_->newer_rights_.reset();
  }
  return snapshot;
}

void Runtime::let_go_of_catalogs() {
  CatalogView& view = outermost_.view_;
  if (!view.catalog) return;
  const bool is_plain = view.edits == 0 && !outermost_.newer_rights_ && outermost_.label_catalogs_.empty();
  if (is_plain && !kept_while_idle_.is(view.catalog) && services.catalogs.may_keep_idle(view.catalog))
    kept_while_idle_ = WeakCatalog(view.catalog);
  if (!is_plain || !kept_while_idle_.is(view.catalog)) {
    view = {};
    has_let_go_ = true;
    outermost_.newer_rights_.reset();
    outermost_.newer_labels_ = nullptr;
    outermost_.label_catalogs_.clear();
  }
  if (latest_view_.catalog != view.catalog) latest_view_ = {};
  earlier_view_ = {};
  outermost_.kept_types_.reset();
  events.forget_other_catalog();
}

void Runtime::regain_catalog() {
  if (std::exchange(has_let_go_, false)) outermost_.view_ = {with_own_count(services.catalogs.newest())};
}

const CatalogPtr& Runtime::latest_catalog() {
  if (!is_current(latest_view_, must(transaction.catalog_version()))) {
    refresh(latest_view_, must(transaction.latest_snapshot()));
  }
  if (!frame_->view_.catalog) frame_->view_ = latest_view_;
  return latest_view_.catalog;
}

void Runtime::require_unchanged(const Catalog& seen, const Object& table) {
  const Catalog& latest = *latest_catalog();
  if (&latest == &seen) return;
  const auto now = latest.table_records.find(table.oid);
  const auto then = seen.table_records.find(table.oid);
  if (now == latest.table_records.end() || then == seen.table_records.end() || now->second != then->second ||
      !inherits_same_defaults(*seen.tables.at(table.oid), seen, latest)) {
    throw changed_definition(table);
  }
  const Table& partition = *seen.tables.at(table.oid);
  const Table* parent = seen.find_table(partition.partition_of);
  if (parent == nullptr) return;
  require_unchanged(seen, *parent);
  if (partition.bound.is_default() &&
      !partition_map(seen, parent->oid).has_spans_of(partition_map(latest, parent->oid)))
    throw changed_definition(table);
}

void Runtime::require_not_replaced(const Catalog& seen, const Object& relation) {
  const Catalog& latest = *latest_catalog();
  if (&latest == &seen) return;
  const auto is_it = [&](const RelationName* found) {
    return found != nullptr && found->oid == relation.oid;
  };
  const auto is_another = [&](const RelationName* found) { return found != nullptr && !is_it(found); };
  const bool is_gone = !latest.tables.contains(relation.oid) && !latest.sequences.contains(relation.oid);
  if (is_gone || schema_name(latest, relation.schema) != schema_name(seen, relation.schema) ||
      is_another(latest.find_name(relation.schema, relation.name)) ||
      (is_it(resolve(seen, "", relation.name)) && is_another(resolve(latest, "", relation.name)))) {
    throw changed_definition(relation);
  }
}

bool Runtime::has_newer_index(const Table& table) const {
  const NewerTrees* newer = frame_->view_.newer_trees.get();
  return newer != nullptr &&
         newer->tables_with_indexes.contains(lineage_of(*shared_catalog(), table).back()->oid);
}

void Runtime::require_rows_of_snapshot(const Table& table) const {
  if (const auto& newer = frame_->view_.newer_trees; newer && newer->tables.contains(table.oid)) {
    if (newer->tables.at(table.oid) == LoadedBy::kPerhapsAnother) throw changed_definition(table);
    throw unsupported(
        fmt::format("reading \"{}\" in a stable function whose statement began before its rewrite",
                    table.name))
        .with_hint("Make the function VOLATILE.");
  }
  const auto is_newer = [&](const Table* each) {
    return std::ranges::count(mode.newer_tables, each->tree) > 0;
  };
  if (mode.newer_tables.empty() || std::ranges::none_of(tree_of(*shared_catalog(), table), is_newer)) return;
  throw SqlError(sqlstate::kSerializationFailure, "could not serialize access due to concurrent update")
      .with_detail(fmt::format(
          "This transaction has rewritten \"{}\" with rows that are newer than its snapshot.", table.name))
      .with_hint("Lock the table before the transaction's first query.");
}

bool Runtime::is_using(Oid table, txn::LockMode least) const {
  return (has_cursor_on && has_cursor_on(table, least)) ||
         (runner != nullptr && runner->is_using(table, least));
}

bool Runtime::is_in_use(const Table& table) {
  const auto is_used = [&](const Table* each) { return is_using(each->oid, txn::LockMode::kRead); };
  return table.partition_of == 0 ? is_used(&table)
                                 : std::ranges::any_of(lineage_of(*latest_catalog(), table), is_used);
}

void Runtime::require_unused(const Table& table, std::string_view action) {
  if (is_in_use(table)) {
    throw SqlError("55006", "cannot {} \"{}\" because it is being used by active queries in this session",
                   action, table.name);
  }
  events.require_none_pending(table, action);
}

// Not inlined, since a task may change its thread between two calls.
[[gnu::noinline]] std::size_t thread_number() {
  static std::atomic<std::size_t> threads = 0;
  thread_local const std::size_t number = threads++;
  return number;
}

void Runtime::require_writable(std::string_view action) const {
  if (services.read_only) [[unlikely]]
    throw SqlError(sqlstate::kReadOnlyTransaction, "cannot execute {} in a read-only copy", action);
  if (!is_read_only()) [[likely]]
    return;
  throw SqlError(sqlstate::kReadOnlyTransaction, "cannot execute {} in a read-only transaction", action)
      .with_hint(reads_past()       ? "RESET tideline.as_of, and begin a new transaction to write."
                 : services.leads() ? ""
                                    : "This node is a standby. Connect to the primary to write.");
}

void Runtime::move_to_present() {
  if (!mode.serializable() || mode.has_moved || is_read_only()) return;
  must(transaction.move_to_present());
  mode.has_moved = true;
  serial_reads->note_committed_catalog();
}

void Runtime::apply_isolation() {
  // A savepoint's end may make it writable again.
  const bool never_writes = mode.read_only && !mode.in_savepoint;
  if (!mode.serializable() || never_writes) {
    return transaction.set_isolation(mode.repeatable() ? txn::Isolation::kRepeatableRead
                                                       : txn::Isolation::kReadCommitted);
  }
  if (!serial_reads) transaction.judge_reads_by(*(serial_reads = std::make_shared<SerialReads>(*this)));
  transaction.set_isolation(txn::Isolation::kSerializable);
}

void Runtime::check_conversion() const {
  if (killed_.stop_requested()) throw terminated();
  must(transaction.check_interrupt());
}

void Runtime::check_interrupts() {
  check_conversion();
  if (current_task() == task_) client.send_overdue(statement_started);  // Helpers come here too.
}

void Runtime::grow_plan(std::ptrdiff_t bytes) {
  constexpr std::ptrdiff_t kStepBytes = 16 * kKiB;
  if (std::abs(frame_->plan_growth_ += bytes) < kStepBytes) return;
  const std::ptrdiff_t total =
      static_cast<std::ptrdiff_t>(frame_->plan_memory_.bytes()) + std::exchange(frame_->plan_growth_, 0);
  frame_->plan_memory_.resize(std::max<std::ptrdiff_t>(total, 0));
  check_interrupts();
}

MemoryCharge Runtime::take_plan_memory() {
  frame_->plan_memory_.force(frame_->plan_memory_.bytes() +
                             std::max<std::ptrdiff_t>(std::exchange(frame_->plan_growth_, 0), 0));
  return std::move(frame_->plan_memory_);
}

void Runtime::sleep(Duration duration) {
  const Instant end = now() + std::min<Duration>(duration, std::chrono::years(100));
  for (Instant at = now(); at < end; at = now()) {
    check_interrupts();
    sleep_for(std::min<Duration>(end - at, 10ms), killed_);
  }
}

Value Runtime::subquery(const Expr& expr, EvalContext& context) {
  return frame_->execution->subqueries[expr.index]->evaluate(expr, context);
}

void Runtime::send_notice(std::string_view severity, SqlState state, std::string message) {
  client.notice(
      {.severity = std::string(severity), .sqlstate = std::string(state), .message = std::move(message)});
}

void Runtime::notice(SqlState state, std::string message) {
  if (settings.effects().wants_notices) send_notice("NOTICE", state, std::move(message));
}

void Runtime::warn(SqlState state, std::string message) {
  if (settings.effects().wants_warnings) send_notice("WARNING", state, std::move(message));
}

const Sequence& Runtime::open_sequence(Oid oid, std::optional<Privileges> any_of) {
  must(transaction.lock_table(oid, txn::LockMode::kRead));
  // No snapshot covers a draw: its successor may give the same numbers.
  if (const Sequence* seen = mode.repeatable() ? catalog().find_sequence(oid) : nullptr)
    require_not_replaced(catalog(), *seen);
  const Catalog& latest = *latest_catalog();
  const Sequence* sequence = latest.find_sequence(oid);
  if (sequence == nullptr) {
    const auto name = latest.name_of(oid);
    if (!name) throw SqlError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", oid);
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", *name);
  }
  if (any_of) require(latest, *sequence, *any_of);
  return *sequence;
}

std::int64_t Runtime::next_value(Oid sequence) {
  return draw(sequence, privilege::kUsage | privilege::kUpdate);
}

std::int64_t Runtime::next_identity(Oid sequence) { return draw(sequence, std::nullopt); }

std::int64_t Runtime::draw(Oid oid, std::optional<Privileges> any_of) {
  require_writable("nextval()");
  const Sequence& sequence = open_sequence(oid, any_of);
  txn::LeapGuard guard = guard_of(*latest_view_.catalog, sequence);
  const auto value = must(transaction.next_value(sequence.tree, sequence.rules,
                                                 range_payload(*latest_view_.catalog, sequence), &guard));
  await_archive(*this, sequence.name, guard.must_archive);
  if (value && transaction.changed_catalog()) drawn_numbers.note(latest_view_.catalog, oid, *value);
  if (!value) {
    const bool rising = sequence.rules.increment > 0;
    throw SqlError(sqlstate::kSequenceLimitExceeded, "nextval: reached {} value of sequence \"{}\" ({})",
                   rising ? "maximum" : "minimum", sequence.name,
                   rising ? sequence.rules.max : sequence.rules.min);
  }
  last_sequence_ = oid;
  sequence_values_[oid] = *value;
  return *value;
}

std::int64_t Runtime::current_value(Oid oid) {
  const Sequence& sequence = open_sequence(oid, privilege::kUsage | privilege::kSelect);
  const auto found = sequence_values_.find(oid);
  if (found == sequence_values_.end()) {
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session", sequence.name);
  }
  return found->second;
}

std::int64_t Runtime::last_value() {
  if (latest_catalog()->find_sequence(last_sequence_) == nullptr) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "lastval is not yet defined in this session");
  }
  return current_value(last_sequence_);
}

void Runtime::set_value(Oid oid, std::int64_t value, bool called) {
  require_writable("setval()");
  before_lasting_effect(client);  // A second run could take back numbers that others have drawn since.
  const Sequence& sequence = open_sequence(oid, privilege::kUpdate);
  if (value < sequence.rules.min || value > sequence.rules.max) {
    throw SqlError(sqlstate::kNumericOutOfRange,
                   "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value, sequence.name,
                   sequence.rules.min, sequence.rules.max);
  }
  // No rollback undoes it, so its entry is a fact, which the log has first.
  const auto entry =
      audit_entry(fmt::format("setval of {} to {}{}", sequence.name, value, called ? "" : ", not yet drawn"),
                  {sequence.name});
  if (entry && (temporary_schema == 0 || sequence.schema != temporary_schema))
    add_fact_to_trail(transaction, *entry);
  txn::LeapGuard guard = guard_of(*latest_view_.catalog, sequence);
  must(transaction.set_sequence(sequence.tree, {value, called},
                                range_payload(*latest_view_.catalog, sequence), &guard));
  await_archive(*this, sequence.name, guard.must_archive);
  if (called && transaction.changed_catalog()) drawn_numbers.note(latest_view_.catalog, oid, value);
  if (called) sequence_values_[oid] = value;
}

void Runtime::save_sequence_values(Bytes& out) const {
  Encoder encoder(out);
  encoder.put(last_sequence_);
  for (const auto& [sequence, value] : sequence_values_) encoder.put(sequence).put(value);
}

void Runtime::restore_sequence_values(ByteView saved) {
  Decoder in(saved);
  last_sequence_ = in.get<Oid>();
  while (!in.rest().empty()) {
    const auto sequence = in.get<Oid>();
    sequence_values_[sequence] = in.get<std::int64_t>();
  }
}

void Runtime::forget_sequence_values() {
  sequence_values_.clear();
  last_sequence_ = 0;
}

std::optional<Settings::Shown> Runtime::show(std::string_view name) const {
  const std::string key = lowercase(name);
  if (key == "transaction_isolation") return {{key, std::string(name_of(mode.isolation))}};
  if (key == "transaction_read_only") return {{key, is_read_only() ? "on" : "off"}};
  if (key == "transaction_deferrable") return {{key, mode.deferrable ? "on" : "off"}};
  return settings.show(key);
}

std::optional<std::string> Runtime::setting(std::string_view name) {
  if (name == "database") return database_name;
  if (name == "current_user") {
    const StoredRole* user = shared_catalog() ? rights(catalog()).find_role(user_oid()) : nullptr;
    return user != nullptr ? user->name : setting("session_authorization");
  }
  const auto shown = show(name);
  return shown ? std::optional(shown->value) : std::nullopt;
}

void Runtime::set(std::string_view name, std::optional<std::string_view> value, bool local) {
  const std::string key = lowercase(name);
  if (!key.starts_with("transaction_") || key == "transaction_timeout" || !show(key))
    return settings.set(key, value, local);
  if (!value) throw SqlError(sqlstate::kFeatureNotSupported, "parameter \"{}\" cannot be reset", key);
  const auto require_fresh = [&](std::string_view what) {
    if (!mode.has_queried && !mode.in_savepoint && !mode.has_moved) return;
    throw SqlError(sqlstate::kActiveTransaction, "{} must be set before any query or savepoint", what);
  };
  if (key == "transaction_isolation") {
    const IsolationLevel level = parse_isolation(*value);
    if (level == mode.isolation) return;
    require_fresh("the transaction's isolation level");
    mode.isolation = level;
    apply_isolation();
  } else if (key == "transaction_read_only") {
    const bool read_only = parse_flag(key, *value);
    if (!read_only && mode.read_only) require_fresh("the transaction's read-write mode");
    if (!read_only && in_recovery()) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot set transaction read-write mode during recovery");
    }
    mode.read_only = read_only;
    if (!mode.has_queried && !mode.has_moved && mode.serializable()) apply_isolation();
  } else {
    require_fresh("DEFERRABLE");
    mode.deferrable = parse_flag(key, *value);  // As in PostgreSQL, it matters only to SERIALIZABLE.
  }
}

}  // namespace tideline::sql
