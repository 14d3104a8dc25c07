#include "sql/catalog/rows.h"

#include <algorithm>

#include "sql/catalog/inverted_entries.h"
#include "sql/catalog/store.h"
#include "sql/error.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Answers to a session, but has none of its settings: all must compute the same entry for a row.
class DefaultSettings final : public Environment {
 public:
  explicit DefaultSettings(Environment& session) : session_(session) { memory = session.memory; }
  void check_interrupts() override { session_.check_interrupts(); }
  Runtime& session() override { return session_.session(); }  // See StatementFrame::is_for_index.

 private:
  Environment& session_;
};

}  // namespace

Value evaluate_for_index(const StoredExpr& expr, const EvalContext& context) {
  DefaultSettings environment(*context.environment);
  EvalContext of_row{&environment, context.arena, context.row};
  return expr.folded->evaluate(of_row);
}

KeyDecoder::KeyDecoder(std::span<const KeyPart> parts, const std::vector<bool>& wanted) {
  for (const KeyPart& part : parts)
    steps_.emplace_back(part, !part.expression && wanted[part.column] && key_is_lossless(part.type));
  while (!steps_.empty() && !steps_.back().second) steps_.pop_back();
}

RowDecoder::RowDecoder(const Table& table, const std::vector<bool>& wanted) : table_(&table) {
  if (const Index* key = table.primary_key()) key_ = KeyDecoder(key->parts, wanted);
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    const auto column = static_cast<std::uint16_t>(i);
    if (wanted[column] && !table.in_key(column)) stored_.push_back(column);
  }
  for (const std::uint16_t column : stored_) used_ |= txn::column_bit(column);
}

void IndexEntry::build(const Index& index, EvalContext& context, ByteView row_key) {
  present = index.state != IndexState::kAbandoned &&
            (!index.predicate || evaluate_for_index(index.predicate, context).is_true());
  if (!present) return;
  key.clear();
  value.clear();
  exclusive = index.unique;
  for (const KeyPart& part : index.parts) {
    const Value held =
        part.expression ? evaluate_for_index(part.expression, context) : context.row[part.column];
    append_key(part.type, held, part.order, key);
    if (held.is_null() && !index.nulls_not_distinct) exclusive = false;
  }
  if (!index.included.empty()) Encoder(value).put_varint(exclusive ? row_key.size() : 0);
  (exclusive ? value : key).append(row_key);
  for (const std::uint16_t column : index.included) pack_value(context.row[column], value);
}

EntryDecoder::EntryDecoder(const Table& table, const Index& index, const std::vector<bool>& wanted)
    : index_(index), parts_(index.parts, wanted), wanted_(wanted) {
  if (const Index* key = table.primary_key()) row_key_ = KeyDecoder(key->parts, wanted);
}

void EntryDecoder::decode(const txn::Row& entry, Value* row, Arena& arena) const {
  parts_.decode(entry.key, row, arena);
  row_key_.decode(row_key_of(index_, entry), row, arena);
  if (index_.included.empty()) return;
  Decoder in(entry.value);
  (void)in.get_sized();
  for (const std::uint16_t column : index_.included) {
    const Value value = unpack_value(in);
    if (wanted_[column]) row[column] = value;
  }
}

ByteView row_key_of(const Index& index, const txn::Row& entry) {
  if (index.inverted) return after_term(entry.key);
  const ByteView in_value = index.included.empty() ? entry.value : Decoder(entry.value).get_sized();
  if (!in_value.empty()) return in_value;
  ByteView key = entry.key;
  for (const KeyPart& part : index.parts) skip_key(part.type, part.order, key);
  return key;
}

void encode_row(const Table& table, const Value* row, Bytes& out, MemoryCharge& memory) {
  const std::span values(row, table.columns.size());
  std::size_t large_bytes = 0;
  for (const Value value : values) large_bytes += value.is_large() ? value.as_bytes().size() : 0;
  out.clear();
  if (large_bytes > memory.bytes()) [[unlikely]] {
    memory.resize(large_bytes);
    // Growing by doubling would take up to three times as much.
    out.reserve(large_bytes + std::min<std::size_t>(values.size() * 4 * kKiB, large_bytes / 8) + kKiB);
  }
  table.codec.encode(values, out);
}

void append_row_key(txn::Transaction& transaction, const Table& table, const Value* row, Bytes& out) {
  if (const Index* primary = table.primary_key()) return append_key_parts(primary->parts, row, out);
  const auto number = must(transaction.next_value(kRowNumberSequence, {}));
  if (!number) throw SqlError(sqlstate::kLimitExceeded, "the database has used up its row numbers");
  append_key(TypeId::kInt8, Value::integer(*number), {}, out);
}

std::string describe_key(const Table& table, const Index& index, ByteView key, const FormatContext& context) {
  std::string names;
  std::string values;
  Arena arena;
  for (const KeyPart& part : index.parts) {
    const std::string_view separator = names.empty() ? "" : ", ";
    const Type type = part.expression ? part.type : table.columns[part.column].type;
    Value value = take_key(part.type, part.order, key, arena);
    if (!value.is_null()) value = apply_modifier(type, value, true, arena);
    names.append(separator).append(part.expression
                                       ? deparse(*part.expression.bound, table.column_names(), true, &context)
                                       : quote_identifier(table.columns[part.column].name));
    values.append(separator).append(to_text(part.type, value, context));
  }
  return fmt::format("({})=({})", names, values);
}

}  // namespace tideline::sql
