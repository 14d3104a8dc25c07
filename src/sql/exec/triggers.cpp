#include "sql/exec/triggers.h"

#include "sql/catalog/triggers.h"
#include "sql/exec/shared_session.h"
#include "sql/routine/calls.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kNameOfKeyTriggers = "RI_ConstraintTrigger_";

// QueuedEvent::row, for a trigger.
struct Cause {
  Oid user;
  std::uint32_t operation;
  std::uint32_t ending;  // For a statement's: StatementFrame::Target::endings, when it was queued.
};

// A table without columns may have null for a row, which would mean that there is none.
const Value* present(const Value* row) {
  static constexpr Value kNoColumns;
  return row != nullptr ? row : &kNoColumns;
}

std::pair<const Value*, const Value*> rows_of(Trigger::Flags operation, const Value* old_row,
                                              const Value* new_row) {
  return {operation != Trigger::kInsert ? present(old_row) : nullptr,
          operation != Trigger::kDelete ? present(new_row) : nullptr};
}

std::optional<std::vector<Value>> call(Runtime& runtime, const Table& table, const Trigger& trigger,
                                       Trigger::Flags operation, Arena& arena, const Value* old_row = nullptr,
                                       const Value* new_row = nullptr) {
  return call_trigger(runtime, trigger.function,
                      {table, trigger.name, trigger.timing(), Trigger::word_for(operation), trigger.arguments,
                       old_row, new_row},
                      arena);
}

StatementFrame::Target& target_in(StatementFrame& frame, Oid table, Trigger::Flags operation) {
  for (StatementFrame::Target& target : frame.targets) {
    if (target.table == table && target.operation == operation) return target;
  }
  return frame.targets.emplace_back(StatementFrame::Target{table, operation});
}

}  // namespace

bool has_row_triggers(const Execution& execution, const Table& table, Trigger::Flags operations) {
  return std::ranges::any_of(table.triggers, [&](const Trigger& trigger) {
    return trigger.is_enabled(execution.runtime().is_replica()) && trigger.has(Trigger::kForRow) &&
           trigger.has(operations);
  });
}

std::unique_ptr<TableTriggers> TableTriggers::find(Execution& execution, const Table& table,
                                                   Trigger::Flags operations) {
  const auto matters = [&](const Trigger& trigger) {
    return trigger.is_enabled(execution.runtime().is_replica()) && trigger.has(operations);
  };
  if (std::ranges::none_of(table.triggers, matters)) return nullptr;
  return std::make_unique<TableTriggers>(execution, table, operations);
}

TableTriggers::TableTriggers(Execution& execution, const Table& table, Trigger::Flags operations)
    : execution_(execution), table_(table), operations_(operations) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.is_enabled(execution.runtime().is_replica()) || !trigger.has(Trigger::kBefore) ||
        !trigger.has(operations))
      continue;
    execution.runs_statements = true;
    if (trigger.has(Trigger::kForRow)) before_rows_ |= trigger.flags & operations;
  }
}

bool TableTriggers::has(Trigger::Flags occasion) const {
  return (occasion & operations_) != 0 && std::ranges::any_of(table_.triggers, [&](const Trigger& each) {
           return each.fires_on(occasion, execution_.runtime().is_replica());
         });
}

bool TableTriggers::fires(const Trigger& trigger, Trigger::Flags occasion, const Value* old_row,
                          const Value* new_row) {
  if (!trigger.fires_on(occasion, execution_.runtime().is_replica())) return false;
  if ((occasion & Trigger::kUpdate) != 0 && !trigger.columns.empty() &&
      std::ranges::none_of(trigger.columns,
                           [this](std::uint16_t column) -> bool { return assigned_[column]; }))
    return false;
  scratch_.reset();
  return condition_holds(trigger, table_, old_row, new_row, {&execution_.runtime(), &scratch_});
}

void TableTriggers::begin_statement() {
  if (execution_.runtime().is_applying_row()) return;
  Runtime& runtime = execution_.runtime();
  for (const Trigger::Flags operation : {Trigger::kInsert, Trigger::kUpdate, Trigger::kDelete}) {
    const Trigger::Flags occasion = Trigger::kBefore | operation;
    if (!has(occasion) || std::exchange(target_in(runtime.frame(), table_.oid, operation).has_begun, true))
      continue;
    for (const Trigger& trigger : table_.triggers) {
      if (fires(trigger, occasion, nullptr, nullptr)) call(runtime, table_, trigger, operation, scratch_);
    }
  }
}

bool TableTriggers::before_row(Trigger::Flags operation, const Value* old_row, Value* new_row) {
  Arena& arena = operation == Trigger::kInsert ? inserted_ : changed_;
  arena.reset();
  const auto [before, after] = rows_of(operation, old_row, new_row);
  for (const Trigger& trigger : table_.triggers) {
    if (!fires(trigger, Trigger::kBefore | Trigger::kForRow | operation, before, after)) continue;
    const auto returned = call(execution_.runtime(), table_, trigger, operation, arena, before, after);
    if (!returned) return false;
    if (new_row != nullptr) std::ranges::copy(*returned, new_row);
  }
  return true;
}

void TableTriggers::after_row(const RowChange& change, Turn turn) {
  Trigger::Flags operation = change.kind == RowChange::Kind::kInsert ? Trigger::kInsert : Trigger::kUpdate;
  if (change.kind == RowChange::Kind::kErase) operation = Trigger::kDelete;
  const auto [before, after] = rows_of(operation, change.before, change.after);
  for (const Trigger& trigger : table_.triggers) {
    if ((trigger.name < kNameOfKeyTriggers) != (turn == Turn::kBeforeKeys) ||
        !fires(trigger, Trigger::kAfter | Trigger::kForRow | operation, before, after))
      continue;
    packed_.clear();
    for (const Value* row : {before, after}) {
      for (const Value value : std::span(row, row != nullptr ? table_.columns.size() : 0)) {
        if (value.is_large()) packed_memory_.resize(2 * (packed_.size() + value.as_bytes().size()));
        pack_value(value, packed_);
      }
    }
    queue(trigger, operation, 0);
  }
}

void TableTriggers::end_statement() {
  if (execution_.runtime().is_applying_row()) return;
  packed_.clear();
  for (const Trigger::Flags operation : {Trigger::kDelete, Trigger::kUpdate, Trigger::kInsert}) {
    const Trigger::Flags occasion = Trigger::kAfter | operation;
    if (!has(occasion)) continue;
    const std::uint32_t ending = ++target_in(execution_.runtime().frame(), table_.oid, operation).endings;
    for (const Trigger& trigger : table_.triggers) {
      if (fires(trigger, occasion, nullptr, nullptr)) queue(trigger, operation, ending);
    }
  }
}

void TableTriggers::queue(const Trigger& trigger, Trigger::Flags operation, std::uint32_t ending) {
  Runtime& runtime = execution_.runtime();
  const Cause cause{runtime.user_oid(), operation, ending};
  runtime.events.add({QueuedEvent::head_for(QueuedEvent::kTrigger, trigger, table_.oid, table_.oid),
                      bytes_of(cause), packed_});
}

void TableTriggers::release_buffers() noexcept {
  if (packed_memory_.bytes() > 0) Bytes().swap(packed_);
  packed_memory_.release();
  for (Arena* arena : {&scratch_, &inserted_, &changed_}) arena->reset();
}

void fire_queued_trigger(Runtime& runtime, const QueuedEvent& event) {
  if (!runtime.has_newest_catalog()) (void)runtime.take_snapshot();
  const CatalogPtr catalog = runtime.shared_catalog();
  const Table& table = *catalog->tables.at(event.head.table);
  const auto trigger = std::ranges::find(table.triggers, event.head.source, &Trigger::oid);
  if (trigger == table.triggers.end()) return;
  const auto cause = load<Cause>(event.row.data());
  const auto operation = static_cast<Trigger::Flags>(cause.operation);
  const Override as_writer(runtime.lent_user,
                           cause.user == runtime.user_oid() ? runtime.lent_user : cause.user);
  Arena arena(runtime.memory);
  if (cause.ending != 0) {
    if (cause.ending == target_in(runtime.frame(), table.oid, operation).endings)
      call(runtime, table, *trigger, operation, arena);
    return;
  }
  const std::size_t width = table.columns.size();
  std::vector<Value> values(operation == Trigger::kUpdate ? 2 * width : width);
  Decoder in(event.values);
  for (Value& value : values) value = unpack_value(in);
  const auto [before, after] = rows_of(operation, values.data(), std::span(values).last(width).data());
  const Settings::ScopedMark settings(runtime.settings);
  call(runtime, table, *trigger, operation, arena, before, after);
  if (runtime.is_replica()) end_settings_of_owner(runtime, settings);
}

void fire_truncate_triggers(Runtime& runtime, std::span<const Oid> tables, Trigger::Flags timing) {
  const EventQueue::InUse in_use(runtime.events, tables);
  const CatalogPtr catalog = runtime.latest_catalog();
  for (const Oid oid : tables) {
    const Table& table = *catalog->tables.at(oid);
    for (const Trigger& trigger : table.triggers) {
      if (!trigger.fires_on(timing | Trigger::kTruncate, runtime.is_replica())) continue;
      const Runtime::SeenByCallees present(runtime);
      Arena arena(runtime.memory);
      if (condition_holds(trigger, table, nullptr, nullptr, {&runtime, &arena}))
        call(runtime, table, trigger, Trigger::kTruncate, arena);
    }
  }
}

}  // namespace tideline::sql
