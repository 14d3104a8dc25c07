#include "sql/system/objects.h"

#include <algorithm>
#include <mutex>

#include "sql/catalog/publications.h"
#include "sql/catalog/roles.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/subscriptions.h"
#include "sql/exec/runtime.h"
#include "sql/system/publication_views.h"
#include "sql/system/subscription_views.h"
#include "sql/system/trigger_views.h"

namespace tideline::sql {
namespace {

std::vector<std::uint16_t> columns_read_by(const StoredExpr& expr) {
  std::vector<std::uint16_t> used;
  std::ignore = any_node(*expr.bound, [&used](const Expr& node) {
    if (node.kind == ExprKind::kColumn && std::ranges::count(used, node.index) == 0)
      used.push_back(static_cast<std::uint16_t>(node.index));
    return false;
  });
  return used;
}

class Lister {
 public:
  explicit Lister(const Catalog& catalog) : catalog_(catalog) {}

  Listing list() && {
    for (const auto& [oid, table] : catalog_.tables) {
      for (const Policy& policy : table->row_security.policies)
        describe(policy.oid, kPgPolicyOid, policy.comment);
    }
    for (const auto& [name, role] : catalog_.roles) {
      if (role.superuser && (all_.system_owner == 0 || role.oid < all_.system_owner))
        all_.system_owner = role.oid;
    }
    describe(kPublicSchemaOid, kPgNamespaceOid, "standard public schema");
    for (const auto& [oid, schema] : catalog_.schemas) describe(oid, kPgNamespaceOid, schema->comment);
    for (const auto& [oid, each] : publications_of(catalog_)) describe(oid, kPgPublicationOid, each.comment);
    for (const auto& [oid, each] : catalog_.subscriptions) describe(oid, kPgSubscriptionOid, each->comment);
    for (const auto& [oid, type] : catalog_.types) add_type(*type);
    for (const auto& [oid, routine] : catalog_.routines) describe(oid, kPgProcOid, routine->comment);
    for (const auto& [oid, table] : catalog_.tables) add_table(*table);
    for (const auto& [oid, sequence] : catalog_.sequences) add_sequence(*sequence);
    for (const auto& [oid, view] : catalog_.views) {
      if (!view->materialized) add_view(*view);
    }
    for (const SystemView& view : system_views()) {
      ListedRelation& relation =
          all_.relations[view.oid] = {view.oid, view.name, 'v', view.schema, all_.system_owner};
      for (const SystemView::Field& field : view.fields)
        add_attribute(relation, std::string(field.name), field.type);
    }
    return std::move(all_);
  }

 private:
  // For what stores no oid: one from the upper half, where no other object's lies.
  Oid make_up_oid(Oid relation, std::size_t number) {
    constexpr Oid kUpperHalf = Oid{1} << 31;
    auto oid = static_cast<Oid>(2 * kMaxColumns * relation + number);
    while (!made_up_.insert(oid | kUpperHalf).second) ++oid;
    return oid | kUpperHalf;
  }

  void describe(Oid object, Oid catalog, std::string_view text, int column = 0) {
    if (!text.empty()) all_.descriptions[{object, catalog, column}] = text;
  }

  ListedRelation& add_relation(const Object& object, char kind) {
    describe(object.oid, kPgClassOid, object.comment);
    return all_.relations[object.oid] = {object.oid,   object.name,    kind,   object.schema,
                                         object.owner, object.comment, &object};
  }

  static Attribute& add_attribute(ListedRelation& relation, std::string name, Type type) {
    return relation.attributes.emplace_back(
        Attribute{static_cast<int>(relation.attributes.size()) + 1, std::move(name), type});
  }

  static void add_dropped_up_to(ListedRelation& relation, std::size_t count) {
    while (relation.attributes.size() < count)
      add_attribute(relation, fmt::format("........pg.dropped.{}........", relation.attributes.size() + 1),
                    {});
  }

  void add(ListedConstraint constraint) {
    describe(constraint.oid, kPgConstraintOid, constraint.comment);
    const Oid oid = constraint.oid;
    all_.constraints[oid] = std::move(constraint);
  }

  void add_type(const UserType& type) {
    describe(type.meaning().oid(), kPgTypeOid, type.comment);
    if (type.is_composite()) {
      ListedRelation& relation =
          all_.relations[type.oid] = {type.oid, type.name, 'c', type.schema, type.owner};
      for (const CompositeField& field : type.attributes)
        add_attribute(relation, field.name, field.type).domain = field.domain;
    }
    if (type.not_null.oid != 0)
      add({.oid = type.not_null.oid, .name = type.not_null.name, .kind = 'n', .domain = &type});
    for (const Check& check : type.checks)
      add({.oid = check.oid, .name = check.name, .domain = &type, .check = &check});
  }

  void add_sequence(const Sequence& sequence) {
    ListedRelation& relation = add_relation(sequence, 'S');
    relation.sequence = &sequence;
    // Release 0.3.0 let a table own the sequence of another role. No server loads a dump that says so.
    const Table* table = catalog_.find_table(sequence.owning_table);
    if (table != nullptr && (sequence.for_identity || sequence.owner == table->owner))
      relation.owning_attribute = table->number_of(sequence.owning_column) + 1;
  }

  void add_view(const View& view) {
    ListedRelation& relation = add_relation(view, 'v');
    for (const ViewColumn& column : view.columns)
      describe(view.oid, kPgClassOid, column.comment,
               add_attribute(relation, column.name, column.type).number);
  }

  void add_table(const Table& table) {
    ListedRelation& relation = add_relation(table, 'r');
    relation.table = &table;
    for (const Column& column : table.columns) {
      const auto i = static_cast<std::uint16_t>(&column - table.columns.data());
      add_dropped_up_to(relation, table.number_of(i));
      Attribute& attribute = add_attribute(relation, column.name, column.type);
      attribute.column = &column;
      describe(table.oid, kPgClassOid, column.comment, attribute.number);
      if (column.default_value && column.identity == Identity::kNone)
        attribute.default_oid = make_up_oid(table.oid, kMaxColumns + table.number_of(i));
      if (column.not_null)
        add({make_up_oid(table.oid, table.number_of(i)),
             column.not_null_name,
             'n',
             column.not_null_comment,
             &table,
             nullptr,
             {i}});
    }
    add_dropped_up_to(relation, table.columns.size() + table.dropped_columns.size());
    for (const Index& index : table.indexes) add_index(table, index);
    for (const Check& check : table.checks)
      add({check.oid, check.name, 'c', check.comment, &table, nullptr, columns_read_by(check.condition),
           nullptr, &check});
    for (const ForeignKey& key : table.foreign_keys) add_foreign_key(table, key);
    for (const Trigger& trigger : table.triggers) add_trigger(table, trigger);
  }

  void add_trigger(const Table& table, const Trigger& trigger) {
    all_.triggers[trigger.oid] = {&table, &trigger};
    describe(trigger.oid, kPgTriggerOid, trigger.comment);
    if (!trigger.is_constraint()) return;
    add({.oid = trigger.constraint_oid,
         .name = trigger.constraint_name,
         .kind = 't',
         .comment = trigger.constraint_comment,
         .table = &table,
         .deferrable = trigger.deferrable,
         .initially_deferred = trigger.initially_deferred});
  }

  void add_index(const Table& table, const Index& index) {
    ListedRelation& relation = all_.relations[index.oid] = {
        index.oid, index.name, 'i', table.schema, table.owner, index.comment, nullptr, &table, &index};
    const auto add_column = [&](std::uint16_t column) {
      add_attribute(relation, table.columns[column].name, table.columns[column].type);
    };
    std::vector<std::uint16_t> columns;
    for (const KeyPart& part : index.parts) {
      if (part.column != kNoColumn) {
        add_column(columns.emplace_back(part.column));
        continue;
      }
      const std::string_view called = function_name(*part.expression.bound);
      add_attribute(relation,
                    !called.empty() && called[0] >= 'a' && called[0] <= 'z' ? std::string(called) : "expr",
                    part.type);
    }
    std::ranges::for_each(index.included, add_column);
    describe(index.oid, kPgClassOid, index.comment);
    if (index.constraint_oid != 0)
      add({index.constraint_oid, index.name, index.primary ? 'p' : 'u', index.comment, &table, nullptr,
           columns, &index});
  }

  void add_foreign_key(const Table& table, const ForeignKey& key) {
    ListedConstraint constraint{key.oid, key.name, 'f', key.comment, &table, nullptr, key.columns};
    constraint.key = &key;
    constraint.deferrable = key.deferrable;
    constraint.initially_deferred = key.initially_deferred;
    constraint.parent = catalog_.find_table(key.parent);
    if (constraint.parent == nullptr) return;  // Halfway through a DROP.
    const auto index = std::ranges::find(constraint.parent->indexes, key.parent_index, &Index::oid);
    if (index == constraint.parent->indexes.end()) return;
    constraint.index = &*index;
    for (const std::uint16_t part : key.parent_parts)
      constraint.parent_columns.push_back(index->parts[part].column);
    add(std::move(constraint));
  }

  const Catalog& catalog_;
  Listing all_;
  std::set<Oid> made_up_;
};

}  // namespace

const Listing& listing_of(const Catalog& catalog) {
  const std::scoped_lock lock(catalog.listing_mutex);
  if (!catalog.listing) catalog.listing = std::make_shared<Listing>(Lister(catalog).list());
  return *catalog.listing;
}

const ListedRelation* relation_with_oid(const Catalog& catalog, Oid oid) {
  const auto& relations = listing_of(catalog).relations;
  const auto found = relations.find(oid);
  return found == relations.end() ? nullptr : &found->second;
}

txn::SequenceState read_sequence(Runtime& runtime, const Sequence& seen) {
  if (runtime.mode.in_past())
    throw unsupported("reading a sequence under tideline.as_of")
        .with_detail("A sequence keeps no old values.");
  must(runtime.transaction.lock_table(seen.oid, txn::LockMode::kRead));
  // As its values ignore snapshots, so must the choice of its tree. Once dropped, it is kept for older ones.
  const CatalogPtr latest = runtime.latest_catalog();
  const Sequence* now = latest->find_sequence(seen.oid);
  const Sequence& sequence = now != nullptr ? *now : seen;
  return must(runtime.transaction.read_sequence(sequence.tree))
      .value_or(txn::SequenceState{sequence.rules.start, false});
}

std::optional<txn::SequenceState> sequence_state(Environment& environment, Oid oid) {
  Runtime& runtime = environment.session();
  const CatalogPtr catalog =
      runtime.catalog().sequences.contains(oid) ? runtime.shared_catalog() : runtime.latest_catalog();
  const Sequence* sequence = catalog->find_sequence(oid);
  if (sequence == nullptr || !runtime.may(*catalog, *sequence, privilege::kSelect)) return std::nullopt;
  return read_sequence(runtime, *sequence);
}

std::string role_name(const Catalog& catalog, Oid role) {
  if (role == kDatabaseOwnerOid) return "pg_database_owner";
  const StoredRole* found = find_any_role(catalog, role);
  return found != nullptr ? found->name : fmt::format("unknown (OID={})", role);
}

}  // namespace tideline::sql
