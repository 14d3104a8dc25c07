// SQL types, numbered as PostgreSQL numbers them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tideline::sql {

class FormatContext;
using Oid = std::uint32_t;

// Array types have no names here: see array_of().
enum class TypeId : Oid {
  kBool = 16,
  kBytea = 17,
  kChar = 18,  // "char", one byte, for the catalog.
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,  // An array from 0, written without braces, for the catalog.
  kInt4 = 23,
  kRegproc = 24,
  kText = 25,
  kOid = 26,
  kOidVector = 30,  // As kInt2Vector.
  kJson = 114,
  kCidr = 650,
  kFloat4 = 700,
  kFloat8 = 701,
  kUnknown = 705,  // A quoted literal, NULL or parameter that has not met a type yet.
  kInet = 869,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kBit = 1560,
  kVarbit = 1562,
  kNumeric = 1700,
  kRegprocedure = 2202,
  kRegclass = 2205,
  kRegtype = 2206,
  kRecord = 2249,  // See composite.h.
  kVoid = 2278,
  kTrigger = 2279,
  kUuid = 2950,
  kLsn = 3220,
  kJsonb = 3802,
  kJsonpath = 4072,
  kXid8 = 5069,
  kRegnamespace = 4089,
  kRegrole = 4096,
};

inline constexpr Oid kFirstUserOid = 16384;

// The row of a table, a view or a composite type has a number in the upper half, which follows from the oid
// of that definer. Its array has the next.
inline constexpr Oid kFirstRowType = Oid{1} << 31;
[[nodiscard]] TypeId row_type_of(Oid definer);
[[nodiscard]] constexpr Oid definer_of_row(TypeId type) {
  return (static_cast<Oid>(type) - kFirstRowType) / 2;
}
// asyncpg cannot send a number of the upper half. So since 0.6.0 a composite type's own oid lies in this
// band, and clients know the type by that. What is stored keeps the row's number, which 0.5.0 reads.
inline constexpr Oid kFirstShownDefiner = Oid{7} << 27;
inline constexpr Oid kDefinerLimit = kFirstRowType / 2;
[[nodiscard]] constexpr Oid shown_oid(TypeId type) {
  const auto number = static_cast<Oid>(type);
  return number >= kFirstRowType + 2 * kFirstShownDefiner ? definer_of_row(type) + number % 2 : number;
}
inline constexpr TypeId kRecordArray{2287};
// Whether it is a record, such a row, or an array of either.
[[nodiscard]] constexpr bool holds_composites(TypeId type) {
  return static_cast<Oid>(type) >= kFirstRowType || type == TypeId::kRecord || type == kRecordArray;
}
[[nodiscard]] constexpr bool is_composite(TypeId type) {
  return type == TypeId::kRecord ||
         (static_cast<Oid>(type) >= kFirstRowType && static_cast<Oid>(type) % 2 == 0);
}

// A user's type has an even oid, and its array the next. So all but an enum's name and labels follows from
// its number. A domain is never a value's type: the value has the domain's base type.
[[nodiscard]] constexpr bool is_user_type(TypeId type) {
  return static_cast<Oid>(type) >= kFirstUserOid && static_cast<Oid>(type) < kFirstRowType;
}
[[nodiscard]] constexpr bool is_enum(TypeId type) {
  return is_user_type(type) && static_cast<Oid>(type) % 2 == 0;
}

// The modifiers of strings and numerics are this much more than what they encode.
inline constexpr std::int32_t kModifierBias = 4;

// Text is always ordered by bytes. Under "C" only ASCII has cases and classes, and by default the shard's
// Casing holds. Where operands differ the later of these wins, as in PostgreSQL. The first two are stored.
enum class Collation : std::uint8_t { kDefault, kC, kExplicitDefault, kExplicitC };

// What is left of it in a column.
[[nodiscard]] constexpr Collation implicit(Collation collation) {
  return collation == Collation::kC || collation == Collation::kExplicitC ? Collation::kC
                                                                          : Collation::kDefault;
}

struct Type {
  constexpr Type() = default;
  constexpr Type(TypeId type, std::int32_t typmod = -1)  // NOLINT(google-explicit-constructor)
      : id(type), modifier(typmod) {}
  bool operator==(const Type& other) const { return id == other.id && modifier == other.modifier; }
  [[nodiscard]] constexpr Oid oid() const { return static_cast<Oid>(id); }

  TypeId id = TypeId::kUnknown;
  std::int32_t modifier = -1;                 // PostgreSQL's typmod, as sent in a RowDescription.
  Collation collation = Collation::kDefault;  // It travels with the type, but makes no other type.
};

// How a Value holds a type. Types of one representation compare, hash and encode as keys alike.
enum class Representation : std::uint8_t {
  kInteger,  // Also bool, "char", oids, enums (a label's rank), date (days) and timestamps (microseconds),
             // from 2000-01-01.
  kFloat,
  kNumeric,
  kBytes,        // Text and bytea; json as it was written; see also bits.h and network.h.
  kPaddedBytes,  // char(n): trailing spaces do not count.
  kUuid,
  kInterval,
  kJsonb,  // Its output text.
  kArray,
  kComposite,
};

struct TypeInfo {
  TypeId id;
  std::string_view name;      // As in pg_type: "int4".
  std::string_view sql_name;  // As in messages: "integer".
  std::int16_t length;        // In a stored row; -1 when it varies.
  char category;              // As in pg_type.
  bool preferred;
  Representation representation;
  TypeId element;  // kUnknown unless this is an array.
  TypeId array;    // kUnknown if there is no array of this.
};

[[nodiscard]] const TypeInfo& built_in_info(TypeId type);
[[nodiscard]] inline TypeInfo info_of(TypeId type) {
  if (static_cast<Oid>(type) < kFirstUserOid) [[likely]]
    return built_in_info(type);
  const auto twin = TypeId{static_cast<Oid>(type) ^ 1};
  if (is_composite(type))
    return {type, "record", "record", -1, 'C', false, Representation::kComposite, TypeId::kUnknown, twin};
  if (is_enum(type))
    return {type, "enum", "enum", 8, 'E', false, Representation::kInteger, TypeId::kUnknown, twin};
  return {type, "_enum", "enum[]", -1, 'A', false, Representation::kArray, twin, TypeId::kUnknown};
}
// As in a RowDescription and pg_type.
[[nodiscard]] inline std::int16_t declared_length(TypeId type) {
  return is_enum(type) ? std::int16_t{4} : info_of(type).length;
}

// These know only the built-in types.
[[nodiscard]] std::span<const TypeInfo> all_types();
[[nodiscard]] std::optional<TypeId> find_type(Oid oid);
[[nodiscard]] std::optional<TypeId> find_type(std::string_view name);  // By its name in pg_type.

// In this made-up schema an enum is named by its oid, and its labels by their ranks. So stored
// expressions outlast any renaming.
inline constexpr std::string_view kNumberedTypes = "pg_numbered";

// "character varying(10)"; without a modifier, the name that messages use.
[[nodiscard]] std::string type_name(Type type, const FormatContext* names = nullptr);

[[nodiscard]] inline bool is_array(TypeId type) { return info_of(type).element != TypeId::kUnknown; }
[[nodiscard]] inline bool is_collatable(TypeId type) {
  return info_of(is_array(type) ? info_of(type).element : type).category == 'S';
}
[[nodiscard]] TypeId array_of(TypeId element);  // Throws if there is none.
[[nodiscard]] constexpr bool is_integer(TypeId type) {
  return type == TypeId::kInt2 || type == TypeId::kInt4 || type == TypeId::kInt8;
}
[[nodiscard]] constexpr bool is_bits(TypeId type) { return type == TypeId::kBit || type == TypeId::kVarbit; }
[[nodiscard]] constexpr bool is_network(TypeId type) {
  return type == TypeId::kInet || type == TypeId::kCidr;
}
[[nodiscard]] constexpr bool is_oid(TypeId type) {
  return type == TypeId::kOid || type == TypeId::kRegclass || type == TypeId::kRegtype ||
         type == TypeId::kRegproc || type == TypeId::kRegnamespace || type == TypeId::kRegprocedure ||
         type == TypeId::kRegrole;
}
// Whether it can be sorted and grouped: json cannot.
[[nodiscard]] bool is_comparable(TypeId type);
// Throws if not. `operation` is "equality" or "ordering".
void require_comparable(TypeId type, std::string_view operation, int location = -1);
// Whether a user's table may have a column of it. The others serve parameters and the catalog.
[[nodiscard]] bool is_storable(TypeId type);

}  // namespace tideline::sql
