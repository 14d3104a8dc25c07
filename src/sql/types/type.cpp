#include "sql/types/type.h"

#include <array>
#include <vector>

#include "sql/error.h"
#include "sql/types/interval.h"
#include "sql/types/io.h"
#include "sql/types/numeric.h"
#include "sql/types/tid.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using R = Representation;

struct Scalar {
  TypeId id;
  std::string_view name;
  std::string_view sql_name;
  std::int16_t length;
  char category;
  bool preferred;
  Representation representation;
  Oid array;
};

constexpr auto kScalars = std::to_array<Scalar>({
    {kBool, "bool", "boolean", 1, 'B', true, R::kInteger, 1000},
    {kBytea, "bytea", "bytea", -1, 'U', false, R::kBytes, 1001},
    {kChar, "char", "\"char\"", 1, 'Z', false, R::kInteger, 1002},
    {kName, "name", "name", 64, 'S', false, R::kBytes, 1003},
    {kInt8, "int8", "bigint", 8, 'N', false, R::kInteger, 1016},
    {kInt2, "int2", "smallint", 2, 'N', false, R::kInteger, 1005},
    {kInt4, "int4", "integer", 4, 'N', false, R::kInteger, 1007},
    {kRegproc, "regproc", "regproc", 4, 'N', false, R::kInteger, 1008},
    {kText, "text", "text", -1, 'S', true, R::kBytes, 1009},
    {kOid, "oid", "oid", 4, 'N', true, R::kInteger, 1028},
    {kTid, "tid", "tid", -1, 'U', false, R::kBytes, 1010},
    {kJson, "json", "json", -1, 'U', false, R::kBytes, 199},
    {kCidr, "cidr", "cidr", -1, 'I', false, R::kBytes, 651},
    {kFloat4, "float4", "real", 4, 'N', false, R::kFloat, 1021},
    {kFloat8, "float8", "double precision", 8, 'N', true, R::kFloat, 1022},
    {kUnknown, "unknown", "unknown", -2, 'X', false, R::kBytes, 0},
    {kInet, "inet", "inet", -1, 'I', true, R::kBytes, 1041},
    {kBpchar, "bpchar", "character", -1, 'S', false, R::kPaddedBytes, 1014},
    {kVarchar, "varchar", "character varying", -1, 'S', false, R::kBytes, 1015},
    {kDate, "date", "date", 4, 'D', false, R::kInteger, 1182},
    {kTime, "time", "time without time zone", 8, 'D', false, R::kInteger, 1183},
    {kTimestamp, "timestamp", "timestamp without time zone", 8, 'D', false, R::kInteger, 1115},
    {kTimestampTz, "timestamptz", "timestamp with time zone", 8, 'D', true, R::kInteger, 1185},
    {kInterval, "interval", "interval", 16, 'T', true, R::kInterval, 1187},
    {kBit, "bit", "bit", -1, 'V', false, R::kBytes, 1561},
    {kVarbit, "varbit", "bit varying", -1, 'V', true, R::kBytes, 1563},
    {kNumeric, "numeric", "numeric", -1, 'N', false, R::kNumeric, 1231},
    {kRegprocedure, "regprocedure", "regprocedure", 4, 'N', false, R::kInteger, 2207},
    {kRegclass, "regclass", "regclass", 4, 'N', false, R::kInteger, 2210},
    {kRegtype, "regtype", "regtype", 4, 'N', false, R::kInteger, 2211},
    {kVoid, "void", "void", 4, 'P', false, R::kBytes, 0},
    {kRecord, "record", "record", -1, 'C', false, R::kComposite, static_cast<Oid>(kRecordArray)},
    {kTrigger, "trigger", "trigger", 4, 'P', false, R::kBytes, 0},
    {kUuid, "uuid", "uuid", 16, 'U', false, R::kUuid, 2951},
    {kLsn, "pg_lsn", "pg_lsn", 8, 'U', false, R::kInteger, 3221},
    {kJsonb, "jsonb", "jsonb", -1, 'U', false, R::kJsonb, 3807},
    {kJsonpath, "jsonpath", "jsonpath", -1, 'U', false, R::kBytes, 4073},
    {kXid8, "xid8", "xid8", 8, 'U', false, R::kInteger, 271},
    {kRegnamespace, "regnamespace", "regnamespace", 4, 'N', false, R::kInteger, 4090},
    {kRegrole, "regrole", "regrole", 4, 'N', false, R::kInteger, 4097},
});

constexpr Oid kOidLimit = 5079;

struct TypeTable {
  TypeTable() {
    array_names.reserve(2 * kScalars.size());
    for (const Scalar& type : kScalars) {
      const TypeId array = type.array == 0 ? kUnknown : TypeId{type.array};
      add({type.id, type.name, type.sql_name, type.length, type.category, type.preferred, type.representation,
           kUnknown, array});
      if (array == kUnknown) continue;
      const std::string& name = array_names.emplace_back(fmt::format("_{}", type.name));
      const std::string& sql_name = array_names.emplace_back(fmt::format("{}[]", type.sql_name));
      add({array, name, sql_name, -1, 'A', false, R::kArray, type.id, kUnknown});
    }
    add_polymorphic(2283, "anyelement");
    add_polymorphic(2277, "anyarray", TypeId{2283});
    add_polymorphic(2776, "anynonarray");
    add_polymorphic(3500, "anyenum");
    add_polymorphic(5077, "anycompatible");
    add_polymorphic(5078, "anycompatiblearray", TypeId{5077});
    add({kInt2Vector, "int2vector", "int2vector", -1, 'A', false, R::kArray, kInt2, kUnknown});
    add({kOidVector, "oidvector", "oidvector", -1, 'A', false, R::kArray, kOid, kUnknown});
  }
  void add_polymorphic(Oid oid, std::string_view name, TypeId element = kUnknown) {
    add({TypeId{oid}, name, name, -1, 'P', false, R::kBytes, element, kUnknown});
  }

  void add(const TypeInfo& info) {
    types.push_back(info);
    positions[static_cast<Oid>(info.id)] = static_cast<std::uint8_t>(types.size());
  }

  std::vector<std::string> array_names;
  std::vector<TypeInfo> types;
  std::array<std::uint8_t, kOidLimit> positions{};  // From 1; 0 for no type.
};

// No value may come to have such a type.
bool is_only_for_signatures(const TypeInfo& type) { return type.name.starts_with("any"); }

const TypeTable& table() {
  static const TypeTable types;
  return types;
}

}  // namespace

std::span<const TypeInfo> all_types() { return table().types; }

const TypeInfo& built_in_info(TypeId type) {
  const TypeTable& known = table();
  const auto oid = static_cast<Oid>(type);
  CHECK(oid < kOidLimit && known.positions[oid] != 0);
  return known.types[known.positions[oid] - 1];
}

std::optional<TypeId> find_type(Oid oid) {
  if (oid >= kOidLimit || table().positions[oid] == 0 || is_only_for_signatures(built_in_info(TypeId{oid})))
    return std::nullopt;
  return TypeId{oid};
}

std::optional<TypeId> find_type(std::string_view name) {
  for (const TypeInfo& type : all_types()) {
    if (type.name == name && !is_only_for_signatures(type)) return type.id;
  }
  return std::nullopt;
}

std::string type_name(Type type, const FormatContext* names) {
  const TypeInfo& info = info_of(type.id);
  if (type.oid() >= kFirstUserOid) {
    if (is_array(type.id)) return type_name(info.element, names) + "[]";
    const auto name = names != nullptr ? names->name_of_object(kRegtype, type.oid()) : std::nullopt;
    return name.value_or(fmt::format("{}.\"{}\"", kNumberedTypes, type.oid()));
  }
  if (type.modifier < 0) return std::string(info.sql_name);
  if (info.element != kUnknown) return type_name({info.element, type.modifier}) + "[]";
  switch (type.id) {
    case kBpchar:
    case kVarchar:
      return fmt::format("{}({})", info.sql_name, type.modifier - kModifierBias);
    case kNumeric: {
      const auto limits = NumericLimits::from_modifier(type.modifier);
      return fmt::format("numeric({},{})", limits.precision, limits.scale);
    }
    case kBit:
    case kVarbit:
      return fmt::format("{}({})", info.sql_name, type.modifier);
    case kTime:
      return fmt::format("time({}) without time zone", type.modifier);
    case kTimestamp:
      return fmt::format("timestamp({}) without time zone", type.modifier);
    case kTimestampTz:
      return fmt::format("timestamp({}) with time zone", type.modifier);
    case kInterval:
      return "interval" + IntervalLimits::from_modifier(type.modifier).to_string();
    default:
      return std::string(info.sql_name);
  }
}

TypeId row_type_of(Oid definer) {
  if (definer >= kDefinerLimit)
    throw SqlError(sqlstate::kLimitExceeded, "the database has used up its identifiers for row types");
  return TypeId{kFirstRowType + 2 * definer};
}

TypeId array_of(TypeId element) {
  const TypeInfo& info = info_of(element);
  if (info.element != kUnknown) throw unsupported("an array of more than one dimension");
  if (info.array == kUnknown) {
    throw SqlError(sqlstate::kUndefinedObject, "could not find array type for data type {}", info.sql_name);
  }
  return info.array;
}

bool is_comparable(TypeId type) {
  if (is_array(type)) return is_comparable(info_of(type).element);
  return type != kJson && type != kJsonpath && type != kVoid && type != kTrigger;
}

void require_comparable(TypeId type, std::string_view operation, int location) {
  if (is_comparable(type)) return;

  throw SqlError(sqlstate::kUndefinedFunction, "could not identify an {} operator for type {}", operation,
                 type_name(type))
      .at(location);
}

bool is_storable(TypeId type) {
  if (is_array(type)) return type != kInt2Vector && is_storable(info_of(type).element);
  return !is_oid(type) && type != kRecord && type != kTrigger && type != kUnknown && type != kVoid &&
         type != kChar && type != kName && type != kLsn && type != kTid && type != kJsonpath;
}

}  // namespace tideline::sql
