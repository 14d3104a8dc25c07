#include "sql/ddl/table_editor.h"

#include <algorithm>

#include "sql/catalog/index_doubt.h"
#include "sql/catalog/old_patterns.h"
#include "sql/catalog/successors.h"
#include "sql/ddl/index_needs.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/triggers.h"
#include "sql/parser/parser.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxExpressionBytes = kMiB;

SqlError too_much_text() {
  return {
      sqlstate::kLimitExceeded,
      "the defaults, checks and index expressions of a table or a domain may have {} bytes of text at most",
      kMaxExpressionBytes};
}

// The parser gives a column constraint's DEFERRABLE and its kin as constraints of their own, after it.
bool apply_attribute(const PgQuery__Constraint& attribute, std::vector<PgQuery__Constraint>& constraints) {
  const auto type = attribute.contype;
  if (type < PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) return false;
  if (constraints.empty() || constraints.back().contype < PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY)
    throw SqlError(sqlstate::kSyntaxError, "misplaced DEFERRABLE or INITIALLY clause").at(attribute.location);
  PgQuery__Constraint& last = constraints.back();
  if (type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED) last.initdeferred = 1;
  if (type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED ||
      type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE)
    last.deferrable = 1;
  return true;
}

// Which of the two kinds of attribute it is, or 0.
int attribute_kind(const Node* node) {
  const int offset = node->constraint->contype - PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE;
  return offset < 0 ? 0 : 1 + offset / 2;
}

void check_attributes(NodeList constraints) {
  std::map<int, PgQuery__ConstrType> seen;
  for (const Node* node : constraints) {
    const int kind = attribute_kind(node);
    if (kind == 0) seen.clear();
    const bool repeated = kind != 0 && !seen.emplace(kind, node->constraint->contype).second;
    if (repeated || (seen.size() == 2 && seen[1] == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_NOT_DEFERRABLE &&
                     seen[2] == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED)) {
      throw SqlError(sqlstate::kSyntaxError, "conflicting DEFERRABLE or INITIALLY clauses")
          .at(node->constraint->location);
    }
  }
}

}  // namespace

void require_newest_relations(const Expr& expr, Runtime& runtime) {
  if (!runtime.mode.repeatable()) return;
  const Catalog& seen = runtime.catalog();
  (void)any_node(expr, [&](const Expr& node) {
    if (node.kind != ExprKind::kConstant || node.type.id != TypeId::kRegclass ||
        node.constant.get().is_null())
      return false;
    const auto oid = static_cast<Oid>(node.constant.get().as_integer());
    if (!runtime.latest_catalog()->name_of(oid)) return false;  // Saving reports one that was dropped.
    if (const Sequence* sequence = seen.find_sequence(oid)) runtime.require_not_replaced(seen, *sequence);
    if (const Table* table = seen.find_table(oid)) runtime.require_not_replaced(seen, *table);
    return false;
  });
}

void check_storage_options(NodeList options, bool of_table) {
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (of_table && name.starts_with("autovacuum_")) continue;
    if (name != "fillfactor" || *option.defnamespace != '\0')
      throw unsupported(fmt::format("storage parameter {}", name));
    if (const std::int64_t percent = option_integer(option); percent < 10 || percent > 100) {
      throw SqlError(sqlstate::kInvalidParameterValue, "value {} out of bounds for option \"fillfactor\"",
                     percent);
    }
  }
}

StoredExpr to_stored(const ExprPtr& bound, std::span<const std::string> columns, Runtime& runtime,
                     RowNames rows) {
  runtime.check_interrupts();
  // Writing out very long numbers cannot be interrupted.
  std::size_t constant_bytes = 0;
  const auto is_too_much = [&](const Expr& node) {
    const Value value = node.constant.get();
    return value.is_large() && (constant_bytes += value.as_bytes().size()) > 4 * kMaxExpressionBytes;
  };
  if (any_node(*bound, is_too_much)) throw too_much_text();
  if (has_malformed_pattern(*bound))  // Once stored, it would pass for an earlier release's.
    throw SqlError(sqlstate::kInvalidRegularExpression,
                   "invalid regular expression: invalid repetition count(s)");
  return {deparse(*bound, columns, false, nullptr, rows), bound, bound};
}

void drop_if_null(StoredExpr& default_value, Oid domain) {
  const ExprPtr& value = default_value.bound;
  if (domain == 0 && value && value->kind == ExprKind::kConstant && value->constant.get().is_null())
    default_value = {};
}

void limit_expressions(const std::vector<const StoredExpr*>& now,
                       const std::vector<const StoredExpr*>& before) {
  const auto bytes = [](const std::vector<const StoredExpr*>& all) {
    std::size_t total = 0;
    for (const StoredExpr* expr : all) total += expr->text.size();
    return total;
  };
  if (bytes(now) > std::max(kMaxExpressionBytes, bytes(before))) throw too_much_text();
}

TableEditor::TableEditor(SchemaChange& change, Table table, std::string_view action)
    : change_(change), before_(table), table_(std::move(table)), may_have_events_(action == kMayBeInUse) {
  if (!may_have_events_ || change.runtime.is_in_use(table_)) change.runtime.require_unused(table_, action);
  for (const Column& column : table_.columns)
    sources_.push_back(make_column(column.type, static_cast<std::uint32_t>(sources_.size())));
}

StoredExpr TableEditor::bind(const Node& expression, const Table* columns, std::string_view construct,
                             const std::function<ExprPtr(ExprBinder&, const ExprPtr&)>& coerce) {
  TableScope scope(columns, construct);
  ParameterTypes no_parameters;
  ExprBinder binder(scope, no_parameters, change_.runtime);
  const ExprPtr bound = coerce(binder, binder.bind(expression));
  require_newest_relations(*bound, change_.runtime);
  return to_stored(bound, (columns != nullptr ? *columns : table_).column_names(), change_.runtime);
}

StoredExpr TableEditor::bind_condition(const Node& expression, std::string_view construct) {
  return bind(expression, &table_, construct, [&](ExprBinder& binder, const ExprPtr& bound) {
    return binder.require_type(bound, TypeId::kBool, construct);
  });
}

void TableEditor::bind_again(Check& check) {
  check.condition = bind_condition(ParsedExpression(check.condition.text).node(), "check constraints");
}

// After columns have moved.
void TableEditor::bind_again() {
  bind_indexes_again();
  for (Check& check : table_.checks) bind_again(check);
  for (Column& column : table_.columns) {
    if (column.generated && column.default_value)
      set_generation(column, ParsedExpression(column.default_value.text).node());
  }
  for (Trigger& trigger : table_.triggers) {
    if (trigger.condition)
      set_condition(trigger, ParsedExpression(trigger.condition.text).node(), table_, change_.runtime);
  }
  for (Membership& membership : table_.memberships) {
    if (StoredExpr& filter = membership.filter)
      filter = bind_condition(ParsedExpression(filter.text).node(), "publication WHERE expressions");
  }
}

// After they have changed their types. Of two faults, PostgreSQL names that of an index, and else that of the
// older constraint.
void TableEditor::check_retyped() {
  bind_indexes_again();
  std::map<Oid, Check*> constraints;
  for (Check& check : table_.checks) constraints[check.oid] = &check;
  for (const auto& [key, child] : retyped_keys_) constraints[key] = nullptr;
  for (const auto& [oid, check] : constraints) {
    if (check != nullptr) {
      bind_again(*check);
    } else {
      check_retyped_key(oid);
    }
  }
}

void TableEditor::bind_indexes_again() {
  for (KeyPart& part : table_.partition_key.parts) {
    if (part.expression) part = expression_part(ParsedExpression(part.expression.text).node());
  }
  for (Index& index : table_.indexes) {
    if (index.predicate)
      index.predicate = bind_condition(ParsedExpression(index.predicate.text).node(), "index predicates");
    require_immutable(index.predicate);
    for (KeyPart& part : index.parts) {
      if (!part.expression) continue;
      const KeyPart bound = expression_part(ParsedExpression(part.expression.text).node());
      std::tie(part.column, part.type, part.expression) =
          std::tie(bound.column, bound.type, bound.expression);
      check_key_part(index, part);
    }
  }
}

void TableEditor::add_column_constraints(const PgQuery__ColumnDef& definition) {
  check_attributes(NODES(definition, constraints));
  std::vector<PgQuery__Constraint> constraints;
  for (const Node* node : NODES(definition, constraints)) {
    if (!apply_attribute(*node->constraint, constraints)) constraints.push_back(*node->constraint);
  }
  for (const PgQuery__Constraint& constraint : constraints) add_constraint(constraint, definition.colname);
}

void TableEditor::add_constraint(const PgQuery__Constraint& constraint, const char* column) {
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      return add_check(constraint);
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      if (constraint.deferrable != 0)
        throw unsupported("a DEFERRABLE unique or primary key", constraint.location);
      if (*constraint.indexname != '\0') return adopt_index(constraint);
      return add_key(constraint, column != nullptr ? std::vector<std::string>{column}
                                                   : strings_of(NODES(constraint, keys)));
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return written_keys_.push_back({constraint, column});
    case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      pass_down([column, expression = constraint.raw_expr](TableEditor& editor) {
        editor.generate_column(require_column(editor.table_, column), *expression);
      });
      return steps_.back()(*this);
    case PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION:
      throw unsupported("an EXCLUDE constraint", constraint.location);
    default:
      return;  // The rest were applied with their column.
  }
}

void TableEditor::require_new_constraint(const std::string& name) const {
  if (table_.has_constraint(name)) {
    throw SqlError(sqlstate::kDuplicateObject, "constraint \"{}\" for relation \"{}\" already exists", name,
                   table_.name);
  }
}

SqlError TableEditor::missing_constraint(const std::string& name) const {
  return {sqlstate::kUndefinedObject, "constraint \"{}\" of relation \"{}\" does not exist", name,
          table_.name};
}

void TableEditor::add_check(const PgQuery__Constraint& constraint) {
  refuse_other_fields(constraint.base,
                      {"contype", "conname", "raw_expr", "initially_valid", "skip_validation"});
  Check check{.oid = change_.new_oid(),
              .name = constraint.conname,
              .condition = bind_condition(*constraint.raw_expr, "check constraints"),
              .not_valid = constraint.skip_validation != 0 && !is_new()};
  if (check.name.empty()) {
    std::vector<bool> read(table_.columns.size());
    mark_columns(check.condition, read);
    const bool of_one = std::ranges::count(read, true) == 1;
    check.name = change_.choose_name(
        table_, of_one ? table_.columns[std::ranges::find(read, true) - read.begin()].name : "", "check",
        NameOf::kConstraint);
  }
  require_new_constraint(check.name);
  if (!check.not_valid) unverified_.checks.insert(check.oid);
  table_.checks.insert(std::ranges::upper_bound(table_.checks, check.name, {}, &Check::name), check);
}

void TableEditor::drop_constraint(const std::string& name, bool missing_ok, bool cascade) {
  if (!table_.has_constraint(name)) {
    if (!missing_ok) throw missing_constraint(name);
    return change_.runtime.notice(kSuccess, missing_constraint(name).message + ", skipping");
  }
  if (std::erase_if(table_.checks, [&](const Check& check) { return check.name == name; }) > 0) return;
  if (std::ranges::count(table_.triggers, name, &Trigger::constraint_name) > 0)
    throw has_dependents("constraint " + name).with_hint("Drop its trigger instead.");
  if (std::ranges::count(table_.foreign_keys, name, &ForeignKey::name) > 0)
    return drop_foreign_keys([&](const ForeignKey& key) { return key.name == name; });
  const auto index = std::ranges::find(table_.indexes, name, &Index::name);
  if (index != table_.indexes.end() && index->constraint_oid != 0) return drop_index(name, cascade);
  const auto column = std::ranges::find_if(
      table_.columns, [&](const Column& each) { return each.not_null && each.not_null_name == name; });
  if (column->identity != Identity::kNone) {
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "column \"{}\" of relation \"{}\" is an identity column", column->name, table_.name);
  }
  set_not_null(static_cast<std::uint16_t>(column - table_.columns.begin()), false);
}

void TableEditor::validate_constraint(const std::string& name) {
  add_foreign_keys();
  if (!table_.has_constraint(name)) throw missing_constraint(name);
  const auto index = std::ranges::find(table_.indexes, name, &Index::name);
  if ((index != table_.indexes.end() && index->constraint_oid != 0) ||
      std::ranges::count(table_.triggers, name, &Trigger::constraint_name) > 0)
    throw SqlError(sqlstate::kWrongObjectType, "cannot validate constraint \"{}\" of relation \"{}\"", name,
                   table_.name);
  for (Check& check : table_.checks) {
    if (check.name == name && std::exchange(check.not_valid, false)) unverified_.checks.insert(check.oid);
  }
  for (ForeignKey& key : table_.foreign_keys) {
    if (key.name == name && std::exchange(key.not_valid, false))
      unverified_keys_.emplace(table_.oid, key.oid);
  }
}

void TableEditor::update_trees() {
  if (rewrites_) {
    for (DroppedColumn& dropped : table_.dropped_columns) dropped.stored = false;
    for (Column& column : table_.columns) column.missing = {};
  }
  table_.lay_out();
  if (is_new()) table_.tree = change_.create_tree();
  if (!is_new() && rewrites_) {
    table_.tree = create_successor(change_.runtime.transaction, before_, table_);
    rewrite_rows(change_.runtime, before_, table_, sources_, unverified_);
    change_.drop_tree(before_.tree);
  } else if (!is_new()) {
    verify_rows(change_.runtime, table_, unverified_);
  }
  for (Index& index : table_.indexes) {
    if (index.primary) {
      index.tree = table_.tree;
      continue;
    }
    const IndexState state = index.state;
    if (rewrites_) rebuild_index(index);    // Entries hold the keys of rows, and a rewrite changes those.
    if (only_copies_) index.state = state;  // The rows may be what made its build fail.
    if (index.tree != TreeId{}) continue;
    index.tree = change_.create_tree();
    index.vouched_for = needs_vouching(index);
    if (!is_new() && index.is_valid()) build_index(change_.runtime, table_, index);
  }
}

// A key is tested once all partitions on both its sides are in their new form.
void TableEditor::save() {
  store();
  change_.runtime.show_catalog_edits();
  verify_foreign_keys();
}

void TableEditor::store() {
  if (is_new()) hold_off_wide_publications(change_);
  if (!retyped_.empty()) {
    check_retyped();
    renew_retyped_keys();
  }
  for (Column& column : table_.columns) {
    if (column.not_null && column.not_null_name.empty())
      column.not_null_name = change_.choose_name(table_, column.name, "not_null", NameOf::kConstraint);
  }
  for (const Index& index : table_.indexes) {
    if (index.tree == TreeId{}) hold_needs_of(change_, index);
  }
  limit_expressions(expressions_of(table_), expressions_of(before_));
  add_foreign_keys();
  if (table_.is_partitioned()) fit_partitioning();
  update_parents();
  update_trees();
  change_.save_unshown(table_);
  if (!table_.dropped_columns.empty()) change_.runtime.services.has_dropped_columns = true;
  if (table_.is_partitioned()) update_partitions();
}

}  // namespace tideline::sql
