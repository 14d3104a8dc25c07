#include "sql/plan/with.h"

#include <algorithm>

#include "sql/plan/explained.h"

namespace tideline::sql {

struct CommonTable {
  std::string name;
  Planning planning;  // As its own query sees it, and so with the tables before it.
  QueryScope* owner;
  std::vector<OutputColumn> columns;
  double rows = 0;

  // Either it is planned wherever it is read,
  const PgQuery__SelectStmt* inlined = nullptr;
  std::unique_ptr<DerivedSelect> first_copy;
  bool first_copy_lent = false;
  // or it is run once,
  Spool* spool = nullptr;
  bool correlated = false;
  bool lacks_rows = false;
  // or this is how its own recursive part sees it,
  std::shared_ptr<WorkingTable> working_table;
  bool was_read = false;
  // or it must not be read from here.
  std::string_view misuse;
};

namespace {

constexpr double kRowsOfRound = 10;
constexpr double kRowsOfRecursion = 100;
constexpr double kRowsOfWrite = 10;

// If each query owned the one that it reads, destroying a long chain of them would overflow the stack.
class Lent final : public Derived {
 public:
  explicit Lent(Derived& query) : query_(query) {}

  [[nodiscard]] Estimate estimate(const Demand& demand) const override { return query_.estimate(demand); }
  [[nodiscard]] PlannedSource plan(Slots& slots, Slot first, const Demand& demand) override {
    return query_.plan(slots, first, demand);
  }

 private:
  Derived& query_;
};

std::unique_ptr<Derived> copy_for_reader(CommonTable& table) {
  if (!std::exchange(table.first_copy_lent, true)) return std::make_unique<Lent>(*table.first_copy);
  return std::make_unique<DerivedSelect>(table.planning, *table.inlined, nullptr);
}

// An inner WITH may hide a name, so a count can be too high.
std::map<std::string_view, std::size_t> count_uses(const ProtobufCMessage& tree) {
  std::map<std::string_view, std::size_t> uses;
  for_each_node(tree, [&](const Node& node) {
    if (NODE_IS(node, RANGE_VAR) && *node.range_var->schemaname == '\0') ++uses[node.range_var->relname];
  });
  return uses;
}

void name_columns(CommonTable& table, const PgQuery__CommonTableExpr& definition) {
  const std::vector<std::string> names = strings_of(NODES(definition, aliascolnames));
  if (names.size() > table.columns.size()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "WITH query \"{}\" has {} columns available but {} columns specified", table.name,
                   table.columns.size(), names.size())
        .at(definition.location);
  }
  for (std::size_t i = 0; i < names.size(); ++i) table.columns[i].name = names[i];
}

SqlError misplaced(const CommonTable& table, std::string_view where, int location) {
  return SqlError(kInvalidRecursion, "recursive reference to query \"{}\" must not appear {}", table.name,
                  where)
      .at(location);
}

// The levels between a reader and `owner` must be run anew whenever that one is.
void depend_on(QueryScope& reader, const QueryScope& owner) {
  for (QueryScope* level = &reader; level != &owner; level = level->parent()) level->outer.further = true;
}

void read_working_table(QueryScope& scope, CommonTable& table, Relation& relation, int location) {
  if (std::exchange(table.was_read, true)) throw misplaced(table, "more than once", location);
  if (scope.planning.expression_depth > table.planning.expression_depth)
    throw misplaced(table, "within a subquery", location);
  depend_on(scope, *table.owner);
  relation.needs.outer = true;
  relation.is_working_table = true;
  relation.source =
      make_working_table_scan(scope.slots(), relation.first, table.columns.size(), table.working_table);
}

}  // namespace

WithClause::WithClause(QueryScope& scope, const PgQuery__WithClause* clause, const ProtobufCMessage& owner)
    : scope_(scope) {
  if (clause == nullptr) return;
  Uses names;
  for (const Node* node : NODES(*clause, ctes)) {
    const PgQuery__CommonTableExpr& definition = *node->common_table_expr;
    refuse_other_fields(definition.base, {"ctename", "aliascolnames", "ctematerialized", "ctequery"});
    if (++names[definition.ctename] > 1) {
      throw SqlError(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                     definition.ctename)
          .at(definition.location);
    }
  }
  Uses uses = count_uses(owner);
  for (auto& [name, count] : names) count = uses[name];
  if (clause->recursive != 0) {
    bind_in_order_of_use(NODES(*clause, ctes), names);
    return;
  }
  for (const Node* node : NODES(*clause, ctes))
    bind(*node->common_table_expr, false, names[node->common_table_expr->ctename]);
}

WithClause::~WithClause() = default;

// Under RECURSIVE, a query may read one that is written after it.
void WithClause::bind_in_order_of_use(NodeList definitions, const Uses& uses) {
  Uses waiting = uses;
  std::vector<std::pair<const PgQuery__CommonTableExpr*, Uses>> left;
  for (const Node* node : definitions)
    left.emplace_back(node->common_table_expr, count_uses(node->common_table_expr->base));
  while (!left.empty()) {
    const auto ready = std::ranges::find_if(left, [&](const auto& entry) {
      return std::ranges::none_of(entry.second, [&](const auto& use) {
        return use.first != entry.first->ctename && waiting.contains(use.first);
      });
    });
    if (ready == left.end())
      throw unsupported("mutual recursion between WITH items", left[0].first->location);
    const std::string_view name = ready->first->ctename;
    bind(*ready->first, ready->second.contains(name), uses.at(name));
    waiting.erase(name);
    left.erase(ready);
  }
}

void WithClause::bind(const PgQuery__CommonTableExpr& definition, bool recursive, std::size_t uses) {
  CommonTable& table =
      *tables_.emplace_back(std::make_unique<CommonTable>(definition.ctename, scope_.planning, &scope_));
  if (!NODE_IS(*definition.ctequery, SELECT_STMT)) {
    if (recursive) {
      throw SqlError(kInvalidRecursion, "recursive query \"{}\" must not contain data-modifying statements",
                     table.name)
          .at(definition.location);
    }
    bind_write(table, definition);
  } else if (recursive) {
    bind_recursion(table, definition);
  } else {
    bind_select(table, definition, uses);
  }
  name_columns(table, definition);
  scope_.planning.common_tables = &table;
}

void WithClause::bind_select(CommonTable& table, const PgQuery__CommonTableExpr& definition,
                             std::size_t uses) {
  const PgQuery__SelectStmt& select = *definition.ctequery->select_stmt;
  auto derived = std::make_unique<DerivedSelect>(scope_.planning, select, &scope_);
  table.columns = derived->bound().columns();
  const bool wanted =
      definition.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeNever
          ? uses > 0
          : uses == 1 && definition.ctematerialized != PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  if (wanted && !derived->has_effects() && !derived->bound().outer().any()) {
    table.inlined = &select;
    table.first_copy = std::move(derived);
    return;
  }
  keep(table, derived->plan_query({.precision = Precision::kRows}), false);
}

void WithClause::bind_recursion(CommonTable& table, const PgQuery__CommonTableExpr& definition) {
  const PgQuery__SelectStmt& select = *definition.ctequery->select_stmt;
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    for_each_node(select.base, [&](const Node& node) {
      if (NODE_IS(node, COMMON_TABLE_EXPR) && node.common_table_expr->ctename == table.name)
        throw unsupported("a WITH query that hides a RECURSIVE one", node.common_table_expr->location);
    });
    throw SqlError(
        kInvalidRecursion,
        "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] recursive-term",
        table.name)
        .at(definition.location);
  }
  refuse_other_fields(select.base, {"op", "all", "larg", "rarg", "with_clause", "limit_option"});
  QueryScope level(scope_.planning.inside(), &scope_);
  CommonTable itself{table.name, level.planning, &level};
  itself.misuse = "within its non-recursive term";
  level.planning.common_tables = &itself;
  const WithClause inner(level, select.with_clause, select.base);
  std::deque<DerivedSelect> branches;
  DerivedSelect& start = branches.emplace_back(level.planning, *select.larg, &level);

  itself.columns = start.bound().columns();
  for (OutputColumn& column : itself.columns)
    column = {.name = column.name,
              .type = column.type,
              .domain = column.domain,
              .element_domain = column.element_domain};
  name_columns(itself, definition);
  itself.misuse = {};
  itself.rows = kRowsOfRound;
  itself.working_table = std::make_shared<WorkingTable>();
  DerivedSelect& step = branches.emplace_back(level.planning, *select.rarg, &level, Untyped::kLeftToCaller);
  if (!itself.was_read) return bind_select(table, definition, 0);
  table.columns = unify_branches(level, branches, "UNION");
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    // Any query could run, but PostgreSQL would not load a view that loses the domain.
    const Oid lost_domain = scope_.planning.view_recorder != nullptr && table.columns[i].domain == 0
                                ? itself.columns[i].domain
                                : 0;
    if (table.columns[i].type == itself.columns[i].type && lost_domain == 0) continue;
    const UserType* domain = find_user_type(*scope_.planning.execution.catalog, lost_domain);
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
                   table.name, i + 1, domain != nullptr ? domain->name : type_name(itself.columns[i].type),
                   type_name(table.columns[i].type))
        .with_hint("Cast the output of the non-recursive term to the correct type.");
  }

  Slots& slots = level.slots();
  Recursion recursion{
      .first = slots.add(table.columns.size()), .distinct = select.all == 0, .table = itself.working_table};
  recursion.start = start.plan(slots, recursion.first, {}).root;
  recursion.step = step.plan(slots, recursion.first, {}).root;
  if (recursion.distinct) (void)comparable_types(table.columns);
  for (const OutputColumn& column : table.columns) {
    level.query->outputs.push_back(make_column(column.type, recursion.first + recursion.types.size()));
    recursion.types.push_back(column.type.id);
  }
  level.query->root = inner.around(explained(make_recursion(slots, std::move(recursion)), "Recursive Union"));
  keep(table, {std::move(level.query), level.outer, {.rows = kRowsOfRecursion}}, false);
}

void WithClause::bind_write(CommonTable& table, const PgQuery__CommonTableExpr& definition) {
  if (!scope_.planning.is_top) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "WITH clause containing a data-modifying statement must be at the top level")
        .at(definition.location);
  }
  PlannedStatement planned = plan_statement(scope_.planning.inside(), *definition.ctequery);
  scope_.planning.execution.has_inner_writes = true;
  table.columns = planned.query->columns;
  table.lacks_rows = !planned.returns_rows;
  keep(table, {std::move(planned.query), {}, {.rows = planned.count_is_given ? 1 : kRowsOfWrite}}, true);
}

void WithClause::keep(CommonTable& table, PlannedSelect planned, bool writes) {
  auto spool = std::make_unique<Spool>(std::move(planned.query), writes);
  spool->title = "CTE " + table.name;
  table.spool = spool.get();
  table.rows = planned.estimate.rows;
  table.correlated = planned.outer.any();
  scope_.planning.execution.parts.push_back(std::move(spool));
  if (table.correlated) correlated_.push_back(table.spool);
  if (writes) writers_.push_back(table.spool);
}

OperatorPtr WithClause::around(OperatorPtr root) const {
  return make_with(scope_.slots(), std::move(root), correlated_, writers_);
}

Relation* add_common_table(QueryScope& scope, const PgQuery__RangeVar& name) {
  CommonTable* table = *name.schemaname == '\0' ? scope.planning.common_tables : nullptr;
  while (table != nullptr && table->name != name.relname) table = table->planning.common_tables;
  if (table == nullptr) return nullptr;
  if (!table->misuse.empty()) throw misplaced(*table, table->misuse, name.location);
  if (table->lacks_rows) {
    throw SqlError(sqlstate::kFeatureNotSupported, "WITH query \"{}\" does not have a RETURNING clause",
                   table->name)
        .at(name.location);
  }
  Relation& relation = scope.add_relation(table->name, table->columns);
  relation.rows = table->rows;
  if (table->inlined != nullptr) {
    relation.derived = copy_for_reader(*table);
  } else if (table->working_table) {
    read_working_table(scope, *table, relation, name.location);
  } else {
    if (table->correlated) depend_on(scope, *table->owner);
    relation.needs.outer = table->correlated;
    relation.source = make_spool_scan(scope.slots(), relation.first, *table->spool);
  }
  relation.kind = table->working_table ? "WorkTable Scan" : "CTE Scan";
  return &relation;
}

}  // namespace tideline::sql
