#include "sql/routine/session_reliance.h"

#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/exec/execution.h"
#include "sql/expr/postgres_names.h"
#include "sql/parser/tokens.h"
#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Path = std::vector<std::string>;

// What a body is bound under, here and for an index.
struct Bindings {
  Path here;
  Path for_index;
  bool zone_differs = false;
  bool date_order_differs = false;
  bool floats_differ = false;

  auto operator<=>(const Bindings&) const = default;
};

Bindings inside(const Routine& routine, Bindings bindings) {
  for (const std::string_view setting : routine.settings) {
    const std::size_t equals = setting.find('=');
    const std::string name = lowercase(setting.substr(0, equals));
    if (name == "search_path")
      bindings.here = bindings.for_index = split_identifiers(setting.substr(equals + 1), ',');
    if (name == "timezone") bindings.zone_differs = false;
    if (name == "datestyle") bindings.date_order_differs = false;
    if (name == "extra_float_digits") bindings.floats_differ = false;
  }
  return bindings;
}

// Whatever the role.
std::vector<Oid> schemas_named(const Catalog& catalog, const Path& path) {
  std::vector<Oid> schemas;
  if (std::ranges::count(path, "pg_catalog") == 0) schemas.push_back(kCatalogSchemaOid);
  for (const std::string& name : path) {
    const std::optional<Oid> schema = find_schema(catalog, name);
    if (schema && std::ranges::count(schemas, *schema) == 0) schemas.push_back(*schema);
  }
  return schemas;
}

std::optional<std::string_view> literal_in(std::string_view token) {
  const bool has_dollars = token.starts_with('$');
  const std::size_t quote = has_dollars ? token.find('$', 1) : token.substr(0, 2).find('\'');
  if (quote == std::string_view::npos || token.starts_with('"')) return std::nullopt;
  const std::string_view rest = token.substr(quote + 1);
  return rest.substr(0, rest.size() - (has_dollars ? quote + 1 : 1));
}

class BodyReader {
 public:
  explicit BodyReader(Runtime& runtime) : runtime_(runtime), catalog_(runtime.catalog()) {}

  bool differs(Oid routine, Bindings bindings) {
    add(routine, std::move(bindings));
    while (!unread_.empty()) {
      const auto [oid, caller, around] = unread_.back();
      unread_.pop_back();
      runtime_.check_interrupts();
      const Routine& next = require_routine(catalog_, oid);
      const ActingRole acting(runtime_, next.security_definer ? runtime_.owner_of(catalog_, next) : caller);
      for (const Oid of_default : next.needs) add(of_default, around);
      if (body_differs(next.body, inside(next, around))) return true;
    }
    return false;
  }

 private:
  using Call = std::tuple<Oid, Oid, Bindings>;  // The routine and its caller's role come first.

  void add(Oid routine, Bindings bindings) {
    if (find_routine(catalog_, routine) == nullptr) return;
    const auto [call, is_new] = seen_.emplace(routine, runtime_.role_oid(), std::move(bindings));
    if (is_new) unread_.push_back(*call);
  }

  bool body_differs(std::string_view body, const Bindings& bindings) {
    if (bindings.floats_differ) return true;
    Path path = bindings.here;
    std::ranges::replace(path, std::string("$user"), runtime_.role(catalog_).name);
    std::vector<Oid> here = schemas_named(catalog_, path);
    std::erase_if(here, [&](Oid each) { return !runtime_.may_in_schema(catalog_, each, privilege::kUsage); });
    const std::vector<Oid> for_index = schemas_named(catalog_, bindings.for_index);
    const bool times_differ = bindings.zone_differs || bindings.date_order_differs;

    Tokens tokens(body);
    std::array<std::string, 3> last;
    for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
      const std::optional<std::string_view> literal = literal_in(token);
      const std::string word = literal ? "" : name_in(token);
      const auto [first, qualifier, dot] = std::exchange(last, {last[1], last[2], word});
      if (literal) {
        if (times_differ && is_another_time_here(*literal, bindings)) return true;
        continue;
      }
      // A zone that is computed may be an abbreviation of the session's, and a statement may be anything.
      const bool is_zone = (first == "at" && dot == "zone") || (qualifier == "timezone" && dot == "(");
      if (is_zone && bindings.zone_differs) return true;
      if (word == "date_trunc" && bindings.zone_differs && computes_third_argument(tokens)) return true;
      if (word == "execute" && (here != for_index || times_differ)) return true;

      const std::optional<Oid> schema = dot == "." ? find_schema(catalog_, qualifier) : std::nullopt;
      const std::vector<Oid> found = schema ? std::vector{*schema} : holders(here, word);
      if (!schema && found != holders(for_index, word) && has_several_holders(word)) return true;
      for (const Oid each : found) {
        for (auto [at, end] = catalog_.routine_names.equal_range({each, word}); at != end; ++at)
          add(at->second->oid, bindings);
      }
    }
    return false;
  }

  static bool computes_third_argument(Tokens call) {
    int depth = 0;
    int commas = 0;
    for (std::string_view token = call.next(); !token.empty(); token = call.next()) {
      if (token == "(") ++depth;
      if (token == ")") --depth;
      if (depth <= 0) break;
      if (commas == 2 && !literal_in(token)) return true;
      if (depth == 1 && token == ",") ++commas;
    }
    return false;
  }

  // Those in which it names a function or a type.
  [[nodiscard]] std::vector<Oid> holders(std::vector<Oid> schemas, const std::string& name) const {
    std::erase_if(schemas, [&](Oid schema) {
      return !catalog_.routine_names.contains({schema, name}) &&
             find_user_type(catalog_, schema, name) == nullptr &&
             catalog_.find_name(schema, name) == nullptr &&
             (schema != kCatalogSchemaOid || !postgres_has_function(name));
    });
    return schemas;
  }

  // With one, a session either finds what the index did, or fails.
  [[nodiscard]] bool has_several_holders(const std::string& name) const {
    std::vector<Oid> all{kCatalogSchemaOid, kPublicSchemaOid};
    for (const auto& [oid, schema] : catalog_.schemas) all.push_back(oid);
    return holders(std::move(all), name).size() > 1;
  }

  [[nodiscard]] bool is_another_time_here(std::string_view literal, const Bindings& bindings) const {
    const FormatContext for_index;
    FormatContext here;
    if (bindings.zone_differs) here.time_zone = runtime_.time_zone;
    if (bindings.date_order_differs) here.first_in_date = runtime_.first_in_date;
    here.date_order_is_chosen = runtime_.date_order_is_chosen;
    const std::string zone = lowercase(literal);
    if (zone != "utc" && zone != "gmt" && here.time_zone.abbreviations().contains(zone)) return true;
    Arena arena(runtime_.memory);
    const TypeId type = literal.contains('{') ? info_of(TypeId::kTimestampTz).array : TypeId::kTimestampTz;
    const auto read = [&](const FormatContext& context) {
      try {
        return parse_text(type, literal, context, arena);
      } catch (const SqlError&) {
        return Value();
      }
    };
    return !identical(read(here), read(for_index));
  }

  Runtime& runtime_;
  const Catalog& catalog_;
  std::set<Call> seen_;
  std::vector<Call> unread_;
};

}  // namespace

bool calls_follow_session(Runtime& runtime, const Expr& root) {
  return any_node(root, [&](const Expr& node) {
    if (!calls_routine(node)) return false;
    return BodyReader(runtime).differs(
        node.index,
        {.here = runtime.settings.effects().search_path,
         .for_index = {"public"},
         .zone_differs = runtime.settings.show("TimeZone").value_or(Settings::Shown()).value != "UTC",
         .date_order_differs = runtime.first_in_date != DateField::kMonth,
         .floats_differ = runtime.extra_float_digits <= 0});
  });
}

bool names_follow_role(Runtime& runtime, const Routine& routine) {
  const Path& path = runtime.settings.effects().search_path;
  return runtime.search_path(runtime.catalog(), true) != schemas_named(runtime.catalog(), path) &&
         BodyReader(runtime).differs(routine.oid, {.here = path, .for_index = path});
}

}  // namespace tideline::sql
