#include "sql/catalog/rows.h"

#include <algorithm>

#include "sql/catalog/store.h"
#include "sql/error.h"
#include "sql/types/text.h"

namespace tideline::sql {

KeyDecoder::KeyDecoder(std::span<const KeyPart> parts, const std::vector<bool>& wanted) {
  for (const KeyPart& part : parts)
    steps_.emplace_back(part, wanted[part.column] && key_is_lossless(part.type));
  while (!steps_.empty() && !steps_.back().second) steps_.pop_back();
}

RowDecoder::RowDecoder(const Table& table, const std::vector<bool>& wanted) : table_(table) {
  if (const Index* key = table.primary_key()) key_ = KeyDecoder(key->parts, wanted);
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    const auto column = static_cast<std::uint16_t>(i);
    if (wanted[column] && !table.in_key(column)) stored_.push_back(column);
  }
}

void IndexEntry::build(const Index& index, EvalContext& context, ByteView row_key) {
  present = !index.predicate || index.predicate.folded->evaluate(context).is_true();
  if (!present) return;
  key.clear();
  value.clear();
  append_key_parts(index.parts, context.row, key);
  const auto is_null = [&](const KeyPart& part) { return context.row[part.column].is_null(); };
  const bool exclusive =
      index.unique && (index.nulls_not_distinct || std::ranges::none_of(index.parts, is_null));
  (exclusive ? value : key).append(row_key);
}

ByteView row_key_of(const Index& index, const txn::Row& entry) {
  if (!entry.value.empty()) return entry.value;
  ByteView key = entry.key;
  for (const KeyPart& part : index.parts) skip_key(part.type, part.order, key);
  return key;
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
    const Type type = table.columns[part.column].type;
    Value value = take_key(part.type, part.order, key, arena);
    if (!value.is_null()) value = apply_modifier(type, value, true, arena);
    names.append(separator).append(quote_identifier(table.columns[part.column].name));
    values.append(separator).append(to_text(part.type, value, context));
  }
  return fmt::format("({})=({})", names, values);
}

}  // namespace tideline::sql
