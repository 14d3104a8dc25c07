// Plans INSERT, UPDATE and DELETE.
#include <algorithm>
#include <ranges>

#include "sql/exec/insert.h"
#include "sql/exec/modify.h"
#include "sql/exec/reference.h"
#include "sql/exec/table_writer.h"
#include "sql/expr/parts.h"
#include "sql/plan/conditions.h"
#include "sql/plan/effects.h"
#include "sql/plan/explained.h"
#include "sql/plan/implication.h"
#include "sql/plan/joins.h"
#include "sql/plan/row_security.h"
#include "sql/plan/sizes.h"
#include "sql/plan/with.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

const Table& find_target(const Execution& execution, const PgQuery__RangeVar& name) {
  if (!execution.catalog->views.empty()) {
    const RelationName* found =
        execution.runtime().resolve(*execution.catalog, name.schemaname, name.relname);
    if (found != nullptr && found->kind == RelationKind::kView)
      throw unsupported("writing through a view", name.location);
  }
  return find_table(execution.runtime(), *execution.catalog, name);
}

// What the three have in common: a target table, and RETURNING.
class WritePlanner {
 public:
  template <class Statement>
  WritePlanner(Planning planning, const Statement& statement, std::string_view action, Privileges needed)
      : scope(planning, nullptr),
        with(scope, statement.with_clause, statement.base),
        table(find_target(planning.execution, *statement.relation)),
        target(scope.add_table(table, statement.relation->alias != nullptr
                                          ? statement.relation->alias->aliasname
                                          : table.name)) {
    target.without_partitions = statement.relation->inh == 0;
    planning.execution.write_action = action;
    planning.use(table, txn::LockMode::kWrite, needed);
  }

  ExprPtr assign(const ExprPtr& value, const Column& column) {
    const ExprPtr typed = scope.binder.infer_domain(value, {column.type, column.domain});
    return scope.fold(scope.binder.assign(typed, column.type, column.name));
  }

  // Null for DEFAULT. As in PostgreSQL, a whole list is bound before any of it is assigned: a parameter must
  // not take one column's type, and with it that column's rounding, into another.
  ExprPtr bind_value(const Node& value, Clause clause) {
    return NODE_IS(value, SET_TO_DEFAULT) ? nullptr : scope.bind(value, clause);
  }

  std::vector<ColumnAssignment> bind_assignments(NodeList list) {
    std::vector<ExprPtr> values;
    for (const Node* node : list) {
      refuse_other_fields(node->res_target->base, {"name", "val", "indirection"});
      values.push_back(bind_value(*assigned_value(node->res_target->val), {"UPDATE"}));
    }
    std::vector<ColumnAssignment> assignments;
    for (std::size_t i = 0; i < list.size(); ++i) {
      const std::uint16_t index = find_columns(table, {list[i]->res_target->name})[0];
      const Column& column = table.columns[index];
      const bool to_default = values[i] == nullptr;
      if (list[i]->res_target->n_indirection > 0 && !column.generated &&
          assign_part(*list[i]->res_target, index, values[i], assignments))
        continue;
      if (std::ranges::count(assignments, index, &ColumnAssignment::column) > 0) {
        throw SqlError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"", column.name);
      }
      const bool is_drawn =
          column.identity == Identity::kAlways && !scope.planning.execution.runtime().is_replica();
      if ((is_drawn || column.generated) && !to_default) {
        throw SqlError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                       column.name);
      }
      assignments.push_back({index, to_default ? default_of(column) : assign(values[i], column)});
    }
    for (const ColumnAssignment& assignment : assignments) require(privilege::kUpdate, assignment.column);
    // As in PostgreSQL. It shows where one value reads a sequence that another draws from.
    std::ranges::sort(assignments, {}, &ColumnAssignment::column);
    return assignments;
  }

  void bind_returning(NodeList list) {
    Query& query = *scope.query;
    scope.bind_select_list(list, {"RETURNING"}, query.outputs, query.columns);
    for (std::size_t i = 0; i < query.outputs.size(); ++i) {
      query.outputs[i] = scope.fold(scope.binder.resolve_unknown(query.outputs[i]));
      query.columns[i].type = query.outputs[i]->type;
    }
    returns_rows_ = !list.empty();
  }

  // Once all is bound, but before any policy. Gives whether the statement reads any column of it.
  bool require_right_to_read(const Relation& relation) const {
    for (std::size_t i = 0; i < relation.used.size(); ++i) {
      if (!relation.used[i]) continue;
      i < table.columns.size() ? require(privilege::kSelect, static_cast<std::uint16_t>(i))
                               : scope.planning.require(table, privilege::kSelect);
    }
    return std::ranges::count(relation.used, true) > 0;
  }

  // For an UPDATE or a DELETE, once all is bound. Gives whether it reads its target.
  bool limit_rows(Policy::Command command) {
    const bool reads = require_right_to_read(target);
    add_guards(scope, target, command);
    if (reads) add_guards(scope, target, Policy::Command::kSelect);
    return reads;
  }

  // A batch would be overtaken by the writes of a WITH query that it reads.
  [[nodiscard]] bool writes_singly() const {
    return returns_rows_ || scope.planning.execution.has_inner_writes;
  }

  void require(Privileges needed, std::uint16_t column) const {
    scope.planning.require_on_column(table, needed, column);
  }

  // The rows that an UPDATE or DELETE acts on.
  void bind_rows(NodeList others, const Node* where) {
    if (where != nullptr && NODE_IS(*where, CURRENT_OF_EXPR)) throw unsupported("WHERE CURRENT OF");
    scope.make_target(target);
    scope.names.add(target);
    from_.add(target);
    if (!others.empty()) bind_from(scope, others, from_);
    scope.bind_condition(where, {"WHERE"}, from_.conditions);
    add_hints(scope, where, from_);
  }

  std::pair<OperatorPtr, Target> plan_rows() {
    PlannedJoins joins = plan_joins(scope, from_);
    count_is_given = joins.only_scan != nullptr && joins.only_scan->gives_one_row_at_most();
    const ExprPtr condition = guarded_filter(scope, target.bit, from_.conditions);
    return {std::move(joins.root), Target{target.table_slots(), joins.only_scan, condition, writes_singly()}};
  }

  PlannedStatement finish(OperatorPtr root, std::string_view tag) {
    scope.query->root = with.around(explained(std::move(root), [&](PlanNode& node) {
      node.type = tag[0] + lowercase(tag.substr(1, tag.find(' ') - 1));
      node.relation = table.name;
    }));
    return {std::move(scope.query), tag, returns_rows_, true,
            count_is_given && !scope.planning.execution.has_inner_writes};
  }

  QueryScope scope;
  WithClause with;
  const Table& table;
  Relation& target;
  bool count_is_given = true;

 private:
  // False if the whole column has been assigned.
  bool assign_part(const PgQuery__ResTarget& written, std::uint16_t index, const ExprPtr& value,
                   std::vector<ColumnAssignment>& assignments) {
    if (!value) throw unsupported("setting a part of a column to DEFAULT");
    if (std::ranges::count(assignments, index, &ColumnAssignment::column) == 0) {
      assignments.push_back({index, scope.reference({&target, index, {}})});
      assigned_in_parts_.insert(index);
    }
    if (!assigned_in_parts_.contains(index)) return false;
    ExprPtr& whole = std::ranges::find(assignments, index, &ColumnAssignment::column)->value;
    whole = scope.fold(with_part(scope.binder, scope.planning.execution.runtime(), whole,
                                 NODES(written, indirection), value, written.name));
    return true;
  }

  // Looks into `SET (a, b) = (1, 2)`.
  static const Node* assigned_value(const Node* value) {
    if (!NODE_IS(*value, MULTI_ASSIGN_REF)) return value;
    const PgQuery__MultiAssignRef& part = *value->multi_assign_ref;
    if (!NODE_IS(*part.source, ROW_EXPR))
      throw unsupported("assigning several columns from anything but a row");
    for (const Node* item : NODES(*part.source->row_expr, args)) {
      if (ends_in_star(*item)) throw unsupported("assigning several columns from a row with *");
    }
    if (std::cmp_not_equal(part.source->row_expr->n_args, part.ncolumns)) {
      throw SqlError(sqlstate::kSyntaxError, "number of columns does not match number of values");
    }
    return part.source->row_expr->args[part.colno - 1];
  }

  JoinGroup from_;
  std::set<std::uint16_t> assigned_in_parts_;
  bool returns_rows_ = false;
};

class InsertPlanner {
 public:
  InsertPlanner(Planning planning, const PgQuery__InsertStmt& insert)
      : insert_(insert),
        write_(planning, insert, "INSERT", privilege::kInsert),
        scope_(write_.scope),
        table_(write_.table),
        plan_{&table_,
              write_.target.first,
              write_.target.first,
              std::vector<ExprPtr>(table_.columns.size()),
              {}} {}

  PlannedStatement plan() {
    std::vector<std::string> names;
    for (const Node* node : NODES(insert_, cols)) {
      refuse_other_fields(node->res_target->base, {"name"});
      names.emplace_back(node->res_target->name);
    }
    columns_ = find_columns(table_, names);
    OperatorPtr source = plan_source();
    if (insert_.select_stmt != nullptr) {
      for (const std::uint16_t column : columns_) write_.require(privilege::kInsert, column);
    }
    for (std::size_t i = 0; i < table_.columns.size(); ++i) {
      if (!plan_.values[i]) plan_.values[i] = default_of(table_.columns[i]);
    }
    add_known_rows();
    scope_.names.add(write_.target);
    if (insert_.on_conflict_clause != nullptr) plan_.on_conflict = bind_conflict(*insert_.on_conflict_clause);
    if (insert_.n_returning_list > 0) plan_.xmax = write_.target.xmax = scope_.slots().add();
    write_.bind_returning(NODES(insert_, returning_list));
    plan_policies(write_.require_right_to_read(write_.target) || reads_for_conflict_);
    plan_.returns_rows = write_.writes_singly();
    return write_.finish(make_insert(scope_.slots(), std::move(source), std::move(plan_)), "INSERT 0");
  }

 private:
  using KnownValues = std::map<std::uint16_t, ExprPtr>;  // By column.

  void plan_policies(bool reads) {
    using Command = Policy::Command;
    plan_.check = plan_row_check(scope_, table_, Command::kInsert, reads);
    if (!plan_.on_conflict || !plan_.on_conflict->updates) return;
    plan_.on_conflict->check_existing =
        plan_row_check(scope_, table_, Command::kUpdate, reads, CheckedRow::kExisting);
    plan_.on_conflict->check_updated = plan_row_check(scope_, table_, Command::kUpdate, reads);
  }

  // A conflict tells what its index holds.
  void require_right_to_read(const Index& arbiter) {
    reads_for_conflict_ = true;
    std::vector<bool> read(table_.columns.size());
    for (const KeyPart& part : arbiter.parts) {
      if (part.expression) mark_columns(part.expression, read);
      if (!part.expression) read[part.column] = true;
    }
    for (std::size_t i = 0; i < read.size(); ++i) {
      if (read[i]) write_.require(privilege::kSelect, static_cast<std::uint16_t>(i));
    }
  }

  OperatorPtr plan_source() {
    if (insert_.select_stmt == nullptr) return make_single_row(scope_.slots());
    const PgQuery__SelectStmt& select = *insert_.select_stmt->select_stmt;
    const bool plain_values = select.n_values_lists > 0 && select.n_sort_clause == 0 &&
                              select.limit_count == nullptr && select.limit_offset == nullptr &&
                              select.with_clause == nullptr && select.n_locking_clause == 0;
    return plain_values ? plan_values(NODES(select, values_lists)) : plan_query(select);
  }

  void add_known_value(std::uint16_t column, const ExprPtr& value, std::size_t row = 0) {
    if (Execution::KnownRow::can_hold(*value)) known_values_[row][column] = value;
  }

  // If the column is copied from the key of a row that parameters name.
  void add_copied_key(std::uint16_t column, const OutputColumn& source) {
    if (source.type.id != table_.columns[column].type.id) return;
    for (const Execution::KnownRow& row : scope_.planning.execution.known_rows) {
      for (std::size_t part = 0; row.table->oid == source.table && part < row.values.size(); ++part) {
        const KeyPart& held = row.key->parts[part];
        if (!held.expression && row.table->number_of(held.column) + 1 == source.column_number)
          known_values_[0][column] = row.values[part];
      }
    }
  }

  // `columns` are this table's, for the parts of `index`.
  void add_known_row(const KnownValues& known, const Table& table, const Index& index,
                     std::span<const std::uint16_t> columns) {
    Execution::KnownRow row{&table, &index, {}};
    for (const KeyPart& part : index.parts) {
      const auto found = known.find(columns[row.values.size()]);
      if (found == known.end() ||
          info_of(found->second->type.id).representation != info_of(part.type).representation)
        break;
      row.values.push_back(found->second);
    }
    if (index.is_valid() && !index.inverted && !row.values.empty() && !table.is_partitioned() &&
        !index.predicate)
      scope_.planning.execution.known_rows.push_back(std::move(row));
  }

  void add_known_rows() {
    std::vector<std::uint16_t> columns;
    for (const KnownValues& known : std::views::values(known_values_)) {
      for (const Index& index : table_.indexes) {
        columns.clear();
        for (const KeyPart& part : index.parts) columns.push_back(part.column);
        add_known_row(known, table_, index, columns);
      }
    }
    for (const ForeignKey& key : table_.foreign_keys) {
      const Table& parent = *scope_.planning.execution.catalog->tables.at(key.parent);
      columns.resize(key.columns.size());
      for (std::size_t i = 0; i < columns.size(); ++i) columns[key.parent_parts[i]] = key.columns[i];
      for (const KnownValues& known : std::views::values(known_values_))
        add_known_row(known, parent, referenced_index(parent, key), columns);
    }
  }

  void match_width(std::size_t values) {
    if (values > columns_.size())
      throw SqlError(sqlstate::kSyntaxError, "INSERT has more expressions than target columns");
    if (values < columns_.size() && insert_.n_cols > 0) {
      throw SqlError(sqlstate::kSyntaxError, "INSERT has more target columns than expressions");
    }
    columns_.resize(values);
  }

  ExprPtr given_value(ExprPtr value, const Column& column) {
    value = write_.assign(value, column);
    if (column.generated) {
      throw SqlError(sqlstate::kGeneratedAlways, "cannot insert a non-DEFAULT value into column \"{}\"",
                     column.name)
          .with_detail(fmt::format("Column \"{}\" is a generated column.", column.name));
    }
    if (column.identity == Identity::kNone) return value;
    if (insert_.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE) return default_of(column);
    if (column.identity == Identity::kAlways &&
        insert_.override != PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE) {
      throw SqlError(sqlstate::kGeneratedAlways, "cannot insert a non-DEFAULT value into column \"{}\"",
                     column.name)
          .with_detail(
              fmt::format("Column \"{}\" is an identity column defined as GENERATED ALWAYS.", column.name))
          .with_hint("Use OVERRIDING SYSTEM VALUE to override.");
    }
    return value;
  }

  // Gives the slots in which the source will put each row.
  Slot add_source_slots() {
    const Slot first = scope_.slots().add(columns_.size());
    for (Slot i = 0; i < columns_.size(); ++i)
      plan_.values[columns_[i]] = make_column(table_.columns[columns_[i]].type, first + i);
    return first;
  }

  OperatorPtr plan_values(NodeList lists) {
    std::vector<std::vector<ExprPtr>> rows(lists.size());
    for (std::size_t row = 0; row < lists.size(); ++row) {
      rows[row].reserve(lists[row]->list->n_items);
      for (const Node* item : NODES(*lists[row]->list, items)) {
        if (const std::optional<RowFields> starred = scope_.bind_all_fields(*item, {"VALUES"})) {
          for (const auto& [name, value] : starred->fields) rows[row].push_back(value);
        } else {
          rows[row].push_back(write_.bind_value(*item, {"VALUES"}));
        }
      }
      if (row == 0) match_width(rows[0].size());
      if (rows[row].size() != columns_.size())
        throw SqlError(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
      for (std::size_t i = 0; i < columns_.size(); ++i) {
        const Column& column = table_.columns[columns_[i]];
        rows[row][i] = rows[row][i] ? given_value(rows[row][i], column) : default_of(column);
      }
    }
    // A batch reads ahead by itself.
    for (std::size_t row = 0; row < std::min<std::size_t>(rows.size(), kRowsBeforeBatches); ++row) {
      for (std::size_t i = 0; i < columns_.size(); ++i) add_known_value(columns_[i], rows[row][i], row);
    }
    if (rows.size() > 1) return make_values(scope_.slots(), add_source_slots(), std::move(rows));
    for (std::size_t i = 0; i < columns_.size(); ++i) plan_.values[columns_[i]] = rows[0][i];
    return make_single_row(scope_.slots());
  }

  OperatorPtr plan_query(const PgQuery__SelectStmt& select) {
    PlannedSelect source = plan_select(scope_.planning.inside(), select, &scope_, Untyped::kLeftToCaller);
    QueryPtr query = std::move(source.query);
    match_width(query->outputs.size());
    write_.count_is_given = source.is_one_row_by_key;
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      query->outputs[i] = given_value(query->outputs[i], table_.columns[columns_[i]]);
      add_known_value(columns_[i], query->outputs[i]);
      add_copied_key(columns_[i], query->columns[i]);
    }
    return make_query_scan(scope_.slots(), add_source_slots(), std::move(query));
  }

  ExprPtr bind_arbiter_part(const PgQuery__IndexElem& item) {
    refuse_other_fields(item.base, {"name", "expr"});
    if (item.expr != nullptr) return scope_.fold(scope_.bind(*item.expr, {"index expressions"}));
    const auto column = table_.find_column(item.name);
    if (!column) throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", item.name);
    return make_column(table_.columns[*column].type, plan_.first + *column);
  }

  // In any order.
  [[nodiscard]] bool has_parts(const Index& index, const std::vector<ExprPtr>& listed) const {
    std::vector<ExprPtr> parts;
    parts.reserve(index.parts.size());
    for (const KeyPart& part : index.parts) {
      parts.push_back(part.expression
                          ? scope_.as_in_query(part.expression, plan_.first)
                          : make_column(table_.columns[part.column].type, plan_.first + part.column));
    }
    const auto is_in = [](const std::vector<ExprPtr>& all) {
      return [&all](const ExprPtr& one) {
        return std::ranges::any_of(all, [&](const ExprPtr& other) { return same_expr(*one, *other); });
      };
    };
    return std::ranges::all_of(parts, is_in(listed)) && std::ranges::all_of(listed, is_in(parts));
  }

  [[nodiscard]] bool covers(const Index& index, const std::vector<ExprPtr>& where) const {
    if (!index.predicate) return true;
    const ExprPtr predicate = scope_.as_in_query(index.predicate, plan_.first);
    if (implies(where, predicate)) return true;
    const ExprPtr condition = make_and(where);
    if (!contains(*condition, ExprKind::kParameter)) return false;
    Execution& execution = scope_.planning.execution;
    const bool implied = Sizes::of(execution).given_parameters(
        condition, [predicate](const ExprPtr& filled) { return implies({&filled, 1}, predicate); });
    // A plan that is made without the values only describes the statement, and never runs.
    return implied || execution.parameters == nullptr;
  }

  std::vector<const Index*> find_arbiters(const PgQuery__InferClause* infer) {
    std::vector<const Index*> arbiters;
    if (infer != nullptr && *infer->conname != '\0') return {&named_arbiter(infer->conname)};
    std::vector<ExprPtr> listed;
    std::vector<ExprPtr> where;
    if (infer != nullptr) {
      for (const Node* node : NODES(*infer, index_elems)) {
        listed.push_back(bind_arbiter_part(*node->index_elem));
      }
      scope_.bind_condition(infer->where_clause, {"index predicates"}, where);
      for (ExprPtr& term : where) term = scope_.fold(term);
    }
    for (const Index& index : table_.indexes) {
      if (index.unique &&
          (infer == nullptr || (index.is_valid() && has_parts(index, listed) && covers(index, where))))
        arbiters.push_back(&index);
    }
    if (infer != nullptr && arbiters.empty()) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return arbiters;
  }

  [[nodiscard]] const Index& named_arbiter(std::string_view name) const {
    const auto found = std::ranges::find(table_.indexes, name, &Index::name);
    if (found != table_.indexes.end() && found->constraint_oid != 0) return *found;
    if (std::ranges::count(table_.checks, name, &Check::name) > 0) {
      throw SqlError(sqlstate::kWrongObjectType, "constraint in ON CONFLICT clause has no associated index");
    }
    throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist", name,
                   table_.name);
  }

  ConflictAction bind_conflict(const PgQuery__OnConflictClause& clause) {
    const bool updates = clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE;
    if (updates && clause.infer == nullptr) {
      throw SqlError(sqlstate::kSyntaxError,
                     "ON CONFLICT DO UPDATE requires inference specification or constraint name")
          .at(clause.location);
    }
    ConflictAction action{find_arbiters(clause.infer), updates, {}, {}, clause.infer == nullptr};
    if (clause.infer != nullptr) {
      for (const Index* arbiter : action.arbiters) require_right_to_read(*arbiter);
    }
    if (!updates) return action;

    const Names without_excluded = scope_.names;
    Relation& excluded = scope_.add_table(table_, "excluded");
    plan_.proposed = excluded.first;
    scope_.names.add(excluded);
    action.assignments = write_.bind_assignments(NODES(clause, target_list));
    std::vector<ExprPtr> where;
    scope_.bind_condition(clause.where_clause, {"WHERE"}, where);
    action.condition = scope_.fold(all_of(std::move(where)));
    scope_.names = without_excluded;
    (void)write_.require_right_to_read(excluded);
    return action;
  }

  const PgQuery__InsertStmt& insert_;
  WritePlanner write_;
  QueryScope& scope_;
  const Table& table_;
  InsertPlan plan_;
  std::vector<std::uint16_t> columns_;               // Those that the source gives, in its order.
  std::map<std::size_t, KnownValues> known_values_;  // By row.
  bool reads_for_conflict_ = false;
};

}  // namespace

PlannedStatement plan_insert(Planning planning, const PgQuery__InsertStmt& insert) {
  refuse_other_fields(insert.base, {"relation", "cols", "select_stmt", "on_conflict_clause", "returning_list",
                                    "with_clause", "override"});
  return InsertPlanner(planning, insert).plan();
}

PlannedStatement plan_update(Planning planning, const PgQuery__UpdateStmt& update) {
  refuse_other_fields(update.base, {"relation", "target_list", "where_clause", "from_clause",
                                    "returning_list", "with_clause"});
  WritePlanner write(planning, update, "UPDATE", privilege::kUpdate);
  write.bind_rows(NODES(update, from_clause), update.where_clause);
  // PostgreSQL's order, which decides the type of a parameter that both have.
  write.bind_returning(NODES(update, returning_list));
  std::vector<ColumnAssignment> assignments = write.bind_assignments(NODES(update, target_list));
  RowCheck check = plan_row_check(write.scope, write.table, Policy::Command::kUpdate,
                                  write.limit_rows(Policy::Command::kUpdate));
  // A value that is only overwritten is not read, which may spare reading a large one.
  std::vector<bool>& used = write.target.used;
  for (std::size_t i = 0; i < used.size(); ++i) {
    if (std::ranges::count(assignments, i, &ColumnAssignment::column) == 0) used[i] = true;
  }
  mark_columns_to_write(planning.execution, write.table, Trigger::kUpdate, used);
  auto [rows, target] = write.plan_rows();
  target.check = std::move(check);
  return write.finish(
      make_update(write.scope.slots(), std::move(rows), std::move(target), std::move(assignments)), "UPDATE");
}

PlannedStatement plan_delete(Planning planning, const PgQuery__DeleteStmt& erase) {
  refuse_other_fields(erase.base,
                      {"relation", "using_clause", "where_clause", "returning_list", "with_clause"});
  WritePlanner write(planning, erase, "DELETE", privilege::kDelete);
  write.bind_rows(NODES(erase, using_clause), erase.where_clause);
  write.bind_returning(NODES(erase, returning_list));
  (void)write.limit_rows(Policy::Command::kDelete);
  mark_columns_to_write(planning.execution, write.table, Trigger::kDelete, write.target.used);
  auto [rows, target] = write.plan_rows();
  return write.finish(make_delete(write.scope.slots(), std::move(rows), std::move(target)), "DELETE");
}

}  // namespace tideline::sql
