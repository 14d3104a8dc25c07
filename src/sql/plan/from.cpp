#include "sql/plan/from.h"
#include "sql/plan/catalog_scan.h"

#include <algorithm>
#include <array>

#include "sql/plan/full_join.h"
#include "sql/plan/function_scan.h"
#include "sql/plan/row_security.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"
#include "sql/plan/with.h"
#include "sql/system/objects.h"

namespace tideline::sql {
namespace {

void apply_alias(Relation& relation, const PgQuery__Alias* alias) {
  if (alias == nullptr) return;
  if (std::exchange(relation.name, alias->aliasname) != alias->aliasname) relation.schema = 0;
  const std::vector<std::string> names = strings_of(NODES(*alias, colnames));
  if (names.size() > relation.visible_columns()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "table \"{}\" has {} columns available but {} columns specified", relation.name,
                   relation.visible_columns(), names.size());
  }
  for (std::size_t i = 0; i < names.size(); ++i) relation.columns[i].name = names[i];
}

// Takes the column that USING names out of one side's list.
VisibleColumn take_column(Names& side, const std::string& name, std::string_view which) {
  const auto named = [&](const VisibleColumn& column) { return column.description().name == name; };
  const auto matches = std::ranges::count_if(side.columns, named);
  if (matches == 0) {
    throw SqlError(sqlstate::kUndefinedColumn,
                   "column \"{}\" specified in USING clause does not exist in {} table", name, which);
  }
  if (matches > 1) {
    throw SqlError(sqlstate::kAmbiguousColumn, "common column name \"{}\" appears more than once in {} table",
                   name, which);
  }
  const VisibleColumn column = *std::ranges::find_if(side.columns, named);
  std::erase_if(side.columns, named);
  return column;
}

std::vector<std::string> common_names(const Names& left, const Names& right) {
  std::vector<std::string> names;
  for (const VisibleColumn& column : left.columns) {
    const std::string& name = column.description().name;
    if (std::ranges::any_of(right.columns,
                            [&](const auto& other) { return other.description().name == name; })) {
      names.push_back(name);
    }
  }
  return names;
}

void merge(JoinGroup& into, JoinGroup from) {
  std::ranges::move(from.items, std::back_inserter(into.items));
  std::ranges::move(from.conditions, std::back_inserter(into.conditions));
}

// The privilege is tested with the plan, since in a view it is the owner's.
class SequenceScan final : public Operator {
 public:
  SequenceScan(Slots& slots, Slot first, const Sequence& sequence)
      : Operator(slots), first_(first), sequence_(sequence) {}

  void open() override { given_ = false; }
  bool next() override {
    if (std::exchange(given_, true)) return false;
    const auto [value, called] = read_sequence(runtime(), sequence_);
    slots()[first_] = Value::integer(value);
    slots()[first_ + 1] = Value::integer(0);
    slots()[first_ + 2] = Value::boolean(called);
    return true;
  }

 private:
  Slot first_;
  const Sequence& sequence_;
  bool given_ = false;
};

class FromBinder {
 public:
  explicit FromBinder(QueryScope& scope) : scope_(scope), execution_(scope.planning.execution) {}

  // `preceding` is what a LATERAL item may refer to.
  Names bind(const Node& item, const Names& preceding, JoinGroup& group) {
    if (NODE_IS(item, JOIN_EXPR)) return bind_join(*item.join_expr, preceding, group);
    Relation& relation = bind_relation(item, preceding);
    if (ViewRecorder* recorder = scope_.planning.view_recorder) recorder->record_name(relation);
    group.add(relation);
    Names names;
    names.add(relation);
    return names;
  }

 private:
  Relation& bind_relation(const Node& item, const Names& preceding) {
    if (NODE_IS(item, RANGE_VAR)) return bind_named(*item.range_var);
    if (NODE_IS(item, RANGE_SUBSELECT)) return bind_subquery(*item.range_subselect, preceding);
    if (!NODE_IS(item, RANGE_FUNCTION)) throw unsupported(node_name(item));
    scope_.names = preceding;
    Relation& relation = add_function_scan(scope_, *item.range_function);
    apply_alias(relation, item.range_function->alias);
    return relation;
  }

  Relation& bind_named(const PgQuery__RangeVar& name) {
    if (Relation* common = add_common_table(scope_, name)) {
      apply_alias(*common, name.alias);
      return *common;
    }
    const Catalog& catalog = *execution_.catalog;
    if (const BoundView* view = scope_.planning.view) {
      const Mention& mention = *view->relations.at(name.location);
      Relation& relation = add_stored(mention.oid);
      relation.without_partitions = name.inh == 0;
      name_as_mentioned(relation, mention, catalog);
      return relation;
    }
    const Oid oid = resolve(name);
    Relation& relation = add_stored(oid);
    relation.without_partitions = name.inh == 0;
    apply_alias(relation, name.alias);
    relation.renames_stored_columns = name.alias != nullptr && name.alias->n_colnames > 0;
    if (ViewRecorder* recorder = scope_.planning.view_recorder)
      recorder->record_relation(name, oid, relation);
    return relation;
  }

  [[nodiscard]] Oid resolve(const PgQuery__RangeVar& name) const {
    const Runtime& runtime = execution_.runtime();
    const Catalog& catalog = *execution_.catalog;
    if (const SystemView* view = runtime.resolve_system_view(catalog, name.schemaname, name.relname))
      return view->oid;
    const RelationName* found = runtime.resolve(catalog, name.schemaname, name.relname);
    if (found != nullptr && (found->kind == RelationKind::kSequence || found->kind == RelationKind::kView))
      return found->oid;
    return find_stored_rows(runtime, catalog, name).oid;
  }

  Relation& add_stored(Oid oid) {
    const Catalog& catalog = *execution_.catalog;
    const auto in_schema = [](Relation& relation, Oid schema) -> Relation& {
      relation.schema = schema;
      return relation;
    };
    if (const Table* table = catalog.find_table(oid)) {
      scope_.planning.use(*table, txn::LockMode::kRead, privilege::kSelect);
      Relation& relation = scope_.add_table(*table, table->name);
      scope_.limit_to_readable(relation, *table);
      add_guards(scope_, relation, Policy::Command::kSelect);
      return relation;
    }
    if (const View* view = find_view(catalog, oid)) {
      Relation& relation = add_view(scope_, *view);
      scope_.limit_to_readable(relation, *view);
      return in_schema(relation, view->schema);
    }
    if (const Sequence* sequence = catalog.find_sequence(oid))
      return in_schema(add_sequence(*sequence), sequence->schema);
    const ListedRelation& listed = *relation_with_oid(catalog, oid);
    return in_schema(add_system_view(*find_system_view(listed.schema, listed.name)), listed.schema);
  }

  Relation& add_sequence(const Sequence& sequence) {
    scope_.planning.require(sequence, privilege::kSelect);
    execution_.is_volatile = true;
    Relation& relation = scope_.add_relation(
        sequence.name,
        {{"last_value", TypeId::kInt8}, {"log_cnt", TypeId::kInt8}, {"is_called", TypeId::kBool}});
    relation.source = std::make_unique<SequenceScan>(scope_.slots(), relation.first, sequence);
    return relation;
  }

  Relation& add_system_view(const SystemView& view) {
    std::vector<OutputColumn> columns;
    columns.reserve(view.fields.size());
    for (const SystemView::Field& field : view.fields)
      columns.push_back({std::string(field.name), field.type});
    columns.push_back({"tableoid", TypeId::kOid});
    Relation& relation = scope_.add_relation(std::string(view.name), std::move(columns));
    relation.derived = make_catalog_scan(view);
    relation.kind = "Catalog Scan";
    relation.is_system_view = true;
    return relation;
  }

  Relation& bind_subquery(const PgQuery__RangeSubselect& item, const Names& preceding) {
    scope_.names = item.lateral != 0 ? preceding : Names();
    auto derived = std::make_unique<DerivedSelect>(scope_.planning, *item.subquery->select_stmt, &scope_);
    Relation& relation = scope_.add_relation("", derived->bound().columns());
    relation.needs = scope_.references(derived->bound().outer());
    relation.lateral_inputs = derived->bound().outer().slots;
    if (!derived->has_effects()) relation.formula = derived->bound().formula();
    relation.derived = std::move(derived);
    relation.is_subquery = true;
    apply_alias(relation, item.alias);
    return relation;
  }

  Names bind_join(const PgQuery__JoinExpr& join, const Names& preceding, JoinGroup& group) {
    if (join.alias != nullptr || join.join_using_alias != nullptr) throw unsupported("an alias for a join");
    const bool right_join = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
    const bool full_join = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
    JoinGroup kept;
    JoinGroup other;
    Names left = bind(*join.larg, preceding, kept);
    Names lateral = preceding;
    if (!right_join && !full_join) lateral.add(left);
    Names right = bind(*join.rarg, lateral, other);
    if (right_join) std::swap(kept, other);

    Names names;
    FullJoinParts full;
    std::vector<ExprPtr>& conditions = full_join ? full.conditions : other.conditions;
    for (const std::string& name :
         join.is_natural != 0 ? common_names(left, right) : strings_of(NODES(join, using_clause))) {
      const VisibleColumn from_left = take_column(left, name, "left");
      const VisibleColumn from_right = take_column(right, name, "right");
      std::array sides{scope_.reference(from_left), scope_.reference(from_right)};
      conditions.push_back(scope_.binder.bind_operator("=", sides[0], sides[1]));
      scope_.record_enum_operands(*conditions.back());
      VisibleColumn& merged = names.columns.emplace_back(right_join ? from_right : from_left);
      merged.merged = scope_.binder.unify(sides, "JOIN/USING");
      // An inner join shows the side that needs no cast.
      if (join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER &&
          from_left.merged.value_or(from_left.description().type) != merged.merged &&
          from_right.merged.value_or(from_right.description().type) == merged.merged) {
        merged = {from_right.relation, from_right.column, merged.merged};
        // Views of 0.5.0 showed the left side, and may group by that. They must still work, and load.
        if (scope_.planning.view != nullptr || scope_.planning.defines_view)
          scope_.left_sides[static_cast<Slot>(merged.relation->first + merged.column)] = sides[0];
      }
      if (!full_join) continue;
      full.merged.push_back(
          finish({.kind = ExprKind::kCoalesce, .type = *merged.merged, .args = {sides[0], sides[1]}}));
      full.columns.push_back(
          {.name = name, .type = *merged.merged, .domain = scope_.domain_of(*full.merged.back())});
    }
    names.add(left);
    names.add(right);
    scope_.names = names;
    scope_.bind_condition(join.quals, {"JOIN/ON"}, conditions);

    if (full_join) {
      make_nullable(kept.relations() | other.relations());
      full.left = std::exchange(kept, {});
      full.right = std::move(other);
      Relation* whole = kept.items.emplace_back(add_full_join(scope_, std::move(full))).relation;
      for (std::size_t i = 0; i < whole->columns.size(); ++i) names.columns[i] = {whole, i, {}};
    } else if (join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER) {
      merge(kept, std::move(other));
    } else {
      kept.items.push_back(optional_item(std::move(other), kept.relations()));
    }
    merge(group, std::move(kept));
    return names;
  }

  JoinGroup::Item optional_item(JoinGroup side, RelationSet after) {
    const RelationSet relations = side.relations();
    for (const JoinGroup::Item& item : side.items) after |= item.after & ~relations;
    make_nullable(relations);
    return {nullptr, std::make_shared<JoinGroup>(std::move(side)), relations, after};
  }

  void make_nullable(RelationSet relations) {
    for (Relation& relation : scope_.relations) {
      relation.nullable = relation.nullable || (relation.bit & relations) != 0;
      if (relation.nullable && relation.is_working_table)
        throw SqlError(kInvalidRecursion, "recursive reference must not appear within an outer join");
    }
  }

  QueryScope& scope_;
  Execution& execution_;
};

}  // namespace

RelationSet JoinGroup::relations() const {
  RelationSet all = 0;
  for (const Item& item : items) all |= item.relations;
  return all;
}

void JoinGroup::for_each_condition(const std::function<void(const ExprPtr&)>& visit) const {
  std::ranges::for_each(conditions, visit);
  for (const Item& item : items) {
    if (item.optional_side) item.optional_side->for_each_condition(visit);
    std::ranges::for_each(item.inner_expressions, visit);
  }
}

void bind_from(QueryScope& scope, NodeList from, JoinGroup& group) {
  // The target of an UPDATE or DELETE is visible afterwards, but not to these.
  Names target = std::move(scope.names);
  Names preceding;
  FromBinder binder(scope);
  for (const Node* item : from) preceding.add(binder.bind(*item, preceding, group));
  target.add(preceding);
  scope.names = std::move(target);
}

}  // namespace tideline::sql
