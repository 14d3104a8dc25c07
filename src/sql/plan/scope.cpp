#include "sql/plan/scope.h"

#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/expr/field_notation.h"
#include "sql/expr/function.h"
#include "sql/plan/system_columns.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"
#include "sql/plan/window.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxOutputColumns = 1664;
constexpr std::size_t kMaxWindows = 256;
// About what a plan holds for each, with its operators.
constexpr std::ptrdiff_t kLevelBytes = kKiB;
constexpr std::ptrdiff_t kRelationBytes = 2 * kKiB;
constexpr std::ptrdiff_t kColumnBytes = 64;

bool is_star(const Node& node) {
  return NODE_IS(node, COLUMN_REF) && NODE_IS(*NODES(*node.column_ref, fields).back(), A_STAR);
}

// Operators are closed and destroyed by recursion too.
void count_relation(Execution& execution) {
  constexpr std::size_t kMost = 50'000;
  if (++execution.relations > kMost)
    throw SqlError(sqlstate::kStatementTooComplex, "a statement may have {} relations and windows at most",
                   kMost);
}

void refuse_system_column(std::string_view name, int location) {
  for (const std::string_view system_column : {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}) {
    if (name == system_column) throw unsupported(fmt::format("system column {}", name), location);
  }
}

TypeId type_of_whole(const Relation& relation) {
  if (relation.is_scalar) return relation.columns[0].type.id;
  return relation.table != nullptr ? row_type_of(relation.table->oid) : relation.row_type;
}

// Tables that go by their own name can be told apart by their schemas.
bool names_clash(const Relation& one, const Relation& other) {
  return one.name == other.name && (one.schema == 0 || other.schema == 0 || one.schema == other.schema);
}

// The arguments in which PostgreSQL takes no domain for its enum, or would make an array of the domain.
std::span<const ExprPtr> enum_operands(const Expr& node) {
  using enum ExprKind;
  const std::span<const ExprPtr> all = node.args;
  if (node.kind == kCompare || node.kind == kIsDistinct || node.kind == kArray) return all;
  if (all.empty() || function_name(node) == kDomainCheck) return {};
  if (node.kind == kCall || node.kind == kAggregate)
    return is_user_type(node.type.id) ? all.first(all.size() - node.order.size()) : all.first(0);
  const bool compares_first = node.kind == kAny || node.kind == kAll || node.kind == kCaseOf ||
                              node.kind == kNullIf || node.kind == kSubquery;
  return all.first(compares_first ? 1 : 0);
}

}  // namespace

void Names::add(Relation& relation) {
  relations.push_back(&relation);
  columns.reserve(columns.size() + relation.columns.size());
  for (std::size_t i = 0; i < relation.visible_columns(); ++i) columns.push_back({&relation, i, {}});
}

void Names::add(const Names& other) {
  for (Relation* relation : other.relations) {
    if (std::ranges::any_of(relations, [&](const Relation* each) { return names_clash(*each, *relation); })) {
      throw SqlError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once", relation->name);
    }
    relations.push_back(relation);
  }
  columns.insert(columns.end(), other.columns.begin(), other.columns.end());
}

QueryScope::QueryScope(Planning statement, QueryScope* parent)
    : planning(statement),
      binder(*this, statement.parameters, statement.execution.runtime()),
      query(std::make_unique<Query>(statement.execution)),
      parent_(parent) {
  planning.execution.check_stack();
  planning.execution.runtime().grow_plan(kLevelBytes);
}

Slot QueryScope::add_slot(const ExprPtr& expr) {
  const Slot slot = slots().add();
  if (planning.execution.is_explained) computed[slot] = expr;
  return slot;
}

Relation& QueryScope::add_relation(std::string name, std::vector<OutputColumn> columns) {
  if (relations.size() == kMaxRelations) {
    throw SqlError(sqlstate::kStatementTooComplex, "a FROM list may have {} relations at most",
                   kMaxRelations);
  }
  count_relation(planning.execution);
  planning.execution.runtime().grow_plan(kRelationBytes + kColumnBytes * std::ssize(columns));
  Relation& relation = relations.emplace_back();
  relation.name = std::move(name);
  relation.bit = RelationSet{1} << (relations.size() - 1);
  relation.first = slots().add(columns.size());
  relation.used.resize(columns.size());
  relation.columns = std::move(columns);
  return relation;
}

Relation& QueryScope::add_table(const Table& table, std::string name) {
  std::vector<OutputColumn> columns;
  columns.reserve(table.columns.size() + 2);
  for (const Column& column : table.columns) {
    columns.push_back(
        {column.name, column.type, table.oid,
         static_cast<std::int16_t>(table.number_of(static_cast<std::uint16_t>(columns.size())) + 1),
         column.domain});
  }
  if (table.is_partitioned()) columns.push_back({"tableoid", TypeId::kOid});
  if (table.primary_key() == nullptr) columns.push_back({"", TypeId::kBytea});
  Relation& relation = add_relation(std::move(name), std::move(columns));
  if (relation.name == table.name) relation.schema = table.schema;
  relation.table = &table;
  return relation;
}

ExprPtr QueryScope::as_in_query(const StoredExpr& expr, Slot first) const {
  ExprPtr shifted = shift_columns(expr.folded, first);
  try {
    return fold_constants(shifted, planning.execution.runtime());
  } catch (const SqlError& error) {
    if (!error.follows_from_values()) throw;
    return shifted;  // Only a query that has the same text need fail.
  }
}

void QueryScope::make_target(Relation& relation) const {
  relation.key = relation.has_row_key() ? static_cast<Slot>(relation.first + relation.columns.size() - 1)
                                        : slots().add();
}

ExprPtr QueryScope::bind(const Node& node, Clause clause) {
  clause_ = clause;
  return noted(binder.bind(node));
}

std::optional<RowFields> QueryScope::bind_all_fields(const Node& node, Clause clause) {
  clause_ = clause;
  std::optional<RowFields> row = binder.bind_all_fields(node);
  if (row && !row->fields.empty()) noted(row->fields[0].second);
  return row;
}

ExprPtr QueryScope::noted(ExprPtr bound) {
  // A view keeps the names that columns had when it was made, and a row would have the new ones.
  if (planning.view_recorder != nullptr && any_node(*bound, [&](const Expr& node) {
        return node.type.oid() >= kFirstRowType &&
               find_user_type(*planning.execution.catalog, definer_of_row(node.type.id)) == nullptr;
      }))
    throw unsupported("in a view, a value of a table's row type", bound->location);

  if (bound->volatility != Volatility::kImmutable) planning.execution.is_immutable = false;
  record_enum_operands(*bound);
  if (bound->volatility == Volatility::kVolatile) {
    planning.execution.is_volatile = true;
    ++planning.execution.effects;
  }
  return bound;
}

void QueryScope::bind_condition(const Node* node, Clause clause, std::vector<ExprPtr>& terms) {
  if (node != nullptr) split_and(binder.require_type(bind(*node, clause), TypeId::kBool, clause.name), terms);
}

ExprPtr QueryScope::bind_apart(const Node& condition, Relation& relation,
                               const BoundView& query_of_condition) {
  Names only;
  only.add(relation);
  const Override<const BoundView*> mentions(planning.view, &query_of_condition);
  const Override<CommonTable*> no_common_tables(planning.common_tables, nullptr);
  const Override<bool> inside(planning.is_top, false);
  const Override<Names> seen(names, std::move(only));
  const Override<QueryScope*> no_parent(parent_, nullptr);
  const Override<Clause> clause(clause_, {});
  const Override<const Object*> unchecked(relation.partly_readable, nullptr);
  return binder.require_type(bind(condition, {"policy expressions"}), TypeId::kBool, "POLICY");
}

void QueryScope::limit_to_readable(Relation& relation, const Object& stored) const {
  const Execution& execution = planning.execution;
  if (!planning.defines_view && !execution.runtime().may(*execution.catalog, stored, privilege::kSelect))
    relation.partly_readable = &stored;
}

std::pair<std::vector<VisibleColumn>, std::uint16_t> QueryScope::expand_star(const PgQuery__ColumnRef& star) {
  const std::vector<std::string> qualifier = strings_of(NODES(star, fields).first(star.n_fields - 1));
  if (qualifier.empty()) {
    if (names.relations.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid")
          .at(star.location);
    }
    return {names.columns, 0};
  }
  const std::vector<std::string_view> parts(qualifier.begin(), qualifier.end());
  std::uint16_t levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (Relation* relation = scope->find_relation(parts)) {
      Names only;
      only.add(*relation);
      return {std::move(only.columns), levels_up};
    }
  }
  throw missing_relation(qualifier.back(), star.location);
}

std::string QueryScope::heading_of(const Node& written, const Expr& bound) const {
  // Only binding tells what a star inside it stands for.
  if (NODE_IS(written, SUB_LINK) && bound.kind == ExprKind::kSubquery &&
      bound.subquery == SubqueryKind::kScalar)
    return planning.execution.subqueries[bound.index]->query().columns[0].name;
  return column_heading(written);
}

Oid QueryScope::domain_of(const Expr& expr) const {
  if (expr.without_domain) return 0;
  if (expr.kind == ExprKind::kParameter) return expr.domain;
  if (function_name(expr) == kDomainCheck) return static_cast<Oid>(expr.args[1]->constant.get().as_integer());
  if (expr.kind != ExprKind::kSubscript && function_name(expr) != "unnest")
    return domain_passed_on(expr, &OutputColumn::domain);
  return element_domain_of(*expr.args[0]);
}

Oid QueryScope::element_domain_of(const Expr& array) const {
  const auto is_array = [](const Expr& expr) { return info_of(expr.type.id).element != TypeId::kUnknown; };
  // A view casts a domain over an enum before it goes into an array.
  if (array.without_domain || !is_array(array) || is_enum(info_of(array.type.id).element)) return 0;
  if (array.kind == ExprKind::kSubquery && array.subquery == SubqueryKind::kArray)
    return planning.execution.subqueries[array.index]->query().columns[0].domain;
  const auto is_one_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, function_name(array)) > 0;
  };
  std::span<const ExprPtr> sources = array.args;
  // Of arrays with one base type, the first gives the common type.
  if (array.kind == ExprKind::kCoalesce ||
      is_one_of({"array_agg", "array_fill", "array_reverse", "array_sort"})) {
    sources = sources.first(1);
  } else if (array.kind != ExprKind::kArray && !is_one_of({"||", "array_append", "array_cat", "array_prepend",
                                                           "array_remove", "array_replace"})) {
    return domain_passed_on(array, &OutputColumn::element_domain);
  }
  std::optional<Oid> common;
  for (const ExprPtr& source : sources) {
    if (source->kind == ExprKind::kConstant && source->constant.get().is_null()) continue;
    const Oid domain = is_array(*source) ? element_domain_of(*source) : domain_of(*source);
    if (common.value_or(domain) != domain) return 0;
    common = domain;
  }
  return common.value_or(0);
}

// As in PostgreSQL, a value keeps its domain for as long as it is only passed on.
Oid QueryScope::domain_passed_on(const Expr& expr, Oid OutputColumn::* which) const {
  using enum ExprKind;
  const auto of = [&](const Expr& part) {
    return which == &OutputColumn::domain ? domain_of(part) : element_domain_of(part);
  };
  if (expr.kind == kColumn) {
    const QueryScope* level = this;
    for (std::uint16_t up = 0; up < expr.levels_up; ++up) level = level->parent_;
    const Relation* from = level->relation_of(expr.index);
    return from != nullptr ? from->columns[expr.index - from->first].*which : 0;
  }
  if (expr.kind == kSubquery && expr.subquery == SubqueryKind::kScalar)
    return planning.execution.subqueries[expr.index]->query().columns[0].*which;
  const bool is_case = expr.kind == kCase || expr.kind == kCaseOf;
  if (!is_case && expr.kind != kCoalesce && expr.kind != kGreatest && expr.kind != kLeast) return 0;
  const Oid domain = of(*expr.args.back());
  const std::size_t first = !is_case ? 0 : 1 + static_cast<std::size_t>(expr.kind == kCaseOf);
  for (std::size_t i = first; domain != 0 && i + 1 < expr.args.size(); i += is_case ? 2 : 1) {
    if (of(*expr.args[i]) != domain) return 0;
  }
  return domain;
}

void QueryScope::record_enum_operands(const Expr& root) const {
  if (planning.view_recorder == nullptr) return;
  const auto record_output = [&](const Expr& subquery) {
    const Query& query = planning.execution.subqueries[subquery.index]->query();
    if (query.columns[0].domain != 0 && is_enum(query.columns[0].type.id))
      planning.view_recorder->record_enum_operand(*query.outputs[0]);
  };
  (void)any_node(root, [&](const Expr& node) {
    if (node.kind == ExprKind::kSubquery && node.subquery != SubqueryKind::kScalar &&
        node.subquery != SubqueryKind::kExists)
      record_output(node);
    for (const ExprPtr& operand : enum_operands(node)) {
      if (!is_enum(operand->type.id) || domain_of(*operand) == 0) continue;
      if (operand->kind == ExprKind::kSubquery) {
        record_output(*operand);
      } else {
        planning.view_recorder->record_enum_operand(*operand);
      }
    }
    return false;
  });
}

void QueryScope::bind_select_list(NodeList targets, Clause clause, std::vector<ExprPtr>& exprs,
                                  std::vector<OutputColumn>& columns) {
  const auto add = [&](ExprPtr expr, std::string name) {
    OutputColumn& column = columns.emplace_back();
    const bool plain = expr->kind == ExprKind::kColumn && expr->levels_up == 0;
    if (const Relation* from = plain ? relation_of(expr->index) : nullptr)
      column = from->columns[expr->index - from->first];
    column.name = std::move(name);
    column.type = expr->type;
    column.domain = domain_of(*expr);
    column.element_domain = element_domain_of(*expr);
    exprs.push_back(std::move(expr));
    check_target_count(columns.size());
  };
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (const std::optional<RowFields> row = bind_all_fields(*target.val, clause)) {
      for (const auto& [name, value] : row->fields) add(value, name);
      continue;
    }
    if (!is_star(*target.val)) {
      const ExprPtr expr = bind(*target.val, clause);
      add(expr, *target.name != '\0' ? target.name : heading_of(*target.val, *expr));
      continue;
    }
    const auto [starred, levels_up] = expand_star(*target.val->column_ref);
    if (planning.view_recorder != nullptr)
      planning.view_recorder->record_star(*target.val->column_ref, starred);
    for (const VisibleColumn& column : starred)
      add(reference(column, levels_up, target.location), column.description().name);
    planning.execution.runtime().grow_plan(std::ssize(starred) * std::ptrdiff_t{sizeof(Expr)});
  }
}

ExprPtr QueryScope::reference(const VisibleColumn& column, int location) {
  return reference(column, 0, location);
}

ExprPtr QueryScope::reference(const VisibleColumn& column, std::uint16_t levels_up, int location) {
  if (const Object* stored = column.relation->partly_readable) [[unlikely]] {
    const std::int16_t number = column.description().column_number;  // Zero for a hidden one.
    planning.require(*stored, privilege::kSelect, number > 0 ? number - 1 : kWholeObject);
  }
  column.relation->used[column.column] = true;
  if (planning.view_recorder != nullptr) planning.view_recorder->record_use(column, levels_up, location);
  const auto slot = static_cast<Slot>(column.relation->first + column.column);
  QueryScope* inside = this;
  for (std::uint16_t level = 1; level < levels_up; ++level, inside = inside->parent_)
    inside->outer.further = true;
  if (levels_up > 0) inside->outer.slots.push_back(slot);
  QueryScope& owner = levels_up > 0 ? *inside->parent_ : *this;
  if (!column.merged && location >= 0 && planning.view == nullptr && owner.left_sides.contains(slot))
    owner.named_right_sides.insert(location);
  ExprPtr expr = make_column(column.description().type, slot, levels_up, location);
  return column.merged ? binder.coerce(expr, *column.merged) : expr;
}

const VisibleColumn* QueryScope::find_column(std::string_view name, int location) const {
  const VisibleColumn* found = nullptr;
  for (const VisibleColumn& column : names.columns) {
    if (column.description().name != name) continue;
    if (found != nullptr) {
      throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name).at(location);
    }
    found = &column;
  }
  return found;
}

Relation* QueryScope::find_relation(std::span<const std::string_view> qualifier) const {
  Relation* found = nullptr;
  for (Relation* relation : names.relations) {
    if (relation->name != qualifier.back() || qualifier.size() > 2) continue;
    if (qualifier.size() == 2 && qualifier[0] != schema_name(*planning.execution.catalog, relation->schema))
      continue;
    if (found != nullptr) throw SqlError("42P09", "table reference \"{}\" is ambiguous", relation->name);
    found = relation;
  }
  return found;
}

SqlError QueryScope::missing_relation(std::string_view name, int location) const {
  for (const QueryScope* scope = this; scope != nullptr && (name == "old" || name == "new");
       scope = scope->parent_) {
    if (scope->clause_.name == "RETURNING") return unsupported("OLD or NEW in RETURNING", location);
  }
  const bool hidden = std::ranges::any_of(relations, [&](const Relation& relation) {
    return relation.name == name || (relation.table != nullptr && relation.table->name == name);
  });
  return SqlError(sqlstate::kUndefinedTable, "{} FROM-clause entry for table \"{}\"",
                  hidden ? "invalid reference to" : "missing", name)
      .at(location);
}

ExprPtr QueryScope::column(std::span<const std::string_view> parts, int location) {
  const std::string_view name = parts.back();
  const auto qualifier = parts.first(parts.size() - 1);
  std::uint16_t levels_up = 0;
  const auto system_column_of = [&](Relation& relation) {
    return system_column(*this, relation, name, levels_up > 0, [&](std::size_t index) {
      return reference({&relation, index, {}}, levels_up, location);
    });
  };

  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (qualifier.empty()) {
      if (const VisibleColumn* found = scope->find_column(name, location))
        return reference(*found, levels_up, location);
    } else if (Relation* relation = scope->find_relation(qualifier)) {
      const auto matches = std::ranges::count(relation->columns, name, &OutputColumn::name);
      if (matches == 0) {
        if (ExprPtr hidden = system_column_of(*relation)) return hidden;
        if (relation->table != nullptr) refuse_system_column(name, location);
        if (relation->is_system_view) throw unsupported(fmt::format("the catalog column {}", name), location);
        refuse_function_as_field(name, type_of_whole(*relation), planning.execution.runtime(), location);
        throw SqlError(sqlstate::kUndefinedColumn, "column {}.{} does not exist", relation->name, name)
            .at(location);
      }
      if (matches > 1) {
        throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name).at(location);
      }
      if (planning.view_recorder != nullptr)
        planning.view_recorder->record_qualifier(location, qualifier.size(), *relation);
      const auto found = std::ranges::find(relation->columns, name, &OutputColumn::name);
      return reference({relation, static_cast<std::size_t>(found - relation->columns.begin()), {}}, levels_up,
                       location);
    }
  }
  if (!qualifier.empty()) throw missing_relation(qualifier.back(), location);
  if (name == "tableoid" && names.relations.size() == 1 && names.relations[0]->has_tableoid())
    return reference({names.relations[0], names.relations[0]->visible_columns(), {}}, location);
  levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (Relation* relation = scope->find_relation(parts)) {
      if (!relation->is_scalar) throw unsupported("a reference to a whole row", location);
      return reference({relation, 0, {}}, levels_up, location);
    }
    if (scope->names.relations.size() == 1) {
      if (ExprPtr hidden = system_column_of(*scope->names.relations[0])) return hidden;
    }
    if (!scope->relations.empty()) refuse_system_column(name, location);
  }
  if (!relations.empty() && std::ranges::all_of(relations, &Relation::is_system_view)) {
    throw unsupported(fmt::format("the catalog column {}", name), location);
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name).at(location);
}

// An outer join fills the columns of a missing row with NULLs, so only one that has none of its own can tell.
ExprPtr QueryScope::row_exists(Relation& relation, std::uint16_t levels_up, int location) {
  if (!relation.nullable) return nullptr;
  for (std::size_t i = 0; relation.table != nullptr && i < relation.visible_columns(); ++i) {
    if (!relation.table->columns[i].not_null) continue;
    return finish({.kind = ExprKind::kIsNotNull,
                   .type = TypeId::kBool,
                   .args = {reference({&relation, i, {}}, levels_up, location)}});
  }
  throw unsupported(
      "the whole row of an outer join's optional side, unless it is a table with a NOT NULL column,",
      location);
}

std::optional<RowFields> QueryScope::whole_row(const PgQuery__ColumnRef& name) {
  const bool starred = NODE_IS(*NODES(name, fields).back(), A_STAR);
  const std::vector<std::string> written =
      strings_of(NODES(name, fields).first(name.n_fields - (starred ? 1 : 0)));
  if (written.empty() || (!starred && written.size() > 1)) return std::nullopt;
  for (const QueryScope* scope = this; scope != nullptr && !starred; scope = scope->parent_) {
    if (scope->find_column(written[0], name.location) != nullptr) return std::nullopt;
  }
  const std::vector<std::string_view> parts(written.begin(), written.end());
  std::uint16_t levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    Relation* relation = scope->find_relation(parts);
    if (relation == nullptr) continue;
    if (relation->is_scalar) return std::nullopt;
    if (relation->is_system_view) throw unsupported("the whole row of a catalog", name.location);
    if (relation->renames_stored_columns)
      throw unsupported("the whole row of a table whose columns have aliases", name.location);
    // A view keeps the names that columns had when it was made, and a row would have to show the new ones.
    if (planning.view_recorder != nullptr && relation->location >= 0)
      throw unsupported("in a view, the whole row of a table or a view", name.location);
    RowFields row{.exists = row_exists(*relation, levels_up, name.location)};
    row.type = type_of_whole(*relation);
    for (std::size_t i = 0; i < relation->visible_columns(); ++i)
      row.fields.emplace_back(relation->columns[i].name,
                              reference({relation, i, {}}, levels_up, name.location));
    return row;
  }
  if (starred) throw missing_relation(written.back(), name.location);
  return std::nullopt;
}

bool QueryScope::has_column(const PgQuery__ColumnRef& name) const {
  const std::vector<std::string> written = names_before_star(name);
  const bool starred = written.size() < name.n_fields;
  const std::vector<std::string_view> qualifier(written.begin(),
                                                written.end() - (starred || written.size() == 1 ? 0 : 1));
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_) {
    if (name.n_fields == 1 && scope->find_column(written[0], name.location) != nullptr) return true;
    if (const Relation* relation = scope->find_relation(qualifier))
      return qualifier.size() == written.size() ||
             std::ranges::count(relation->columns, written.back(), &OutputColumn::name) > 0;
  }
  return false;
}

std::optional<Oid> QueryScope::fixed_routine(int location) const {
  if (planning.view == nullptr) return std::nullopt;
  const auto found = planning.view->relations.find(location);
  return found != planning.view->relations.end() ? found->second->oid : 0;
}

void QueryScope::record_routine(const PgQuery__FuncCall& call, Oid routine) {
  planning.execution.runs_statements = true;
  if (planning.view_recorder != nullptr) planning.view_recorder->record_routine(call, routine);
}

ExprPtr QueryScope::source_of(const Expr& column) const {
  const QueryScope* level = this;
  for (std::uint16_t up = 0; up < column.levels_up; ++up) level = level->parent_;
  const Relation* from = level->relation_of(column.index);
  const BoundSelect* select = from != nullptr && from->derived ? from->derived->as_select() : nullptr;
  return select != nullptr ? select->output(column.index - from->first) : nullptr;
}

BoundSubquery QueryScope::subquery(const Node& select, int /*location*/) {
  Execution& execution = planning.execution;
  const std::uint64_t effects = execution.effects;
  const std::size_t relations_before = execution.relations;
  const BoundSelectPtr bound = bind_select(planning.inside_expression(), *select.select_stmt, this);
  // The values of one that is run just once may be what a table is searched for.
  BoundSubquery added =
      add_subquery(bound->plan({.precision = bound->outer().any() ? Precision::kChoice : Precision::kRows}));
  execution.subqueries[added.index]->has_effects = execution.effects != effects;
  execution.subqueries[added.index]->reads_relations = execution.relations != relations_before;
  if (clause_.is_matched()) added.repeats = added.index - repeats_.first_like(select.base, added.index);
  return added;
}

BoundSubquery QueryScope::add_subquery(PlannedSelect planned) const {
  Execution& execution = planning.execution;
  BoundSubquery bound{static_cast<std::uint32_t>(execution.subqueries.size()), {}};
  for (const OutputColumn& column : planned.query->columns) bound.columns.push_back(column.type);
  auto subquery = std::make_unique<Subquery>(std::move(planned.query), std::move(planned.outer));
  subquery->expected_rows = planned.estimate.rows;
  subquery->expected_cost = planned.estimate.cost;
  if (execution.is_explained) subquery->title = fmt::format("SubPlan {}", bound.index + 1);
  execution.subqueries.push_back(subquery.get());
  execution.parts.push_back(std::move(subquery));
  return bound;
}

void QueryScope::record_column(const PgQuery__ColumnRef& written, const ExprPtr& bound) {
  for (QueryScope* level = this; level != nullptr; level = level->parent_) {
    if (!level->clause_.is_matched()) continue;
    planning.execution.runtime().grow_plan(kColumnBytes);
    level->repeats_.record_column(written, bound);
  }
}

void QueryScope::record_literal(const Expr& constant, std::string_view written) {
  if (planning.view_recorder != nullptr) planning.view_recorder->record_literal(constant, written);
}

void QueryScope::allow_aggregate(int location) {
  if (!clause_.aggregates) {
    throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}", clause_.name)
        .at(location);
  }
  has_aggregates = true;
}

void QueryScope::allow_set_call(int location) {
  if (clause_.sets) return;
  throw SqlError(sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}",
                 clause_.name)
      .at(location);
}

void QueryScope::allow_record_call(const PgQuery__FuncCall& call) {
  if (&call != clause_.record) Scope::allow_record_call(call);
}

ExprPtr QueryScope::window_call(const PgQuery__FuncCall& call) {
  if (!clause_.windows) {
    throw SqlError(kWindowingError, "window functions are not allowed in {}", clause_.name).at(call.location);
  }
  // Each adds to a chain of operators that runs by recursion.
  if (windows.size() == kMaxWindows)
    throw SqlError(sqlstate::kStatementTooComplex, "a query may have {} window functions at most",
                   kMaxWindows);
  count_relation(planning.execution);
  const Clause enclosing = clause_;
  const std::uint64_t effects = planning.execution.effects;
  Window& window = windows.emplace_back(bind_window(*this, call));
  clause_ = enclosing;
  record_enum_operands(*window.aggregate);
  const auto number = static_cast<std::uint32_t>(windows.size() - 1);
  // Each call with an effect is made.
  if (const Window& first =
          windows[planning.execution.effects == effects ? repeats_.first_like(call.base, number) : number];
      &first != &window) {
    windows.pop_back();
    return make_column(first.aggregate->type, first.slot, 0, call.location);
  }
  window.slot = add_slot(window.aggregate);
  return make_column(window.aggregate->type, window.slot, 0, call.location);
}

const Relation* QueryScope::relation_of(Slot slot) const {
  const auto found = std::ranges::find_if(relations, [&](const Relation& relation) {
    return slot >= relation.first && slot - relation.first < relation.columns.size();
  });
  return found == relations.end() ? nullptr : &*found;
}

References QueryScope::references(const OuterReferences& of_subquery) const {
  References found{0, of_subquery.further};
  for (const Slot slot : of_subquery.slots) found.relations |= relation_of(slot)->bit;
  return found;
}

References QueryScope::references(const Expr& expr) const {
  References found;
  (void)any_node(expr, [this, &found](const Expr& node) {
    planning.execution.tick();
    if (node.kind == ExprKind::kSubquery) {
      found |= references(planning.execution.subqueries[node.index]->references());
    } else if (node.kind == ExprKind::kColumn && node.levels_up > 0) {
      found.outer = true;
    } else if (const Relation* relation =
                   node.kind == ExprKind::kColumn ? relation_of(node.index) : nullptr) {
      found.relations |= relation->bit;
    }
    return false;
  });
  return found;
}

void QueryScope::collect_slots(const Expr& expr, SlotList& slots) const {
  const auto add = [&](Slot slot) {
    planning.execution.tick();
    if (std::ranges::find(slots, slot) == slots.end()) slots.push_back(slot);
  };
  (void)any_node(expr, [&](const Expr& node) {
    if (node.kind == ExprKind::kColumn && node.levels_up == 0) add(node.index);
    if (node.kind == ExprKind::kSubquery) {
      std::ranges::for_each(planning.execution.subqueries[node.index]->references().slots, add);
    }
    return false;
  });
}

SlotList QueryScope::used_slots(RelationSet set) const {
  SlotList used;
  for (const Relation& relation : relations) {
    if ((relation.bit & set) == 0) continue;
    for (Slot i = 0; i < relation.used.size(); ++i) {
      if (relation.used[i] || (relation.key && i == relation.visible_columns()))
        used.push_back(relation.first + i);
    }
    if (relation.key) used.push_back(*relation.key);
  }
  return used;
}

void QueryScope::use_only(const SlotList& needed) {
  for (Relation& relation : relations) {
    relation.used.assign(relation.used.size(), false);
    SlotList kept = needed;
    for (const ExprPtr& guard : relation.guards) collect_slots(*guard, kept);
    for (const Slot slot : kept) {
      if (slot >= relation.first && slot - relation.first < relation.used.size())
        relation.used[slot - relation.first] = true;
    }
  }
}

void check_target_count(std::size_t count) {
  if (count <= kMaxOutputColumns) return;
  throw SqlError(sqlstate::kTooManyColumns, "target lists can have at most {} entries", kMaxOutputColumns);
}

ExprPtr all_of(std::vector<ExprPtr> terms) {
  if (terms.empty()) return nullptr;
  return terms.size() == 1 ? terms[0] : make_and(std::move(terms));
}

ExprPtr shift_columns(const ExprPtr& expr, Slot first) {
  return rewrite(expr, [&](const ExprPtr& node) {
    return node->kind == ExprKind::kColumn ? make_column(node->type, node->index + first) : nullptr;
  });
}

}  // namespace tideline::sql
