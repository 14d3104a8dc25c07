// The views of information_schema that migration tools read. Each shows only what the role may use.
#include <algorithm>

#include "sql/exec/runtime.h"
#include "sql/plan/view_text.h"
#include "sql/system/view_builder.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using Relation = const ListedRelation*;
using Constraint = const ListedConstraint*;

constexpr Type kYesOrNo{kVarchar, 3 + kModifierBias};
constexpr Privileges kAnyPrivilege = UINT16_MAX;

const char* yes_or_no(bool yes) { return yes ? "YES" : "NO"; }

bool may_see(const Catalog& catalog, Environment& environment, const Object* object) {
  return object == nullptr || environment.session().may(catalog, *object, kAnyPrivilege, kAnyColumn);
}

using Name = std::pair<Oid, std::string>;  // With schema 0, it is NULL.

// Adds the three columns that name an object, such as table_catalog, table_schema and table_name.
template <class Row>
class Builder : public ViewBuilder<Row> {
 public:
  using ViewBuilder<Row>::ViewBuilder;

  Builder& naming(const std::array<std::string_view, 3>& columns, Name (*name)(const Row&, const Catalog&)) {
    this->column(columns[0], kName, [name](const Row& row, const Reader& reader) {
      return only_if(name(row, reader.catalog).first != 0, reader.environment.setting("database"));
    });
    this->column(columns[1], kName, [name](const Row& row, const Reader& reader) {
      const Oid schema = name(row, reader.catalog).first;
      return only_if(schema != 0, schema_name(reader.catalog, schema));
    });
    this->column(columns[2], kName, [name](const Row& row, const Reader& reader) {
      const Name named = name(row, reader.catalog);
      return only_if(named.first != 0, named.second);
    });
    return *this;
  }
  template <class Read>
  Builder& with(std::string_view name, Type type, Read read) {
    this->column(name, type, read);
    return *this;
  }
};

constexpr std::array<std::string_view, 3> kTable = {"table_catalog", "table_schema", "table_name"};
constexpr std::array<std::string_view, 3> kConstraint = {"constraint_catalog", "constraint_schema",
                                                         "constraint_name"};
constexpr std::array<std::string_view, 3> kDomain = {"domain_catalog", "domain_schema", "domain_name"};
constexpr std::array<std::string_view, 3> kUdt = {"udt_catalog", "udt_schema", "udt_name"};

Name name_of(const Object* object) { return object != nullptr ? Name{object->schema, object->name} : Name{}; }
Name name_of_relation(const Relation& r, const Catalog& /*catalog*/) {
  return {r->schema, std::string(r->name)};
}
Name name_of_constraint(const Constraint& r, const Catalog& /*catalog*/) {
  return {r->schema(), std::string(r->name)};
}
Name name_of_type(TypeId type, const Catalog& catalog) {
  if (static_cast<Oid>(type) < kFirstUserOid) return {kCatalogSchemaOid, std::string(info_of(type).name)};
  std::set<Oid> definer;
  add_definer_of({type}, definer);
  auto [schema, name] = name_of(find_user_type(catalog, *definer.begin()));
  return {schema, is_array(type) ? "_" + name : name};
}

template <char... Kinds>
std::vector<Relation> visible_relations(const Catalog& catalog, Environment& environment) {
  std::vector<Relation> all = relations_of_kind<Kinds...>(catalog, environment);
  std::erase_if(all, [&](Relation r) {
    return is_materialized(r) || !may_see(catalog, environment, r->object) ||
           (is_temporary_schema(catalog, r->schema) && r->schema != environment.session().temporary_schema);
  });
  return all;
}

std::optional<int> character_length(Type type) {
  if (is_bits(type.id) && type.modifier >= 0) return type.modifier;
  if ((type.id != kVarchar && type.id != kBpchar) || type.modifier < 0) return std::nullopt;
  return type.modifier - kModifierBias;
}

std::optional<int> numeric_precision(Type type) {
  if (is_integer(type.id)) return 8 * info_of(type.id).length;
  if (type.id == kFloat4 || type.id == kFloat8) return type.id == kFloat4 ? 24 : 53;
  if (type.id == kNumeric && type.modifier >= 0) return NumericLimits::from_modifier(type.modifier).precision;
  return std::nullopt;
}

std::optional<int> numeric_scale(Type type) {
  if (type.id == kNumeric && type.modifier >= 0) return NumericLimits::from_modifier(type.modifier).scale;
  return is_integer(type.id) ? std::optional(0) : std::nullopt;
}

std::optional<int> datetime_precision(Type type) {
  constexpr int kMicroseconds = 6;
  if (type.id == kDate) return 0;
  if (type.id == kInterval)
    return std::min(IntervalLimits::from_modifier(type.modifier).precision, kMicroseconds);
  if (type.id != kTime && type.id != kTimestamp && type.id != kTimestampTz) return std::nullopt;
  return type.modifier < 0 ? kMicroseconds : type.modifier;
}

// From data_type to datetime_precision.
template <class Row>
void describe_type(Builder<Row>& view, Type (*type_of)(const Row&)) {
  const auto of_type = [type_of](auto read) { return [=](const Row& row) { return read(type_of(row)); }; };
  view.with("data_type", kVarchar, of_type([](Type type) {
              if (is_array(type.id)) return std::string("ARRAY");
              return type.oid() >= kFirstUserOid ? "USER-DEFINED" : type_name(type.id);
            }))
      .with("character_maximum_length", kInt4, of_type(character_length))
      .with("character_octet_length", kInt4, of_type([](Type type) {
              const std::optional<int> length = character_length(type);
              return only_if(type.id == kText || type.id == kVarchar || type.id == kBpchar,
                             length ? 4 * *length : 1 << 30);
            }))
      .with("numeric_precision", kInt4, of_type(numeric_precision))
      .with("numeric_precision_radix", kInt4, of_type([](Type type) {
              return type.id == kNumeric ? ViewValue(10) : only_if(numeric_precision(type).has_value(), 2);
            }))
      .with("numeric_scale", kInt4, of_type(numeric_scale))
      .with("datetime_precision", kInt4, of_type(datetime_precision));
}

SystemView schemata() {
  const auto schemas = [](const Catalog& catalog, Environment& environment) {
    std::vector<Object> all = all_schemas(catalog, environment);
    std::erase_if(all, [&](const Object& schema) {
      return !environment.session().may_in_schema(catalog, schema.oid, kAnyPrivilege);
    });
    return all;
  };
  return ViewBuilder<Object>(13001, "schemata", schemas)
      .column("catalog_name", kName,
              [](const Object&, const Reader& reader) { return reader.environment.setting("database"); })
      .column("schema_name", kName, &Object::name)
      .column("schema_owner", kName,
              [](const Object& r, const Reader& reader) { return role_name(reader.catalog, r.owner); })
      .columns(
          {"default_character_set_catalog", "default_character_set_schema", "default_character_set_name"},
          kName, Value())
      .column("sql_path", kVarchar, Value())
      .build();
}

SystemView user_views() {
  return Builder<Relation>(13020, "views", visible_relations<'v'>)
      .naming(kTable, name_of_relation)
      .column("view_definition", kVarchar,
              [](Relation r, const Reader& reader) { return definition_of_view(r->oid, reader.environment); })
      .column("check_option", kVarchar, "NONE")
      .columns({"is_updatable", "is_insertable_into"}, kYesOrNo, "NO")
      .build();
}

SystemView tables() {
  return Builder<Relation>(13002, "tables", visible_relations<'r', 'v'>)
      .naming(kTable, name_of_relation)
      .column("table_type", kVarchar,
              [](Relation r, const Reader& reader) -> std::string_view {
                if (is_temporary_schema(reader.catalog, r->schema)) return "LOCAL TEMPORARY";
                return r->kind == 'r' ? "BASE TABLE" : "VIEW";
              })
      .column("self_referencing_column_name", kName, Value())
      .column("reference_generation", kVarchar, Value())
      .columns({"user_defined_type_catalog", "user_defined_type_schema", "user_defined_type_name"}, kName,
               Value())
      .column("is_insertable_into", kYesOrNo, [](Relation r) { return yes_or_no(r->kind == 'r'); })
      .column("is_typed", kYesOrNo, "NO")
      .column("commit_action", kVarchar, Value())
      .build();
}

struct ListedColumn {
  Relation relation;
  const Attribute* attribute;
  const UserType* domain = nullptr;
  const Sequence* identity = nullptr;
};

std::vector<ListedColumn> list_columns(const Catalog& catalog, Environment& environment) {
  std::map<std::pair<Oid, int>, const Sequence*> identities;
  for (const Relation r : relations_of_kind<'S'>(catalog, environment)) {
    if (r->sequence->for_identity) identities[{r->sequence->owning_table, r->owning_attribute}] = r->sequence;
  }
  std::vector<ListedColumn> all;
  for (const Relation r : visible_relations<'r', 'v'>(catalog, environment)) {
    for (const Attribute& attribute : r->attributes) {
      if (attribute.type.id == kUnknown) continue;
      const auto identity = identities.find({r->oid, attribute.number});
      all.push_back({r, &attribute,
                     find_user_type(catalog, attribute.column != nullptr
                                                 ? attribute.column->domain
                                                 : domain_of_view_column(environment.session(), r->oid,
                                                                         attribute.number - 1)),
                     identity != identities.end() ? identity->second : nullptr});
    }
  }
  return all;
}

SystemView columns() {
  using R = const ListedColumn&;
  const auto of_identity = [](std::int64_t txn::SequenceRules::* rule) {
    return [rule](R r) {
      return r.identity != nullptr ? ViewValue(std::to_string(r.identity->rules.*rule)) : ViewValue();
    };
  };
  const auto expression_if_generated = [](bool generated) {
    return [generated](R r, const Reader& reader) {
      if (r.attribute->default_oid == 0 || r.attribute->is_generated() != generated) return ViewValue();
      return ViewValue(
          expression_text(r.attribute->column->default_value, r.relation->table, {reader.environment}));
    };
  };
  Builder<ListedColumn> view(13003, "columns", list_columns);
  view.naming(kTable, [](R r, const Catalog& catalog) { return name_of_relation(r.relation, catalog); })
      .with("column_name", kName, [](R r) { return r.attribute->name; })
      .with("ordinal_position", kInt4, [](R r) { return r.attribute->number; })
      .with("column_default", kVarchar, expression_if_generated(false))
      .with("is_nullable", kYesOrNo, [](R r) {
        return yes_or_no((r.attribute->column == nullptr || !r.attribute->column->not_null) &&
                         (r.domain == nullptr || r.domain->not_null.oid == 0));
      });
  describe_type<ListedColumn>(view, [](R r) { return r.attribute->type; });
  view.columns({"character_set_catalog", "character_set_schema", "character_set_name", "collation_catalog",
                "collation_schema", "collation_name"},
               kName, Value());
  return view.naming(kDomain, [](R r, const Catalog&) { return name_of(r.domain); })
      .naming(kUdt, [](R r, const Catalog& catalog) { return name_of_type(r.attribute->type.id, catalog); })
      .column("dtd_identifier", kName, [](R r) { return std::to_string(r.attribute->number); })
      .column("is_self_referencing", kYesOrNo, "NO")
      .column("is_identity", kYesOrNo, [](R r) { return yes_or_no(r.identity != nullptr); })
      .column("identity_generation", kVarchar,
              [](R r) {
                return only_if(r.identity != nullptr,
                               r.attribute->identity() == Identity::kAlways ? "ALWAYS" : "BY DEFAULT");
              })
      .column("identity_start", kVarchar, of_identity(&txn::SequenceRules::start))
      .column("identity_increment", kVarchar, of_identity(&txn::SequenceRules::increment))
      .column("identity_maximum", kVarchar, of_identity(&txn::SequenceRules::max))
      .column("identity_minimum", kVarchar, of_identity(&txn::SequenceRules::min))
      .column("identity_cycle", kYesOrNo,
              [](R r) { return yes_or_no(r.identity != nullptr && r.identity->rules.cycle); })
      .column("is_generated", kVarchar, [](R r) { return r.attribute->is_generated() ? "ALWAYS" : "NEVER"; })
      .column("generation_expression", kVarchar, expression_if_generated(true))
      .column("is_updatable", kYesOrNo, [](R r) { return yes_or_no(r.relation->kind == 'r'); })
      .build();
}

SystemView domains() {
  using R = const UserType* const&;
  const auto list = [](const Catalog& catalog, Environment&) {
    std::vector<const UserType*> all;
    for (const auto& [oid, type] : catalog.types) {
      if (type->is_domain()) all.push_back(type.get());
    }
    return all;
  };
  Builder<const UserType*> view(13004, "domains", list);
  view.naming(kDomain, [](R r, const Catalog&) { return name_of(r); });
  describe_type<const UserType*>(view, [](R r) { return r->base; });
  return view
      .with("domain_default", kVarchar,
            [](R r, const Reader& reader) {
              return r->default_value
                         ? ViewValue(expression_text(r->default_value, nullptr, {reader.environment}))
                         : ViewValue();
            })
      .naming(kUdt, [](R r, const Catalog& catalog) { return name_of_type(r->base.id, catalog); })
      .build();
}

SystemView sequences() {
  const auto list = [](const Catalog& catalog, Environment& environment) {
    std::vector<Relation> all = visible_relations<'S'>(catalog, environment);
    std::erase_if(all, [](Relation r) { return r->sequence->for_identity; });
    return all;
  };
  const auto rule = [](std::int64_t txn::SequenceRules::* which) {
    return [which](Relation r) { return std::to_string(r->sequence->rules.*which); };
  };
  return Builder<Relation>(13005, "sequences", list)
      .naming({"sequence_catalog", "sequence_schema", "sequence_name"}, name_of_relation)
      .column("data_type", kVarchar, [](Relation r) { return type_name(r->sequence->type); })
      .column("numeric_precision", kInt4, [](Relation r) { return numeric_precision(r->sequence->type); })
      .column("numeric_precision_radix", kInt4, 2)
      .column("numeric_scale", kInt4, 0)
      .column("start_value", kVarchar, rule(&txn::SequenceRules::start))
      .column("minimum_value", kVarchar, rule(&txn::SequenceRules::min))
      .column("maximum_value", kVarchar, rule(&txn::SequenceRules::max))
      .column("increment", kVarchar, rule(&txn::SequenceRules::increment))
      .column("cycle_option", kYesOrNo, [](Relation r) { return yes_or_no(r->sequence->rules.cycle); })
      .build();
}

// Of tables.
template <char... Kinds>
std::vector<Constraint> visible_constraints(const Catalog& catalog, Environment& environment) {
  std::vector<Constraint> all = all_constraints(catalog, environment);
  std::erase_if(all, [&](Constraint r) {
    return ((r->kind != Kinds) && ...) || r->table == nullptr || !may_see(catalog, environment, r->table);
  });
  return all;
}

SystemView table_constraints() {
  static const std::map<char, const char*> kKinds = {
      {'c', "CHECK"}, {'n', "CHECK"}, {'p', "PRIMARY KEY"}, {'u', "UNIQUE"}, {'f', "FOREIGN KEY"}};
  return Builder<Constraint>(13006, "table_constraints", visible_constraints<'c', 'n', 'p', 'u', 'f'>)
      .naming(kConstraint, name_of_constraint)
      .naming(kTable, [](const Constraint& r, const Catalog&) { return name_of(r->table); })
      .column("constraint_type", kVarchar, [](Constraint r) { return kKinds.at(r->kind); })
      .column("is_deferrable", kYesOrNo,
              [](Constraint r) { return yes_or_no(r->key != nullptr && r->key->deferrable); })
      .column("initially_deferred", kYesOrNo,
              [](Constraint r) { return yes_or_no(r->key != nullptr && r->key->initially_deferred); })
      .column("enforced", kYesOrNo, "YES")
      .column("nulls_distinct", kYesOrNo,
              [](Constraint r) {
                return r->kind == 'u' ? ViewValue(yes_or_no(!r->index->nulls_not_distinct)) : ViewValue();
              })
      .build();
}

SystemView check_constraints() {
  const auto checks = [](const Catalog& catalog, Environment& environment) {
    std::vector<Constraint> all = all_constraints(catalog, environment);
    std::erase_if(all, [&](Constraint r) {
      return r->index != nullptr || r->kind == 't' || !may_see(catalog, environment, r->table);
    });
    return all;
  };
  return Builder<Constraint>(13007, "check_constraints", checks)
      .naming(kConstraint, name_of_constraint)
      .column("check_clause", kVarchar,
              [](Constraint r, const Reader& reader) {
                if (r->check != nullptr)
                  return expression_text(r->check->condition, r->table, {reader.environment});
                return (r->table != nullptr ? r->table->columns[r->columns[0]].name : "VALUE") +
                       " IS NOT NULL";
              })
      .build();
}

SystemView referential_constraints() {
  return Builder<Constraint>(13008, "referential_constraints", visible_constraints<'f'>)
      .naming(kConstraint, name_of_constraint)
      .naming({"unique_constraint_catalog", "unique_constraint_schema", "unique_constraint_name"},
              [](const Constraint& r, const Catalog&) {
                return r->index->constraint_oid != 0 ? Name{r->parent->schema, r->index->name} : Name{};
              })
      .column("match_option", kVarchar, [](Constraint r) { return r->key->match_full ? "FULL" : "NONE"; })
      .column("update_rule", kVarchar, [](Constraint r) { return words_of(r->key->on_update); })
      .column("delete_rule", kVarchar, [](Constraint r) { return words_of(r->key->on_delete); })
      .build();
}

struct ConstraintColumn {
  Constraint constraint;
  const Table* table;
  std::uint16_t column;
  std::size_t place;
};

// With `OfParent`, checks count too, and a foreign key has the columns that it refers to.
template <bool OfParent>
std::vector<ConstraintColumn> constraint_columns(const Catalog& catalog, Environment& environment) {
  std::vector<ConstraintColumn> all;
  for (const Constraint r : visible_constraints<'c', 'n', 'p', 'u', 'f'>(catalog, environment)) {
    if (!OfParent && r->index == nullptr) continue;
    const bool refers = OfParent && r->key != nullptr;
    const Table* table = refers ? r->parent : r->table;
    const StoredRole& user = environment.session().role(catalog);
    if (OfParent && table != nullptr && !user.acts_for(table->owner)) continue;
    for (std::size_t i = 0; i < r->columns.size(); ++i)
      all.push_back({r, table, (refers ? r->parent_columns : r->columns)[i], i});
  }
  return all;
}

Name constraint_of(const ConstraintColumn& r, const Catalog& catalog) {
  return name_of_constraint(r.constraint, catalog);
}
Name table_of(const ConstraintColumn& r, const Catalog& /*catalog*/) { return name_of(r.table); }
std::string_view column_of(const ConstraintColumn& r) { return r.table->columns[r.column].name; }

SystemView key_column_usage() {
  using R = const ConstraintColumn&;
  return Builder<ConstraintColumn>(13009, "key_column_usage", constraint_columns<false>)
      .naming(kConstraint, constraint_of)
      .naming(kTable, table_of)
      .column("column_name", kName, column_of)
      .column("ordinal_position", kInt4, [](R r) { return r.place + 1; })
      .column("position_in_unique_constraint", kInt4,
              [](R r) {
                return r.constraint->key != nullptr ? ViewValue(r.constraint->key->parent_parts[r.place] + 1)
                                                    : ViewValue();
              })
      .build();
}

SystemView constraint_column_usage() {
  return Builder<ConstraintColumn>(13010, "constraint_column_usage", constraint_columns<true>)
      .naming(kTable, table_of)
      .with("column_name", kName, column_of)
      .naming(kConstraint, constraint_of)
      .build();
}

}  // namespace

void add_information_schema(std::vector<SystemView>& views) {
  for (const auto view :
       {schemata, tables, user_views, columns, domains, sequences, table_constraints, check_constraints,
        referential_constraints, key_column_usage, constraint_column_usage}) {
    views.emplace_back(view()).schema = kInformationSchemaOid;
  }
}

}  // namespace tideline::sql
