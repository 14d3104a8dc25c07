// Turns parsed expressions into bound ones, by PostgreSQL's rules for types, casts and overloads.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expr/casts.h"
#include "sql/expr/context.h"
#include "sql/expr/expr.h"
#include "sql/expr/variables.h"

// NOLINTBEGIN(bugprone-reserved-identifier): libpg_query's names.
struct PgQuery__Node;
struct PgQuery__TypeName;
struct PgQuery__FuncCall;
struct PgQuery__ColumnRef;
// NOLINTEND(bugprone-reserved-identifier)

namespace tideline::sql {

struct ParameterTypes {
  void add(NamedType named) {
    if (named.domain != 0) domains[types.size()] = named;
    types.push_back(named.type.id);
  }
  // What an argument is converted to. Only a domain gives it a modifier.
  [[nodiscard]] Type declared(std::size_t index) const {
    const auto found = domains.find(index);
    return found == domains.end() ? types[index] : found->second.type;
  }
  [[nodiscard]] bool are_read_like(const ParameterTypes& other) const {
    return types == other.types && domains == other.domains;
  }

  // A literal such as 'now' is read when its statement is prepared, so nobody else may have that statement.
  [[nodiscard]] bool names_the_present() const;
  [[nodiscard]] VariableLimits limits_of(std::size_t index) const {
    return index < variable_limits.size() ? variable_limits[index] : VariableLimits();
  }
  // JDBC passes a parameter of type void for each result of a call.
  [[nodiscard]] bool stands_for_output(const PgQuery__Node& argument) const;
  void name_variables(const PgQuery__Node& statement, const VariableUses& named);

  std::vector<TypeId> types;  // kUnknown where the client gave none; binding fills those in.
  bool may_grow = false;      // True for a Parse message; otherwise a $n past the end is 42P02.
  std::map<std::size_t, NamedType> domains;  // Of those whose type is a domain's base.
  std::set<std::size_t> passed_untyped;      // Those that a function read before they had a type.
  std::set<std::size_t> untyped_in_windows;  // Those of them that it read in a window's definition.
  std::set<std::size_t> compared_rows;       // Those that got their type from a comparison with a row.
  // If set, what its dates and times meant when the statement was prepared. No later SET changes that.
  std::optional<std::map<std::pair<TypeId, std::string>, OwnedValue>> literals;

  // Literals that are bound as parameters, each with the type that it has by itself.
  struct Lifted {
    std::uint32_t index;
    TypeId type;
  };
  std::map<const PgQuery__Node*, Lifted> lifted;
  std::vector<ExprPtr>* folded = nullptr;  // If set, it gets each expression before and after folding.
  // In a function: the parameter that each ColumnRef or ParamRef of a variable stands for.
  std::map<const void*, std::uint32_t> variables;
  std::vector<VariableLimits> variable_limits;
  NameConflict conflict = NameConflict::kError;
};

struct BoundSubquery {
  std::uint32_t index;
  std::vector<Type> columns;
  std::uint32_t repeats = 0;  // As in Expr.
};

// A whole row, or ROW(...).
struct RowFields {
  std::vector<std::pair<std::string, ExprPtr>> fields;
  ExprPtr exists;  // False where an outer join found no row. Null if there always is one.
  TypeId type = TypeId::kRecord;
};

// What names mean at one place in a statement. The defaults refuse.
class Scope {
 public:
  virtual ~Scope() = default;
  // `names` is {column}, {table, column} or {schema, table, column}. See make_column().
  virtual ExprPtr column(std::span<const std::string_view> names, int location);
  // Whether column() or whole_row() would find it.
  [[nodiscard]] virtual bool has_column(const PgQuery__ColumnRef& /*name*/) const { return false; }
  // Nothing if the name stands for something else.
  virtual std::optional<RowFields> whole_row(const PgQuery__ColumnRef& /*name*/) { return std::nullopt; }
  // What a subquery in FROM computes for this column. Null if that is not known.
  [[nodiscard]] virtual ExprPtr source_of(const Expr& /*column*/) const { return nullptr; }
  virtual BoundSubquery subquery(const PgQuery__Node& select, int location);
  virtual void record_column(const PgQuery__ColumnRef& /*written*/, const ExprPtr& /*bound*/) {}
  // Once it has been read as its type.
  virtual void record_literal(const Expr& /*constant*/, std::string_view /*written*/) {}
  // Told of each kAggregate and kSetCall. Returns if they are allowed here, else throws.
  virtual void allow_aggregate(int location);
  virtual void allow_set_call(int location);
  virtual void allow_record_call(const PgQuery__FuncCall& call);  // Likewise, of one with `packed_fields`.
  virtual ExprPtr window_call(const PgQuery__FuncCall& call);
  // In a view, the routine that a call was bound to, or 0 if it is of a built-in function.
  [[nodiscard]] virtual std::optional<Oid> fixed_routine(int /*location*/) const { return std::nullopt; }
  virtual void record_routine(const PgQuery__FuncCall& /*call*/, Oid /*routine*/) {}
};

// Cheap to make. Everything throws SqlError. Literals are read at once, in the session's time zone.
class ExprBinder {
 public:
  ExprBinder(Scope& scope, ParameterTypes& parameters, Environment& environment)
      : scope_(scope), parameters_(parameters), environment_(environment) {}

  // A bare literal, NULL or parameter is still kUnknown: pass it to one of the functions below.
  ExprPtr bind(const PgQuery__Node& node);
  // Null unless the name means a function's variable. Throws 42702 if it could as well mean a column.
  ExprPtr bind_variable(const PgQuery__ColumnRef& name);
  // What `variable.*` or `(value).*` stands for. Nothing for any other node.
  std::optional<RowFields> bind_all_fields(const PgQuery__Node& node);
  ExprPtr bind_procedure_call(const PgQuery__FuncCall& call);
  // For a select list or a sort key: kUnknown becomes text.
  ExprPtr resolve_unknown(ExprPtr expr);
  // "argument of `construct` must be type boolean"; bigint for LIMIT.
  ExprPtr require_type(const ExprPtr& expr, TypeId type, std::string_view construct);
  ExprPtr bind_condition(const PgQuery__Node& node, std::string_view construct) {
    return require_type(bind(node), TypeId::kBool, construct);
  }
  // For INSERT, UPDATE and DEFAULT. Applies the modifier too.
  ExprPtr assign(const ExprPtr& expr, Type type, std::string_view column);
  // A parameter without a type takes the domain that it is cast or assigned to, so that its argument is read
  // and checked as one. Coerce the result, which for any other expression is `expr`.
  ExprPtr infer_domain(const ExprPtr& expr, NamedType target);
  // Throws 42846 if there is no such cast.
  ExprPtr coerce(const ExprPtr& expr, Type type, Coercion coercion = Coercion::kImplicit);
  [[nodiscard]] std::optional<ExprPtr> try_coerce(const ExprPtr& expr, Type type, Coercion coercion);
  // Coerces all to their common type, as for VALUES, UNION or CASE, which `construct` names.
  Type unify(std::span<ExprPtr> exprs, std::string_view construct);
  // `left` is null for a prefix operator.
  ExprPtr bind_operator(std::string_view name, ExprPtr left, ExprPtr right, int location = -1);
  ExprPtr bind_function(std::string_view name, std::vector<ExprPtr> args, int location = -1);

 private:
  friend class NodeBinder;
  [[nodiscard]] std::string name_of(Type type) const { return type_name(type, &environment_); }
  // Throws 42P08 if another use has settled on something else since this one was bound.
  ExprPtr infer_parameter(const Expr& expr, NamedType target);
  ExprPtr coerce_unknown(const Expr& expr, Type type);
  ExprPtr coerce_fields(const Expr& row, TypeId type, Coercion coercion);
  // Gives a ROW(...) the types of the row that it is compared with, but not that one's limits.
  ExprPtr row_to_compare(const Expr& row, TypeId type);
  // Coerces the arguments to the function's parameters, and builds its node.
  ExprPtr apply(const Function& function, std::vector<ExprPtr> args, int location);
  ExprPtr comparison_operand(const ExprPtr& expr, TypeId type);
  ExprPtr bind_any(ExprKind kind, std::string_view name, const ExprPtr& left, const ExprPtr& array,
                   int location);

  Scope& scope_;
  ParameterTypes& parameters_;
  Environment& environment_;
  bool named_default_collation_ = false;  // Without that, no two conflict.
};

// The type that unify() would choose. If there is none it throws, or for an empty `construct` gives nothing.
[[nodiscard]] std::optional<TypeId> common_type(std::span<const ExprPtr> exprs,
                                                std::string_view construct = {},
                                                const FormatContext* names = nullptr);

// The type that a regtype's text names, if there is one.
[[nodiscard]] std::optional<Oid> parse_type(std::string_view text, const Environment& environment);
// Whether TimeZone and DateStyle have a say in what its literals mean.
[[nodiscard]] bool depends_on_settings(TypeId type);

// 42704 for a type that PostgreSQL lacks too, else 0A000. "serial" is the caller's to handle.
[[nodiscard]] NamedType bind_type(const PgQuery__TypeName& name, const Environment& environment);
[[nodiscard]] Type bind_type(const PgQuery__TypeName& name);  // Only a built-in one.
// Throws 42P21 if COLLATE has given them different ones.
void require_one_collation(std::span<const ExprPtr> operands);
[[nodiscard]] NamedType bind_type(std::string_view text, const Environment& environment);
// What COLLATE gives a value of this type. Throws if it has no collations, or the name is not one of ours.
Collation named_collation(TypeId type, std::string_view name, int location = -1);
// The heading of a select-list item without AS: a name, or "?column?".
[[nodiscard]] std::string column_heading(const PgQuery__Node& node);

}  // namespace tideline::sql
