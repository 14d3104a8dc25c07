#include "sql/system/publication_views.h"

#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/expr/function.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct Share {
  const Publication& publication;
  const Table& table;
  Membership membership;

  [[nodiscard]] ViewValue attribute_numbers() const {
    return ViewValue::integers(
        published_columns(table, membership),
        [&](std::uint16_t column) { return table.number_of(column) + 1; }, 0);
  }
  [[nodiscard]] ViewValue filter() const {
    return only_if(!membership.filter.text.empty(), membership.filter.text);
  }
};

void add_shares(const Catalog& catalog, const Publication& publication, std::vector<Share>& shares) {
  for (const auto& [oid, table] : catalog.tables) {
    const auto outlet = publication.outlet_of(catalog, *table);
    if (outlet && outlet->first->oid == oid) shares.push_back({publication, *table, outlet->second});
  }
}

SystemView pg_publication() {
  const auto all = [](const Catalog& catalog, Environment& /*environment*/) {
    std::vector<Publication> publications;
    for (const auto& [oid, publication] : publications_of(catalog)) publications.push_back(publication);
    return publications;
  };
  const auto publishes = [](Actions action) {
    return [action](const Publication& publication) { return (publication.actions & action) != 0; };
  };
  return ViewBuilder<Publication>(kPgPublicationOid, "pg_publication", all)
      .column("oid", kOid, &Publication::oid)
      .column("pubname", kName, &Publication::name)
      .column("pubowner", kOid, &Publication::owner)
      .column("puballtables", kBool, &Publication::all_tables)
      .column("pubinsert", kBool, publishes(action::kInsert))
      .column("pubupdate", kBool, publishes(action::kUpdate))
      .column("pubdelete", kBool, publishes(action::kDelete))
      .column("pubtruncate", kBool, publishes(action::kTruncate))
      .column("pubviaroot", kBool, &Publication::via_partition_root)
      .column("pubgencols", kChar, 'n')
      .build();
}

SystemView pg_publication_namespace() {
  struct Row {
    Oid oid, publication, schema;
  };
  const auto all = [](const Catalog& catalog, Environment& /*environment*/) {
    std::vector<Row> rows;
    for (const auto& [oid, publication] : publications_of(catalog)) {
      for (const auto& [schema, membership] : publication.schemas) {
        if (!schema_name(catalog, schema).empty()) rows.push_back({membership, oid, schema});
      }
    }
    return rows;
  };
  return ViewBuilder<Row>(6237, "pg_publication_namespace", all)
      .column("oid", kOid, &Row::oid)
      .column("pnpubid", kOid, &Row::publication)
      .column("pnnspid", kOid, &Row::schema)
      .build();
}

SystemView pg_publication_rel() {
  const auto listed = [](const Catalog& catalog, Environment& /*environment*/) {
    std::vector<Share> shares;
    for (const auto& [oid, publication] : publications_of(catalog)) {
      for (const auto& [_, table] : catalog.tables) {
        if (const Membership* listing = publication.listing_of(*table))
          shares.push_back({publication, *table, *listing});
      }
    }
    return shares;
  };
  return ViewBuilder<Share>(6106, "pg_publication_rel", listed)
      .column("oid", kOid, [](const Share& share) { return share.membership.oid; })
      .column("prpubid", kOid, [](const Share& share) { return share.publication.oid; })
      .column("prrelid", kOid, [](const Share& share) { return share.table.oid; })
      .column("prqual", kText, &Share::filter)
      .column("prattrs", kInt2Vector,
              [](const Share& share) {
                return only_if(!share.membership.columns.empty(), share.attribute_numbers());
              })
      .build();
}

SystemView pg_publication_tables() {
  const auto all = [](const Catalog& catalog, Environment& /*environment*/) {
    std::vector<Share> shares;
    for (const auto& [oid, publication] : publications_of(catalog)) add_shares(catalog, publication, shares);
    return shares;
  };
  return ViewBuilder<Share>(12068, "pg_publication_tables", all)
      .column("pubname", kName, [](const Share& share) { return share.publication.name; })
      .column("schemaname", kName,
              [](const Share& share, const Reader& reader) {
                return schema_name(reader.catalog, share.table.schema);
              })
      .column("tablename", kName, [](const Share& share) { return share.table.name; })
      .column("attnames", array_of(kName),
              [](const Share& share) {
                ArrayBuilder names;
                for (const std::uint16_t column : published_columns(share.table, share.membership))
                  names.add(Value::bytes(share.table.columns[column].name));
                Arena arena;
                return ViewValue(names.finish(arena));
              })
      .column("rowfilter", kText,
              [](const Share& share, const Reader& reader) {
                const StoredExpr& filter = share.membership.filter;
                return filter ? expression_text(filter, &share.table, {reader.environment}) : ViewValue();
              })
      .build();
}

std::unique_ptr<ValueSet> publication_tables_column(const Call& call) {
  const Catalog& catalog = call.environment().catalog();
  std::vector<Value> names(call.args.begin(), call.args.end());
  if (is_array(call.type_of(0))) names = array_elements(call[0]);
  std::vector<Share> shares;
  for (const Value name : names) {
    const std::string_view text = name.is_null() ? "" : name.as_bytes();
    const Publication* publication = find_publication(catalog, text);
    if (publication == nullptr)
      throw SqlError(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", text);
    add_shares(catalog, *publication, shares);
    check_value_size(shares.size() * sizeof(Share));
    call.environment().check_interrupts();
  }
  const std::string_view column = function_name(call.expr);
  const auto value_of = [&](const Share& share) -> ViewValue {
    if (column == "pubid") return share.publication.oid;
    if (column == "relid") return share.table.oid;
    return column == "attrs" ? share.attribute_numbers() : share.filter();
  };
  ArrayBuilder values;
  // A partition goes out under the name of the highest parent that any of them has.
  std::set<Oid> published;
  for (const Share& share : shares) published.insert(share.table.oid);
  for (const Share& share : shares) {
    const auto has_published_parent = [&](const Table* table) {
      return published.contains(table->partition_of);
    };
    if (std::ranges::none_of(lineage_of(catalog, share.table), has_published_parent))
      values.add(value_of(share).get());
  }
  return set_of_elements(values.finish(call.arena()));
}

Value replica_identity_index(const Call& call) {
  const Table* table = call.environment().catalog().find_table(call.oid(0));
  const Index* index = table != nullptr ? identity_index_of(*table) : nullptr;
  return index != nullptr ? Value::integer(index->oid) : Value();
}

Value is_publishable(const Call& call) {
  const ListedRelation* relation = relation_with_oid(call.environment().catalog(), call.oid(0));
  return relation != nullptr ? Value::boolean(relation->kind == 'r' && !is_materialized(relation)) : Value();
}

}  // namespace

void add_publication_views(std::vector<SystemView>& views) {
  for (const auto view :
       {pg_publication, pg_publication_namespace, pg_publication_rel, pg_publication_tables})
    views.push_back(view());
}

void add_publication_functions(FunctionTable& table) {
  for (const TypeId names : {kText, array_of(kText)}) {
    table.add_record("pg_get_publication_tables", {names}, Volatility::kStable,
                     {{.name = "pubid", .result = kOid, .open = publication_tables_column},
                      {.name = "relid", .result = kOid, .open = publication_tables_column},
                      {.name = "attrs", .result = kInt2Vector, .open = publication_tables_column},
                      {.name = "qual", .result = kText, .open = publication_tables_column}});
  }
  table.add("pg_get_replica_identity_index", {kRegclass}, kRegclass, replica_identity_index).stable();
  table.add("pg_relation_is_publishable", {kRegclass}, kBool, is_publishable).stable();
}

}  // namespace tideline::sql
