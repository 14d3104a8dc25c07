#include "sql/types/object_names.h"

#include <algorithm>

#include "sql/types/numbers.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kOtherPostgresTypes =
    " aclitem any anyarray anycompatible anycompatiblearray anyelement anyenum anynonarray anyrange "
    "event_trigger internal box cid circle cstring datemultirange daterange int4multirange "
    "int4range"
    " int8multirange int8range line lseg macaddr macaddr8 money nummultirange numrange "
    "path"
    " pg_snapshot point polygon refcursor regcollation regconfig regdictionary regoper "
    "regoperator"
    " timetz tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector"
    " txid_snapshot xid xml ";

Oid parse_oid(std::string_view text) {
  const std::int64_t value = parse_integer(TypeId::kInt8, text);
  if (!fits<Oid>(value) && !fits<std::int32_t>(value)) {
    throw SqlError(sqlstate::kNumericOutOfRange, "value \"{}\" is out of range for type oid", text);
  }
  return static_cast<Oid>(value);
}

}  // namespace

void throw_unknown_type(std::string_view name, int location) {
  if (kOtherPostgresTypes.contains(fmt::format(" {} ", name)))
    throw unsupported(fmt::format("type {}", name), location);
  throw SqlError(sqlstate::kUndefinedObject, "type \"{}\" does not exist", name).at(location);
}

Oid parse_object_name(TypeId type, std::string_view text, const FormatContext& context) {
  if (type == TypeId::kOid || (!text.empty() && std::ranges::all_of(text, is_digit))) return parse_oid(text);
  if (text == "-") return 0;
  if (type == TypeId::kRegproc || type == TypeId::kRegprocedure) {
    std::string_view name = text;
    if (name.starts_with("pg_catalog.")) name.remove_prefix(name.find('.') + 1);
    if (name == object_name(type, kArrayInputOid, context)) return kArrayInputOid;
    if (const std::optional<Oid> found = context.find_object(type, text)) return *found;
    throw SqlError(sqlstate::kUndefinedFunction, "function \"{}\" does not exist", text);
  }
  if (const auto found =
          type == TypeId::kRegclass ? context.find_relation(text) : context.find_object(type, text))
    return *found;
  if (type == TypeId::kRegtype) throw_unknown_type(text);
  const std::string name = split_name(text).back();
  if (type == TypeId::kRegclass)
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
  if (type == TypeId::kRegrole)
    throw SqlError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
  throw missing_schema(name);
}

std::string object_name(TypeId type, Oid oid, const FormatContext& context) {
  if (type == TypeId::kOid) return std::to_string(oid);
  if (oid == 0) return "-";
  if (type == TypeId::kRegclass) return context.relation_name(oid).value_or(std::to_string(oid));
  if (type == TypeId::kRegproc && oid == kArrayInputOid) return "array_in";
  if (type == TypeId::kRegprocedure && oid == kArrayInputOid) return "array_in(cstring,oid,integer)";
  return context.name_of_object(type, oid).value_or(std::to_string(oid));
}

SqlError missing_schema(std::string_view name) {
  return {sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name};
}

}  // namespace tideline::sql
