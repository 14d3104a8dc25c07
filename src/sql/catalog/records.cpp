#include "sql/catalog/records.h"

#include <set>

#include "sql/catalog/index_doubt.h"
#include "sql/catalog/roles.h"

namespace tideline::sql {
namespace {

// Release 0.2.1 stored only the names that a user gave. Release 0.3.0 derived the others, and may have stored
// one that was taken. So a derived name yields to any other.
void name_not_null_constraints(Table& table) {
  std::set<std::string> taken;
  for (const Check& check : table.checks) taken.insert(check.name);
  for (const ForeignKey& key : table.foreign_keys) taken.insert(key.name);
  for (const Index& index : table.indexes) {
    if (index.constraint_oid != 0) taken.insert(index.name);
  }
  std::vector<Column*> unnamed;
  for (Column& column : table.columns) {
    if (!column.not_null) continue;
    const std::string& name = column.not_null_name;
    if (name.empty() || name == join_names(table.name, column.name, "not_null") || !taken.insert(name).second)
      unnamed.push_back(&column);
  }
  for (Column* column : unnamed) {
    column->not_null_name = join_names(table.name, column->name, "not_null");
    for (int number = 1; !taken.insert(column->not_null_name).second; ++number)
      column->not_null_name = join_names(table.name, column->name, fmt::format("not_null{}", number));
  }
}

}  // namespace

void fields(auto& io, Is<KeyPart> auto& x) {
  io(x.column, x.type, x.order.descending, x.order.nulls_first);
  io.optional(x.expression, x.operator_class);
}

void fields(auto& io, Is<Column> auto& x) {
  io(x.name, x.type.id, x.type.modifier, x.not_null, x.not_null_name, x.identity, x.default_value, x.missing,
     x.comment);
  io.optional(x.not_null_comment, x.domain, x.type.collation, x.generated);
}

void fields(auto& io, Is<Index> auto& x) {
  io(x.oid, x.constraint_oid, x.name, x.tree, x.parts, x.primary, x.unique, x.nulls_not_distinct, x.predicate,
     x.comment);
  io.optional(x.included, x.state, x.inverted, x.inherited_from);
}

void fields(auto& io, Is<ForeignKey> auto& x) {
  io(x.oid, x.name, x.columns, x.parent, x.parent_index, x.parent_parts, x.on_update, x.on_delete,
     x.cleared_on_delete, x.match_full, x.deferrable, x.initially_deferred, x.not_valid, x.comment);
}

void fields(auto& io, Is<DroppedColumn> auto& x) { io(x.number, x.type, x.stored); }

void fields(auto& io, Is<Membership> auto& x) {
  io(x.oid, x.publication, x.columns, x.filter);
  io.optional();
}

void fields(auto& io, Is<Trigger> auto& x) {
  io(x.oid, x.name, x.flags, x.state, x.columns, x.condition, x.function, x.arguments, x.comment,
     x.constraint_oid, x.constraint_name, x.constraint_comment, x.deferrable, x.initially_deferred);
  io.optional(x.inherited_from);
}

void fields(auto& io, Is<BoundValue> auto& x) { io(x.kind, x.value); }

void fields(auto& io, Is<PartitionBound> auto& x) {
  Oid unused = 0;  // Release 0.5.0 stamped a default partition here.
  io(x.from, x.to, x.listed, unused);
  io.optional();
}

void fields(auto& io, Is<Policy> auto& x) {
  io(x.oid, x.name, x.command, x.permissive, x.roles, x.filter, x.check, x.comment);
  io.optional();
}

void fields(auto& io, Is<RowSecurity> auto& x) {
  io(x.enabled, x.forced, x.policies);
  io.optional();
}

void fields(auto& io, Is<Table> auto& x) {
  io(x.oid, x.name, x.owner, x.tree, x.grants, x.comment, x.columns, x.indexes, x.checks);
  // A foreign key's own record has no place for further fields.
  std::map<Oid, Oid> origins;
  for (const ForeignKey& key : x.foreign_keys) {
    if (key.inherited_from != 0) origins[key.oid] = key.inherited_from;
  }
  // So that 0.5.0 can read the record, the columns that own their NOT NULL are listed here. No oid is so
  // small.
  for (Oid column = 0; column < x.columns.size(); ++column) {
    if (x.columns[column].owns_not_null) origins[column] = 0;
  }
  for (const Index& index : x.indexes) {  // Likewise.
    if (index.vouched_for) origins[index.oid] = 0;
  }
  io.optional(x.foreign_keys, x.children, x.dropped_columns, usually(x.schema, kPublicSchemaOid),
              x.newest_child_key, x.memberships, usually(x.replica_identity, ReplicaIdentity::kDefault),
              x.identity_index, x.triggers, x.persistence, x.on_commit, x.partitioning, x.partition_key.parts,
              x.partition_of, x.bound, origins, x.materialized, x.unpopulated, x.column_grants,
              x.row_security);
  if constexpr (std::same_as<decltype(x), Table&>) {
    for (ForeignKey& key : x.foreign_keys) key.inherited_from = origins[key.oid];
    for (Oid column = 0; column < x.columns.size(); ++column)
      x.columns[column].owns_not_null = origins.contains(column);
    for (Index& index : x.indexes) {
      index.vouched_for = origins.contains(index.oid);
      remove_fences(index);
    }
  }
}

void fields(auto& io, Is<Sequence> auto& x) {
  io(x.oid, x.name, x.owner, x.tree, x.grants, x.comment, x.type, x.rules.start, x.rules.increment,
     x.rules.min, x.rules.max, x.rules.cycle, x.owning_table, x.owning_column, x.for_identity);
  io.optional(usually(x.schema, kPublicSchemaOid));
}

void fields(auto& io, Is<GroupGrant> auto& x) {
  io(x.group, x.grantor, x.admin, x.inherit, x.set);
  io.optional();
}

void fields(auto& io, Is<DefaultGrants> auto& x) {
  io(x.oid, x.schema, x.kind, x.grants);
  io.optional();
}

void fields(auto& io, Is<StoredRole> auto& x) {
  // So that 0.6.0 can read the record, the two memberships that it knows keep their flags.
  std::vector<GroupGrant> others = x.groups;
  bool reads_all = std::erase(others, GroupGrant{kReadAllDataRole}) > 0;
  bool writes_all = std::erase(others, GroupGrant{kWriteAllDataRole}) > 0;
  io(x.oid, x.name, x.verifier, x.can_login, x.superuser, reads_all, writes_all, x.can_create, x.settings);
  io.optional(x.can_create_schemas, x.replicates, others, usually(x.inherits, true), x.creates_roles,
              x.bypasses_policies, usually(x.connection_limit, -1), x.expires, x.valid_until,
              x.default_grants);
  if constexpr (std::same_as<decltype(x), StoredRole&>) {
    x.groups = std::move(others);
    if (reads_all) x.groups.push_back({kReadAllDataRole});
    if (writes_all) x.groups.push_back({kWriteAllDataRole});
  }
}

Bytes encode_record(const Table& table) { return encode_fields(table, RecordVersion::kPlain); }
Bytes encode_record(const Index& index) { return encode_fields(index, RecordVersion::kExtended); }
Bytes encode_record(const Sequence& sequence) { return encode_fields(sequence, RecordVersion::kPlain); }
Bytes encode_record(const StoredRole& role) { return encode_fields(role, RecordVersion::kPlain); }
Bytes encode_record(const std::string& text) { return encode_fields(text, RecordVersion::kPlain); }

void decode_record(ByteView record, Table& table) {
  decode_fields(record, table);
  name_not_null_constraints(table);
}

void decode_record(ByteView record, Sequence& sequence) { decode_fields(record, sequence); }
void decode_record(ByteView record, StoredRole& role) { decode_fields(record, role); }
void decode_record(ByteView record, std::string& text) { decode_fields(record, text); }

}  // namespace tideline::sql
