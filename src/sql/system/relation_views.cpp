// The views of tables, columns, indexes, constraints and sequences.
#include "sql/catalog/temporary_schemas.h"
#include "sql/exec/runtime.h"
#include "sql/plan/view_text.h"
#include "sql/system/partition_views.h"
#include "sql/system/sizes.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using Relation = const ListedRelation*;

ViewValue attribute_numbers(const Table* table, std::span<const std::uint16_t> columns,
                            std::int32_t lower_bound = 1) {
  if (columns.empty()) return {};
  return ViewValue::integers(
      columns,
      [table](std::uint16_t column) { return column == kNoColumn ? 0 : table->number_of(column) + 1; },
      lower_bound);
}

ViewValue schema_of(Relation r, const Reader& reader) { return schema_name(reader.catalog, r->schema); }
ViewValue owner_of(Relation r, const Reader& reader) { return role_name(reader.catalog, r->owner); }
bool has_indexes(Relation r) { return r->kind == 'r' && !r->table->indexes.empty(); }
// PostgreSQL keeps foreign keys by triggers, so clients look for them only where there are some.
bool has_triggers(Relation r) {
  return r->kind == 'r' &&
         !(r->table->triggers.empty() && r->table->foreign_keys.empty() && r->table->children.empty());
}

std::vector<Relation> plain_tables(const Catalog& catalog, Environment& environment) {
  std::vector<Relation> all = relations_of_kind<'r'>(catalog, environment);
  std::erase_if(all, is_materialized);
  return all;
}

char kind_of(Relation r) {
  if (is_materialized(r)) return 'm';
  if (!is_partitioned(*r)) return r->kind;
  return r->kind == 'r' ? 'p' : 'I';
}

// The constraint of its table's parent from which it stems, or 0. A check only counts as inherited.
Oid parent_constraint(const ListedConstraint* r, const Reader& reader) {
  if (r->key != nullptr) return r->key->inherited_from;
  const Relation above =
      r->index != nullptr ? relation_with_oid(reader.catalog, r->index->inherited_from) : nullptr;
  return above != nullptr ? above->index->constraint_oid : 0;
}

bool is_inherited(const ListedConstraint* r, const Reader& reader) {
  const Table* parent = r->table != nullptr ? reader.catalog.find_table(r->table->partition_of) : nullptr;
  if (parent == nullptr) return false;
  if (r->kind == 'n') return parent->columns.at(r->columns[0]).not_null;
  return (r->check != nullptr ? r->check->inherited_from : parent_constraint(r, reader)) != 0;
}

// As in PostgreSQL, it changes when a table is truncated or rewritten.
Oid file_number_of(Relation r) {
  if (kind_of(r) == 'r') return serial_of(r->table->tree);
  if (kind_of(r) == 'i') return serial_of(r->index->tree);
  return r->kind == 'S' ? r->oid : 0;
}

bool has_row_security(Relation r) { return r->kind == 'r' && r->table->row_security.enabled; }

ViewValue options_of(Relation r, const Reader& reader) {
  const View* view = find_view(reader.catalog, r->oid);
  ArrayBuilder options;
  if (view != nullptr && view->security_barrier) options.add(Value::bytes("security_barrier=true"));
  if (view != nullptr && view->security_invoker) options.add(Value::bytes("security_invoker=true"));
  Arena arena;
  return only_if(options.size() > 0, options.finish(arena));
}

ViewValue granted_on_column(const RelationAttribute& r, const Reader& reader) {
  const Object* relation = r.relation.object;
  const auto number = static_cast<std::uint16_t>(r.attribute.number - 1);
  if (relation == nullptr || !relation->column_grants.contains(number)) return {};
  Arena arena;
  return access_list(reader.catalog, 'c', relation->owner, relation->column_grants.at(number), arena);
}

SystemView pg_class() {
  return ViewBuilder<Relation>(kPgClassOid, "pg_class", relations_of_kind<'r', 'i', 'S', 'v', 'c'>)
      .column("oid", kOid, &ListedRelation::oid)
      .column("relname", kName, &ListedRelation::name)
      .column("relnamespace", kOid, &ListedRelation::schema)
      .column("relowner", kOid, &ListedRelation::owner)
      .column("relkind", kChar, kind_of)
      .column("relam", kOid,
              [](Relation r) {
                if (r->index != nullptr && r->index->inverted) return kGinMethodOid;
                return r->kind == 'i' ? kBtreeMethodOid : (kind_of(r) == 'r' ? kHeapMethodOid : 0);
              })
      .column("relfilenode", kOid, file_number_of)
      .column("relhasindex", kBool, has_indexes)
      .column("relhastriggers", kBool, has_triggers)
      .column("relhasrules", kBool, [](Relation r) { return r->kind == 'v' || is_materialized(r); })
      .column("relnatts", kInt2, [](Relation r) { return r->attributes.size(); })
      .column("relchecks", kInt2, [](Relation r) { return r->kind == 'r' ? r->table->checks.size() : 0; })
      .column("relpersistence", kChar,
              [](Relation r, const Reader& reader) {
                if (is_temporary_schema(reader.catalog, r->schema)) return 't';
                const Table* table =
                    r->sequence != nullptr ? reader.catalog.find_table(r->sequence->owning_table) : r->table;
                return table != nullptr && table->persistence == Persistence::kUnlogged ? 'u' : 'p';
              })
      .column(
          "relreplident", kChar,
          [](Relation r) { return r->kind == 'r' ? std::to_underlying(r->table->replica_identity) : 'n'; })
      .column("relacl", array_of(kText),
              [](Relation r, const Reader& reader) {
                return granted_on(reader.catalog, r->kind == 'S' ? 's' : 'r', r->object);
              })
      .column("reltuples", kFloat4,
              [](Relation r, const Reader& reader) {
                const double rows = estimate_rows(*r, reader.environment.session()).value_or(-1);
                return Value::real(static_cast<float>(rows));
              })
      .column("relpages", kInt4,
              [](Relation r, const Reader& reader) {
                return std::min<std::uint64_t>(pages_of(*r, reader.environment.session()), INT32_MAX);
              })
      .columns({"relallvisible", "relallfrozen"}, kInt4, 0)
      .column("reltype", kOid,
              [](Relation r) { return r->has_row_type() ? shown_oid(row_type_of(r->oid)) : 0; })
      .columns({"reloftype", "reltablespace", "reltoastrelid", "relfrozenxid", "relminmxid"}, kOid, 0)
      .column("relisshared", kBool, false)
      .column("relrowsecurity", kBool, has_row_security)
      .column("relforcerowsecurity", kBool,
              [](Relation r) { return r->kind == 'r' && r->table->row_security.forced; })
      .column("relhassubclass", kBool,
              [](Relation r, const Reader& reader) { return !partitions_of(reader.catalog, *r).empty(); })
      .column("relispartition", kBool, [](Relation r) { return parent_of(*r) != 0; })
      .column("relispopulated", kBool,
              [](Relation r) { return !is_materialized(r) || !r->table->unpopulated; })
      .column("reloptions", array_of(kText), options_of)
      .column("relpartbound", kText,
              [](Relation r) { return only_if(r->kind == 'r' && parent_of(*r) != 0, kPartitionBound); })
      .build();
}

Oid type_oid_of(const RelationAttribute& r, const Reader& reader) {
  if (r.attribute.type.id == kUnknown) return 0;
  const Oid domain = r.relation.kind == 'v' ? domain_of_view_column(reader.environment.session(),
                                                                    r.relation.oid, r.attribute.number - 1)
                                            : 0;
  return domain != 0 ? domain : r.attribute.type_oid();
}

SystemView pg_attribute() {
  using R = const RelationAttribute&;
  const auto inherited = [](R r) { return r.relation.kind == 'r' && parent_of(r.relation) != 0; };
  const auto dropped = [](R r) { return r.attribute.type.id == kUnknown; };
  return ViewBuilder<RelationAttribute>(1249, "pg_attribute", all_attributes)
      .column("attrelid", kOid, [](R r) { return r.relation.oid; })
      .column("attname", kName, [](R r) { return r.attribute.name; })
      .column("atttypid", kOid, type_oid_of)
      .column("attlen", kInt2, [](R r) { return declared_length(r.attribute.type.id); })
      .column("attnum", kInt2, [](R r) { return r.attribute.number; })
      .column("atttypmod", kInt4,
              [](R r, const Reader& reader) {
                return type_oid_of(r, reader) == shown_oid(r.attribute.type.id) ? r.attribute.type.modifier
                                                                                : -1;
              })
      .column("attndims", kInt2,
              [](R r) {
                return r.attribute.column != nullptr && r.attribute.column->domain == 0 &&
                               is_array(r.attribute.type.id)
                           ? 1
                           : 0;
              })
      .column("attnotnull", kBool,
              [](R r) { return r.attribute.column != nullptr && r.attribute.column->not_null; })
      .column("atthasdef", kBool, [](R r) { return r.attribute.default_oid != 0; })
      .column("attidentity", kChar, [](R r) { return static_cast<char>(r.attribute.identity()); })
      .column("attisdropped", kBool, dropped)
      .column("attcollation", kOid, [](R r) { return collation_of(r.attribute.type); })
      .column("attstorage", kChar, [](R r) { return storage_of(r.attribute.type.id); })
      .column("attalign", kChar, 'c')
      .column("attgenerated", kChar, [](R r) { return r.attribute.is_generated() ? 's' : '\0'; })
      .column("attcompression", kChar, '\0')
      .column("attislocal", kBool, std::not_fn(inherited))
      .column("attinhcount", kInt2, inherited)
      .column("atthasmissing", kBool, false)
      .column("attstattarget", kInt2, Value())
      .column("attacl", array_of(kText), granted_on_column)
      .columns({"attoptions", "attfdwoptions", "attmissingval"}, array_of(kText), Value())
      .build();
}

SystemView pg_attrdef() {
  using R = const RelationAttribute&;
  const auto defaults = [](const Catalog& catalog, Environment& environment) {
    std::vector<RelationAttribute> all;
    std::ranges::copy_if(all_attributes(catalog, environment), std::back_inserter(all),
                         [](R r) { return r.attribute.default_oid != 0; });
    return all;
  };
  return ViewBuilder<RelationAttribute>(kPgAttrdefOid, "pg_attrdef", defaults)
      .column("oid", kOid, [](R r) { return r.attribute.default_oid; })
      .column("adrelid", kOid, [](R r) { return r.relation.oid; })
      .column("adnum", kInt2, [](R r) { return r.attribute.number; })
      .column("adbin", kText, [](R r) { return r.attribute.column->default_value.text; })
      .build();
}

SystemView pg_index() {
  const auto for_each_key = [](auto number) {
    return [number](Relation r) { return ViewValue::integers(r->index->parts, number, 0); };
  };
  return ViewBuilder<Relation>(2610, "pg_index", relations_of_kind<'i'>)
      .column("indexrelid", kOid, &ListedRelation::oid)
      .column("indrelid", kOid, [](Relation r) { return r->table->oid; })
      .column("indnatts", kInt2, [](Relation r) { return r->attributes.size(); })
      .column("indnkeyatts", kInt2, [](Relation r) { return r->index->parts.size(); })
      .column("indisunique", kBool, [](Relation r) { return r->index->unique; })
      .column("indnullsnotdistinct", kBool, [](Relation r) { return r->index->nulls_not_distinct; })
      .column("indisprimary", kBool, [](Relation r) { return r->index->primary; })
      .column("indisvalid", kBool, [](Relation r) { return r->index->is_valid(); })
      .column("indisready", kBool, [](Relation r) { return r->index->state != IndexState::kAbandoned; })
      .columns({"indisexclusion", "indisclustered"}, kBool, false)
      .column("indisreplident", kBool, [](Relation r) { return r->table->identity_index == r->oid; })
      .columns({"indimmediate", "indislive"}, kBool, true)
      .column("indkey", kInt2Vector,
              [](Relation r) {
                std::vector<std::uint16_t> columns;
                for (const KeyPart& part : r->index->parts) columns.push_back(part.column);
                columns.insert(columns.end(), r->index->included.begin(), r->index->included.end());
                return attribute_numbers(r->table, columns, 0);
              })
      .column("indoption", kInt2Vector, for_each_key([](const KeyPart& part) {
                return (part.order.descending ? 1 : 0) + (part.order.nulls_first ? 2 : 0);
              }))
      .column("indclass", array_of(kOid),
              for_each_key([](const KeyPart& part) { return operator_class_oid(part.operator_class); }))
      .column("indcollation", array_of(kOid),
              for_each_key([](const KeyPart& part) { return collation_of(part.type); }))
      .column("indexprs", kText,
              [](Relation r) {
                std::string list;
                for (const KeyPart& part : r->index->parts) {
                  if (part.expression) list += (list.empty() ? "" : ", ") + part.expression.text;
                }
                return only_if(!list.empty(), list);
              })
      .column("indpred", kText,
              [](Relation r) { return only_if(!r->index->predicate.text.empty(), r->index->predicate.text); })
      .build();
}

SystemView pg_constraint() {
  using R = const ListedConstraint*;
  const auto of_key = [](auto read, auto otherwise) {
    return [=](R r) {
      return r->key != nullptr ? static_cast<decltype(otherwise)>(std::invoke(read, *r->key)) : otherwise;
    };
  };
  return ViewBuilder<R>(kPgConstraintOid, "pg_constraint", all_constraints)
      .column("oid", kOid, &ListedConstraint::oid)
      .column("conname", kName, &ListedConstraint::name)
      .column("connamespace", kOid, &ListedConstraint::schema)
      .column("contype", kChar, &ListedConstraint::kind)
      .column("conrelid", kOid, [](R r) { return r->table != nullptr ? r->table->oid : 0; })
      .column("contypid", kOid, [](R r) { return r->domain != nullptr ? r->domain->oid : 0; })
      .column("conindid", kOid, [](R r) { return r->index != nullptr ? r->index->oid : 0; })
      .column("conkey", array_of(kInt2), [](R r) { return attribute_numbers(r->table, r->columns); })
      .column("convalidated", kBool, &ListedConstraint::is_valid)
      .column("condeferrable", kBool, &ListedConstraint::deferrable)
      .column("condeferred", kBool, &ListedConstraint::initially_deferred)
      .column("confrelid", kOid, of_key(&ForeignKey::parent, Oid{0}))
      .column("confupdtype", kChar, of_key(&ForeignKey::on_update, ' '))
      .column("confdeltype", kChar, of_key(&ForeignKey::on_delete, ' '))
      .column("confmatchtype", kChar,
              of_key([](const ForeignKey& key) { return key.match_full ? 'f' : 's'; }, ' '))
      .column("confkey", array_of(kInt2), [](R r) { return attribute_numbers(r->parent, r->parent_columns); })
      .column("confdelsetcols", array_of(kInt2),
              [](R r) {
                return r->key != nullptr ? attribute_numbers(r->table, r->key->cleared_on_delete)
                                         : ViewValue();
              })
      .column("connoinherit", kBool, [](R r) { return r->index != nullptr || r->kind == 't'; })
      .column("conperiod", kBool, false)
      .column("conenforced", kBool, true)
      .column("conislocal", kBool, [](R r, const Reader& reader) { return !is_inherited(r, reader); })
      .column("coninhcount", kInt2, is_inherited)
      .column("conparentid", kOid, parent_constraint)
      .column("conbin", kText,
              [](R r) { return r->check != nullptr ? ViewValue(r->check->condition.text) : ViewValue(); })
      .build();
}

SystemView pg_sequence() {
  return ViewBuilder<Relation>(2224, "pg_sequence", relations_of_kind<'S'>)
      .column("seqrelid", kOid, &ListedRelation::oid)
      .column("seqtypid", kOid, [](Relation r) { return static_cast<Oid>(r->sequence->type); })
      .column("seqstart", kInt8, [](Relation r) { return r->sequence->rules.start; })
      .column("seqincrement", kInt8, [](Relation r) { return r->sequence->rules.increment; })
      .column("seqmax", kInt8, [](Relation r) { return r->sequence->rules.max; })
      .column("seqmin", kInt8, [](Relation r) { return r->sequence->rules.min; })
      .column("seqcache", kInt8, 1)
      .column("seqcycle", kBool, [](Relation r) { return r->sequence->rules.cycle; })
      .build();
}

// As in PostgreSQL, without the temporary ones of other sessions.
std::vector<Relation> readable_sequences(const Catalog& catalog, Environment& environment) {
  std::vector<Relation> all = relations_of_kind<'S'>(catalog, environment);
  std::erase_if(all, [&](Relation r) {
    return is_temporary_schema(catalog, r->schema) && r->schema != environment.session().temporary_schema;
  });
  return all;
}

SystemView pg_sequences() {
  return ViewBuilder<Relation>(12003, "pg_sequences", readable_sequences)
      .column("schemaname", kName, schema_of)
      .column("sequencename", kName, &ListedRelation::name)
      .column("sequenceowner", kName, owner_of)
      .column("data_type", kRegtype, [](Relation r) { return static_cast<Oid>(r->sequence->type); })
      .column("start_value", kInt8, [](Relation r) { return r->sequence->rules.start; })
      .column("min_value", kInt8, [](Relation r) { return r->sequence->rules.min; })
      .column("max_value", kInt8, [](Relation r) { return r->sequence->rules.max; })
      .column("increment_by", kInt8, [](Relation r) { return r->sequence->rules.increment; })
      .column("cycle", kBool, [](Relation r) { return r->sequence->rules.cycle; })
      .column("cache_size", kInt8, 1)
      .column("last_value", kInt8,
              [](Relation r, const Reader& reader) {
                const auto state = sequence_state(reader.environment, r->oid);
                return state && state->called ? ViewValue(state->last) : ViewValue();
              })
      .build();
}

SystemView pg_description() {
  using Row = std::pair<DescribedObject, std::string_view>;
  const auto descriptions = [](const Catalog& catalog, Environment&) {
    return std::vector<Row>(listing_of(catalog).descriptions.begin(), listing_of(catalog).descriptions.end());
  };
  return ViewBuilder<Row>(2609, "pg_description", descriptions)
      .column("objoid", kOid, [](const Row& r) { return std::get<0>(r.first); })
      .column("classoid", kOid, [](const Row& r) { return std::get<1>(r.first); })
      .column("objsubid", kInt4, [](const Row& r) { return std::get<2>(r.first); })
      .column("description", kText, &Row::second)
      .build();
}

SystemView pg_tables() {
  return ViewBuilder<Relation>(12001, "pg_tables", plain_tables)
      .column("schemaname", kName, schema_of)
      .column("tablename", kName, &ListedRelation::name)
      .column("tableowner", kName, owner_of)
      .column("tablespace", kName, Value())
      .column("hasindexes", kBool, has_indexes)
      .column("hasrules", kBool, false)
      .column("hastriggers", kBool, has_triggers)
      .column("rowsecurity", kBool, has_row_security)
      .build();
}

// Without its counters. Sequelize finds the comments on columns through it.
SystemView pg_statio_all_tables() {
  return ViewBuilder<Relation>(12008, "pg_statio_all_tables", relations_of_kind<'r'>)
      .column("relid", kOid, &ListedRelation::oid)
      .column("schemaname", kName, schema_of)
      .column("relname", kName, &ListedRelation::name)
      .build();
}

// Likewise. Drizzle lists a table's indexes through it.
SystemView pg_stat_user_indexes() {
  return ViewBuilder<Relation>(12026, "pg_stat_user_indexes", relations_of_kind<'i'>)
      .column("relid", kOid, [](Relation r) { return r->table->oid; })
      .column("indexrelid", kOid, &ListedRelation::oid)
      .column("schemaname", kName, schema_of)
      .column("relname", kName, [](Relation r) { return r->table->name; })
      .column("indexrelname", kName, &ListedRelation::name)
      .build();
}

SystemView pg_indexes() {
  return ViewBuilder<Relation>(12002, "pg_indexes", relations_of_kind<'i'>)
      .column("schemaname", kName, schema_of)
      .column("tablename", kName, [](Relation r) { return r->table->name; })
      .column("indexname", kName, &ListedRelation::name)
      .column("tablespace", kName, Value())
      .column("indexdef", kText,
              [](Relation r, const Reader& reader) {
                return index_definition(*r->table, *r->index, {reader.environment});
              })
      .build();
}

}  // namespace

std::vector<RelationAttribute> all_attributes(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<RelationAttribute> all;
  for (const auto& [oid, relation] : listing_of(catalog).relations) {
    for (const Attribute& attribute : relation.attributes) all.push_back({relation, attribute});
  }
  return all;
}

std::vector<const ListedConstraint*> all_constraints(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<const ListedConstraint*> all;
  for (const auto& [oid, constraint] : listing_of(catalog).constraints) all.push_back(&constraint);
  return all;
}

ViewValue granted_on(const Catalog& catalog, char kind, const Object* object) {
  if (object == nullptr || object->grants.empty()) return {};
  Arena arena;
  return access_list(catalog, kind, object->owner, object->grants, arena);
}

void add_relation_views(std::vector<SystemView>& views) {
  for (const auto view :
       {pg_class, pg_attribute, pg_attrdef, pg_index, pg_constraint, pg_sequence, pg_sequences,
        pg_description, pg_tables, pg_statio_all_tables, pg_stat_user_indexes, pg_indexes}) {
    views.push_back(view());
  }
}

}  // namespace tideline::sql
