#include "sql/types/object_names.h"

#include <algorithm>

#include "sql/types/numbers.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kOtherPostgresTypes =
    " aclitem bit box cid cidr circle cstring datemultirange daterange inet int2vector int4multirange "
    "int4range"
    " int8multirange int8range jsonpath line lseg macaddr macaddr8 money nummultirange numrange oidvector "
    "path"
    " pg_lsn pg_snapshot point polygon record refcursor regcollation regconfig regdictionary regoper "
    "regoperator"
    " regprocedure regrole tid time timetz tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector"
    " txid_snapshot varbit xid xid8 xml ";

Oid parse_oid(std::string_view text) {
  const std::int64_t value = parse_integer(TypeId::kInt8, text);
  if (!fits<Oid>(value) && !fits<std::int32_t>(value)) {
    throw SqlError(sqlstate::kNumericOutOfRange, "value \"{}\" is out of range for type oid", text);
  }
  return static_cast<Oid>(value);
}

Oid parse_type_name(std::string_view text) {
  std::string name = lowercase(trim_spaces(text));
  if (name.starts_with("pg_catalog.")) name.erase(0, name.find('.') + 1);
  if (name == "int") name = "integer";
  if (name == "decimal") name = "numeric";
  if (name == "char") name = "character";
  for (const TypeInfo& type : all_types()) {
    if (type.sql_name == name || type.name == name) return static_cast<Oid>(type.id);
  }
  if (name.find_first_of("([\" ") != std::string::npos)
    throw unsupported(fmt::format("\"{}\" as a regtype", text));
  throw_unknown_type(name);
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
  if (type == TypeId::kRegtype) return parse_type_name(text);
  const std::string name = split_name(text).back();
  if (type == TypeId::kRegclass) {
    if (const std::optional<Oid> relation = context.find_relation(text)) return *relation;
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
  }
  if (type == TypeId::kRegproc) {
    if (name == "array_in") return kArrayInputOid;
    throw unsupported(fmt::format("\"{}\" as a regproc", text));
  }
  if (name == "pg_catalog") return kCatalogSchemaOid;
  if (name == "public") return kPublicSchemaOid;
  throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

std::string object_name(TypeId type, Oid oid, const FormatContext& context) {
  if (type != TypeId::kOid && oid == 0) return "-";
  if (type == TypeId::kRegclass) return context.relation_name(oid).value_or(std::to_string(oid));
  if (const auto named = find_type(oid); type == TypeId::kRegtype && named) return type_name(*named);
  if (type == TypeId::kRegproc && oid == kArrayInputOid) return "array_in";
  if (type == TypeId::kRegnamespace && oid == kCatalogSchemaOid) return "pg_catalog";
  if (type == TypeId::kRegnamespace && oid == kPublicSchemaOid) return "public";
  return std::to_string(oid);
}

}  // namespace tideline::sql
