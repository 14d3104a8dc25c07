#include "sql/plan/exact_arguments.h"

#include <algorithm>

#include "sql/catalog/polymorphism.h"
#include "sql/catalog/routine.h"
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

}  // namespace

std::string with_exact_arguments(std::string_view query, const std::map<int, const Mention*>& mentions,
                                 Runtime& runtime) {
  const Catalog& catalog = runtime.catalog();
  std::map<int, const Mention*> calls = mentions;
  std::erase_if(calls, [&](const auto& entry) { return !is_overloaded(catalog, *entry.second); });
  if (calls.empty()) return std::string(query);

  std::map<const char*, std::string> insertions;
  const Script script(query, runtime.memory);
  for_each_node(script.statements()[0]->base, [&](const Node& node) {
    if (!NODE_IS(node, FUNC_CALL) || !calls.contains(node.func_call->location)) return;
    const PgQuery__FuncCall& call = *node.func_call;
    const Routine& routine = require_routine(catalog, calls.at(call.location)->oid);
    Tokens tokens(query.substr(call.location));
    for (std::size_t i = 0; i < 2 * call.n_funcname; ++i) tokens.next();  // Up to its parenthesis.
    for (std::size_t i = 0; i < call.n_args; ++i) {
      const bool is_named = NODE_IS(*call.args[i], NAMED_ARG_EXPR);
      const Node& value = is_named ? *call.args[i]->named_arg_expr->arg : *call.args[i];
      const std::string_view text = take_argument(tokens, is_named);
      const std::optional<std::string> type = type_wanted(routine, call, i, runtime);
      if (!type || (NODE_IS(value, TYPE_CAST) && text.ends_with("::" + *type))) continue;
      insertions[text.data()] = "(";
      insertions[text.data() + text.size()] = ")::" + *type;
    }
  });
  std::string exact;
  const char* copied = query.data();
  for (const auto& [at, words] : insertions) exact.append(std::exchange(copied, at), at).append(words);
  return exact.append(copied, query.data() + query.size());
}

}  // namespace tideline::sql
