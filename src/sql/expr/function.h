// The table of built-in functions, operators and aggregates.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "sql/error.h"
#include "sql/expr/aggregate.h"
#include "sql/expr/context.h"

namespace tideline::sql {

// Parameters that take many types. As a result, kAnyElement and kAnyArray follow the arguments.
inline constexpr TypeId kAnyType{2276};
inline constexpr TypeId kAnyArray{2277};
inline constexpr TypeId kAnyElement{2283};
inline constexpr TypeId kAnyEnum{3500};
inline constexpr TypeId kAnyAsText{
    2776};  // Anything but an array: it is cast to text, and the call resolved again.

// Like kAnyElement and kAnyArray, but their arguments are first cast to a common type.
inline constexpr TypeId kCompatible{5077};
inline constexpr TypeId kCompatibleArray{5078};

[[nodiscard]] constexpr bool is_polymorphic(TypeId type) {
  return type == kAnyType || type == kAnyArray || type == kAnyElement || type == kAnyEnum ||
         type == kAnyAsText || type == kCompatible || type == kCompatibleArray;
}

// What a cast to a domain calls, with the value and the domain's oid.
inline constexpr std::string_view kDomainCheck = "pg_domain_check";
// Users can call neither of these. The first is the planner's. The second stands for a stored expression that
// could not be bound, and has its text and the reason.
inline constexpr std::string_view kClockBound = "pg_clock_bound";
inline constexpr std::string_view kUnboundExpression = "pg_unbound_expression";
// Nor these. A row as JSON: whether it is there, and then each field's quoted name and value. And json_agg()
// of such rows, which gives each a line.
inline constexpr std::string_view kRowAsJson = "ROW";
inline constexpr std::string_view kRowsAsJson = "ROW_agg";
// An array, its first and its last subscript, and whether each of those was written.
inline constexpr std::string_view kArraySlice = "SLICE";
// A kAggregate without an accumulator, which the planner replaces.
inline constexpr std::string_view kGroupingCall = "GROUPING";

// PostgreSQL's extensions whose functions are built in here.
inline constexpr std::string_view kPgcrypto = "pgcrypto";
inline constexpr std::string_view kUuidOssp = "uuid-ossp";
[[nodiscard]] constexpr bool is_built_in_extension(std::string_view name) {
  return name == kPgcrypto || name == kUuidOssp || name == "pg_stat_statements";
}

// The evaluated arguments of one call, and its surroundings.
struct Call {
  Value operator[](std::size_t i) const { return args[i]; }
  [[nodiscard]] std::int64_t integer(std::size_t i) const { return args[i].as_integer(); }
  [[nodiscard]] double real(std::size_t i) const { return args[i].as_real(); }
  [[nodiscard]] std::string_view text(std::size_t i) const { return args[i].as_bytes(); }
  [[nodiscard]] Oid oid(std::size_t i) const { return static_cast<Oid>(integer(i)); }
  [[nodiscard]] TypeId type_of(std::size_t i) const { return expr.args[i]->type.id; }
  [[nodiscard]] TypeId result_type() const { return expr.type.id; }
  [[nodiscard]] Arena& arena() const { return *context.arena; }
  [[nodiscard]] Environment& environment() const { return *context.environment; }

  // Room for a result, and a result copied from a temporary. Both enforce the size limit.
  [[nodiscard]] char* allocate(std::size_t size) const {
    check_value_size(size);
    return arena().allocate(size);
  }
  [[nodiscard]] Value keep(std::string_view bytes) const {
    check_value_size(bytes.size());
    return Value::bytes(arena().copy(bytes));
  }

  std::span<const Value> args;
  const Expr& expr;
  EvalContext& context;
};

using FunctionBody = Value (*)(const Call&);

// Those that need OVER, but for row_number().
enum class WindowFunction : std::uint8_t {
  kNone,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue
};

// With kUnknown as its result, an entry stands for an overload that PostgreSQL has and we refuse. It
// keeps a call from resolving to some other overload.
struct Function {
  struct ParameterName {
    std::string_view name;
    const char* default_text = nullptr;  // What the body assumes if the call ends before it.
  };

  Function& named(std::vector<ParameterName> all) { return parameter_names = std::move(all), *this; }
  Function& taking_rows() { return takes_rows = true, *this; }
  Function& stable() { return volatility = Volatility::kStable, *this; }
  Function& changing() { return volatility = Volatility::kVolatile, *this; }
  Function& with_effect() { return has_effect = true, changing(); }
  Function& reading_case() { return reads_case = true, *this; }
  Function& taking_nulls() { return strict = false, *this; }
  Function& repeating_last() { return variadic = true, *this; }

  [[nodiscard]] bool is_operator() const;
  [[nodiscard]] TypeId parameter(std::size_t i) const {
    return parameters[std::min(i, parameters.size() - 1)];
  }

  std::string_view name;  // In capitals for a keyword such as CURRENT_DATE.
  std::vector<TypeId> parameters;
  TypeId result;
  FunctionBody body = nullptr;
  Evaluator evaluator = nullptr;  // For one that evaluates its own arguments.
  std::unique_ptr<ValueSet> (*open)(const Call&) = nullptr;
  std::unique_ptr<Accumulator> (*accumulate)(const Expr&) = nullptr;
  WindowFunction window = WindowFunction::kNone;  // Its calls are kAggregate nodes.
  std::optional<CompareOp> comparison;
  Volatility volatility = Volatility::kImmutable;
  bool strict = true;  // Any NULL argument gives NULL, without a call.
  bool variadic = false;
  // It takes a lock, uses a sequence or stops a session, so it is called for as few rows as it can be. Not
  // all that is volatile has it: a reading of the clock may guard the next term, which may read a changed
  // setting.
  bool has_effect = false;
  bool reads_case = false;  // Or classes of characters. Its calls have a `casing`.
  bool takes_rows = false;  // As JSON. The first overload says so for all.
  std::vector<ParameterName> parameter_names;
  std::string_view column_name;  // In FROM, if that is not the call's.
  std::string_view extension;    // PostgreSQL has it from there, so dumps name it in the schema "public".
  std::vector<Function>
      fields;  // Of one that gives a record: each column, as a function of the same arguments.
  // Or each as a function of the bytes that this one gives. One without a name stands for each column that
  // the query lists, and also gets the name of that. If this one gives text, that is the record's, and it may
  // stand anywhere.
  std::vector<Function> packed_fields;
};

class FunctionTable {
 public:
  static const FunctionTable& built_in();

  // The reference is good until the next add().
  Function& add(std::string_view name, std::vector<TypeId> parameters, TypeId result,
                FunctionBody body = nullptr);
  void refuse(std::string_view name, std::vector<TypeId> parameters) {
    add(name, std::move(parameters), TypeId::kUnknown);
  }
  // One that can stand only in FROM. The fields need only a name, a result, and a body or `open`.
  void add_record(std::string_view name, const std::vector<TypeId>& parameters, Volatility volatility,
                  std::vector<Function> fields);
  Function& add_packed(std::string_view name, std::vector<TypeId> parameters, std::vector<Function> fields);
  [[nodiscard]] std::span<const Function> overloads(std::string_view name) const;
  [[nodiscard]] std::vector<const Function*> all() const;  // By name.

 private:
  std::unordered_map<std::string_view, std::vector<Function>> by_name_;
};

// The overload that PostgreSQL would choose. Throws 42883, 42725 or 0A000.
[[nodiscard]] const Function& resolve_function(std::string_view name, std::span<const TypeId> arguments,
                                               int location, const FormatContext* names = nullptr);

// The same among any overloads.
[[nodiscard]] const Function& choose_overload(std::string_view name, std::span<const Function> overloads,
                                              std::span<const TypeId> arguments, int location,
                                              const FormatContext* names);
[[nodiscard]] SqlError no_single_match(std::string_view name, std::span<const TypeId> arguments,
                                       bool ambiguous, const FormatContext* names);
// Whether `next` takes the place of `common` as the common type of values of one category.
[[nodiscard]] bool outranks(TypeId next, TypeId common);
// The type that its kCompatible parameters stand for. Nothing if the arguments have none in common.
[[nodiscard]] std::optional<TypeId> compatible_type(const Function& function,
                                                    std::span<const TypeId> arguments);
// The extension that PostgreSQL has a function of this name from, or else an empty text.
[[nodiscard]] std::string_view extension_of(std::string_view name);

// For a call that gives a record, a call for each of its fields; else nothing.
[[nodiscard]] std::vector<ExprPtr> fields_of(const Expr& call);

[[nodiscard]] std::unique_ptr<ValueSet> empty_set();
[[nodiscard]] std::unique_ptr<ValueSet> set_of_elements(Value array);  // Copies it.
// The same for one that the call has computed, which may be NULL.
[[nodiscard]] std::unique_ptr<ValueSet> set_of_copied_elements(const Call& call, Value array);
// In time linear in the text, which std::string_view::find is not.
[[nodiscard]] std::size_t find_in(std::string_view text, std::string_view part);
// A text argument in lower case, by the call's casing.
[[nodiscard]] std::string_view in_lower_case(const Call& call, std::size_t argument);
[[nodiscard]] Value hex_of(const Call& call, ByteView bytes);
[[nodiscard]] std::string_view symbol_of(CompareOp op);

void add_comparisons(FunctionTable& table);
void add_arithmetic(FunctionTable& table);
void add_string_functions(FunctionTable& table);
void add_byte_functions(FunctionTable& table);
void add_pattern_operators(FunctionTable& table);
void add_time_operators(FunctionTable& table);
void add_time_functions(FunctionTable& table);
void add_random_functions(FunctionTable& table);
void add_session_functions(FunctionTable& table);
void add_array_functions(FunctionTable& table);
void add_json_functions(FunctionTable& table);
void add_json_builders(FunctionTable& table);
void add_json_editors(FunctionTable& table);
void add_json_sets(FunctionTable& table);
void add_digests(FunctionTable& table);
void add_set_functions(FunctionTable& table);
void add_aggregates(FunctionTable& table);
void add_hash_functions(FunctionTable& table);
void add_time_to_text(FunctionTable& table);
void add_text_to_time(FunctionTable& table);
void add_number_formatting(FunctionTable& table);
void add_time_fields(FunctionTable& table);
void add_time_arithmetic(FunctionTable& table);
void add_text_formatting(FunctionTable& table);
void add_character_functions(FunctionTable& table);
void add_regex_functions(FunctionTable& table);
void add_window_functions(FunctionTable& table);
void add_math_functions(FunctionTable& table);
void add_statistics(FunctionTable& table);
void add_bit_functions(FunctionTable& table);
void add_json_paths(FunctionTable& table);
void add_network_functions(FunctionTable& table);
// In sql/system.
void add_catalog_functions(FunctionTable& table);
void add_privilege_functions(FunctionTable& table);
void add_user_type_functions(FunctionTable& table);
void add_slot_functions(FunctionTable& table);
void add_activity_functions(FunctionTable& table);
void add_advisory_locks(FunctionTable& table);
void add_routine_descriptions(FunctionTable& table);

}  // namespace tideline::sql
