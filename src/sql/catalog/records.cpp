#include "sql/catalog/records.h"

#include "base/checksum.h"
#include "sql/error.h"

namespace tideline::sql {
namespace {

constexpr Format kFormat{"TLCATLOG", 1};

template <class T, class Wanted>
concept Is = std::same_as<std::remove_const_t<T>, Wanted>;
template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;

// One list of fields serves both directions.
void fields(auto& io, Is<StoredExpr> auto& x) { io(x.text); }
void fields(auto& io, Is<KeyPart> auto& x) { io(x.column, x.type, x.order.descending, x.order.nulls_first); }
void fields(auto& io, Is<Check> auto& x) { io(x.oid, x.name, x.condition, x.comment); }
void fields(auto& io, Is<Column> auto& x) {
  io(x.name, x.type.id, x.type.modifier, x.not_null, x.not_null_name, x.identity, x.default_value, x.missing,
     x.comment);
}
void fields(auto& io, Is<Index> auto& x) {
  io(x.oid, x.constraint_oid, x.name, x.tree, x.parts, x.primary, x.unique, x.nulls_not_distinct, x.predicate,
     x.comment);
}
void fields(auto& io, Is<Table> auto& x) {
  io(x.oid, x.name, x.owner, x.tree, x.grants, x.comment, x.columns, x.indexes, x.checks);
}
void fields(auto& io, Is<Sequence> auto& x) {
  io(x.oid, x.name, x.owner, x.tree, x.grants, x.comment, x.type, x.rules.start, x.rules.increment,
     x.rules.min, x.rules.max, x.rules.cycle, x.owning_table, x.owning_column, x.for_identity);
}
void fields(auto& io, Is<StoredRole> auto& x) {
  io(x.oid, x.name, x.verifier, x.can_login, x.superuser, x.reads_all, x.writes_all, x.can_create,
     x.settings);
}

class RecordWriter {
 public:
  void operator()(const auto&... values) { (put(values), ...); }
  [[nodiscard]] Bytes sealed() const { return kFormat.seal(bytes_); }

 private:
  void put(const std::string& text) { out_.put_sized(text); }
  void put(const OwnedValue& value) { pack_value(value.get(), bytes_); }
  template <class T>
  void put(const std::vector<T>& items) {
    out_.put_varint(items.size());
    for (const T& item : items) put(item);
  }
  template <class Key, class T>
  void put(const std::map<Key, T>& items) {
    out_.put_varint(items.size());
    for (const auto& [key, item] : items) (*this)(key, item);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (Scalar<T>) {
      out_.put(value);
    } else {
      fields(*this, value);
    }
  }

  Bytes bytes_;
  Encoder out_{bytes_};
};

class RecordReader {
 public:
  explicit RecordReader(ByteView record) : in_(must(kFormat.open(record))) {}
  void operator()(auto&... values) { (get(values), ...); }
  void finish() const {
    if (!in_.finished()) throw SqlError(sqlstate::kDataCorrupted, "a catalog record is malformed");
  }

 private:
  void get(std::string& text) { text = in_.get_sized(); }
  void get(OwnedValue& value) { value.set(unpack_value(in_)); }
  template <class T>
  void get(std::vector<T>& items) {
    for (std::uint64_t left = in_.get_varint(); left > 0 && in_.ok(); --left) get(items.emplace_back());
  }
  template <class Key, class T>
  void get(std::map<Key, T>& items) {
    for (std::uint64_t left = in_.get_varint(); left > 0 && in_.ok(); --left) {
      Key key{};
      get(key);
      get(items[key]);
    }
  }
  template <class T>
  void get(T& value) {
    if constexpr (Scalar<T>) {
      value = in_.get<T>();
    } else {
      fields(*this, value);
    }
  }

  Decoder in_;
};

Bytes encode(const auto& object) {
  RecordWriter writer;
  writer(object);
  return writer.sealed();
}

void decode(ByteView record, auto& object) {
  RecordReader reader(record);
  reader(object);
  reader.finish();
}

}  // namespace

Bytes encode_record(const Table& table) { return encode(table); }
Bytes encode_record(const Sequence& sequence) { return encode(sequence); }
Bytes encode_record(const StoredRole& role) { return encode(role); }
Bytes encode_record(const std::string& text) { return encode(text); }

void decode_record(ByteView record, Table& table) { decode(record, table); }
void decode_record(ByteView record, Sequence& sequence) { decode(record, sequence); }
void decode_record(ByteView record, StoredRole& role) { decode(record, role); }
void decode_record(ByteView record, std::string& text) { decode(record, text); }

}  // namespace tideline::sql
