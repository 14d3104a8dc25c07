#include "sql/session/portal.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/exec/serial_reads.h"

namespace tideline::sql {
namespace {

// While a statement's operators work.
class Executing {
 public:
  Executing(Runtime& runtime, Execution& execution) : frame_(runtime.frame()) {
    frame_.execution = &execution;
    execution.mark_stack(frame_.stack_start);
  }
  Executing(const Executing&) = delete;
  Executing& operator=(const Executing&) = delete;
  ~Executing() { frame_.execution = nullptr; }

 private:
  StatementFrame& frame_;
};

// A table that was attached since an old snapshot has rows in it, which the statement would pass over.
void require_none_attached(const Plan& plan) {
  for (const auto& [relation, mode] : plan.locks) {
    const Table* top = plan.newer_rights->find_table(relation);
    if (mode == txn::LockMode::kRead || top == nullptr) continue;
    for (const Table* now : tree_of(*plan.newer_rights, *top)) {
      const Table* seen = plan.execution.catalog->find_table(now->oid);
      if (seen != nullptr && seen->partition_of != now->partition_of) throw changed_definition(*top);
    }
  }
}

}  // namespace

void Portal::bind(Start start) {
  find_plan();
  // A domain's constraint may have called a function that wrote.
  if (start == Start::kAtOnce && prepared->parameters.domains.empty()) return;
  if (!NODE_IS(*prepared->node, SELECT_STMT) || plan_->may_write()) plan_->execution.snapshot = {};
}

void Portal::start() {
  if (!plan_) find_plan();
  if (!plan_->execution.snapshot) lock_and_take_snapshot();
  open();
}

void Portal::find_plan() {
  plan_ = prepared->borrow_plan(runtime_);
  lock_and_take_snapshot();
  for (const auto& [index, named] : prepared->parameters.domains)
    check_argument(named.domain, parameters[index]);
}

// By the newest constraints, as a row is. An old snapshot may still use a domain that has been dropped.
void Portal::check_argument(Oid domain, Value value) {
  for (const CatalogPtr& catalog : {runtime_.latest_catalog(), runtime_.shared_catalog()}) {
    if (find_user_type(*catalog, domain) != nullptr)
      return check_domain(*catalog, domain, value, {&runtime_, &arena});
  }
  throw ResultChanged();
}

void Portal::lock_and_take_snapshot() {
  // An older plan may lock what the statement no longer names.
  if (plan_ && plan_->catalog_version != must(runtime_.transaction.catalog_version())) plan_.reset();
  // The snapshot follows the locks, so it sees whatever a DDL statement that held them did.
  for (bool fresh = false;; plan_ = prepared->plan(runtime_, parameters.data()), fresh = true) {
    if (plan_) {
      const Execution& execution = plan_->execution;
      if (!execution.write_action.empty()) runtime_.prepare_to_write(execution.write_action);
      take_locks(plan_->locks, runtime_);
    }
    txn::Snapshot snapshot = runtime_.take_snapshot();
    if (plan_ && plan_->is_current() && (fresh || plan_->suits(parameters.data()))) {
      plan_->execution.snapshot = std::move(snapshot);
      break;
    }
  }
  if (runtime_.serial_reads && runtime_.mode.serializable())
    runtime_.serial_reads->note_definitions(plan_->execution);
  require_writable_as_seen(plan_->locks, *plan_->execution.catalog, runtime_);
  if (plan_->newer_rights && (!NODE_IS(*prepared->node, INSERT_STMT) || plan_->execution.has_inner_writes))
    require_none_attached(*plan_);
}

void Portal::start(std::unique_ptr<Plan> plan) {
  plan_ = std::move(plan);
  open();
}

void Portal::open() {
  if (plan_->unpopulated != nullptr) [[unlikely]] {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "materialized view \"{}\" has not been populated",
                   plan_->unpopulated->name)
        .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
  }
  Execution& execution = plan_->execution;
  execution.parameters = parameters.data();
  execution.rows_written = 0;
  execution.checks = 0;
  const Executing executing(runtime_, execution);
  runtime_.keep_types_of(execution.catalog);
  state_ = State::kRunning;
  at_end_ = false;
  plan_->statement.query->open(nullptr);
}

void Portal::resume() {
  runtime_.take_newest_labels();
  if (state_ == State::kRunning) runtime_.keep_types_of(plan_->execution.catalog);
}

void Portal::expect_steps() {
  if (!prepared->plannable || plan_->may_write()) spool();
}

bool Portal::is_reading(Oid table, txn::LockMode least) const {
  const auto is_it = [&](const Execution::TableUse& use) {
    return use.table->oid == table && use.mode >= least;
  };
  return plan_ && plan_->execution.snapshot && !spooled_ &&
         std::ranges::any_of(plan_->execution.tables, is_it);
}

void Portal::spool() {
  auto rows = std::make_unique<Sorter>(runtime_.services.workspace, runtime_);
  spooled_row_.resize(plan_->statement.query->columns.size());
  Bytes packed;
  std::uint64_t number = 0;
  while (const Value* row = next()) {
    packed.clear();
    for (const Value value : std::span(row, spooled_row_.size())) plan_->execution.pack(value, packed);
    rows->add(bytes_of(std::byteswap(number++)), packed);
  }
  rows->finish();
  spooled_ = std::move(rows);
}

const Value* Portal::next() {
  static constexpr Value kNoColumns;
  if (spooled_) [[unlikely]] {
    if (!spooled_->next()) return nullptr;
    Decoder in(spooled_->record().payload);
    for (Value& value : spooled_row_) value = unpack_value(in);
    return spooled_row_.empty() ? &kNoColumns : spooled_row_.data();
  }
  Query& query = *plan_->statement.query;
  if (!at_end_) {
    const Executing executing(runtime_, plan_->execution);
    at_end_ = !query.next();
    if (runtime_.settings.effects().as_of != runtime_.mode.as_of && !plan_->execution.tables.empty())
        [[unlikely]] {
      throw SqlError(sqlstate::kActiveTransaction, "tideline.as_of has changed since this query began")
          .with_hint("Set it in a statement of its own, before the transaction's first query.");
    }
  }
  if (at_end_) {
    runtime_.events.end_statement(runtime_.frame(), plan_->execution.snapshot);
    return nullptr;
  }
  return query.row().empty() ? &kNoColumns : query.row().data();
}

void Portal::hold() {
  spool();
  close_execution();
  held_ = true;
}

void Portal::close_execution() noexcept {
  // The innermost first, as its helper threads may be reading the rows of those around it.
  for (const auto& part : plan_->execution.parts) part->close();
  plan_->statement.query->close();
  plan_->execution.changed_rows.reset();
  plan_->execution.snapshot = {};
}

void Portal::finish() noexcept {
  state_ = State::kFinished;
  if (!plan_) return;
  spooled_.reset();
  if (!held_) close_execution();
  if (prepared->plannable) prepared->keep_plan(std::move(plan_));
  plan_.reset();
}

void Portal::clear() noexcept {
  finish();
  state_ = State::kReady;
  prepared.reset();
  parameters.clear();
  formats.clear();
  arena.reset();
  finished_tag = {};
  rows_counted = 0;
  time_counted = {};
  outlives_commit = held_ = false;
}

Portal& Portals::create(std::string_view name, std::shared_ptr<Prepared> prepared) {
  Portal* portal = &unnamed_;
  if (!name.empty()) {
    MemoryCharge charge(runtime_.memory, sizeof(Portal) + name.size());
    const auto [entry, created] = named_.try_emplace(std::string(name), runtime_);
    if (!created) throw SqlError(sqlstate::kDuplicateCursor, "cursor \"{}\" already exists", name);
    entry->second.created_at = runtime_.statement_time;
    portal = &entry->second;
    portal->memory = std::move(charge);
  }
  portal->clear();
  portal->prepared = std::move(prepared);
  portal->serial = next_serial_++;
  return *portal;
}

std::vector<ListedCursor> Portals::list() const {
  std::vector<ListedCursor> all;
  all.reserve(named_.size());
  for (const auto& [name, portal] : named_)
    all.push_back({name, std::string(portal.prepared->text), portal.outlives_commit, portal.created_at});
  return all;
}

Portal& Portals::find(std::string_view name, std::string_view kind) {
  if (name.empty() && unnamed_.prepared) return unnamed_;
  const auto found = named_.find(name);
  if (found == named_.end())
    throw SqlError(sqlstate::kInvalidCursorName, "{} \"{}\" does not exist", kind, name);
  return found->second;
}

bool Portals::has_cursor_on(Oid table, txn::LockMode least) const {
  return unnamed_.is_reading(table, least) || std::ranges::any_of(named_, [&](const auto& entry) {
           return entry.second.is_reading(table, least);
         });
}

bool Portals::defers_closing(const Portal& portal) {
  if (&portal == active_) active_is_closed_ = true;
  return &portal == active_;
}

void Portals::close(std::string_view name) {
  if (name.empty()) return unnamed_.clear();
  const auto found = named_.find(name);
  if (found != named_.end() && !defers_closing(found->second)) named_.erase(found);
}

void Portals::close_since(std::uint64_t serial) noexcept {
  std::erase_if(named_, [&](const auto& entry) {
    return entry.second.serial >= std::max(serial, first_uncommitted_) && !defers_closing(entry.second);
  });
  if (unnamed_.prepared && unnamed_.serial >= serial && !defers_closing(unnamed_)) unnamed_.clear();
}

void Portals::close_all() noexcept {
  std::erase_if(named_, [&](const auto& entry) { return !defers_closing(entry.second); });
  close_since(0);
}

void Portals::hold_or_close() {
  for (auto& [name, portal] : named_) {
    if (portal.outlives_commit && !portal.is_held() && portal.state() == Portal::State::kRunning)
      portal.hold();
  }
  std::erase_if(named_,
                [&](const auto& entry) { return !entry.second.is_held() && !defers_closing(entry.second); });
  if (unnamed_.prepared && !defers_closing(unnamed_)) unnamed_.clear();
}

void Portals::leave(bool failed) noexcept {
  const Portal* portal = std::exchange(active_, nullptr);
  if (!std::exchange(active_is_closed_, false) && !failed) return;
  if (portal == &unnamed_) unnamed_.clear();
  std::erase_if(named_, [&](const auto& entry) { return &entry.second == portal; });
}

}  // namespace tideline::sql
