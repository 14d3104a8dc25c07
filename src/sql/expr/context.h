// What an expression is evaluated against.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "runtime/clock.h"
#include "sql/error.h"
#include "sql/expr/expr.h"
#include "sql/types/io.h"

namespace tideline::sql {

struct Catalog;
struct Routine;
class Runtime;

// What the name of a type stands for.
struct NamedType {
  Type type;
  Oid domain = 0;  // Whose base type that is.

  bool operator==(const NamedType&) const = default;
  [[nodiscard]] Oid oid() const { return domain != 0 ? domain : shown_oid(type.id); }
};

// Whom long work answers to.
class Overseer {
 public:
  virtual ~Overseer() = default;
  // Throws if the statement was cancelled or has timed out. Called within long loops.
  virtual void check_interrupts() {}

  MemoryAccount* memory = nullptr;
};

// The session, as functions see it. Each default refuses with 0A000, or does nothing.
class Environment : public FormatContext, public Overseer {
 public:
  // Told of the memory that binding and folding add to a plan, or free again. Throws as that does, or 53200.
  virtual void grow_plan(std::ptrdiff_t /*bytes*/) {}
  virtual void sleep(Duration duration);  // Interruptible likewise.

  // Evaluates a kSubquery. `context` is the row that its columns one level up refer to.
  virtual Value subquery(const Expr& expr, EvalContext& context);

  virtual std::int64_t next_value(Oid sequence);
  virtual std::int64_t current_value(Oid sequence);
  virtual std::int64_t last_value();
  virtual void set_value(Oid sequence, std::int64_t value, bool called);

  // Also asked for "session_authorization", "database", "search_path" and "server_version".
  virtual std::optional<std::string> setting(std::string_view name);
  virtual void set_setting(std::string_view name, std::string_view value, bool local);
  virtual void warn(SqlState /*state*/, std::string /*message*/) {}
  virtual bool in_recovery();
  virtual std::int32_t backend_id();
  virtual const Catalog& catalog();                   // For functions such as pg_get_indexdef().
  virtual Casing casing() { return Casing::kAscii; }  // The shard's.
  // One that is not built in. An empty `schema` stands for the search path.
  [[nodiscard]] virtual std::optional<NamedType> find_user_type(std::string_view /*schema*/,
                                                                std::string_view /*name*/) const {
    return {};
  }
  // Likewise, in the order of the path. Null stands for the built-in functions. Empty if no user has made
  // one.
  [[nodiscard]] virtual std::vector<const Routine*> find_routines(std::string_view /*schema*/,
                                                                  std::string_view /*name*/) const {
    return {};
  }
  // Throws 23502 or 23514 unless the domain allows the value.
  virtual void check_domain(Oid domain, Value value, Arena& arena);
  virtual Runtime& session();  // For the functions and views of sql/system.

  std::int64_t statement_time = 0;
};

struct EvalContext {
  Environment* environment = nullptr;
  Arena* arena = nullptr;  // For results and intermediates; the caller resets it between rows.
  const Value* row = nullptr;
  const Value* parameters = nullptr;
  const EvalContext* outer = nullptr;  // The enclosing query's, for a correlated subquery.
  Value operand;                       // See ExprKind::kOperand.
};

// The rows of generate_series(), unnest() and the like. One column, of the call's type.
class ValueSet {
 public:
  virtual ~ValueSet() = default;
  // The value may point into `arena` or this set.
  virtual std::optional<Value> next(Arena& arena) = 0;
  // Has all its effects now, however few of its rows are read.
  virtual void run_to_end() {}

  MemoryCharge arguments;
  MemoryCharge rows;  // If it has computed them all.
};
// Evaluates the args of a kSetCall and keeps its own copy of them.
[[nodiscard]] std::unique_ptr<ValueSet> open_set(const Expr& call, EvalContext& context);

}  // namespace tideline::sql
