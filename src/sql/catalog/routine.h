// Functions and procedures. A body is stored as its text, and names in it are looked up when it runs.
#pragma once

#include <set>

#include "sql/catalog/records.h"
#include "sql/catalog/schema.h"
#include "sql/expr/context.h"
#include "sql/types/composite.h"

namespace tideline::sql {

// By the letters of pg_proc.
enum class ParameterMode : char { kIn = 'i', kOut = 'o', kInOut = 'b', kVariadic = 'v', kTable = 't' };

struct RoutineParameter {
  [[nodiscard]] bool is_input() const { return mode != ParameterMode::kOut && mode != ParameterMode::kTable; }
  [[nodiscard]] bool is_output() const {
    return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic;
  }

  std::string name;
  ParameterMode mode = ParameterMode::kIn;
  NamedType type;
  std::string default_text;  // As a StoredExpr's.
};

enum class Language : char { kSql = 's', kPlpgsql = 'p' };

// What CREATE AGGREGATE says.
struct AggregateParts {
  // A user's function, or else a built-in one, or none.
  struct Callee {
    explicit operator bool() const { return routine != 0 || !built_in.empty(); }
    Oid routine = 0;
    std::string built_in;
  };

  Callee step;
  Callee last;  // FINALFUNC
  NamedType state;
  bool has_initial = false;
  std::string initial;
};

struct Routine : Object {
  static constexpr ObjectKind kKind = ObjectKind::kRoutine;
  static constexpr float kUsualCost = 100;
  static constexpr float kUsualRows = 1000;

  [[nodiscard]] bool is_aggregate() const { return static_cast<bool>(aggregate.step); }
  [[nodiscard]] std::string_view kind() const { return is_procedure ? "procedure" : "function"; }
  // Those that a call gives values for: the inputs, and a procedure's outputs too.
  [[nodiscard]] std::vector<const RoutineParameter*> arguments() const;
  // The types of its inputs, which tell it from others of its name.
  [[nodiscard]] std::vector<Oid> signature() const;
  [[nodiscard]] std::vector<CompositeField> outputs() const;

  bool is_procedure = false;
  std::vector<RoutineParameter> parameters;
  NamedType result;  // kRecord for several outputs, or for any of a procedure.
  bool returns_set = false;
  Language language = Language::kSql;
  std::string body;
  Volatility volatility = Volatility::kVolatile;
  bool strict = false;
  bool security_definer = false;
  std::vector<std::string> settings;  // Each is "name=value".
  std::vector<Oid> needs;             // The types, relations and routines that its defaults name.
  AggregateParts aggregate;

  // Hints that only pg_proc shows.
  bool leakproof = false;
  char parallel = 'u';
  float cost = kUsualCost;
  float rows = 0;

  Bytes record;  // Derived: to tell whether the next version of the catalog can share it.
};

void fields(auto& io, Is<NamedType> auto& x) { io(x.type.id, x.type.modifier, x.domain); }

void fields(auto& io, Is<RoutineParameter> auto& x) {
  io(x.name, x.mode, x.type, x.default_text);
  io.optional();
}

void fields(auto& io, Is<AggregateParts> auto& x) {
  io(x.step.routine, x.step.built_in, x.last.routine, x.last.built_in, x.state, x.has_initial, x.initial);
  io.optional();
}

void fields(auto& io, Is<Routine> auto& x) {
  io(x.oid, x.name, x.schema, x.owner, x.grants, x.comment, x.is_procedure, x.parameters, x.result,
     x.returns_set, x.language, x.body, x.volatility, x.strict, x.security_definer, x.settings, x.needs,
     x.leakproof, x.parallel, x.cost, x.rows);
  io.optional(x.aggregate);
}

[[nodiscard]] const Routine* find_routine(const Catalog& catalog, Oid oid);     // Null when absent.
[[nodiscard]] const Routine& require_routine(const Catalog& catalog, Oid oid);  // Throws 42883.
// "(integer,text)"
[[nodiscard]] std::string signature_text(std::span<const Oid> types, const FormatContext& names);
// Also the relations and routines that it needs.
[[nodiscard]] std::set<Oid> types_used_by(const Routine& routine);
// Of a table's, a view's or a composite type's row. Nothing if the catalog has no such type.
[[nodiscard]] std::optional<std::vector<CompositeField>> fields_of_row(const Catalog& catalog, TypeId type);

}  // namespace tideline::sql
