#include "sql/ddl/partitions.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/table_history.h"
#include "sql/ddl/publications.h"
#include "sql/exec/reference.h"
#include "sql/exec/statement_runner.h"
#include "sql/plan/planner.h"

namespace tideline::sql {
namespace {

using enum txn::LockMode;

constexpr std::size_t kMaxLevels = 32;

BoundValue bind_bound_value(Runtime& runtime, const Table& parent, const KeyPart& part, const Node& written) {
  if (NODE_IS(written, COLUMN_REF) && written.column_ref->n_fields == 1 &&
      parent.partitioning == Partitioning::kRange) {
    const std::string name = column_heading(written);
    if (name == "minvalue") return {BoundValue::Kind::kMinValue};
    if (name == "maxvalue") return {BoundValue::Kind::kMaxValue};
  }
  TableScope scope(nullptr, "partition bound expressions");
  ParameterTypes no_parameters;
  ExprBinder binder(scope, no_parameters, runtime);
  const Column column =
      part.expression ? Column{part.expression.text, part.type} : parent.columns[part.column];
  const ExprPtr value = binder.assign(binder.bind(written), column.type, column.name);
  Arena arena(runtime.memory);
  EvalContext context{&runtime, &arena};
  return {.value = OwnedValue(value->evaluate(context))};
}

std::vector<BoundValue> bind_range_end(Runtime& runtime, const Table& parent, NodeList written,
                                       std::string_view word) {
  if (written.size() != parent.partition_key.parts.size())
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "{} must specify exactly one value per partitioning column", word);
  std::vector<BoundValue> values;
  for (const KeyPart& part : parent.partition_key.parts) {
    BoundValue next = bind_bound_value(runtime, parent, part, *written[values.size()]);
    if (next.kind == BoundValue::Kind::kValue && next.value.get().is_null())
      throw SqlError(sqlstate::kInvalidObjectDefinition, "cannot specify NULL in range bound");
    if (!values.empty() && values.back().kind != BoundValue::Kind::kValue && values.back().kind != next.kind)
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "every bound following MINVALUE or MAXVALUE must be the same");
    values.push_back(std::move(next));
  }
  return values;
}

PartitionBound bind_bound(Runtime& runtime, const Table& parent, const PgQuery__PartitionBoundSpec& spec) {
  PartitionBound bound;
  if (spec.is_default != 0) return bound;
  if (*spec.strategy != std::to_underlying(parent.partitioning)) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "invalid bound specification for a {} partition",
                   parent.partitioning == Partitioning::kList ? "list" : "range")
        .at(spec.location);
  }
  if (parent.partitioning == Partitioning::kRange) {
    bound.from = bind_range_end(runtime, parent, NODES(spec, lowerdatums), "FROM");
    bound.to = bind_range_end(runtime, parent, NODES(spec, upperdatums), "TO");
  }
  std::set<Bytes> seen;
  for (const Node* node : NODES(spec, listdatums)) {
    const KeyPart& part = parent.partition_key.parts[0];
    BoundValue value = bind_bound_value(runtime, parent, part, *node);
    Bytes key;
    append_key(part.type, value.value.get(), {}, key);
    if (seen.insert(std::move(key)).second) bound.listed.push_back(std::move(value));
  }

  // Every node goes through all bounds at each change of the schema.
  std::size_t bytes = 0;
  for (const PartitionMap::Span& span : spans_of(parent, bound))
    bytes += span.from.size() + span.until.size();
  if (bytes > kMiB) throw SqlError(sqlstate::kLimitExceeded, "the partition's bound is too long");
  return bound;
}

void require_room(const PartitionMap& map, const std::string& name, const PartitionBound& bound) {
  if (bound.is_default() && map.default_member() != nullptr) {
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   R"(partition "{}" conflicts with existing default partition "{}")", name,
                   map.default_member()->table->name);
  }
  for (const PartitionMap::Span& span : spans_of(*map.table, bound)) {
    if (span.from >= span.until)
      throw SqlError(sqlstate::kInvalidObjectDefinition, "empty range bound specified for partition \"{}\"",
                     name);
    if (const auto taken = map.overlapping(span.from, span.until); !taken.empty()) {
      throw SqlError(sqlstate::kInvalidObjectDefinition, R"(partition "{}" would overlap partition "{}")",
                     name, map.members[taken[0].member].table->name);
    }
  }
}

// No lock stops a statement of this session that has called this one. A writer would go on with the old
// bounds. Readers keep the partitions of their snapshot, and pending events do no harm.
void require_unwritten(SchemaChange& change, const Table& table, std::string_view action) {
  Runtime& runtime = change.runtime;
  if (runtime.events.is_acting_on(table) || runtime.is_using(table.oid, kWrite))
    runtime.require_unused(table, action);
}

// It holds up nobody but other changes of the definition. A SHARE lock keeps it out, since it may bring rows.
Table lock_parent(SchemaChange& change, const PgQuery__RangeVar& name, SqlState if_plain) {
  change.lock_gently();
  for (Oid locked = 0;; change.lock_for_long(locked), change.lock_alone(locked, kRead)) {
    const Table& parent = find_table(change.runtime, change.catalog(), name);
    change.require_owner(parent, "table");
    if (!parent.is_partitioned()) throw SqlError(if_plain, "table \"{}\" is not partitioned", parent.name);
    if (std::exchange(locked, parent.oid) != parent.oid) continue;
    for (const Table* each : lineage_of(change.catalog(), parent))
      require_unwritten(change, *each, "ALTER TABLE");
    change.runtime.events.require_none_pending(parent, "ALTER TABLE");
    return parent;
  }
}

void verify_bounds(SchemaChange& change, Oid partition) {
  const Catalog& catalog = change.catalog();
  for (const Table* table : tree_of(catalog, *catalog.tables.at(partition))) {
    if (lineage_of(catalog, *table).size() > kMaxLevels)
      throw SqlError(sqlstate::kLimitExceeded, "partitions may have {} levels at most", kMaxLevels);
    verify_bounds(change.runtime, catalog, *table);
  }
}

// Once the catalog has the new partition.
void narrow_default(SchemaChange& change, Oid parent, Oid added) {
  const PartitionMap::Member* member = partition_map(change.catalog(), parent).default_member();
  if (member != nullptr && member->table->oid != added) verify_bounds(change, member->table->oid);
}

void stop_writers_of(SchemaChange& change, Oid default_partition) {
  change.lock(default_partition, kBlockWrites);
  const Catalog& catalog = change.catalog();
  for (const Table* table : tree_of(catalog, *catalog.tables.at(default_partition)))
    require_unwritten(change, *table, "narrow the default partition");
}

// Without a default partition, no row that is being written could belong to the new one.
void add_partition(SchemaChange& change, const Table& parent, TableEditor& editor,
                   const PgQuery__PartitionBoundSpec& spec) {
  if ((parent.persistence == Persistence::kTemporary) !=
      (editor.table().persistence == Persistence::kTemporary))
    throw SqlError(sqlstate::kWrongObjectType,
                   "a partition must be temporary if, and only if, its parent is");
  // Its rows may be those of a foreign key's parent.
  if (editor.table().on_commit == OnCommit::kDeleteRows)
    throw unsupported("ON COMMIT DELETE ROWS for a partition");
  hold_off_wide_publications(change);
  PartitionBound bound = bind_bound(change.runtime, parent, spec);
  const PartitionMap& map = partition_map(change.catalog(), parent.oid);
  require_room(map, editor.table().name, bound);
  if (map.default_member() != nullptr) stop_writers_of(change, map.default_member()->table->oid);
  editor.join(parent, std::move(bound));
}

void require_same_columns(const Table& parent, const Table& table) {
  for (const Column& own : table.columns) {
    if (own.identity != Identity::kNone)
      throw SqlError(sqlstate::kNotInPrerequisiteState,
                     R"(table "{}" being attached contains an identity column "{}")", table.name, own.name);
    if (!parent.find_column(own.name))
      throw SqlError(sqlstate::kDatatypeMismatch,
                     R"(table "{}" contains column "{}" not found in parent "{}")", table.name, own.name,
                     parent.name);
  }
  for (const Column& theirs : parent.columns) {
    const auto found = table.find_column(theirs.name);
    if (!found)
      throw SqlError(sqlstate::kDatatypeMismatch, "child table is missing column \"{}\"", theirs.name);
    const Column& own = table.columns[*found];
    if (own.type != theirs.type || own.type.collation != theirs.type.collation ||
        own.domain != theirs.domain || own.generated != theirs.generated)
      throw SqlError(sqlstate::kDatatypeMismatch, R"(child table "{}" has different type for column "{}")",
                     table.name, own.name);
  }
  if (table.column_names() != parent.column_names())
    throw unsupported("a partition whose columns are in another order than its parent's")
        .with_hint("Make it with CREATE TABLE ... (LIKE ...).");
}

void attach_table(SchemaChange& change, const Table& parent, const PgQuery__PartitionCmd& command) {
  // Not yet under its lock, which would stop the writers of its present parent.
  const auto require_free = [&](const Table& table) {
    change.require_owner(table, "table");
    if (table.partition_of != 0)
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is already a partition", table.name);
  };
  require_free(find_table(change.runtime, change.catalog(), *command.name));
  TableEditor editor(change, change.lock_table({change.runtime, *command.name}, kExclusive));
  const Table& table = editor.table();
  require_free(table);
  if (is_at_or_under(change.catalog(), parent, table.oid))
    throw SqlError(sqlstate::kDuplicateTable, "circular inheritance not allowed");
  require_same_columns(parent, table);
  for (const Table* above : lineage_of(change.catalog(), parent))
    note_attachment(change.runtime.transaction, table, above->oid);
  add_partition(change, parent, editor, *command.bound);
  editor.save();
  admit_partition(change, table);
}

void require_unreferenced(SchemaChange& change, const Table& partition) {
  Runtime& runtime = change.runtime;
  const auto is_referenced = [&](const Table* table) {
    return table->oid != partition.oid && !table->children.empty();
  };
  if (std::ranges::none_of(lineage_of(change.catalog(), partition), is_referenced)) return;

  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  const CatalogPtr catalog = load_catalog(runtime.transaction, snapshot, &change.catalog());
  for (const Table* above : lineage_of(*catalog, *catalog->tables.at(partition.partition_of))) {
    for (const Oid oid : above->children) {
      const Table& child = *catalog->tables.at(oid);
      for (const ForeignKey& key : child.foreign_keys) {
        if (key.parent == above->oid)
          Reference(runtime, catalog, child, key).verify_none_under(partition, snapshot);
      }
    }
  }
}

// It keeps its foreign keys, and so their deferred checks. The events of an inherited trigger would be lost.
bool may_leave_with_events(Runtime& runtime, const Table& partition) {
  const auto may_be_lost = [](const Trigger& trigger) {
    return trigger.inherited_from != 0 && trigger.deferrable;
  };
  const auto is_in_use = [&](const Table* table) { return runtime.is_in_use(*table); };
  return runtime.trigger_depth == 0 &&
         std::ranges::none_of(tree_of(*runtime.latest_catalog(), partition), is_in_use) &&
         std::ranges::none_of(partition.triggers, may_be_lost);
}

// Readers keep the partitions of their snapshot, so CONCURRENTLY has nothing to add.
void detach_table(SchemaChange& change, const Table& parent, const PgQuery__PartitionCmd& command) {
  if (command.concurrent != 0 && partition_map(change.catalog(), parent.oid).default_member() != nullptr)
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "cannot detach partitions concurrently when a default partition exists");
  const Table& named = find_table(change.runtime, change.catalog(), *command.name);
  if (named.partition_of != parent.oid)
    throw SqlError(sqlstate::kUndefinedTable, R"(relation "{}" is not a partition of relation "{}")",
                   named.name, parent.name);
  change.lock(named.oid, kBlockRowLocks);
  const Table& partition = *change.catalog().tables.at(named.oid);
  TableEditor editor(
      change, partition,
      may_leave_with_events(change.runtime, partition) ? TableEditor::kMayBeInUse : "ALTER TABLE");
  require_unreferenced(change, editor.table());
  editor.leave_parent();
  editor.save();
}

std::pair<Table, Oid> lock_index(SchemaChange& change, const PgQuery__RangeVar& written) {
  const QualifiedName name(change.runtime, written);
  const auto found = change.lock(name, kRead);
  if (!found) throw change.missing_relation(name);
  if (found->kind != RelationKind::kIndex) throw wrong_kind(name.name, "index");
  const Table& table = *change.catalog().tables.at(found->table);
  change.require_owner(table, "table");
  return {table, found->oid};
}

// It is valid once each partition has a valid one.
void validate_upwards(SchemaChange& change, Oid partitioned, Oid index_oid) {
  change.lock_alone(partitioned, kRead);
  const Catalog& catalog = change.catalog();
  const auto has_it = [&](const PartitionMap::Member& member) {
    const Index* heir = find_heir(catalog, *member.table, &Table::indexes, index_oid);
    return heir != nullptr && heir->is_valid();
  };
  Table table = *catalog.tables.at(partitioned);
  Index& index = *std::ranges::find(table.indexes, index_oid, &Index::oid);
  if (index.is_valid() || !std::ranges::all_of(partition_map(catalog, partitioned).members, has_it)) return;
  if (index.inherited_from != 0) change.lock_alone(table.partition_of, kRead);
  index.state = IndexState::kValid;
  change.save(table);
  if (index.inherited_from != 0) validate_upwards(change, table.partition_of, index.inherited_from);
}

void attach_index(SchemaChange& change, const PgQuery__RangeVar& name, const PgQuery__PartitionCmd& command) {
  const auto [parent, source] = lock_index(change, name);
  if (!parent.is_partitioned()) throw wrong_kind(name.relname, "partitioned index");
  auto [table, oid] = lock_index(change, *command.name);
  Index& index = *std::ranges::find(table.indexes, oid, &Index::oid);
  const auto refusal = [&](SqlState state, std::string detail) {
    return SqlError(state, R"(cannot attach index "{}" as a partition of index "{}")", index.name,
                    name.relname)
        .with_detail(std::move(detail));
  };
  if (index.inherited_from != source) {
    if (table.partition_of != parent.oid)
      throw refusal(sqlstate::kNotInPrerequisiteState, "Its table is not a partition of the other's.");
    if (index.inherited_from != 0 || std::ranges::count(table.indexes, source, &Index::inherited_from) > 0)
      throw refusal(sqlstate::kNotInPrerequisiteState, "One of the two is already attached to another.");
    if (!can_stand_for(index, *std::ranges::find(parent.indexes, source, &Index::oid)))
      throw refusal(sqlstate::kInvalidObjectDefinition, "The index definitions do not match.");
    index.inherited_from = source;
    change.save(table);
  }
  validate_upwards(change, parent.oid, source);
}

void require_own_column(const Table& table, const std::string& name, std::string_view verb) {
  if (table.partition_of != 0 && table.find_column(name))
    throw SqlError(sqlstate::kInvalidTableDefinition, "cannot {} inherited column \"{}\"", verb, name);
}

bool parent_requires(const Catalog& catalog, const Table& table, std::string_view column) {
  const Table* parent = catalog.find_table(table.partition_of);
  const auto found = parent != nullptr ? parent->find_column(column) : std::nullopt;
  return found && parent->columns[*found].not_null;
}

bool is_inherited(const Catalog& catalog, const Table& table, std::string_view constraint) {
  const auto is_it = [&](const auto& each) { return each.inherited_from != 0 && each.name == constraint; };
  return std::ranges::any_of(table.checks, is_it) || std::ranges::any_of(table.indexes, is_it) ||
         std::ranges::any_of(table.foreign_keys, is_it) ||
         std::ranges::any_of(table.columns, [&](const Column& column) {
           return column.not_null_name == constraint && parent_requires(catalog, table, column.name);
         });
}

}  // namespace

void create_partition(SchemaChange& change, TableEditor& editor, const PgQuery__CreateStmt& statement) {
  const Table parent =
      lock_parent(change, *statement.inh_relations[0]->range_var, sqlstate::kInvalidObjectDefinition);
  for (const Column& column : parent.columns) editor.inherit_column(column);
  add_partition(change, parent, editor, *statement.partbound);
}

void admit_partition(SchemaChange& change, const Table& partition) {
  verify_bounds(change, partition.oid);
  narrow_default(change, partition.partition_of, partition.oid);
}

bool attach_or_detach(SchemaChange& change, const PgQuery__AlterTableStmt& statement) {
  const PgQuery__AlterTableCmd& command = *statement.cmds[0]->alter_table_cmd;
  const PgQuery__RangeVar& name = *statement.relation;
  if (command.def == nullptr || !NODE_IS(*command.def, PARTITION_CMD)) return false;
  if (statement.missing_ok != 0 &&
      change.runtime.resolve(change.catalog(), name.schemaname, name.relname) == nullptr)
    return false;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    attach_index(change, name, *command.def->partition_cmd);
    return true;
  }
  const Table parent = lock_parent(change, name, sqlstate::kWrongObjectType);
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartitionFinalize)
    throw SqlError(sqlstate::kNotInPrerequisiteState, "there is no pending concurrent detach");
  const bool attaches = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition;
  (attaches ? attach_table : detach_table)(change, parent, *command.def->partition_cmd);
  return true;
}

void require_owner_of_partitions(SchemaChange& change, const Table& table) {
  for (const Table* each : tree_of(change.catalog(), table)) change.require_owner(*each, "table");
}

void require_consistent_tree(const Catalog& catalog, const Table& table,
                             const PgQuery__AlterTableCmd& command, bool only) {
  const auto require_all = [&] {
    if (only && table.is_partitioned() && !partition_map(catalog, table.oid).members.empty())
      throw SqlError(sqlstate::kInvalidTableDefinition, "this change must be made to the partitions too")
          .with_hint("Do not specify the ONLY keyword.");
  };
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      if (table.partition_of != 0)
        throw SqlError(sqlstate::kWrongObjectType, "cannot add column to a partition");
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      require_own_column(table, command.name, "drop");
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      require_own_column(table, command.name, "alter");
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      if (table.partition_of != 0)
        throw SqlError(sqlstate::kInvalidTableDefinition,
                       "cannot change the identity of a partition's column");
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      if (parent_requires(catalog, table, command.name))
        throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" is marked NOT NULL in parent table",
                       command.name);
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      if (is_inherited(catalog, table, command.name))
        throw SqlError(sqlstate::kInvalidTableDefinition,
                       R"(cannot drop inherited constraint "{}" of relation "{}")", command.name, table.name);
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      if (is_inherited(catalog, table, command.def->constraint->conname))
        throw SqlError(sqlstate::kNotInPrerequisiteState, "cannot alter inherited constraint \"{}\"",
                       command.def->constraint->conname);
      return require_all();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint: {
      const PgQuery__Constraint& constraint = *command.def->constraint;
      if (table.is_partitioned() && *constraint.indexname != '\0')
        throw unsupported("USING INDEX on a partitioned table");
      if (is_inherited(catalog, table, constraint.indexname))
        throw unsupported("USING INDEX with an inherited index");
      if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
        for (const std::string& name : strings_of(NODES(constraint, keys))) {
          if (const auto column = table.find_column(name); column && !table.columns[*column].not_null)
            require_all();
        }
      } else if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) {
        require_all();
      }
      return;
    }
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return require_all();
    default:
      return;
  }
}

}  // namespace tideline::sql
