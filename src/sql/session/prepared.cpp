#include "sql/session/prepared.h"

#include <algorithm>
#include <mutex>

#include "sql/catalog/lock_numbers.h"
#include "sql/own_count.h"

#include "sql/exec/statement_totals.h"

namespace tideline::sql {
namespace {

// A plan's buffers grow with the values that it meets, so it may be kept at more than it began with.
constexpr std::int64_t kLargestNewlyShared = 256 * kKiB;
constexpr std::int64_t kLargestShared = 2 * kMiB;
constexpr std::size_t kMostIdlePlans = 64;  // All sessions may have waited for one lock.
constexpr std::ptrdiff_t kMostForeignPlans = 16;

std::shared_ptr<const KnownKeys> keys_of(const std::vector<Execution::KnownRow>& rows) {
  if (rows.empty()) return nullptr;
  auto known = std::make_shared<KnownKeys>();
  const auto add_parameter = [&](const Expr& node) {
    if (node.kind == ExprKind::kParameter && std::ranges::count(known->parameters, node.index) == 0)
      known->parameters.push_back(node.index);
    return false;
  };
  for (const auto& [table, index, values] : rows) {
    KnownKey key{index->primary ? table->tree : index->tree, {}, values.size() == index->parts.size()};
    for (std::size_t i = 0; i < values.size(); ++i) {
      key.parts.push_back({values[i], index->parts[i].type, index->parts[i].order});
      (void)any_node(*values[i], add_parameter);
    }
    known->keys.push_back(std::move(key));
  }
  return known;
}

bool are_same_result(std::span<const OutputColumn> told, std::span<const OutputColumn> planned) {
  return std::ranges::equal(told, planned, [](const OutputColumn& left, const OutputColumn& right) {
    return left.name == right.name && left.type == right.type;
  });
}

}  // namespace

void take_locks(std::span<const RelationLock> locks, Runtime& runtime) {
  for (const auto& [relation, mode] : locks) {
    if (mode == txn::LockMode::kWrite)
      must(runtime.transaction.lock_table(kAllWritersLock, txn::LockMode::kRead));
    must(runtime.transaction.lock_table(relation, mode));
  }
}

void require_writable_as_seen(std::span<const RelationLock> locks, const Catalog& seen, Runtime& runtime) {
  if (!runtime.mode.repeatable()) return;
  for (const auto& [relation, mode] : locks) {
    if (mode == txn::LockMode::kRead) continue;
    const Table& table = *seen.find_table(relation);
    runtime.require_unchanged(seen, table);
    runtime.require_not_replaced(seen, table);
  }
}

bool Plan::is_for(const Runtime& session) const {
  return role == session.role_oid() && (only_for == nullptr || only_for == &session) &&
         binding == session.settings.effects().binding;
}

bool Plan::is_current() const {
  const Runtime& runtime = execution.runtime();
  return execution.catalog == runtime.shared_catalog() && newer_rights == runtime.newer_rights() &&
         avoids_indexes == runtime.mode.built_index;
}

bool Plan::suits(const Value* values) {
  execution.parameters = values;
  return !execution.assumptions || execution.assumptions->still_hold();
}

void Plan::let_go_of_catalog() {
  if (idle_catalog.expired()) idle_catalog = WeakCatalog(execution.catalog);
  execution.catalog.reset();
}

bool Plan::regain_catalog(Runtime& session) {
  const bool is_sessions = idle_catalog.is(session.shared_catalog());
  execution.catalog = is_sessions ? session.shared_catalog() : idle_catalog.lock();
  return execution.catalog != nullptr;
}

std::unique_ptr<Plan> Prepared::plan(Runtime& runtime, const Value* values) {
  if (stands_for_others && !was_described_as_for(runtime)) throw Outdated();
  auto made = std::make_unique<Plan>(runtime);
  made->execution.catalog = runtime.shared_catalog();
  made->catalog_version = runtime.catalog().version;
  made->newer_rights = runtime.newer_rights();
  made->binding = runtime.settings.effects().binding;
  made->role = runtime.role_oid();
  made->avoids_indexes = runtime.mode.built_index;
  if (runtime.transaction.changed_catalog()) made->only_for = &runtime;
  made->execution.parameters = values;
  made->execution.is_cursor = is_cursor;
  // Binding writes to them.
  std::optional<ParameterTypes> copy;
  made->statement = plan_statement({.execution = made->execution,
                                    .parameters = shared_ != nullptr ? copy.emplace(parameters) : parameters,
                                    .view = view},
                                   *node);
  made->execution.keep_plan(runtime.take_plan_memory());
  require_same_result(*made);
  for (const auto& [relation, mode] : made->execution.tables) {
    made->locks.push_back({relation->oid, mode});
    const Table* table = made->execution.catalog->find_table(relation->oid);
    if (table != nullptr && table->unpopulated) made->unpopulated = table;
  }
  std::shared_ptr<const KnownKeys> keys = keys_of(made->execution.known_rows);
  const std::scoped_lock lock(mutex_);
  known_keys_.swap(keys);
  // Plans that nobody borrows any more must not gather.
  std::erase_if(idle_, [&](const auto& idle) { return idle->catalog_version < runtime.catalog().version; });
  const auto is_foreign = [&](const auto& idle) { return !idle->is_for(runtime); };
  if (std::ranges::count_if(idle_, is_foreign) > kMostForeignPlans)
    idle_.erase(std::ranges::find_if(idle_, is_foreign));
  return made;
}

std::unique_ptr<Plan> Prepared::borrow_plan(Runtime& runtime) {
  std::unique_lock lock(mutex_);
  const auto last = std::find_if(idle_.rbegin(), idle_.rend(),
                                 [&](const std::unique_ptr<Plan>& plan) { return plan->is_for(runtime); });
  if (last == idle_.rend()) return nullptr;
  std::unique_ptr<Plan> plan = std::move(*last);
  idle_.erase(std::prev(last.base()));
  lock.unlock();
  if (!plan->regain_catalog(runtime)) return nullptr;
  plan->execution.lend_to(runtime);
  return plan;
}

void Prepared::keep_plan(std::unique_ptr<Plan> plan) noexcept {
  if (plan->execution.has_large_buffers() || plan->newer_rights) return;
  if (shared_ != nullptr) {
    MemoryAccount& account = *plan->execution.memory();
    if (account.held() > kLargestShared) return;
    account.leave_with(shared_->account);
    if (shared_->account.held() > shared_->limit) return;
  }
  plan->let_go_of_catalog();
  const std::scoped_lock lock(mutex_);
  if (shared_ == nullptr) idle_.clear();
  if (idle_.size() < kMostIdlePlans) idle_.push_back(std::move(plan));
}

std::shared_ptr<const KnownKeys> Prepared::known_keys() const {
  const std::scoped_lock lock(mutex_);
  return known_keys_;
}

std::uint64_t Prepared::id() {
  if (id_.load(std::memory_order_relaxed) == 0) id_.store(statement_id(text), std::memory_order_relaxed);
  return id_.load(std::memory_order_relaxed);
}

void Prepared::keep_description(const Plan& plan) {
  described_catalog_ = WeakCatalog(plan.execution.catalog);
  described_rights_ = WeakCatalog(plan.newer_rights);
  described_locks_ = plan.locks;
}

bool Prepared::was_described_as_for(const Runtime& runtime) const {
  return described_catalog_.is(runtime.shared_catalog()) && described_rights_.is(runtime.newer_rights());
}

bool Prepared::lock_as_described(Runtime& runtime) const {
  if (!was_described_as_for(runtime)) return false;
  take_locks(described_locks_, runtime);
  (void)runtime.take_snapshot();
  if (!was_described_as_for(runtime)) return false;
  require_writable_as_seen(described_locks_, runtime.catalog(), runtime);
  return true;
}

bool Prepared::has_result_of(const Prepared& other) const {
  return columns && other.columns ? are_same_result(*columns, *other.columns) : !columns && !other.columns;
}

bool Prepared::only_gains_columns() const {
  const auto& later = provisional->later_columns;
  return columns && later && columns->size() <= later->size() &&
         are_same_result(*columns, std::span(*later).first(columns->size()));
}

void Prepared::require_same_result(const Plan& plan) const {
  if (!described || (!columns && !plan.statement.returns_rows)) return;
  if (!columns || !are_same_result(*columns, plan.statement.query->columns)) throw ResultChanged();
}

bool Prepared::share(ByteView key, SharedMemory& memory) {
  if (provisional) return false;
  for (const std::unique_ptr<Plan>& plan : idle_) {
    if (plan->execution.memory()->held() > kLargestNewlyShared) return false;
    plan->execution.memory()->leave_with(memory.account);
  }
  shared_ = &memory;
  key_ = key;
  memory_ = MemoryCharge(&memory.account);
  memory_.force(sizeof(Prepared) + key.size());
  return true;
}

std::shared_ptr<Prepared> Prepared::twin() const {
  auto made = std::make_shared<Prepared>(with_own_count(script), node);
  made->described = described;
  made->stands_for_others = stands_for_others;
  made->is_cursor = is_cursor;
  made->parameters = parameters;
  made->columns = columns;
  made->origin = origin;
  made->needs_describe = needs_describe;
  made->known_keys_ = known_keys();
  made->described_catalog_ = described_catalog_;
  made->described_rights_ = described_rights_;
  made->described_locks_ = described_locks_;
  CHECK(made->share(key_, *shared_));
  return made;
}

}  // namespace tideline::sql
