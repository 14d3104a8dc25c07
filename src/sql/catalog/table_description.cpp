#include "sql/catalog/table_description.h"

#include "base/crypto.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/store.h"
#include "sql/catalog/stored_expressions.h"

namespace tideline::sql {

void fields(auto& io, Is<TableDescription::ColumnType> auto& x) { io(x.schema, x.name, x.labels); }

void fields(auto& io, Is<TableDescription::Outlet> auto& x) {
  io(x.levels_up, x.oid, x.schema, x.name, x.replica_identity, x.identity_columns);
}

namespace {

// A description takes as many rows as it needs. The last is shorter than this.
constexpr std::size_t kPartBytes = 2000;

struct StoredDescription : TableDescription {
  Bytes table_record;
  Casing casing = Casing::kAscii;
};

void fields(auto& io, Is<StoredDescription> auto& x) {
  io(x.table_record, x.schema, x.publications, x.types, x.casing);
  io.optional(x.outlets);
}

std::uint64_t number_of(ByteView record) { return load<std::uint64_t>(sha256(record).data()) | 1; }

Bytes key_of(std::uint64_t number, std::size_t part) {
  return Bytes(bytes_of(number)).append(bytes_of(static_cast<std::uint32_t>(part)));
}

// So a new index, a grant or a TRUNCATE makes no new description.
Table layout_of(const Table& table) {
  Table layout;
  layout.oid = table.oid;
  layout.name = table.name;
  for (const Column& column : table.columns)
    layout.columns.push_back(
        {.name = column.name, .type = column.type, .domain = column.domain, .generated = column.generated});
  layout.dropped_columns = table.dropped_columns;
  for (const Index& index : table.indexes) {
    if (index.primary || &index == identity_index_of(table))
      layout.indexes.push_back({.oid = index.oid, .parts = index.parts, .primary = index.primary});
  }
  layout.replica_identity = table.replica_identity;
  layout.identity_index = table.identity_index;
  return layout;
}

TableDescription::ColumnType describe_type(const Catalog& catalog, Type type) {
  std::set<Oid> definer;
  add_definer_of({type}, definer);
  const UserType* user_type = definer.empty() ? nullptr : find_user_type(catalog, *definer.begin());
  if (user_type == nullptr) return {.name = std::string(info_of(type.id).name)};
  TableDescription::ColumnType described{std::string(schema_name(catalog, user_type->schema)),
                                         (is_array(type.id) ? "_" : "") + user_type->name};
  for (const EnumLabel& label : user_type->labels) described.labels[label.rank] = label.text;
  return described;
}

// The elements and fields of a value may be labels too.
void describe_inner_types(const Catalog& catalog, TypeId outer, TableDescription& description) {
  std::set<TypeId> seen;
  for (std::vector<TypeId> waiting = {outer}; !waiting.empty();) {
    const Type type = waiting.back();
    waiting.pop_back();
    if (type.oid() < kFirstUserOid || !seen.insert(type.id).second) continue;
    description.types[type.oid()] = describe_type(catalog, type);
    if (is_array(type.id)) waiting.push_back(info_of(type.id).element);
    if (!is_composite(type.id)) continue;
    for (const CompositeField& field : catalog.types.at(definer_of_row(type.id))->attributes)
      waiting.push_back(field.type.id);
  }
}

Bytes describe(const Catalog& catalog, const Table& table) {
  StoredDescription stored;
  Table layout = layout_of(table);
  for (const auto& [oid, publication] : publications_of(catalog)) {
    const auto outlet = publication.outlet_of(catalog, table);
    if (!outlet) continue;
    const auto& [named, share] = *outlet;
    layout.memberships.push_back(share);
    if (named->oid != table.oid) {
      const std::size_t levels = lineage_of(catalog, table).size() - lineage_of(catalog, *named).size();
      stored.outlets[oid] = {static_cast<std::uint32_t>(levels),
                             named->oid,
                             std::string(schema_name(catalog, named->schema)),
                             named->name,
                             named->replica_identity,
                             identity_columns(*named)};
    }
    Publication& brief = stored.publications.emplace_back();
    std::tie(brief.oid, brief.name, brief.actions) = std::tie(oid, publication.name, publication.actions);
  }
  for (const Column& column : table.columns) {
    describe_inner_types(catalog, column.type.id, stored);
    if (column.domain != 0) stored.types[column.domain] = describe_type(catalog, column.type);
  }
  stored.table_record = encode_record(layout);
  stored.schema = schema_name(catalog, table.schema);
  stored.casing = catalog.casing;
  return encode_fields(stored, RecordVersion::kExtended);
}

}  // namespace

std::uint64_t store_description(txn::Transaction& transaction, const Catalog& catalog,
                                const PublishedTable& published) {
  if (const std::uint64_t known = published.description.load()) [[likely]]
    return known;
  const Bytes record = describe(catalog, *published.table);
  const std::uint64_t number = number_of(record);
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  txn::Row row;
  for (std::size_t part = 0; part * kPartBytes <= record.size(); ++part) {
    const Bytes key = key_of(number, part);
    // A nearly full disk would refuse even the attempt, and with it a DELETE.
    if (must(transaction.get(snapshot, kDescriptionTree, key, row))) continue;
    must(transaction.put_fact(kDescriptionTree, key, ByteView(record).substr(part * kPartBytes, kPartBytes)));
  }
  published.description.store(number);
  return number;
}

TableDescription load_description(txn::Database& database, std::uint64_t number) {
  txn::Transaction reader(database);
  reader.begin();
  const txn::Snapshot snapshot = must(reader.snapshot());
  Bytes record;
  txn::Row row;
  for (std::size_t part = 0; must(reader.get(snapshot, kDescriptionTree, key_of(number, part), row)); ++part)
    record += row.value;
  if (number_of(record) != number)
    throw SqlError(sqlstate::kDataCorrupted,
                   "the log refers to a description of a table that this node lacks");

  StoredDescription stored;
  decode_fields(record, stored);
  decode_record(stored.table_record, stored.table);
  stored.table.lay_out();
  Catalog rules;
  rules.casing = stored.casing;
  bind_expressions(stored.table, rules, IfUnbound::kKeep);
  return std::move(static_cast<TableDescription&>(stored));
}

}  // namespace tideline::sql
