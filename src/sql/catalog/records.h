// The stored form of catalog objects. Decoding leaves expressions unbound, and throws XX001 or, for
// a newer version, 0A000.
#pragma once

#include "sql/catalog/record_codec.h"
#include "sql/catalog/schema.h"

namespace tideline::sql {

// The first byte of each key in the catalog's tree. Kinds are loaded in this order.
enum class ObjectKind : char {
  kUpgradeMark = 'a',  // See Catalog::has_upgrade_mark().
  kRoutine = 'b',
  kCasing = 'c',
  kType = 'd',
  kShard = 'i',
  kSchema = 'n',
  kPublication = 'p',
  kRole = 'r',
  kSequence = 's',
  kTable = 't',
  kSubscription = 'u',
  kView = 'v',
  kName = 'z',  // These hold nothing: their keys make creators of one name wait.
  // No release scans the keys from kName on, so the older ones ignore this.
  kTemporaryGrantee = '~',
};

// A kind of object that version 1 lacks. It has an `oid`, a `kKind`, and fields() beside it.
template <class T>
concept ExtendedObject = requires(T object) {
  { T::kKind } -> std::convertible_to<ObjectKind>;
  { object.oid } -> std::convertible_to<Oid>;
};

void fields(auto& io, Is<StoredExpr> auto& x) { io(x.text); }

void fields(auto& io, Is<Check> auto& x) {
  io(x.oid, x.name, x.condition, x.comment);
  io.optional(x.not_valid, x.inherited_from);
}

[[nodiscard]] Bytes encode_record(const Table& table);
[[nodiscard]] Bytes encode_record(const Index& index);  // Only to compare.
[[nodiscard]] Bytes encode_record(const Sequence& sequence);
[[nodiscard]] Bytes encode_record(const StoredRole& role);
[[nodiscard]] Bytes encode_record(const std::string& text);
[[nodiscard]] Bytes encode_record(const ExtendedObject auto& object) {
  return encode_fields(object, RecordVersion::kExtended);
}

void decode_record(ByteView record, Table& table);
void decode_record(ByteView record, Sequence& sequence);
void decode_record(ByteView record, StoredRole& role);
void decode_record(ByteView record, std::string& text);
void decode_record(ByteView record, ExtendedObject auto& object) { decode_fields(record, object); }

}  // namespace tideline::sql
