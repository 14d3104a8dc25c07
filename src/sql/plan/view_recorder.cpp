#include "sql/plan/view_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "sql/expr/function.h"
#include "sql/parser/tokens.h"
#include "sql/plan/full_join.h"
#include "sql/plan/view_text.h"
#include "sql/types/array.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

std::size_t dotted_tokens(std::size_t names) { return 2 * names - 1; }

// Takes as one token a string that is continued on another line, and one with U& or UESCAPE.
std::vector<std::string_view> whole_tokens(std::string_view text) {
  std::vector<std::string_view> all;
  Tokens tokens(text);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    const auto follows = [&](std::size_t back, std::string_view word) {
      return all.size() >= back && lowercase(all[all.size() - back]) == word;
    };
    std::size_t joined = 0;
    if (token[0] == '\'' && !all.empty() && all.back().ends_with('\'')) {
      joined = 1;
    } else if ((token[0] == '\'' || token[0] == '"') && follows(1, "&") && follows(2, "u") &&
               all[all.size() - 2].data() + 2 == token.data()) {
      joined = 2;
    } else if (token.ends_with('\'') && follows(1, "uescape") && all.size() >= 2 &&
               lowercase(all[all.size() - 2]).starts_with("u&")) {
      joined = 2;
    }
    const char* start = joined > 0 ? all[all.size() - joined].data() : token.data();
    all.resize(all.size() - joined);
    all.emplace_back(start, token.data() + token.size());
  }
  return all;
}

bool names_an_object(TypeId type) {
  const TypeId element = is_array(type) ? info_of(type).element : type;
  return static_cast<Oid>(element) >= kFirstUserOid || (is_oid(element) && element != TypeId::kOid);
}

// Whether the text has these values whatever the session's settings and the day.
bool always_reads_as(const std::string& text, const std::map<TypeId, OwnedValue>& values) try {
  FormatContext elsewhere;
  elsewhere.time_zone = TimeZone::fixed(1);
  elsewhere.first_in_date = DateField::kDay;
  elsewhere.transaction_time = kMicrosPerDay;
  Arena arena;
  return std::ranges::all_of(values, [&](const auto& entry) {
    const auto& [type, value] = entry;
    return !names_an_object(type) && identical(parse_text(type, text, elsewhere, arena), value.get()) &&
           identical(parse_text(type, text, FormatContext(), arena), value.get());
  });
} catch (const SqlError&) {
  return false;
}

// Whether a regtype[] holds a number that is no type's. The view must not come to depend on that, so such a
// literal stays as it is written, and cannot follow a type that is renamed.
bool has_stray_number(const Catalog& catalog, Value regtypes, int location) {
  bool stray = false;
  bool known = false;
  for (const Value element : array_elements(regtypes)) {
    if (element.is_null()) continue;
    const TypeId type{static_cast<Oid>(element.as_integer())};
    if (!is_user_type(type)) continue;
    const auto oid = static_cast<Oid>(is_enum(type) ? type : info_of(type).element);
    (find_user_type(catalog, oid) != nullptr ? known : stray) = true;
  }
  if (stray && known)
    throw unsupported("in a view, a regtype[] of both a user's type and a number that is no type's",
                      location);
  return stray;
}

}  // namespace

ViewRecorder::ViewRecorder(const Runtime& runtime, std::string_view statement, std::string_view query)
    : runtime_(runtime), statement_(statement), query_(query), tokens_(whole_tokens(query)) {}

std::size_t ViewRecorder::token_at(int location) const {
  if (location < query_.data() - statement_.data()) throw unsupported("TABLE in a view");
  return std::ranges::lower_bound(tokens_, statement_.data() + location, {}, &std::string_view::data) -
         tokens_.begin();
}

ViewRecorder::Edit& ViewRecorder::replace(int location, std::size_t tokens) {
  const std::string_view last = tokens_.at(token_at(location) + tokens - 1);
  Edit& edit = edits_[location];
  edit.end = static_cast<std::size_t>(last.data() + last.size() - statement_.data());
  return edit;
}

void ViewRecorder::record_binding(int location, Binding binding) {
  if (location < 0) return;
  std::vector<Binding>& known = bindings_[location];
  if (std::ranges::count(known, binding) == 0) known.push_back(binding);  // A subquery may be bound twice.
}

void ViewRecorder::record_relation(const PgQuery__RangeVar& name, Oid oid, Relation& relation) {
  const std::size_t first = token_at(name.location);
  const auto is = [&](std::size_t at, std::string_view word) {
    return at < tokens_.size() && lowercase(tokens_[at]) == word;
  };
  std::size_t end =
      first + dotted_tokens(1 + (*name.schemaname != '\0' ? 1 : 0) + (*name.catalogname != '\0' ? 1 : 0));
  const bool enclosed = name.inh == 0 && is(first - 1, "(");  // ONLY (name)
  if (enclosed || is(end, "*")) ++end;
  if (name.alias != nullptr) {
    end += is(end, "as") ? 2 : 1;
    if (name.alias->n_colnames > 0) end += dotted_tokens(name.alias->n_colnames) + 2;
  }
  if (enclosed) replace(static_cast<int>(tokens_[first - 1].data() - statement_.data()), 1);

  relation.location = name.location;
  if (relation.schema != 0) unaliased_.insert(name.location);
  record_binding(name.location, {.relation = oid});
  Edit& edit = replace(name.location, end - first);
  if (edit.mention) return;
  edit.mention = {.oid = oid, .alias = relation.name, .columns = columns_of(*runtime_.shared_catalog(), oid)};
  for (std::size_t i = 0; i < edit.mention->columns.size(); ++i)
    edit.mention->columns[i].name = relation.columns[i].name;
  if (edit.mention->columns.empty() && name.alias != nullptr && name.alias->n_colnames > 0)
    throw unsupported("in a view, aliases for the columns of a catalog or a sequence", name.location);
}

void ViewRecorder::record_name(const Relation& relation) {
  names_[relation.name].insert(relation.schema != 0 ? bindings_.at(relation.location)[0].relation : 0);
}

void ViewRecorder::record_qualifier(int location, std::size_t names, const Relation& relation) {
  qualifiers_[location] = {names, relation.location, relation.name};
}

void ViewRecorder::record_use(const VisibleColumn& column, std::uint16_t levels_up, int location) {
  record_binding(location,
                 {.levels_up = levels_up, .slot = static_cast<Slot>(column.relation->first + column.column)});
  const auto edit = edits_.find(column.relation->location);
  if (edit == edits_.end() || !edit->second.mention || column.column >= edit->second.mention->columns.size())
    return;
  MentionedColumn& used = edit->second.mention->columns[column.column];
  used.used = true;
  if (column.relation->location != policed_table_) return;
  if (location < 0 || stars_.contains(location)) throw unsupported("in a policy, all columns of its table");
  // With an alias, it is written with a qualifier.
  policed_columns_[location] = {
      .kind = Mention::Kind::kColumn, .alias = levels_up > 0 ? column.relation->name : "", .columns = {used}};
}

// Columns that a table gains later are not the view's.
void ViewRecorder::record_star(const PgQuery__ColumnRef& star, std::span<const VisibleColumn> columns) {
  // A column of USING may hide the only one that a table has so far.
  const auto is_stored = [this](const VisibleColumn& column) {
    return column.relation->location >= 0 ||
           ((column.merged || !column.relation->merged.empty()) && !edits_.empty());
  };
  if (star.location >= 0 && !columns.empty() && std::ranges::none_of(columns, is_stored)) return;
  Star& recorded = stars_[star.location] = {star.n_fields};
  for (const VisibleColumn& column : columns) {
    const OutputColumn& described = column.description();
    const bool converted = column.merged && column.merged->id != described.type.id;
    recorded.columns.push_back({{1, column.relation->location, column.relation->name},
                                described.name,
                                converted ? std::optional(column.merged->id) : std::nullopt});
  }
}

void ViewRecorder::record_literal(const Expr& constant, std::string_view written) {
  Literal& literal = literals_[constant.location];
  literal.written = written;
  literal.values[constant.type.id] = constant.constant;
}

void ViewRecorder::record_routine(const PgQuery__FuncCall& call, Oid routine) {
  record_binding(call.location, {.relation = routine});
  replace(call.location, dotted_tokens(call.n_funcname)).mention = {.kind = Mention::Kind::kRoutine,
                                                                    .oid = routine};
}

void ViewRecorder::record_enum_operand(const Expr& operand) {
  if (operand.kind != ExprKind::kColumn || operand.location < 0 || stars_.contains(operand.location)) {
    throw unsupported("in a view, using this value of a domain as its enum", operand.location)
        .with_hint("Cast it to the enum.");
  }
  enum_operands_[operand.location] = operand.type.id;
}

// A schema cannot tell two tables apart for good, since either may be renamed or moved.
void ViewRecorder::make_aliases_unique() {
  for (const int location : unaliased_) {
    std::optional<Mention>& mention = edits_.at(location).mention;
    if (!mention || names_.at(mention->alias).size() == 1) continue;
    const std::string own = mention->alias;
    for (int number = 1; names_.contains(mention->alias); ++number)
      mention->alias = join_names(own, "", std::to_string(number));
    names_[mention->alias] = {0};
  }
}

const std::string& ViewRecorder::alias_of(const Qualifier& qualifier) const {
  if (qualifier.relation < 0) return qualifier.name;
  const std::optional<Mention>& mention = edits_.at(qualifier.relation).mention;
  return mention ? mention->alias : qualifier.name;
}

void ViewRecorder::spell_out(int location, const Star& star) {
  std::vector<std::string> items;
  for (const StarredColumn& column : star.columns) {
    const std::string name = quote_identifier(column.name);
    const std::string value = column.relation.name == kFullJoinName
                                  ? name
                                  : quote_identifier(alias_of(column.relation)) + "." + name;
    items.push_back(column.cast
                        ? fmt::format("{}::pg_catalog.\"{}\" AS {}", value, info_of(*column.cast).name, name)
                        : value);
  }
  replace(location, dotted_tokens(star.names)).text = fmt::format("{}", fmt::join(items, ", "));
}

void ViewRecorder::fix_value(int location, const Literal& literal) {
  const auto may_change = [](TypeId type) { return names_an_object(type) || depends_on_settings(type); };
  if (std::ranges::none_of(std::views::keys(literal.values), may_change)) return;
  // A number means the same for ever, and need not be any type's.
  if (literal.values.contains(TypeId::kRegtype) && std::ranges::all_of(literal.written, is_digit)) return;
  for (const auto& [type, value] : literal.values) {
    if (info_of(type).element == TypeId::kRegtype &&
        has_stray_number(*runtime_.shared_catalog(), value.get(), location))
      return;
  }
  Edit& edit = replace(location, 1);
  if (literal.values.size() == 1) {
    const auto& [type, value] = *literal.values.begin();
    edit.mention = {.kind = Mention::Kind::kLiteral, .oid = static_cast<Oid>(type), .value = value};
    return;
  }
  std::vector<std::string> spellings{literal.written};
  for (const auto& [type, value] : literal.values) spellings.push_back(to_text(type, value.get(), runtime_));
  const auto fitting = std::ranges::find_if(
      spellings, [&](const std::string& text) { return always_reads_as(text, literal.values); });
  if (fitting == spellings.end())
    throw unsupported("in a view, comparing this literal with several types", location);
  edit.text = quote_literal(*fitting);
}

void ViewRecorder::cast_column(int location, TypeId type) {
  std::size_t last = token_at(location);
  while (last + 2 < tokens_.size() && tokens_[last + 1] == ".") last += 2;
  Edit& name = replace(static_cast<int>(tokens_.at(last).data() - statement_.data()), 1);
  name.text = fmt::format("{}::", tokens_[last]);
  edits_[static_cast<int>(name.end)] = {name.end, "",
                                        Mention{.kind = Mention::Kind::kType, .oid = static_cast<Oid>(type)}};
}

void ViewRecorder::mention_column(int location, const Mention& column) {
  if (enum_operands_.contains(location))
    throw unsupported("in a policy, using a column of a domain as its enum")
        .with_hint("Cast it to the enum.");
  const std::size_t first = token_at(location);
  std::size_t last = first;
  while (last + 2 < tokens_.size() && tokens_[last + 1] == ".") last += 2;
  Edit& edit = replace(location, last - first + 1);
  edit.text.clear();
  edit.mention = column;
}

// A dump is loaded without a search path, and PostgreSQL has an extension's functions in "public".
void ViewRecorder::fix_function(const Node& node) {
  if (!NODE_IS(node, FUNC_CALL) || edits_.contains(node.func_call->location)) return;
  const std::vector<std::string> names = strings_of(NODES(*node.func_call, funcname));
  if (node.func_call->n_args == 1 && FunctionTable::built_in().overloads(names.back()).empty() &&
      runtime_.find_user_type(names.size() > 1 ? names[names.size() - 2] : "", names.back()))
    throw unsupported("in a view, the name of an enum as a function", node.func_call->location);
  if (!extension_of(names.back()).empty())
    replace(node.func_call->location, dotted_tokens(names.size())).text = "public." + names.back();
}

void ViewRecorder::fix_type(const Node& node) {
  if (!NODE_IS(node, TYPE_CAST)) return;
  const PgQuery__TypeName& written = *node.type_cast->type_name;
  const std::vector<std::string> names = strings_of(NODES(written, names));
  const std::string schema = names.size() > 1 ? names[names.size() - 2] : "";
  const Catalog& catalog = *runtime_.shared_catalog();
  const UserType* type = runtime_.resolve_type(catalog, schema, names.back());
  const bool of_array = type == nullptr && names.back().starts_with('_') && !find_type(names.back());
  if (of_array) type = runtime_.resolve_type(catalog, schema, names.back().substr(1));
  if (type == nullptr) return;
  Edit& edit = replace(written.location, dotted_tokens(names.size()));
  edit.mention = {.kind = Mention::Kind::kType, .oid = type->oid};
  if (of_array) edit.text = "[]";
}

int ViewRecorder::end_of_target(int location) const {
  constexpr std::string_view kFollowers =
      " , ) from where group having window order limit offset fetch for union intersect except ";
  std::size_t at = token_at(location);
  for (int depth = 0; at < tokens_.size(); ++at) {
    const std::string word = lowercase(tokens_[at]);
    if (at > 0 && tokens_[at - 1] == ".") continue;
    if (depth == 0 && kFollowers.contains(fmt::format(" {} ", word))) break;
    if (word == "(" || word == "[" || word == "case") ++depth;
    if (word == ")" || word == "]" || word == "end") --depth;
  }
  return static_cast<int>(tokens_[at - 1].data() + tokens_[at - 1].size() - statement_.data());
}

// The type may be renamed. Call it after fix_type().
void ViewRecorder::fix_name(const Node& node) {
  const auto is_mentioned = [this](const PgQuery__TypeName& type) { return edits_.contains(type.location); };
  if (!is_named_after_type(node, is_mentioned)) return;
  if (!NODE_IS(node, RES_TARGET)) throw unsupported("in a view, a cast in FROM without an alias");
  const int end = end_of_target(node.res_target->location);
  edits_[end] = {static_cast<std::size_t>(end),
                 " AS " + quote_identifier(column_heading(*node.res_target->val))};
}

void ViewRecorder::fill(View& view, const Node& query) {
  make_aliases_unique();
  for (const auto& [location, qualifier] : qualifiers_) {
    if (qualifier.names > 1 || alias_of(qualifier) != qualifier.name)
      replace(location, dotted_tokens(qualifier.names)).text = quote_identifier(alias_of(qualifier));
  }
  for (const auto& [location, column] : policed_columns_) mention_column(location, column);
  for (const auto& [location, star] : stars_) spell_out(location, star);
  for (const auto& [location, literal] : literals_) fix_value(location, literal);
  for (const auto& [location, type] : enum_operands_) cast_column(location, type);
  for_each_node(query.base, [this](const Node& node) {
    fix_type(node);
    fix_function(node);
  });
  for_each_node(query.base, [this](const Node& node) { fix_name(node); });

  view.text.clear();
  view.mentions.clear();
  const char* copied = query_.data();
  for (const auto& [location, edit] : edits_) {
    view.text.append(copied, statement_.data() + location);
    copied = statement_.data() + edit.end;
    if (edit.mention) {
      view.mentions.emplace_back(*edit.mention).at = static_cast<std::uint32_t>(view.text.size());
      view.text += edit.text;
    } else {
      append_apart(view.text, edit.text, {copied, query_.data() + query_.size()});
    }
  }
  view.text.append(copied, query_.data() + query_.size());
  view.grouping_keys.assign(grouping_keys_.begin(), grouping_keys_.end());
}

bool ViewRecorder::means_the_same(const ViewRecorder& other) const {
  const auto same_value = [](const auto& one, const auto& another) {
    return one.first == another.first && identical(one.second.get(), another.second.get());
  };
  const auto same_values = [&](const Literal& one, const Literal& another) {
    return std::ranges::equal(one.values, another.values, same_value);
  };
  return enum_operands_.empty() &&
         std::ranges::equal(std::views::join(std::views::values(bindings_)),
                            std::views::join(std::views::values(other.bindings_))) &&
         std::ranges::equal(std::views::values(literals_), std::views::values(other.literals_), same_values);
}

namespace {

// Whether all that follows a WITH is DATA or NO DATA.
bool ends_with_data(Tokens rest) {
  std::string word = lowercase(rest.next());
  if (word == "no") word = lowercase(rest.next());
  const std::string_view end = rest.next();
  return word == "data" && (end.empty() || end == ";");
}

}  // namespace

std::string_view query_of_view(std::string_view statement, const PgQuery__ViewStmt& create) {
  Tokens tokens(statement.substr(create.view->location));
  for (std::string_view token = tokens.next(), before; !token.empty();
       before = std::exchange(token, tokens.next())) {
    if (before != "." && lowercase(token) == "as") break;
  }
  const std::string_view first = tokens.next();
  std::string_view last = first;
  for (std::string_view token = tokens.next(); !token.empty() && token != ";"; token = tokens.next()) {
    if (last != "." && lowercase(token) == "with" && ends_with_data(tokens)) break;
    last = token;
  }
  return {first.data(), last.data() + last.size()};
}

}  // namespace tideline::sql
