#include "sql/plan/exact_arguments.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/expr/function.h"
#include "sql/parser/nodes.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool is_overloaded(const Catalog& catalog, const Mention& mention) {
  if (mention.kind != Mention::Kind::kRoutine) return false;
  const Routine& routine = require_routine(catalog, mention.oid);
  return catalog.routine_names.count({routine.schema, routine.name}) > 1;
}

// Takes an argument and what ends it. Gives the text of its value alone.
std::string_view take_argument(Tokens& tokens, bool is_named) {
  std::string_view first = tokens.next();
  if (const std::string word = lowercase(first); word == "distinct" || word == "all" || word == "variadic")
    first = tokens.next();
  for (int left = is_named ? 3 : 0; left > 0; --left) first = tokens.next();  // "=>" is two tokens.
  std::string_view last = first;
  int depth = 0;
  for (std::string_view token = first; !token.empty(); last = std::exchange(token, tokens.next())) {
    if (depth == 0 && (token == "," || token == ")" || (last != "." && lowercase(token) == "order"))) break;
    if (token == "(" || token == "[") ++depth;
    if (token == ")" || token == "]") --depth;
  }
  return {first.data(), last.data() + last.size()};
}

// The same for an item of an aggregate's ORDER BY.
std::string_view take_sort_key(Tokens& tokens) {
  const std::string_view item = take_argument(tokens, false);
  Tokens words(item);
  std::string_view last = words.next();
  const char* end = last.data() + last.size();
  for (std::string_view token = words.next(); !token.empty(); last = std::exchange(token, words.next())) {
    const std::string word = lowercase(token);
    if (last == "." || (word != "asc" && word != "desc" && word != "nulls" && lowercase(last) != "nulls"))
      end = token.data() + token.size();
  }
  return {item.data(), end};
}

// Nothing for a parameter that takes values of many types.
std::optional<std::string> type_wanted(const Routine& routine, const PgQuery__FuncCall& call,
                                       std::size_t place, Runtime& runtime) {
  const std::vector<const RoutineParameter*> all = routine.arguments();
  if (const Node& written = *call.args[place]; NODE_IS(written, NAMED_ARG_EXPR))
    place = std::ranges::find(all, written.named_arg_expr->name, &RoutineParameter::name) - all.begin();
  const RoutineParameter& parameter = *all[std::min(place, all.size() - 1)];
  if (const UserType* domain = find_user_type(runtime.catalog(), parameter.type.domain))
    return qualified_name(runtime.catalog(), domain->schema, domain->name);
  TypeId type = parameter.type.type.id;
  if (is_polymorphic(type) || type == TypeId::kRecord || type == kRecordArray) return std::nullopt;
  if (parameter.mode == ParameterMode::kVariadic && call.func_variadic == 0) type = info_of(type).element;
  // By their names in SQL, these two would have a length of one.
  const TypeId scalar = is_array(type) ? info_of(type).element : type;
  if (scalar == TypeId::kBpchar || scalar == TypeId::kBit)
    return fmt::format("\"{}\"{}", info_of(scalar).name, is_array(type) ? "[]" : "");
  return type_name(type, &runtime);
}

using Insertions = std::map<const char*, std::string>;

void cast_arguments(const PgQuery__FuncCall& call, std::string_view from_call, const Routine& routine,
                    Runtime& runtime, Insertions& insertions) {
  const auto cast = [&](std::string_view text, const std::string& type) {
    insertions[&text.front()] = "(";
    insertions[&text.back() + 1] = ")::" + type;
  };
  Tokens tokens(from_call);
  for (std::size_t i = 0; i < 2 * call.n_funcname; ++i) tokens.next();  // Up to its parenthesis.
  std::map<std::string_view, std::string> types;
  for (std::size_t i = 0; i < call.n_args; ++i) {
    const bool is_named = NODE_IS(*call.args[i], NAMED_ARG_EXPR);
    const Node& value = is_named ? *call.args[i]->named_arg_expr->arg : *call.args[i];
    const std::string_view text = take_argument(tokens, is_named);
    const std::optional<std::string> type = type_wanted(routine, call, i, runtime);
    if (type && !(NODE_IS(value, TYPE_CAST) && text.ends_with("::" + *type))) cast(text, types[text] = *type);
  }
  if (call.agg_distinct == 0) return;

  // Then each key must remain one of the arguments.
  tokens.next();  // BY
  for (std::size_t i = 0; i < call.n_agg_order; ++i) {
    const std::string_view key = take_sort_key(tokens);
    if (const auto found = call.n_args == 1 ? types.begin() : types.find(key); found != types.end())
      cast(key, found->second);
  }
}

}  // namespace

std::string with_exact_arguments(std::string_view query, const std::map<int, const Mention*>& mentions,
                                 Runtime& runtime) {
  const Catalog& catalog = runtime.catalog();
  std::map<int, const Mention*> calls = mentions;
  std::erase_if(calls, [&](const auto& entry) { return !is_overloaded(catalog, *entry.second); });
  if (calls.empty()) return std::string(query);

  Insertions insertions;
  const Script script(query, runtime.memory);
  for_each_node(script.statements()[0]->base, [&](const Node& node) {
    if (!NODE_IS(node, FUNC_CALL) || !calls.contains(node.func_call->location)) return;
    const PgQuery__FuncCall& call = *node.func_call;
    const Routine& routine = require_routine(catalog, calls.at(call.location)->oid);
    cast_arguments(call, query.substr(call.location), routine, runtime, insertions);
  });
  std::string exact;
  const char* copied = query.data();
  for (const auto& [at, words] : insertions) exact.append(std::exchange(copied, at), at).append(words);
  return exact.append(copied, query.data() + query.size());
}

}  // namespace tideline::sql
