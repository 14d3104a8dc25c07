#include "sql/exec/reference.h"

#include <algorithm>

#include "sql/exec/key_watcher.h"
#include "sql/exec/scan.h"
#include "sql/exec/serial_reads.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kRestrictViolation = "23001";

std::vector<bool> marked(const Table& table, std::span<const std::uint16_t> columns) {
  std::vector<bool> marks(table.columns.size());
  for (const std::uint16_t column : columns) marks[column] = true;
  return marks;
}

ExprPtr conversion(Runtime& runtime, std::size_t position, Type from, Type to, Coercion coercion) {
  Scope no_names;
  ParameterTypes no_parameters;
  return ExprBinder(no_names, no_parameters, runtime)
      .coerce(make_column(from, static_cast<std::uint32_t>(position)), to, coercion);
}

SqlError newer_child() {
  return {sqlstate::kSerializationFailure, "could not serialize access due to concurrent update"};
}

// SERIALIZABLE records only the reads of the second.
txn::Snapshot snapshot_of_now(Runtime& runtime) {
  return must(runtime.mode.repeatable() ? runtime.transaction.latest_snapshot()
                                        : runtime.transaction.snapshot());
}

bool breaks_match_full(const ForeignKey& key, std::span<const Value> values) {
  return key.match_full && !std::ranges::all_of(values, &Value::is_null);
}

}  // namespace

std::pair<const Table*, const ForeignKey*> origin_of(const Catalog& catalog, const Table& child,
                                                     const ForeignKey& key) {
  if (key.inherited_from == 0) return {&child, &key};
  const Table& above = *catalog.tables.at(child.partition_of);
  const ForeignKey* source = find_heir(catalog, above, &Table::foreign_keys, key.inherited_from);
  return source != nullptr ? origin_of(catalog, above, *source) : std::pair(&child, &key);
}

const Index& referenced_index(const Table& parent, const ForeignKey& key) {
  const auto index = std::ranges::find(parent.indexes, key.parent_index, &Index::oid);
  if (index == parent.indexes.end())
    throw SqlError(sqlstate::kDataCorrupted, "foreign key \"{}\" has lost its index", key.name);
  return *index;
}

std::vector<std::uint16_t> parent_columns(const Table& parent, const ForeignKey& key) {
  const Index& index = referenced_index(parent, key);
  std::vector<std::uint16_t> columns;
  columns.reserve(key.parent_parts.size());
  for (const std::uint16_t part : key.parent_parts) columns.push_back(index.parts[part].column);
  return columns;
}

Reference::Reference(Runtime& runtime, CatalogPtr catalog, const Table& child, const ForeignKey& key)
    : runtime_(runtime),
      transaction_(runtime.transaction),
      child_(child),
      key_(key),
      declarer_(*origin_of(*catalog, child, key).first),
      parent_(*catalog->tables.at(key.parent)),
      parent_index_(referenced_index(parent_, key)),
      parent_columns_(parent_columns(parent_, key)),
      parent_marks_(marked(parent_, parent_columns_)),
      child_marks_(marked(child, key.columns)),
      key_order_(key.columns.size()),
      parent_decoder_(parent_, parent_marks_),
      child_decoder_(child, child_marks_),
      whole_child_(child),
      execution_(runtime),
      taken_(key.columns.size()),
      converted_(key.columns.size()),
      row_(std::max(child.columns.size(), parent_.columns.size())) {
  execution_.catalog = std::move(catalog);
  for (std::size_t i = 0; i < key.columns.size(); ++i) {
    key_order_[key.parent_parts[i]] = i;
    const Type own = child.columns[key.columns[i]].type;
    const Type theirs = parent_.columns[parent_columns_[i]].type;
    const bool alike = info_of(own.id).representation == info_of(theirs.id).representation;
    to_parent_.push_back(alike ? nullptr : conversion(runtime, i, own, theirs.id, Coercion::kImplicit));
    to_child_.push_back(conversion(runtime, i, theirs, own, Coercion::kAssignment));
  }
  choose_child_index();
}

std::size_t Reference::position_of(std::uint16_t child_column) const {
  return static_cast<std::size_t>(std::ranges::find(key_.columns, child_column) - key_.columns.begin());
}

// How many of its leading parts a parent's values give.
std::size_t Reference::searchable_parts(const Index& index) const {
  std::vector<ExprPtr> terms;
  if (index.predicate) split_and(index.predicate.folded, terms);
  const auto holds_for_children = [&](const ExprPtr& term) {
    return term->kind == ExprKind::kIsNotNull && term->args[0]->kind == ExprKind::kColumn &&
           std::ranges::count(key_.columns, term->args[0]->index) > 0;
  };
  if (!index.is_valid() || !std::ranges::all_of(terms, holds_for_children)) return 0;
  const auto is_given = [&](const KeyPart& part) {
    const std::size_t position = position_of(part.column);
    return position < to_parent_.size() && !to_parent_[position];
  };
  return static_cast<std::size_t>(std::ranges::find_if_not(index.parts, is_given) - index.parts.begin());
}

// Of two that give as many parts, the one that reaches a later column: a key's first is often a tenant.
void Reference::choose_child_index() {
  std::pair<std::size_t, std::size_t> best;
  for (const Index& index : child_.indexes) {
    if (index.inverted) continue;
    std::pair<std::size_t, std::size_t> merit(searchable_parts(index), 0);
    for (const KeyPart& part : std::span(index.parts).first(merit.first))
      merit.second = std::max(merit.second, position_of(part.column));
    if (merit <= best) continue;
    best = merit;
    child_index_ = &index;
    child_index_parts_ = merit.first;
  }
}

bool Reference::encode(Values of_parent, Bytes& out) const {
  out.clear();
  if (std::ranges::any_of(of_parent, &Value::is_null)) return false;
  for (std::size_t i = 0; i < key_order_.size(); ++i) {
    const KeyPart& part = parent_index_.parts[i];
    append_key(part.type, of_parent[key_order_[i]], part.order, out);
  }
  return true;
}

bool Reference::encode_child(Values of_child, Bytes& out) {
  EvalContext context{&runtime_, &arena_, of_child.data()};
  for (std::size_t i = 0; i < converted_.size(); ++i)
    converted_[i] = to_parent_[i] ? to_parent_[i]->evaluate(context) : of_child[i];
  return encode(converted_, out);
}

Reference::Values Reference::take_columns(const txn::Row& row, const RowDecoder& decoder,
                                          std::span<const std::uint16_t> columns) {
  arena_.reset();
  decoder.decode(row, row_.data(), arena_);
  for (std::size_t i = 0; i < taken_.size(); ++i) taken_[i] = row_[columns[i]];
  return taken_;
}

bool Reference::child_matches(const txn::Row& row) {
  return encode_child(take_columns(row, child_decoder_, key_.columns), other_key_) && other_key_ == wanted_;
}

void Reference::lock_other_table(QueuedEvent::Kind kind, KeyAction action) {
  must(transaction_.lock_table(kind == QueuedEvent::kChildWritten ? parent_.oid : declarer_.oid,
                               changes_children(action) ? txn::LockMode::kWrite : txn::LockMode::kLockRows));
}

void Reference::handle(const QueuedEvent& event, KeyAction action, const txn::Snapshot& snapshot) {
  const bool of_child = event.head.kind == QueuedEvent::kChildWritten;
  if (runtime_.mode.repeatable())
    runtime_.require_unchanged(*execution_.catalog, of_child ? parent_ : child_);
  if (runtime_.mode.has_moved) runtime_.serial_reads->note_relation(of_child ? parent_.oid : declarer_.oid);
  arena_.reset();
  event_values_.clear();
  for (Decoder in(event.values); !in.finished();) event_values_.push_back(unpack_value(in));
  const Values values = Values(event_values_).first(key_.columns.size());
  if (of_child) {
    written_ = event.head.written;
    check_child(event.row, values, snapshot);
  } else if (encode(values, wanted_)) {
    const bool all_changed =
        changes_children(action) &&
        change_children(event, action, values, Values(event_values_).subspan(values.size()), snapshot);
    // The default may be the very key that has gone.
    if (!all_changed || action == KeyAction::kSetDefault) forbid_children(values, action, snapshot);
  }
  release_large_buffers(found_);
}

const Index* Reference::locate_parent() {
  if (!parent_.is_partitioned()) return &parent_index_;
  ByteView key = wanted_;
  for (const KeyPart& part : parent_index_.parts)
    row_[part.column] = take_key(part.type, part.order, key, arena_);
  EvalContext context{&runtime_, &arena_, row_.data()};
  const Catalog& catalog = *execution_.catalog;
  const Table* leaf = partition_map(catalog, parent_.oid).leaf_for(context, other_key_);
  if (leaf == nullptr && runtime_.mode.repeatable()) {
    runtime_.require_unchanged(catalog, parent_);
    if (partition_map(*runtime_.latest_catalog(), parent_.oid).leaf_for(context, other_key_) != nullptr)
      throw changed_definition(parent_);
  }
  if (leaf == nullptr) return nullptr;
  if (runtime_.mode.repeatable()) runtime_.require_unchanged(catalog, *leaf);
  parent_decoder_.turn_to(*leaf, parent_marks_);
  return find_heir(catalog, *leaf, &Table::indexes, parent_index_.oid);
}

bool Reference::find_parent(const txn::Snapshot& snapshot) {
  const Index* index = locate_parent();
  if (index == nullptr) return false;
  if (parent_index_.primary)
    return must(transaction_.get(snapshot, parent_decoder_.table().tree, wanted_, found_, txn::Fetch::kKeys));
  return must(transaction_.get(snapshot, index->tree, wanted_, entry_)) &&
         must(transaction_.get(snapshot, parent_decoder_.table().tree, row_key_of(parent_index_, entry_),
                               found_, parent_decoder_.fetch(), parent_decoder_.used()));
}

bool Reference::lock_parent(const txn::Snapshot& snapshot) {
  if (!find_parent(snapshot)) return false;
  // The row may have changed since, or be older than an index that this transaction has built.
  for (bool doubtful = !parent_index_.primary;; doubtful = true) {
    if (parent_index_.primary ? doubtful && found_.key != wanted_
                              : !encode(take_columns(found_, parent_decoder_, parent_columns_), other_key_) ||
                                    other_key_ != wanted_) {
      return false;
    }
    if (!doubtful && transaction_.wrote(found_.header)) return true;
    const txn::Outcome outcome =
        must(transaction_.lock(snapshot, parent_decoder_.table().tree, found_, txn::RowLock::kKeyShare));
    if (outcome != txn::Outcome::kChanged) return outcome == txn::Outcome::kDone;
  }
}

bool Reference::child_still_has(ByteView row_key, Values values, const txn::Snapshot& snapshot) {
  child_decoder_.turn_to(*execution_.catalog->tables.at(written_), child_marks_);
  if (!must(transaction_.get(snapshot, child_decoder_.table().tree, row_key, found_, child_decoder_.fetch(),
                             child_decoder_.used())))
    return false;
  const Values now = take_columns(found_, child_decoder_, key_.columns);
  for (std::size_t i = 0; i < now.size(); ++i) {
    if (!same_key_value(child_.columns[key_.columns[i]].type.id, now[i], values[i])) return false;
  }
  return true;
}

// If the row no longer has these values, a later event speaks for it. That is likely only after a delay.
void Reference::check_child(ByteView row_key, Values values, const txn::Snapshot& snapshot) {
  if (key_.deferrable && !child_still_has(row_key, values, snapshot)) return;
  // As in PostgreSQL, a partitioned parent's row may be newer than the snapshot.
  const bool may_be_newer = parent_.is_partitioned() && runtime_.mode.repeatable();
  if (encode_child(values, wanted_) &&
      (lock_parent(snapshot) || (may_be_newer && lock_parent(must(transaction_.latest_snapshot())))))
    return;
  if (child_still_has(row_key, values, snapshot)) throw orphan(values);
}

void Reference::for_each_child(Values of_parent, const txn::Snapshot& snapshot, const ChildVisitor& visit) {
  range_.clear();
  for (std::size_t i = 0; i < child_index_parts_; ++i) {
    const KeyPart& part = child_index_->parts[i];
    append_key(part.type, of_parent[position_of(part.column)], part.order, range_);
  }
  range_ += kAfterKeyPrefix;
  const bool secondary = child_index_ != nullptr && !child_index_->primary;
  txn::Cursor cursor = transaction_.scan(snapshot, secondary ? child_index_->tree : child_.tree,
                                         {ByteView(range_).substr(0, range_.size() - 1), range_});
  while (txn::Row* row = must(cursor.next())) {
    if (secondary) {
      if (!must(transaction_.get(snapshot, child_.tree, row_key_of(*child_index_, *row), found_)))
        throw damaged_index(*child_index_);
      row = &found_;
    }
    if (child_matches(*row)) visit(*row);
  }
}

// The parent's erasure waited for every transaction that had checked a child against it, and every later
// check waits for this transaction. So the newest rows are all the children that there can be.
void Reference::forbid_children(Values of_parent, KeyAction action, const txn::Snapshot& snapshot) {
  const bool restricts = action == KeyAction::kRestrict;
  // Another row may have taken the key over, and the action may have updated that one.
  if (!restricts &&
      (changes_children(action) ? lock_parent(must(transaction_.snapshot())) : lock_parent(snapshot)))
    return;
  const bool outdated = runtime_.mode.repeatable() || changes_children(action);
  const txn::Snapshot newer = outdated ? snapshot_of_now(runtime_) : txn::Snapshot();
  if (runtime_.mode.repeatable()) runtime_.require_unchanged(*execution_.catalog, child_);  // As of `newer`.
  const txn::Snapshot& latest = outdated ? newer : snapshot;
  for_each_child(of_parent, latest, [&](txn::Row& row) {
    for (txn::Outcome outcome{};
         (outcome = must(transaction_.lock(latest, child_.tree, row, txn::RowLock::kKeyShare))) !=
         txn::Outcome::kDone;) {
      if (outcome != txn::Outcome::kChanged || !child_matches(row)) return;
    }
    SqlError error(
        restricts ? kRestrictViolation : kForeignKeyViolation,
        "update or delete on table \"{}\" violates {}foreign key constraint \"{}\" on table \"{}\"",
        parent_.name, restricts ? "RESTRICT setting of " : "", key_.name, child_.name);
    error.detail =
        fmt::format("Key {}is {}referenced from table \"{}\".", describe(parent_, parent_columns_, of_parent),
                    restricts ? "" : "still ", child_.name);
    error.table = child_.name;
    error.constraint = key_.name;
    throw std::move(error);
  });
}

TargetWriters& Reference::writers_for(std::optional<TargetWriters>& writers, Trigger::Flags operation,
                                      std::span<const std::uint16_t> assigned) {
  if (!writers) writers.emplace(execution_, declarer_, operation).limit_updates_to(marked(child_, assigned));
  return *writers;
}

bool Reference::is_seen_by_transaction(const txn::Row& row) {
  runtime_.require_rows_of_snapshot(child_);
  const txn::Snapshot own = must(transaction_.snapshot());
  return must(transaction_.get(own, child_.tree, row.key, entry_, txn::Fetch::kKeys)) &&
         must(transaction_.lock(own, child_.tree, entry_)) == txn::Outcome::kDone;
}

bool Reference::change_children(const QueuedEvent& event, KeyAction action, Values before, Values after,
                                const txn::Snapshot& own) try {
  const bool erased = event.head.kind == QueuedEvent::kParentErased;
  const std::vector<std::uint16_t>& columns =
      erased && !key_.cleared_on_delete.empty() ? key_.cleared_on_delete : key_.columns;
  const Trigger::Flags operation =
      erased && action == KeyAction::kCascade ? Trigger::kDelete : Trigger::kUpdate;
  TargetWriters& writers = writers_for(erased ? on_delete_ : on_update_, operation, columns);
  const auto let_go = [&writers](Execution* execution) {
    execution->snapshot = {};
    writers.release_buffers();
  };
  const std::unique_ptr<Execution, decltype(let_go)> held(&execution_, let_go);
  execution_.snapshot = snapshot_of_now(runtime_);
  // In PostgreSQL an action is itself a trigger, which runs as the owner of the table that has the key.
  const Override deeper(runtime_.trigger_depth, runtime_.trigger_depth + 1);
  const Override as_owner(runtime_.lent_user, declarer_.owner);
  const ActingRole acting(runtime_, declarer_.owner);  // A default, a check or a WHEN may use a sequence.
  const Override<const txn::Snapshot*> seen(runtime_.frame().callers_snapshot,
                                            runtime_.mode.repeatable() ? &own : &execution_.snapshot);
  bool all_changed = true;
  writers.begin_statement();
  for_each_child(before, execution_.snapshot, [&](txn::Row& row) {
    const bool is_too_new = runtime_.mode.repeatable() && !is_seen_by_transaction(row);
    writers.turn_to(child_.oid);
    TableWriter& writer = writers.current().writer;
    // As in PostgreSQL, its BEFORE triggers run first.
    if (is_too_new && !writer.fires_before_row(operation)) throw newer_child();
    txn::Outcome outcome{};
    do {
      whole_child_.decode(row, row_.data(), arena_);
      outcome = operation == Trigger::kDelete ? writer.erase(row, row_.data())
                                              : update_child(row, writer, action, columns, after);
    } while (outcome == txn::Outcome::kChanged && child_matches(row));
    if (is_too_new) throw newer_child();
    if (outcome == txn::Outcome::kOwnWrite) throw overtaken();
    if (writers.current().writer.fires_before_row(Trigger::kInsert))
      all_changed = false;  // It may have moved.
    if (writer.fires_before_row(operation | Trigger::kDelete) &&
        (outcome != txn::Outcome::kDone || operation == Trigger::kUpdate))
      all_changed = false;
  });
  writers.end_statement();
  return all_changed;
} catch (SqlError& error) {
  // The row was described for the owner, but the error goes to whoever caused the action.
  if (!error.table.empty() && !runtime_.may_see_any_row(*execution_.catalog, child_)) error.detail.clear();
  throw;
}

txn::Outcome Reference::update_child(txn::Row& row, TableWriter& writer, KeyAction action,
                                     std::span<const std::uint16_t> columns, Values of_parent) {
  new_row_ = row_;
  EvalContext context{&runtime_, &arena_, of_parent.data()};
  for (std::size_t i = 0; i < columns.size(); ++i) {
    ExprPtr value;
    if (action == KeyAction::kCascade) value = to_child_[i];
    if (action == KeyAction::kSetDefault) value = declarer_.columns[columns[i]].default_value.folded;
    new_row_[columns[i]] = value ? value->evaluate(context) : Value();
  }
  return writer.update(row, row_.data(), new_row_.data());
}

// In the parent's order, so that each of its pages is read once.
void Reference::verify_all(const txn::Snapshot& snapshot) {
  Sorter sorter(runtime_.services.workspace, runtime_);
  txn::Cursor cursor =
      transaction_.scan(snapshot, child_.tree, {}, Direction::kForward, child_decoder_.fetch());
  cursor.expect_to_read_all();
  Bytes packed;
  while (const txn::Row* row = must(cursor.next())) {
    const Values values = take_columns(*row, child_decoder_, key_.columns);
    if (!encode_child(values, wanted_)) {
      if (breaks_match_full(key_, values)) throw orphan(values);
      continue;
    }
    packed.clear();
    for (const Value value : values) pack_value(value, packed);
    sorter.add(wanted_, packed);
  }
  wanted_.clear();
  for (sorter.finish(); sorter.next();) {
    if (sorter.record().key == wanted_) continue;
    wanted_ = sorter.record().key;
    runtime_.check_interrupts();
    arena_.reset();
    const Index* index = locate_parent();
    if (index != nullptr && must(transaction_.get(snapshot, index->tree, wanted_, found_, txn::Fetch::kKeys)))
      continue;
    Decoder in(sorter.record().payload);
    for (Value& value : taken_) value = unpack_value(in);
    throw orphan(taken_);
  }
}

// So it is where both tables are divided by the same column of the key, as by the month.
bool Reference::bounds_rule_out(const Table& partition) const {
  const Catalog& catalog = *execution_.catalog;
  const Table& divided = *catalog.tables.at(partition.partition_of);
  if (partition.bound.is_default() || divided.partition_key.parts.size() != 1) return false;
  return std::ranges::any_of(lineage_of(catalog, child_), [&](const Table* own) {
    if (own->bound.is_default()) return false;
    const PartitionMap& siblings = partition_map(catalog, own->partition_of);
    const std::vector<KeyPart>& parts = siblings.table->partition_key.parts;
    const std::size_t position = position_of(parts[0].column);
    if (parts.size() != 1 || position == to_parent_.size() || to_parent_[position] ||
        parent_columns_[position] != divided.partition_key.parts[0].column)
      return false;
    const auto is_own = [&](const PartitionMap::Span& span) {
      return siblings.members[span.member].table == own;
    };
    return std::ranges::none_of(spans_of(divided, partition.bound), [&](const PartitionMap::Span& span) {
      return std::ranges::any_of(siblings.overlapping(span.from, span.until), is_own);
    });
  });
}

void Reference::verify_none_under(const Table& partition, const txn::Snapshot& snapshot) {
  if (bounds_rule_out(partition)) return;
  txn::Cursor cursor =
      transaction_.scan(snapshot, child_.tree, {}, Direction::kForward, child_decoder_.fetch());
  cursor.expect_to_read_all();
  while (const txn::Row* row = must(cursor.next())) {
    const Values values = take_columns(*row, child_decoder_, key_.columns);
    if (!encode_child(values, wanted_) || locate_parent() == nullptr ||
        !is_at_or_under(*execution_.catalog, parent_decoder_.table(), partition.oid) ||
        !find_parent(snapshot))
      continue;
    throw SqlError(kForeignKeyViolation, "removing partition \"{}\" violates foreign key constraint \"{}\"",
                   partition.name, key_.name)
        .with_detail(fmt::format("Key {}is still referenced from table \"{}\".",
                                 describe(child_, key_.columns, values), child_.name));
  }
}

// Empty for a role that may not read the table.
std::string Reference::describe(const Table& table, std::span<const std::uint16_t> columns,
                                Values values) const {
  if (!runtime_.may_see_any_row(*execution_.catalog, table)) return "";
  std::string names;
  std::string texts;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const Column& column = table.columns[columns[i]];
    names.append(i == 0 ? "" : ", ").append(column.name);
    texts.append(i == 0 ? "" : ", ").append(to_text(column.type.id, values[i], runtime_));
  }
  return fmt::format("({})=({}) ", names, texts);
}

SqlError Reference::orphan(Values of_child) const {
  SqlError error(kForeignKeyViolation,
                 "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
                 child_decoder_.table().name, key_.name);
  error.detail = std::ranges::any_of(of_child, &Value::is_null)
                     ? "MATCH FULL does not allow mixing of null and nonnull key values."
                     : fmt::format("Key {}is not present in table \"{}\".",
                                   describe(child_, key_.columns, of_child), parent_.name);
  error.table = child_decoder_.table().name;
  error.constraint = key_.name;
  return error;
}

}  // namespace tideline::sql
