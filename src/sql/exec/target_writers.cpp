#include "sql/exec/target_writers.h"
#include <ranges>

namespace tideline::sql {
namespace {

constexpr std::size_t kMostIdleLeaves = 8;

bool runs_statements(const Execution& execution, const Table& leaf, Trigger::Flags operations) {
  return leaf.calls_routines || std::ranges::any_of(leaf.triggers, [&](const Trigger& trigger) {
           return trigger.is_enabled(execution.runtime().is_replica()) && trigger.has(Trigger::kBefore) &&
                  trigger.has(operations);
         });
}

txn::Outcome refuse_move(txn::Row& /*stored*/, const Value* /*before*/, Value* /*after*/) {
  throw SqlError(sqlstate::kFeatureNotSupported, "invalid ON UPDATE specification")
      .with_detail("The result tuple would appear in a different partition than the original tuple.");
}

}  // namespace

TargetWriters::TargetWriters(Execution& execution, const Table& table, Trigger::Flags operations)
    : execution_(execution), operations_(operations), own_(execution, table, operations) {
  if (operations == (Trigger::kInsert | Trigger::kUpdate)) mover_ = refuse_move;
  own_.writer.move_rows_by(mover_);
  if (!table.is_partitioned()) return;

  map_ = &partition_map(*execution.catalog, table.oid);
  if (operations == Trigger::kUpdate) {
    mover_ = [this](txn::Row& stored, const Value* before, Value* after) {
      return move_row(stored, before, after);
    };
    operations_ |= Trigger::kInsert | Trigger::kDelete;
  }
  for (const Table* leaf : std::views::join(map_->leaves_by_shape)) {
    if (runs_statements(execution, *leaf, operations_)) execution.runs_statements = true;
  }
}

void TargetWriters::limit_updates_to(const std::vector<bool>& assigned) {
  own_.writer.limit_updates_to(assigned);
  if (is_partitioned()) assigned_ = assigned;
}

void TargetWriters::check_updates_by(RowCheck check) {
  update_check_ = std::move(check);
  own_.writer.check_updates_by(update_check_);
}

std::unique_ptr<TargetWriters::Leaf> TargetWriters::make_leaf(const Table& table) {
  const std::size_t of_plan = execution_.written_indexes.size();
  auto leaf = std::make_unique<Leaf>(execution_, table, operations_);
  execution_.written_indexes.resize(of_plan);  // Most executions will not write this leaf.
  leaf->memory_ = {execution_.memory(), 2 * sizeof(Leaf)};
  leaf->writer.move_rows_by(mover_);
  leaf->writer.check_updates_by(update_check_);
  if (assigned_) leaf->writer.limit_updates_to(*assigned_);
  return leaf;
}

void TargetWriters::turn_to(Oid leaf) {
  if (current_->table.oid == leaf) return;
  auto found = leaves_.find(leaf);
  if (found == leaves_.end())
    found = leaves_.emplace(leaf, make_leaf(*execution_.catalog->tables.at(leaf))).first;
  Leaf& next = *found->second;
  if (!next.is_in_use_) {
    if (execution_.runtime().mode.repeatable())
      execution_.runtime().require_unchanged(*execution_.catalog, next.table);
    for (const Index& index : next.table.secondary_indexes())
      execution_.transaction().leave_out_of_summaries(index.tree);
    used_.push_back(&next);
    next.is_in_use_ = true;
  }
  current_ = &next;
}

bool TargetWriters::holds_too_much() {
  constexpr std::int64_t kWorthWritingOut = kMiB;
  Runtime& runtime = execution_.runtime();
  const std::int64_t held = runtime.account.held();
  least_held_ = std::min(least_held_, held);
  // Well before the leaves' sorters would spill, each to a file of its own.
  const MemoryBudget& budget = runtime.services.workspace.budget;
  return held - least_held_ > kWorthWritingOut && budget.used() > budget.spilling_mark() / 4 * 3;
}

void TargetWriters::route(const Value* row) {
  key_arena_.reset();
  EvalContext context{&execution_.runtime(), &key_arena_, row};
  const Table* leaf = map_->leaf_for(context, key_);
  if (leaf == nullptr) fail_to_route(context);
  turn_to(leaf->oid);
}

void TargetWriters::fail_to_route(EvalContext& context) {
  const PartitionMap* level = map_;
  while (const PartitionMap::Member* member = level->member_for(context, key_)) level = member->map;
  const Table& table = *level->table;
  SqlError error(sqlstate::kCheckViolation, "no partition of relation \"{}\" found for row", table.name);
  error.table = table.name;
  Runtime& runtime = execution_.runtime();
  if (runtime.may_see_any_row(*execution_.catalog, table))
    error.detail = fmt::format("Partition key of the failing row contains {}.",
                               describe_key(table, table.partition_key, key_, runtime));
  if (!runtime.mode.repeatable()) throw std::move(error);

  runtime.require_unchanged(*execution_.catalog, table);
  if (partition_map(*runtime.latest_catalog(), table.oid).member_for(context, key_) == nullptr)
    throw std::move(error);
  throw SqlError(sqlstate::kSerializationFailure,
                 "could not serialize access, because the row's partition of \"{}\" was added concurrently",
                 table.name);
}

txn::Outcome TargetWriters::move_row(txn::Row& stored, const Value* before, Value* after) {
  // What one trigger has put into it would not outlast the next.
  moved_row_.reset();
  for (Value& value : std::span(after, own_.table.columns.size())) value = value.copy_to(moved_row_);
  TableWriter& source = current_->writer;
  const txn::Outcome outcome = source.erase(stored, before, after);
  // A trigger that keeps the old row of a publisher's update does not call off the new one.
  const bool is_kept =
      outcome == txn::Outcome::kGone && execution_.runtime().is_applying_row() && execution_.rows_written > 0;
  if (outcome != txn::Outcome::kDone && !is_kept) return outcome;
  route(after);
  const bool admitted = current_->writer.admit(after);
  if (admitted && update_check_) update_check_(after);
  if (admitted) current_->writer.insert(after);
  if (!is_kept) source.report_arrival(before, admitted ? after : nullptr);
  return admitted || execution_.runtime().is_applying_row() ? outcome : txn::Outcome::kGone;
}

void TargetWriters::release_buffers() noexcept {
  own_.writer.release_buffers();
  if (!is_partitioned()) return;
  for (Leaf* leaf : used_) {
    leaf->writer.release_buffers();
    leaf->is_in_use_ = false;
  }
  used_.clear();
  current_ = &own_;
  if (leaves_.size() > kMostIdleLeaves) leaves_.clear();
  if (key_.capacity() > 4 * kKiB) Bytes().swap(key_);
  key_arena_.reset();
  moved_row_.reset();
}

}  // namespace tideline::sql
