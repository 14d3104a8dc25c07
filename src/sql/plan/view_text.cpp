#include "sql/plan/view_text.h"

#include <fmt/format.h>
#include "sql/plan/sizes.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/parser/tokens.h"
#include "sql/plan/exact_arguments.h"
#include "sql/system/objects.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

const ListedRelation& mentioned_relation(const View& view, const Mention& mention, const Catalog& catalog) {
  if (const ListedRelation* relation = relation_with_oid(catalog, mention.oid)) return *relation;
  throw SqlError(sqlstate::kUndefinedTable, "a relation of view \"{}\" does not exist", view.name);
}

// Records in `relations` where it has put each.
std::string fill_gaps(const View& view, Runtime& runtime,
                      const std::function<std::string(const Mention&)>& relation_text,
                      std::map<int, const Mention*>& relations) {
  std::string text;
  std::size_t copied = 0;
  const Override exact_floats(runtime.extra_float_digits, 1);
  for (const Mention& mention : view.mentions) {
    runtime.check_interrupts();
    text.append(view.text, copied, mention.at - copied);
    copied = mention.at;
    const std::string_view rest = std::string_view(view.text).substr(copied);
    if (mention.kind == Mention::Kind::kRelation) {
      relations[append_apart(text, relation_text(mention), rest)] = &mention;
    } else if (mention.kind == Mention::Kind::kRoutine) {
      const Routine& routine = require_routine(runtime.catalog(), mention.oid);
      relations[append_apart(text, qualified_name(runtime.catalog(), routine.schema, routine.name), rest)] =
          &mention;
    } else if (mention.kind == Mention::Kind::kColumn) {
      const Mention& table = view.mentions[0];
      const auto column =
          std::ranges::find(table.columns, mention.columns[0].number, &MentionedColumn::number);
      const std::string qualifier = mention.alias.empty() ? "" : quote_identifier(table.alias) + ".";
      append_apart(text, qualifier + quote_identifier(column->name), rest);
    } else if (mention.kind == Mention::Kind::kLiteral) {
      append_apart(text, quote_literal(to_text(TypeId{mention.oid}, mention.value.get(), runtime)), rest);
    } else {
      const UserType& type = *runtime.catalog().types.at(mention.oid);
      append_apart(text, qualified_name(runtime.catalog(), type.schema, type.name), rest);
    }
  }
  return text.append(view.text, copied);
}

// Tells whether a new column of some name could change what the query means.
std::function<bool(const std::string&)> names_in(const Script& query) {
  std::set<std::string> names;
  bool natural = false;
  for_each_node(query.statements()[0]->base, [&](const Node& node) {
    if (NODE_IS(node, STRING)) names.insert(node.string->sval);
    natural = natural || (NODE_IS(node, JOIN_EXPR) && node.join_expr->is_natural != 0);
  });
  return [names = std::move(names), natural](const std::string& name) {
    return natural || names.contains(name);
  };
}

const MentionedColumn* find_mentioned(const Mention& mention, std::uint16_t number) {
  const auto found = std::ranges::find(mention.columns, number, &MentionedColumn::number);
  return found == mention.columns.end() ? nullptr : &*found;
}

// The role with whose privileges, and under whose policies, the view's own query runs.
Oid reader_of(const View& view, const Planning& planning) {
  const Execution& execution = planning.execution;
  if (planning.defines_view) return listing_of(*execution.catalog).system_owner;
  return view.security_invoker ? execution.runtime().user_oid()
                               : execution.runtime().owner_of(*execution.catalog, view);
}

std::vector<Oid> find_domains(Runtime& runtime, const View& view) {
  Execution execution(runtime);
  execution.catalog = runtime.shared_catalog();
  if (const Execution* caller = runtime.frame().execution) execution.mark_stack(caller->stack_start());
  ParameterTypes no_parameters;
  QueryScope reader({.execution = execution, .parameters = no_parameters, .defines_view = true}, nullptr);
  std::vector<Oid> domains;
  try {
    for (const OutputColumn& column : add_view(reader, view).columns) domains.push_back(column.domain);
  } catch (const SqlError& error) {
    // A view that reads itself must not keep the catalogs from being listed.
    if (!std::string_view(error.state).starts_with("42")) throw;
  }
  domains.resize(view.columns.size());
  return domains;
}

}  // namespace

std::shared_ptr<const BoundView> parse_view(const View& view, Runtime& runtime, MemoryAccount* account) {
  const auto bare_name = [&](const Mention& mention) {
    const ListedRelation& relation = mentioned_relation(view, mention, runtime.catalog());
    return qualified_name(runtime.catalog(), relation.schema, relation.name);
  };
  auto bound = std::make_shared<BoundView>();
  bound->script = std::make_shared<Script>(fill_gaps(view, runtime, bare_name, bound->relations), account);
  return bound;
}

int append_apart(std::string& text, std::string_view words, std::string_view following) {
  if (!text.empty() && !is_space(text.back()) && !words.starts_with(' ') &&
      !std::string_view("(:").contains(text.back()))
    text += ' ';
  const auto location = static_cast<int>(text.size());
  text += words;
  if (!following.empty() && (is_letter(following[0]) || following[0] == '"')) text += ' ';
  return location;
}

bool is_named_after_type(const Node& item, const std::function<bool(const PgQuery__TypeName&)>& is_meant) {
  const Node* value = nullptr;
  if (NODE_IS(item, RES_TARGET) && *item.res_target->name == '\0') value = item.res_target->val;
  if (NODE_IS(item, RANGE_FUNCTION) && item.range_function->alias == nullptr)
    value = item.range_function->functions[0]->list->items[0];
  // A subquery has the name of its own item.
  if (value == nullptr || NODE_IS(*value, SUB_LINK)) return false;
  const std::string heading = column_heading(*value);
  bool found = false;
  for_each_node(item.base, [&](const Node& node) {
    if (!NODE_IS(node, TYPE_CAST)) return;
    const PgQuery__TypeName& type = *node.type_cast->type_name;
    found = found || (heading == NODES(type, names).back()->string->sval && is_meant(type));
  });
  return found;
}

bool takes_a_name_from(const UserType& type, const View& view, Runtime& runtime) {
  if (!types_used_by(view).contains(type.oid)) return false;
  const auto is_it = [&](const PgQuery__TypeName& name) {
    return type.name == NODES(name, names).back()->string->sval;
  };
  bool found = false;
  const auto bound = parse_view(view, runtime, runtime.memory);
  for_each_node(bound->script->statements()[0]->base,
                [&](const Node& node) { found = found || is_named_after_type(node, is_it); });
  return found;
}

void name_as_mentioned(Relation& relation, const Mention& mention, const Catalog& catalog) {
  relation.name = mention.alias;
  std::size_t place = 0;
  for (const MentionedColumn& now : columns_of(catalog, mention.oid)) {
    const MentionedColumn* then = find_mentioned(mention, now.number);
    // No name in a query has a NUL, and NATURAL must not find two alike.
    relation.columns[place++].name =
        then != nullptr ? then->name : fmt::format("{}{}{}", mention.at, '\0', now.number);
  }
}

namespace {

std::string query_text(const View& view, Runtime& runtime, std::map<int, const Mention*>& mentions) {
  const Catalog& catalog = runtime.catalog();
  const auto is_taken = names_in(*parse_view(view, runtime, runtime.memory)->script);
  const auto with_aliases = [&](const Mention& mention) {
    std::vector<std::string> names;
    std::size_t aliased = 0;
    for (const MentionedColumn& now : columns_of(catalog, mention.oid)) {
      const MentionedColumn* then = find_mentioned(mention, now.number);
      std::string name = then != nullptr ? then->name : now.name;
      if (then == nullptr && is_taken(name)) name = fmt::format("added {} {}", mention.at, now.number);
      names.push_back(quote_identifier(name));
      if (name != now.name) aliased = names.size();
    }
    const ListedRelation& relation = mentioned_relation(view, mention, catalog);
    std::string text = qualified_name(catalog, relation.schema, relation.name);
    if (aliased > 0 || mention.alias != relation.name) text += " " + quote_identifier(mention.alias);
    if (aliased > 0) text += fmt::format("({})", fmt::join(std::span(names).first(aliased), ", "));
    return text;
  };
  return fill_gaps(view, runtime, with_aliases, mentions);
}

}  // namespace

std::string view_query(const View& view, Runtime& runtime) {
  std::map<int, const Mention*> mentions;
  return query_text(view, runtime, mentions);
}

std::string view_definition(const View& view, Runtime& runtime) {
  std::map<int, const Mention*> mentions;
  std::string query = query_text(view, runtime, mentions);
  query = with_exact_arguments(query, mentions, runtime);
  // Those of a materialized view are renamed in its table.
  const std::vector<MentionedColumn> columns = columns_of(runtime.catalog(), view.oid);
  if (!view.names_columns &&
      std::ranges::equal(columns, view.columns, {}, &MentionedColumn::name, &ViewColumn::name))
    return query;
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const MentionedColumn& column : columns) names.push_back(quote_identifier(column.name));
  return fmt::format("SELECT {0} FROM ({1}) AS query ({0})", fmt::join(names, ", "), query);
}

std::string condition_text(const View& condition, Runtime& runtime) {
  // Its own table has no alias here, and so goes by its present names.
  View shown = condition;
  Mention& table = shown.mentions[0];
  table.alias = mentioned_relation(shown, table, runtime.catalog()).name;
  table.columns = columns_of(runtime.catalog(), table.oid);
  const std::string query = view_query(shown, runtime);
  Tokens tokens(query);
  std::string_view token = tokens.next();
  while (token != "(") token = tokens.next();
  return {token.data(), query.data() + query.size()};
}

Relation& add_view(QueryScope& scope, const View& view) {
  Planning planning = scope.planning;
  Execution& execution = planning.execution;
  planning.use(view, txn::LockMode::kRead, privilege::kSelect);
  if (++planning.view_depth > execution.catalog->views.size() + 1)
    throw SqlError(sqlstate::kInvalidObjectDefinition, "infinite recursion detected in view \"{}\"",
                   view.name);
  planning.common_tables = nullptr;
  planning.view_recorder = nullptr;
  planning.owner = reader_of(view, planning);
  const ActingRole acting(execution.runtime(), planning.owner);
  const BoundView& bound =
      *execution.views.emplace_back(parse_view(view, execution.runtime(), execution.memory()));
  planning.view = &bound;
  std::unique_ptr<DerivedSelect> derived;
  try {
    derived = std::make_unique<DerivedSelect>(planning, *bound.script->statements()[0]->select_stmt, nullptr);
  } catch (SqlError& error) {
    error.location = -1;  // It is not in the client's text.
    throw;
  }
  std::vector<OutputColumn> columns;
  for (const ViewColumn& column : view.columns)
    columns.push_back({column.name, column.type, view.oid, static_cast<std::int16_t>(columns.size() + 1)});
  const std::vector<OutputColumn> given = derived->bound().columns();
  const auto fits = [](const ViewColumn& column, const OutputColumn& output) {
    return column.takes(output.type, output.domain != 0);
  };
  if (!std::ranges::equal(view.columns, given, fits))
    throw unsupported(
        fmt::format("the query of view \"{}\", whose columns cannot be kept as they are,", view.name));
  for (std::size_t i = 0; i < columns.size(); ++i) {
    columns[i].domain = given[i].domain;
    columns[i].element_domain = given[i].element_domain;
  }
  const View* newest =
      execution.runtime().newer_rights() ? find_view(*execution.runtime().newer_rights(), view.oid) : nullptr;
  if (view.security_barrier || (newest != nullptr && newest->security_barrier)) {
    derived->make_barrier();
    const Catalog& rights = newest != nullptr ? *execution.runtime().newer_rights() : *execution.catalog;
    const StoredRole* user = rights.find_role(execution.runtime().user_oid());
    if (user == nullptr || !user->acts_for((newest != nullptr ? newest : &view)->owner))
      Sizes::note_hidden_rows(execution);
  }
  Relation& relation = scope.add_relation(view.name, std::move(columns));
  relation.derived = std::move(derived);
  relation.is_subquery = true;
  return relation;
}

Oid domain_of_view_column(Runtime& runtime, Oid view, std::size_t column) {
  const Catalog& catalog = runtime.catalog();
  const View* found = find_view(catalog, view);
  if (found == nullptr || column >= found->columns.size()) return 0;
  const auto may_be_it = [&](const auto& type) {
    return type.second->base.id == found->columns[column].type.id;
  };
  if (std::ranges::none_of(catalog.types, may_be_it)) return 0;
  auto& known = listing_of(catalog).view_domains;
  {
    const std::scoped_lock lock(catalog.listing_mutex);
    if (const auto entry = known.find(view); entry != known.end()) return entry->second[column];
  }
  std::vector<Oid> domains = find_domains(runtime, *found);
  const std::scoped_lock lock(catalog.listing_mutex);
  return known.emplace(view, std::move(domains)).first->second[column];
}

}  // namespace tideline::sql
