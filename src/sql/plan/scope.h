// The relations of one query level, and what names mean in it.
#pragma once

#include <deque>
#include <set>

#include "sql/exec/operators.h"
#include "sql/exec/scan.h"
#include "sql/exec/subquery.h"
#include "sql/exec/window.h"
#include "sql/plan/derived.h"
#include "sql/plan/repeats.h"

namespace tideline::sql {

inline constexpr std::size_t kMaxRelations = 64;  // In one FROM list.
using RelationSet = std::uint64_t;

// What an expression or a relation needs to have a current row.
struct References {
  RelationSet relations = 0;
  bool outer = false;  // An enclosing query.

  [[nodiscard]] bool any() const { return relations != 0 || outer; }
  void operator|=(const References& other) {
    relations |= other.relations;
    outer = outer || other.outer;
  }
};

struct Relation {
  std::string name;
  Oid schema = 0;  // Set while it goes by its own name, which a schema may qualify.
  RelationSet bit = 0;
  Slot first = 0;
  std::vector<OutputColumn> columns;
  std::vector<bool> used;
  bool nullable = false;  // On the optional side of an outer join.

  // Set if the role may read only some of its columns. Each reference to one is then tested.
  const Object* partly_readable = nullptr;
  // Row security. A row that fails one of these must reach no other expression, which could reveal it.
  std::vector<ExprPtr> guards;

  // Either a table,
  const Table* table = nullptr;
  std::optional<Slot> key;          // Set when its rows will be written or locked.
  std::optional<Slot> xmax;         // For the RETURNING of an INSERT: see InsertPlan.
  bool without_partitions = false;  // ONLY.
  // or a query,
  std::unique_ptr<Derived> derived;
  // or anything else.
  OperatorPtr source;
  // Its first columns, if `source` gives them as one value. The row of a table may since have lost some.
  std::vector<Assignment> packed;
  std::vector<ExprPtr> merged;  // For a FULL JOIN: what each column of its USING stands for.
  double rows = 100;
  ExprPtr set_call;  // Whose arguments may tell better.

  References needs;
  SlotList lateral_inputs;                  // What it reads of the other relations.
  std::optional<Formula> formula;           // If it is no more than that.
  std::string_view kind = "Subquery Scan";  // For EXPLAIN.
  bool is_subquery = false;
  bool renames_stored_columns = false;
  bool is_scalar = false;  // A function that gives no record, so that its name stands for its one column.
  bool is_working_table = false;
  TypeId row_type = TypeId::kRecord;
  int location = -1;            // Of its name, in the text of a new view.
  bool is_system_view = false;  // It has only some of the columns that PostgreSQL's has.

  // These two are its last columns, in this order, and `*` leaves them out.
  [[nodiscard]] bool has_tableoid() const {
    return is_system_view || (table != nullptr && table->is_partitioned());
  }
  [[nodiscard]] bool has_row_key() const { return table != nullptr && table->primary_key() == nullptr; }
  [[nodiscard]] std::size_t visible_columns() const {
    return columns.size() - (has_tableoid() ? 1 : 0) - (has_row_key() ? 1 : 0);
  }
  [[nodiscard]] TableSlots table_slots() const {
    TableSlots slots{table, first, used, key};
    slots.wanted.resize(table->columns.size());
    return slots;
  }
};

struct VisibleColumn {
  Relation* relation;
  std::size_t column;
  std::optional<Type> merged;  // The common type of a USING column.

  [[nodiscard]] const OutputColumn& description() const { return relation->columns[column]; }
};

struct Names {
  void add(Relation& relation);
  void add(const Names& other);  // Throws 42712.

  std::vector<Relation*> relations;
  std::vector<VisibleColumn> columns;  // Those that need no qualifier, in the order of `*`.
};

// The part of a statement that is being bound.
struct Clause {
  std::string_view name;
  bool aggregates = false;
  bool sets = false;
  bool windows = false;
  const PgQuery__FuncCall* record = nullptr;  // The call that may give one.

  // Whether its expressions may have to be found among the outputs or the grouping keys.
  [[nodiscard]] bool is_matched() const { return aggregates || name == "GROUP BY"; }
};

class QueryScope final : public Scope {
 public:
  QueryScope(Planning statement, QueryScope* parent);

  Relation& add_relation(std::string name, std::vector<OutputColumn> columns);
  Relation& add_table(const Table& table, std::string name);
  // Its key will be kept, so that its rows can be written or locked.
  void make_target(Relation& relation) const;

  // The clause lasts until the next call.
  ExprPtr bind(const Node& node, Clause clause);
  std::optional<RowFields> bind_all_fields(const Node& node, Clause clause);  // As in ExprBinder.
  [[nodiscard]] ExprPtr fold(const ExprPtr& expr) const {
    ExprPtr folded = fold_constants(expr, planning.execution.runtime());
    if (folded && planning.parameters.folded != nullptr)
      planning.parameters.folded->insert(planning.parameters.folded->end(), {expr, folded});
    return folded;
  }
  // An index's expression or predicate, as the same text in this query would be folded.
  [[nodiscard]] ExprPtr as_in_query(const StoredExpr& expr, Slot first) const;
  // A condition that is no part of the statement, such as a policy's. It sees only `relation`.
  [[nodiscard]] ExprPtr bind_apart(const Node& condition, Relation& relation,
                                   const BoundView& query_of_condition);
  // Sets `partly_readable` unless the role may read all of `stored`.
  void limit_to_readable(Relation& relation, const Object& stored) const;
  // Appends the terms of a condition, which may be null.
  void bind_condition(const Node* node, Clause clause, std::vector<ExprPtr>& terms);
  // Expands each `*`. Appends an expression and a description for each column.
  void bind_select_list(NodeList targets, Clause clause, std::vector<ExprPtr>& exprs,
                        std::vector<OutputColumn>& columns);
  ExprPtr reference(const VisibleColumn& column, int location = -1);
  [[nodiscard]] const VisibleColumn* find_column(std::string_view name, int location) const;

  [[nodiscard]] const Relation* relation_of(Slot slot) const;  // Null for a computed slot.
  [[nodiscard]] References references(const Expr& expr) const;
  [[nodiscard]] References references(const OuterReferences& of_subquery) const;
  // Adds those that `expr` reads, once each.
  void collect_slots(const Expr& expr, SlotList& slots) const;
  [[nodiscard]] SlotList used_slots(RelationSet set) const;
  void use_only(const SlotList& needed);
  [[nodiscard]] Slots& slots() const { return query->slots; }
  [[nodiscard]] BoundSubquery add_subquery(PlannedSelect planned) const;
  // A slot for the value of `expr`.
  Slot add_slot(const ExprPtr& expr);
  // While this level is bound.
  [[nodiscard]] QueryScope* parent() const { return parent_; }
  // While it is planned: the level whose row is one up. It differs for a view or an inlined WITH query.
  [[nodiscard]] const QueryScope* reader() const { return read_by != nullptr ? read_by : parent_; }

  [[nodiscard]] Oid domain_of(const Expr& expr) const;
  [[nodiscard]] Oid element_domain_of(const Expr& array) const;
  // For a new view: tells its recorder where a domain stands for its enum.
  void record_enum_operands(const Expr& root) const;

  ExprPtr column(std::span<const std::string_view> parts, int location) override;
  std::optional<RowFields> whole_row(const PgQuery__ColumnRef& name) override;
  [[nodiscard]] bool has_column(const PgQuery__ColumnRef& name) const override;
  [[nodiscard]] std::optional<Oid> fixed_routine(int location) const override;
  void record_routine(const PgQuery__FuncCall& call, Oid routine) override;
  BoundSubquery subquery(const Node& select, int location) override;
  [[nodiscard]] ExprPtr source_of(const Expr& column) const override;
  void record_column(const PgQuery__ColumnRef& written, const ExprPtr& bound) override;
  void record_literal(const Expr& constant, std::string_view written) override;
  void allow_aggregate(int location) override;
  void allow_set_call(int location) override;
  void allow_record_call(const PgQuery__FuncCall& call) override;
  ExprPtr window_call(const PgQuery__FuncCall& call) override;

  Planning planning;
  ExprBinder binder;
  QueryPtr query;
  std::deque<Relation> relations;
  Names names;
  OuterReferences outer;
  std::vector<Window> windows;
  NodeList window_definitions;
  bool has_aggregates = false;
  const QueryScope* read_by = nullptr;
  // Where an inner join shows the right side of USING: by the slot of that, the left side in the same type.
  std::map<Slot, ExprPtr> left_sides;
  std::set<int> named_right_sides;   // The locations at which a new view means that side itself.
  std::map<Slot, ExprPtr> computed;  // For EXPLAIN.

 private:
  [[nodiscard]] Oid domain_passed_on(const Expr& expr, Oid OutputColumn::* which) const;
  [[nodiscard]] Relation* find_relation(std::span<const std::string_view> qualifier) const;
  [[nodiscard]] SqlError missing_relation(std::string_view name, int location) const;
  ExprPtr reference(const VisibleColumn& column, std::uint16_t levels_up, int location);
  ExprPtr noted(ExprPtr bound);
  ExprPtr row_exists(Relation& relation, std::uint16_t levels_up, int location);
  [[nodiscard]] std::string heading_of(const Node& written, const Expr& bound) const;
  // The columns, and how many levels out they are.
  std::pair<std::vector<VisibleColumn>, std::uint16_t> expand_star(const PgQuery__ColumnRef& star);

  QueryScope* parent_;
  Clause clause_;
  Repeats repeats_{planning.parameters, planning.execution.runtime()};
};

// Throws 54011. What only sorts or groups counts too.
void check_target_count(std::size_t count);
// Null for no terms.
[[nodiscard]] ExprPtr all_of(std::vector<ExprPtr> terms);
// An expression of the catalog, for a table whose columns start at slot `first`.
[[nodiscard]] ExprPtr shift_columns(const ExprPtr& expr, Slot first);

}  // namespace tideline::sql
