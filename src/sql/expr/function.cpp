#include "sql/expr/function.h"

#include <algorithm>
#include <array>

#include "sql/expr/casts.h"
#include "sql/expr/postgres_names.h"
#include "sql/types/text.h"
#include "sql/types/tid.h"

namespace tideline::sql {
namespace {

using Candidates = std::vector<const Function*>;
using Arguments = std::span<const TypeId>;

char category_of(TypeId type) { return is_polymorphic(type) ? 'P' : info_of(type).category; }
bool is_preferred(TypeId type) { return !is_polymorphic(type) && info_of(type).preferred; }

bool accepts(const Function& function, Arguments arguments) {
  const std::size_t count = function.parameters.size();
  const std::size_t optional = std::ranges::count_if(
      function.parameter_names, [](const auto& parameter) { return parameter.default_text != nullptr; });
  if (arguments.size() + optional < count || (arguments.size() > count && !function.variadic)) return false;
  if (!compatible_type(function, arguments)) return false;
  std::optional<TypeId> same;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const TypeId given = arguments[i];
    const TypeId wanted = function.parameter(i);
    if (given == TypeId::kUnknown || wanted == kAnyType || wanted == kAnyElement || wanted == kCompatible ||
        wanted == kCompatibleArray)
      continue;
    if (wanted == kAnyArray || wanted == kAnyEnum) {
      if (!(wanted == kAnyEnum ? is_enum : is_array)(given) || same.value_or(given) != given) return false;
      same = given;
    } else if (wanted == kAnyAsText ? is_array(given) : !can_cast(given, wanted, Coercion::kImplicit)) {
      return false;
    }
  }
  return true;
}

// Keeps the candidates for which `test` holds at the most arguments of known type.
template <class Test>
void keep_best(Candidates& candidates, Arguments arguments, Test test) {
  const auto score = [&](const Function* function) {
    int matches = 0;
    for (std::size_t i = 0; i < arguments.size(); ++i) {
      matches +=
          static_cast<int>(arguments[i] != TypeId::kUnknown && test(arguments[i], function->parameter(i)));
    }
    return matches;
  };
  const int best = score(std::ranges::max(candidates, {}, score));
  std::erase_if(candidates, [&](const Function* function) { return score(function) < best; });
}

// An unknown argument is taken for a string if any candidate wants one, else for the category that
// they all want, and then for the preferred type in it.
void settle_unknowns(Candidates& candidates, Arguments arguments) {
  Candidates kept = candidates;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i] != TypeId::kUnknown) continue;
    const auto category_at = [i](const Function* function) { return category_of(function->parameter(i)); };
    const bool any_string = std::ranges::count(candidates, 'S', category_at) > 0;
    const char category = any_string ? 'S' : category_at(candidates[0]);
    if (!any_string && std::ranges::count(candidates, category, category_at) != std::ssize(candidates))
      return;
    const auto prefers = [&](const Function* function) {
      return category_at(function) == category && is_preferred(function->parameter(i));
    };
    const bool any_preferred = std::ranges::any_of(candidates, prefers);
    std::erase_if(kept, [&](const Function* function) {
      return any_preferred ? !prefers(function) : category_at(function) != category;
    });
  }
  if (!kept.empty()) candidates = std::move(kept);
}

// The last resort: if all known arguments have one type, the unknown ones have it too.
void assume_known_type(Candidates& candidates, Arguments arguments) {
  std::vector<TypeId> known(arguments.begin(), arguments.end());
  std::erase(known, TypeId::kUnknown);
  if (known.empty() || std::ranges::count(known, known[0]) != std::ssize(known)) return;
  known.resize(arguments.size(), known[0]);
  Candidates kept = candidates;
  std::erase_if(kept, [&](const Function* function) { return !accepts(*function, known); });
  if (kept.size() == 1) candidates = std::move(kept);
}

const Function* exact_match(std::span<const Function> overloads, Arguments arguments, bool is_operator) {
  std::array<TypeId, 2> both{};
  if (is_operator && arguments.size() == 2) {  // One unknown operand first takes the other's type.
    both = {arguments[arguments[0] == TypeId::kUnknown ? 1 : 0],
            arguments[arguments[1] == TypeId::kUnknown ? 0 : 1]};
    arguments = both;
  }
  const auto found = std::ranges::find_if(
      overloads, [&](const Function& f) { return std::ranges::equal(f.parameters, arguments); });
  return found == overloads.end() ? nullptr : &*found;
}

bool is_operator_name(std::string_view name) {
  return std::string_view("+-*/<>=~!@#%^&|`?").contains(name[0]);
}

std::string describe(std::string_view name, Arguments arguments, const FormatContext* names = nullptr) {
  if (is_operator_name(name) && !arguments.empty()) {
    const std::string left = arguments.size() == 2 ? type_name(arguments[0], names) + " " : "";
    return fmt::format("{}{} {}", left, name, type_name(arguments.back(), names));
  }
  std::string list;
  for (const TypeId type : arguments) list += (list.empty() ? "" : ", ") + type_name(type, names);
  return fmt::format("{}({})", name, list);
}

// The functions behind some operators, as an aggregate's definition names them.
void name_operators(FunctionTable& table) {
  using enum TypeId;
  for (const auto& [name, symbol, type] : {std::tuple("jsonb_concat", "||", kJsonb),
                                           {"textcat", "||", kText},
                                           {"int4pl", "+", kInt4},
                                           {"int8pl", "+", kInt8},
                                           {"float8pl", "+", kFloat8},
                                           {"numeric_add", "+", kNumeric},
                                           {"int4mul", "*", kInt4},
                                           {"int8mul", "*", kInt8},
                                           {"float8mul", "*", kFloat8},
                                           {"numeric_mul", "*", kNumeric}}) {
    Function function = *exact_match(table.overloads(symbol), std::array{type, type}, true);
    function.name = name;
    table.add(name, {}, type) = std::move(function);
  }
}

SqlError refusal(std::string_view name, Arguments arguments, int location) {
  return unsupported(
      fmt::format("{} {}", is_operator_name(name) ? "operator" : "function", describe(name, arguments)),
      location);
}

}  // namespace

SqlError no_single_match(std::string_view name, Arguments arguments, bool ambiguous,
                         const FormatContext* names) {
  const SqlState state = ambiguous ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction;
  const std::string_view problem = ambiguous ? "is not unique" : "does not exist";
  const std::string call = describe(name, arguments, names);
  return (is_operator_name(name) ? SqlError(state, "operator {}: {}", problem, call)
                                 : SqlError(state, "function {} {}", call, problem))
      .with_hint("You might need to add explicit type casts.");
}

const Function& choose_overload(std::string_view name, std::span<const Function> overloads,
                                Arguments arguments, int location, const FormatContext* names) {
  if (const Function* exact = exact_match(overloads, arguments, is_operator_name(name))) return *exact;
  Candidates candidates;
  for (const Function& function : overloads) {
    if (accepts(function, arguments)) candidates.push_back(&function);
  }
  if (candidates.size() > 1) keep_best(candidates, arguments, std::equal_to());
  if (candidates.size() > 1) {
    keep_best(candidates, arguments, [](TypeId given, TypeId wanted) {
      return given == wanted || (is_preferred(wanted) && category_of(wanted) == category_of(given));
    });
  }
  if (candidates.size() > 1) settle_unknowns(candidates, arguments);
  if (candidates.size() > 1) assume_known_type(candidates, arguments);
  if (candidates.size() != 1) throw no_single_match(name, arguments, !candidates.empty(), names).at(location);
  return *candidates[0];
}

bool Function::is_operator() const { return is_operator_name(name); }

const FunctionTable& FunctionTable::built_in() {
  static const FunctionTable table = [] {
    FunctionTable all;
    for (const auto add_group : {add_comparisons,         add_arithmetic,
                                 add_string_functions,    add_byte_functions,
                                 add_pattern_operators,   add_time_operators,
                                 add_time_functions,      add_random_functions,
                                 add_session_functions,   add_array_functions,
                                 add_json_functions,      add_set_functions,
                                 add_aggregates,          add_hash_functions,
                                 add_catalog_functions,   add_user_type_functions,
                                 add_advisory_locks,      add_activity_functions,
                                 add_json_builders,       add_json_editors,
                                 add_json_sets,           add_digests,
                                 add_time_to_text,        add_text_to_time,
                                 add_number_formatting,   add_time_fields,
                                 add_time_arithmetic,     add_text_formatting,
                                 add_character_functions, add_regex_functions,
                                 add_window_functions,    add_math_functions,
                                 add_privilege_functions, add_routine_descriptions,
                                 add_slot_functions,      add_bit_functions,
                                 add_network_functions,   add_json_paths,
                                 name_operators}) {
      add_group(all);
    }
    return all;
  }();
  return table;
}

Function& FunctionTable::add(std::string_view name, std::vector<TypeId> parameters, TypeId result,
                             FunctionBody body) {
  return by_name_[name].emplace_back(Function{name, std::move(parameters), result, body});
}

void FunctionTable::add_record(std::string_view name, const std::vector<TypeId>& parameters,
                               Volatility volatility, std::vector<Function> fields) {
  Function& record = add(name, parameters, TypeId::kVoid, [](const Call& call) -> Value {
    throw unsupported(fmt::format("{}() outside FROM", function_name(call.expr)));
  });
  record.taking_nulls().changing();  // So that folding leaves it alone.
  for (Function& field : fields) field.volatility = volatility;
  record.fields = std::move(fields);
}

Function& FunctionTable::add_packed(std::string_view name, std::vector<TypeId> parameters,
                                    std::vector<Function> fields) {
  Function& record = add(name, std::move(parameters), TypeId::kBytea);
  record.packed_fields = std::move(fields);
  return record;
}

std::optional<TypeId> compatible_type(const Function& function, Arguments arguments) {
  std::optional<TypeId> common;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const TypeId wanted = function.parameter(i);
    if (arguments[i] == TypeId::kUnknown || (wanted != kCompatible && wanted != kCompatibleArray)) continue;
    const TypeId next = wanted == kCompatible ? arguments[i] : info_of(arguments[i]).element;
    if (next == TypeId::kUnknown || (common && category_of(*common) != category_of(next)))
      return std::nullopt;
    if (!common || outranks(next, *common)) common = next;
    if (!can_cast(next, *common, Coercion::kImplicit)) return std::nullopt;
  }
  return common.value_or(TypeId::kText);
}

std::string_view extension_of(std::string_view name) {
  const std::span<const Function> overloads = FunctionTable::built_in().overloads(name);
  return overloads.empty() ? "" : overloads[0].extension;
}

std::vector<ExprPtr> fields_of(const Expr& call) {
  std::vector<ExprPtr> calls;
  if (call.function == nullptr) return calls;
  for (const Function& field : call.function->fields) {
    calls.push_back(finish({.kind = field.open != nullptr ? ExprKind::kSetCall : ExprKind::kCall,
                            .type = field.result,
                            .location = call.location,
                            .args = call.args,
                            .function = &field}));
  }
  return calls;
}

std::span<const Function> FunctionTable::overloads(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? std::span<const Function>() : found->second;
}

std::vector<const Function*> FunctionTable::all() const {
  std::vector<const Function*> all;
  for (const auto& [name, overloads] : by_name_) {
    for (const Function& function : overloads) all.push_back(&function);
  }
  std::ranges::stable_sort(all, {}, &Function::name);
  return all;
}

const Function& resolve_function(std::string_view name, std::span<const TypeId> arguments, int location,
                                 const FormatContext* names) {
  const std::span<const Function> overloads = FunctionTable::built_in().overloads(name);
  if (overloads.empty() && postgres_has_function(name)) throw refusal(name, arguments, location);
  if (is_operator_name(name) && std::ranges::all_of(arguments, is_composite))
    throw refusal(name, arguments, location);
  const Function& chosen = choose_overload(name, overloads, arguments, location, names);
  if (chosen.result == TypeId::kUnknown) throw refusal(name, arguments, location);
  return chosen;
}

std::string_view symbol_of(CompareOp op) {
  constexpr std::array<std::string_view, 6> kSymbols = {"=", "<>", "<", "<=", ">", ">="};
  return kSymbols[static_cast<std::size_t>(op)];
}

bool outranks(TypeId next, TypeId common) {
  return !info_of(common).preferred && can_cast(common, next, Coercion::kImplicit) &&
         !can_cast(next, common, Coercion::kImplicit);
}

void add_comparisons(FunctionTable& table) {
  using enum TypeId;
  const std::vector<std::vector<TypeId>> families = {{kInt4, kInt8, kInt2},
                                                     {kText, kName},
                                                     {kNumeric},
                                                     {kUuid},
                                                     {kLsn},
                                                     {kXid8},
                                                     {kTimestampTz, kTimestamp, kDate},
                                                     {kFloat8, kFloat4},
                                                     {kBpchar},
                                                     {kBytea},
                                                     {kBool},
                                                     {kChar},
                                                     {kOid},
                                                     {kInterval},
                                                     {kJsonb},
                                                     {kTime},
                                                     {kTid},
                                                     {kInet},
                                                     {kBit},
                                                     {kVarbit},
                                                     {kAnyEnum},
                                                     {kAnyArray}};
  for (const CompareOp op : {CompareOp::kEqual, CompareOp::kNotEqual, CompareOp::kLess,
                             CompareOp::kLessOrEqual, CompareOp::kGreater, CompareOp::kGreaterOrEqual}) {
    for (const std::vector<TypeId>& family : families) {
      for (const TypeId left : family) {
        for (const TypeId right : family) table.add(symbol_of(op), {left, right}, kBool).comparison = op;
      }
    }
  }
}

}  // namespace tideline::sql
