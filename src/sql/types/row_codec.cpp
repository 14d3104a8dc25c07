#include "sql/types/row_codec.h"

#include <algorithm>
#include <ranges>

#include "sql/error.h"
#include "sql/types/short_bytes.h"

namespace tideline::sql {
namespace {

constexpr char kVersion = 1;
constexpr std::size_t kHeaderBytes = 3;  // The version and a 16-bit column count.
// A numeric held in a word is stored as its scale and coefficient. Any other of this size gets a
// zero byte added, which no magnitude ends in.
constexpr std::size_t kWordNumericBytes = 9;

std::size_t bitmap_bytes(std::size_t columns) { return (columns + 7) / 8; }

void set_null(std::size_t column, char* bitmap) {
  bitmap[column / 8] = static_cast<char>(bitmap[column / 8] | (1 << (column % 8)));
}

[[noreturn]] void throw_malformed() {
  throw SqlError(sqlstate::kDataCorrupted, "a stored row is malformed or has an unknown version");
}

void put_numeric(Value value, Bytes& out) {
  Encoder to(out);
  if (!value.has_bytes()) {
    ShortBytes word;
    word.put_varint(kWordNumericBytes)
        .put(static_cast<std::uint8_t>(value.decimal_scale()))
        .put(value.as_integer());
    to.put_raw(word.view());
  } else if (value.as_bytes().size() == kWordNumericBytes) {
    to.put_varint(kWordNumericBytes + 1).put_raw(value.as_bytes()).put('\0');
  } else {
    to.put_sized(value.as_bytes());
  }
}

Value numeric_in(ByteView bytes) {
  if (bytes.size() == kWordNumericBytes) {
    return Value::decimal(load<std::int64_t>(bytes.data() + 1), static_cast<std::uint8_t>(bytes[0]));
  }
  if (bytes.size() < 3) throw_malformed();
  const bool padded = bytes.size() == kWordNumericBytes + 1 && bytes.back() == '\0';
  return Value::bytes(padded ? bytes.substr(0, kWordNumericBytes) : bytes);
}

}  // namespace

// Reads the columns of one row, in ascending order.
class RowCodec::Reader {
 public:
  Reader(const RowCodec& codec, ByteView row) : columns_(codec.columns_), variable_({}) {
    if (row.size() < kHeaderBytes || row[0] != kVersion) throw_malformed();
    count_ = load<std::uint16_t>(row.data() + 1);
    if (count_ > columns_.size()) throw_malformed();
    const std::size_t fixed_start = kHeaderBytes + bitmap_bytes(count_);
    const std::size_t fixed_end = fixed_start + (count_ == 0 ? 0 : columns_[count_ - 1].fixed_end);
    if (row.size() < fixed_end) throw_malformed();
    nulls_ = row.data() + kHeaderBytes;
    fixed_ = row.data() + fixed_start;
    variable_ = Decoder(row.substr(fixed_end));
  }

  void read(std::size_t index, Value& into) {
    const Column& column = columns_[index];
    if (column.storage == Storage::kNone) return;
    if (index >= count_) [[unlikely]] {
      into = column.missing.get();
    } else if (is_null(index)) {
      into = {};
    } else {
      into = value_of(column);
    }
  }

  bool without_dropped(ByteView row, Bytes& out) {
    const auto is_left_over = [&](std::size_t index) {
      return columns_[index].dropped && columns_[index].storage != Storage::kNone && !is_null(index);
    };
    if (std::ranges::none_of(std::views::iota(std::size_t{0}, count_), is_left_over)) return false;
    const std::size_t fixed_start = fixed_ - row.data();
    out = row.substr(0, fixed_start + columns_[count_ - 1].fixed_end);
    for (std::size_t i = 0; i < count_; ++i) {
      const Column& column = columns_[i];
      if (is_left_over(i)) set_null(i, &out[kHeaderBytes]);
      if (column.storage >= Storage::kNumeric) {
        const ByteView bytes = variable(column.offset);
        Encoder(out).put_sized(column.dropped ? ByteView() : bytes);
      } else if (column.dropped) {
        std::fill(out.data() + fixed_start + column.offset, out.data() + fixed_start + column.fixed_end,
                  '\0');
      }
    }
    return true;
  }

 private:
  [[nodiscard]] bool is_null(std::size_t index) const {
    return ((nulls_[index / 8] >> (index % 8)) & 1) != 0;
  }

  Value value_of(const Column& column) {
    switch (column.storage) {
      case Storage::kInt8:
        return Value::integer(load<std::uint8_t>(fixed_ + column.offset));
      case Storage::kInt16:
        return Value::integer(load<std::int16_t>(fixed_ + column.offset));
      case Storage::kInt32:
        return Value::integer(load<std::int32_t>(fixed_ + column.offset));
      case Storage::kWord:
        return Value::integer(load<std::int64_t>(fixed_ + column.offset));
      case Storage::kSixteenBytes:
        return Value::bytes({fixed_ + column.offset, 16});
      case Storage::kNumeric:
        return numeric_in(variable(column.offset));
      default:
        return Value::bytes(variable(column.offset));
    }
  }

  ByteView variable(std::uint32_t ordinal) {
    ByteView bytes;
    for (; next_variable_ <= ordinal; ++next_variable_) bytes = variable_.get_sized();
    if (!variable_.ok()) throw_malformed();
    return bytes;
  }

  std::span<const Column> columns_;
  std::size_t count_ = 0;
  const char* nulls_ = nullptr;
  const char* fixed_ = nullptr;
  Decoder variable_;
  std::uint32_t next_variable_ = 0;
};

void RowCodec::add_column(TypeId type, Value missing, bool stored) {
  const TypeInfo& info = info_of(type);
  const auto [storage, width] = [&]() -> std::pair<Storage, std::uint32_t> {
    if (!stored) return {Storage::kNone, 0};
    switch (info.representation) {
      case Representation::kInteger:
        if (info.length == 1) return {Storage::kInt8, 1};
        if (info.length == 2) return {Storage::kInt16, 2};
        if (info.length == 4 && !is_oid(type)) return {Storage::kInt32, 4};
        return {Storage::kWord, 8};
      case Representation::kFloat:
        return {Storage::kWord, 8};
      case Representation::kUuid:
      case Representation::kInterval:
        return {Storage::kSixteenBytes, 16};
      case Representation::kNumeric:
        return {Storage::kNumeric, 0};
      default:
        return {Storage::kBytes, 0};
    }
  }();
  const std::uint32_t fixed_start = columns_.empty() ? 0 : columns_.back().fixed_end;
  const std::uint32_t offset = storage >= Storage::kNumeric ? variable_columns_++ : fixed_start;
  places_.push_back(static_cast<std::uint16_t>(columns_.size()));
  columns_.push_back({storage, offset, fixed_start + width, false, OwnedValue(missing)});
}

void RowCodec::add_dropped_column(TypeId type, bool stored) {
  add_column(type, {}, stored);
  columns_.back().dropped = true;
  places_.pop_back();
}

void RowCodec::encode(std::span<const Value> values, Bytes& out) const {
  const std::size_t count = columns_.size();
  CHECK(values.size() >= size());
  const std::size_t start = out.size();
  const std::size_t fixed_start = start + kHeaderBytes + bitmap_bytes(count);
  out.resize(fixed_start + (count == 0 ? 0 : columns_.back().fixed_end));
  out[start] = kVersion;
  store(&out[start + 1], static_cast<std::uint16_t>(count));

  const Value* next = values.data();
  for (std::size_t i = 0; i < count; ++i) {
    const Column& column = columns_[i];
    const Value value = column.dropped ? Value() : *next++;
    if (column.storage == Storage::kNone) continue;
    if (value.is_null()) {
      set_null(i, &out[start + kHeaderBytes]);
      if (column.storage >= Storage::kNumeric) out.push_back('\0');
      continue;
    }
    switch (column.storage) {
      case Storage::kInt8:
        store(&out[fixed_start + column.offset], static_cast<std::uint8_t>(value.as_integer()));
        break;
      case Storage::kInt16:
        store(&out[fixed_start + column.offset], static_cast<std::int16_t>(value.as_integer()));
        break;
      case Storage::kInt32:
        store(&out[fixed_start + column.offset], static_cast<std::int32_t>(value.as_integer()));
        break;
      case Storage::kWord:
        store(&out[fixed_start + column.offset], value.as_integer());
        break;
      case Storage::kSixteenBytes:
        std::memcpy(&out[fixed_start + column.offset], value.as_bytes().data(), 16);
        break;
      case Storage::kNumeric:
        put_numeric(value, out);
        break;
      default:
        Encoder(out).put_sized(value.as_bytes());
    }
  }
}

void RowCodec::decode(ByteView row, std::span<Value> values) const {
  CHECK(values.size() >= size());
  Reader reader(*this, row);
  for (std::size_t i = 0; i < size(); ++i) reader.read(places_[i], values[i]);
}

void RowCodec::decode(ByteView row, std::span<const std::uint16_t> wanted, std::span<Value> values) const {
  Reader reader(*this, row);
  for (const std::uint16_t i : wanted) reader.read(places_[i], values[i]);
}

bool RowCodec::without_dropped(ByteView row, Bytes& out) const {
  return Reader(*this, row).without_dropped(row, out);
}

}  // namespace tideline::sql
