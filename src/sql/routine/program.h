// The body of a routine, compiled. Both languages become the same steps.
#pragma once

#include <atomic>
#include <deque>
#include <variant>

#include "sql/catalog/routine.h"
#include "sql/catalog/store.h"
#include "sql/expr/variables.h"

namespace tideline::sql::routine {

using VariableId = std::uint32_t;
using LabelId = std::uint32_t;  // Of a block or a loop.

// A variable, or a field of one.
struct Place {
  bool operator==(const Place&) const = default;

  VariableId variable = 0;
  std::string field;
};

// A fragment that is one expression, bound for some types of its variables and of its result.
struct Formula {
  std::vector<Oid> types;
  std::vector<VariableLimits> limits;
  TypeId wanted = TypeId::kUnknown;
  ExprPtr expr;  // Null if it needs a whole statement after all, as an aggregate does.
  std::string heading;
  bool calls_routines = false;
  MemoryCharge memory;
};

// A statement of SQL in a body. An expression is a SELECT.
struct Fragment {
  Fragment() = default;
  Fragment(const Fragment&) = delete;
  Fragment& operator=(const Fragment&) = delete;
  ~Fragment();

  std::string text;
  std::vector<Place> parameters;
  std::vector<VariableUse> uses;
  bool is_formula = false;  // A SELECT of one value, with no subquery and no other clause.
  bool is_call = false;
  bool sets_found = false;
  // Owned. Any session may fill a place that is empty, and none changes after that.
  mutable std::array<std::atomic<const Formula*>, 4> formulas{};
};

struct Variable {
  std::string name;
  NamedType type;
  std::vector<CompositeField> fields;  // If it is a row of a declared type.
  const Fragment* initial = nullptr;
  bool constant = false;
  bool not_null = false;
};

struct Step;
using Steps = std::vector<Step>;

// A statement as it is written, or one whose text EXECUTE computes.
struct Source {
  const Fragment* sql = nullptr;
  bool is_dynamic = false;
  std::vector<const Fragment*> arguments;  // USING
};

struct Handler {
  std::vector<std::string> states;  // One that ends in 000 is a class, and an empty one is OTHERS.
  Steps body;
};
struct Block {
  LabelId label = 0;
  std::vector<VariableId> declared;
  Steps body;
  std::vector<Handler> handlers;
  VariableId sqlstate = 0;  // SQLERRM is the next.
};
struct Assign {
  Place target;
  const Fragment* subscript = nullptr;
  const Fragment* value = nullptr;
};
// IF and CASE.
struct Choice {
  std::vector<std::pair<const Fragment*, Steps>> branches;  // That of ELSE has no condition.
  const Fragment* operand = nullptr;                        // It goes into the one field of `holder`.
  VariableId holder = 0;
  bool must_match = false;
};
struct Repeated {
  LabelId label = 0;
  Steps body;
};
struct While : Repeated {
  const Fragment* condition = nullptr;  // Null for LOOP.
};
struct ForRange : Repeated {
  VariableId counter = 0;
  const Fragment* first = nullptr;
  const Fragment* last = nullptr;
  const Fragment* stride = nullptr;
  bool reverse = false;
};
struct ForRows : Repeated {
  std::vector<Place> targets;
  Source source;
};
struct ForElements : Repeated {
  std::vector<Place> targets;
  const Fragment* array = nullptr;
};
// EXIT and CONTINUE.
struct Jump {
  LabelId label = 0;
  bool continues = false;
  const Fragment* condition = nullptr;
};
struct Return {
  const Fragment* value = nullptr;  // Null for the outputs, or for nothing.
  bool is_next = false;
};
// RETURN QUERY, and the last statement of a function in SQL.
struct ReturnRows {
  Source source;
};
// Also PERFORM and EXECUTE.
struct RunSql {
  Source source;
  std::vector<Place> targets;  // INTO
  bool strict = false;
  bool may_discard = false;
};
struct CallProcedure {
  const Fragment* call = nullptr;
};
enum class Level : std::uint8_t { kDebug, kLog, kInfo, kNotice, kWarning, kException };
inline constexpr auto kLevels =
    std::to_array<std::string_view>({"debug", "log", "info", "notice", "warning", "exception"});
// A part of an error. Null stands for its SQLSTATE.
using ErrorPart = std::string SqlError::*;
struct Raise {
  Level level = Level::kException;
  bool again = false;
  std::string condition;
  std::string state;
  std::vector<std::string> message;  // What lies between the arguments.
  std::vector<const Fragment*> arguments;
  std::vector<std::pair<ErrorPart, const Fragment*>> options;
};
struct Assert {
  const Fragment* condition = nullptr;
  const Fragment* message = nullptr;
};
struct GetDiagnostics {
  bool stacked = false;  // Otherwise each item is ROW_COUNT.
  std::vector<std::pair<Place, ErrorPart>> items;
};
struct EndTransaction {
  bool commits = false;
};

struct Step {
  using Action =
      std::variant<Block, Assign, Choice, While, ForRange, ForRows, ForElements, Jump, Return, ReturnRows,
                   RunSql, CallProcedure, Raise, Assert, GetDiagnostics, EndTransaction>;
  int line = 0;
  Action action;
};

// All that has a say in what a name or a literal means.
class Meaning {
 public:
  explicit Meaning(const Runtime& runtime);
  [[nodiscard]] bool holds_for(const Runtime& runtime) const;
  [[nodiscard]] bool has_catalog(const CatalogPtr& catalog) const { return catalog_.is(catalog); }
  [[nodiscard]] bool is_obsolete() const { return catalog_.expired(); }

 private:
  WeakCatalog catalog_;
  WeakCatalog rights_;
  std::string binding_;
  Oid role_;
};

// Sessions share it. It points into no catalog.
struct Program {
  Program(Routine of, const Runtime& runtime) : routine(std::move(of)), meaning(runtime) {}

  Routine routine;
  Meaning meaning;
  Oid trigger_table = 0;
  std::string title;  // For the context of an error.
  std::deque<Fragment> fragments;
  std::vector<Variable> variables;
  std::vector<VariableId> arguments;  // For a trigger, NEW, OLD and the TG_ variables.
  std::vector<VariableId> outputs;
  VariableId found = 0;
  NamedType result;                           // For a trigger, its table's row.
  std::vector<CompositeField> result_fields;  // Empty unless the result is a row of a known shape.
  std::optional<NameConflict> conflict;       // Otherwise the setting decides.
  Steps steps;
  MemoryCharge memory;
};

// In the order of Program::arguments.
struct TriggerVariable {
  std::string_view name;
  TypeId type;  // kRecord stands for the table's row.
};
[[nodiscard]] std::span<const TriggerVariable> trigger_variables();

// Under the session's present catalog. Throws for a bad body. Without a table, NEW and OLD are records.
[[nodiscard]] std::unique_ptr<Program> compile(Runtime& runtime, const Routine& routine,
                                               Oid trigger_table = 0);

// The SQLSTATE that a condition's name stands for. Throws 42704.
[[nodiscard]] std::string state_of_condition(std::string_view name);
[[nodiscard]] bool is_sqlstate(std::string_view text);

}  // namespace tideline::sql::routine
