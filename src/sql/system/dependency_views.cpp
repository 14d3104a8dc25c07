// What depends on what. pg_dump orders its output by this.
#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/expr/function.h"
#include "sql/parser/tokens.h"
#include "sql/system/trigger_views.h"
#include "sql/system/view_builder.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr Oid kPgExtensionOid = 3079;

struct Address {
  Oid catalog = 0;
  Oid object = 0;
  int column = 0;
};

struct Dependency {
  Address dependent;
  Address on;
  char kind = 'n';
};

class Dependencies {
 public:
  static std::vector<Dependency> list(const Catalog& catalog, Environment& /*environment*/) {
    Dependencies found(catalog);
    const auto add_needs = [&found](Address self, const auto& object) {
      found.add(self, {kPgNamespaceOid, object.schema});
      for (const Oid used : types_used_by(object)) found.add(self, found.address_of(used));
    };
    for (const auto& [oid, type] : catalog.types) add_needs(found.address_of(oid), *type);
    for (const auto& [oid, routine] : catalog.routines) add_needs({kPgProcOid, oid}, *routine);
    for (const auto& [oid, relation] : listing_of(catalog).relations) found.add_relation(relation);
    for (const auto& [oid, constraint] : listing_of(catalog).constraints) found.add_constraint(constraint);
    for (const auto& [oid, view] : catalog.views) found.add_view(*view);
    for (const auto& [oid, each] : listing_of(catalog).triggers) found.add_trigger(*each.first, *each.second);
    return std::move(found.all_);
  }

 private:
  explicit Dependencies(const Catalog& catalog) : catalog_(catalog) {}

  // Of what types_used_by() gives.
  [[nodiscard]] Address address_of(Oid used) const {
    if (const UserType* type = find_user_type(catalog_, used)) return {kPgTypeOid, type->meaning().oid()};
    return {catalog_.routines.contains(used) ? kPgProcOid : kPgClassOid, used};
  }

  void add(Address dependent, Address on, char kind = 'n') { all_.push_back({dependent, on, kind}); }

  void add_expression(Address dependent, const StoredExpr& expr) {
    if (!expr) return;
    std::set<Oid> types;
    add_types_used_by(expr, types);
    for (const Oid type : types) add(dependent, address_of(type));
    (void)any_node(*expr.bound, [&](const Expr& node) {
      if (node.kind == ExprKind::kConstant && node.type.id == kRegclass && !node.constant.get().is_null())
        add(dependent, {kPgClassOid, static_cast<Oid>(node.constant.get().as_integer())});
      return false;
    });
  }

  void add_relation(const ListedRelation& relation) {
    const Address self{kPgClassOid, relation.oid};
    if (relation.index != nullptr) {
      const Oid constraint = relation.index->constraint_oid;
      if (const ListedRelation* above = relation_with_oid(catalog_, relation.index->inherited_from)) {
        add(self, {kPgClassOid, above->oid}, 'P');
        if (above->index->constraint_oid != 0)
          add({kPgConstraintOid, constraint}, {kPgConstraintOid, above->index->constraint_oid}, 'P');
      }
      return constraint != 0 ? add(self, {kPgConstraintOid, constraint}, 'i')
                             : add(self, {kPgClassOid, relation.table->oid}, 'a');
    }
    if (relation.object == nullptr) return;
    add(self, {kPgNamespaceOid, relation.schema});
    if (relation.table != nullptr && relation.table->partition_of != 0)
      add(self, {kPgClassOid, relation.table->partition_of}, 'a');
    for (const Attribute& attribute : relation.attributes) {
      const Address column{kPgClassOid, relation.oid, attribute.number};
      if (attribute.type_oid() >= kFirstUserOid) add(column, {kPgTypeOid, attribute.type_oid()});
      if (attribute.default_oid == 0) continue;
      add({kPgAttrdefOid, attribute.default_oid}, column, 'a');
      add_expression({kPgAttrdefOid, attribute.default_oid}, attribute.column->default_value);
    }
    if (relation.owning_attribute != 0)
      add(self, {kPgClassOid, relation.sequence->owning_table, relation.owning_attribute},
          relation.sequence->for_identity ? 'i' : 'a');
  }

  void add_view(const View& view) {
    const Address rule{kPgRewriteOid, view.rule_oid};
    add(rule, {kPgClassOid, view.oid}, 'i');
    for (const Oid type : types_used_by(view)) add(rule, address_of(type));
    for (const Oid needed : view.needs())
      add(rule,
          {std::ranges::count(view.grouping_keys, needed) > 0 ? kPgConstraintOid : kPgClassOid, needed});
  }

  void add_trigger(const Table& table, const Trigger& trigger) {
    const Address self{kPgTriggerOid, trigger.oid};
    add(self, {kPgProcOid, trigger.function});
    add(self, {kPgClassOid, table.oid}, 'a');
    for (const std::uint16_t column : trigger.columns)
      add(self, {kPgClassOid, table.oid, table.number_of(column) + 1});
    add_expression(self, trigger.condition);
    if (trigger.is_constraint()) add({kPgConstraintOid, trigger.constraint_oid}, self, 'i');
  }

  void add_constraint(const ListedConstraint& constraint) {
    if (constraint.kind == 't') return;
    const Address self{kPgConstraintOid, constraint.oid};
    if (constraint.domain != nullptr) return add(self, {kPgTypeOid, constraint.domain->oid}, 'a');
    if (constraint.columns.empty()) add(self, {kPgClassOid, constraint.table->oid}, 'a');
    for (const std::uint16_t column : constraint.columns)
      add(self, {kPgClassOid, constraint.table->oid, constraint.table->number_of(column) + 1}, 'a');
    for (const std::uint16_t column : constraint.parent_columns)
      add(self, {kPgClassOid, constraint.parent->oid, constraint.parent->number_of(column) + 1});
    if (constraint.key != nullptr) add(self, {kPgClassOid, constraint.index->oid});
    if (constraint.check != nullptr) add_expression(self, constraint.check->condition);
  }

  const Catalog& catalog_;
  std::vector<Dependency> all_;
};

SystemView pg_depend() {
  using R = const Dependency&;
  return ViewBuilder<Dependency>(2608, "pg_depend", Dependencies::list)
      .column("classid", kOid, [](R r) { return r.dependent.catalog; })
      .column("objid", kOid, [](R r) { return r.dependent.object; })
      .column("objsubid", kInt4, [](R r) { return r.dependent.column; })
      .column("refclassid", kOid, [](R r) { return r.on.catalog; })
      .column("refobjid", kOid, [](R r) { return r.on.object; })
      .column("refobjsubid", kInt4, [](R r) { return r.on.column; })
      .column("deptype", kChar, &Dependency::kind)
      .build();
}

struct Extension {
  Oid oid;  // pg_dump passes over the oids of what is built in.
  std::string_view name;
  std::string_view version;
};

std::vector<Extension> all_extensions(const Catalog& /*catalog*/, Environment& /*environment*/) {
  return {{UINT32_MAX, kPgcrypto, "1.4"},
          {UINT32_MAX - 1, kUuidOssp, "1.1"},
          {UINT32_MAX - 2, "pg_stat_statements", "1.12"}};
}

// Those whose functions a definition uses: PostgreSQL could not load a dump of it otherwise.
std::vector<Extension> extensions_in_use(const Catalog& catalog, Environment& environment) {
  std::vector<const StoredExpr*> stored = expressions_of_domains(catalog);
  for (const auto& [oid, table] : catalog.tables)
    std::ranges::copy(expressions_of(*table), std::back_inserter(stored));
  std::set<std::string_view> used;
  for (const StoredExpr* expr : stored) {
    if (!*expr) continue;
    (void)any_node(*expr->bound, [&](const Expr& node) {
      if (node.function != nullptr) used.insert(node.function->extension);
      return false;
    });
  }
  for (const auto& [oid, view] : catalog.views) {
    Tokens tokens(view->text);  // Such a call has its schema there.
    for (std::string_view token = tokens.next(), before; !token.empty();
         before = std::exchange(token, tokens.next())) {
      if (before == ".") used.insert(extension_of(token));
    }
  }
  for (const auto& [oid, routine] : catalog.routines) {
    Tokens tokens(routine->body);
    for (std::string_view token = tokens.next(), before; !token.empty();
         before = std::exchange(token, tokens.next())) {
      if (token == "(" && !catalog.routine_names.contains({kPublicSchemaOid, lowercase(before)}))
        used.insert(extension_of(lowercase(before)));
    }
  }
  std::vector<Extension> all = all_extensions(catalog, environment);
  std::erase_if(all, [&](const Extension& extension) { return !used.contains(extension.name); });
  return all;
}

SystemView pg_available_extensions() {
  return ViewBuilder<Extension>(12025, "pg_available_extensions", all_extensions)
      .column("name", kName, &Extension::name)
      .column("default_version", kText, &Extension::version)
      .column("installed_version", kText, &Extension::version)
      .column("comment", kText, Value())
      .build();
}

SystemView pg_extension() {
  return ViewBuilder<Extension>(kPgExtensionOid, "pg_extension", extensions_in_use)
      .column("oid", kOid, &Extension::oid)
      .column("extname", kName, &Extension::name)
      .column("extowner", kOid,
              [](const Extension&, const Reader& reader) { return listing_of(reader.catalog).system_owner; })
      .column("extnamespace", kOid, kPublicSchemaOid)
      .column("extrelocatable", kBool, true)
      .column("extversion", kText, &Extension::version)
      .column("extconfig", array_of(kOid), Value())
      .column("extcondition", array_of(kText), Value())
      .build();
}

}  // namespace

void add_dependency_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_depend, pg_extension, pg_available_extensions}) views.push_back(view());
}

}  // namespace tideline::sql
