#include "sql/catalog/successors.h"

#include "sql/catalog/table_history.h"
#include "sql/error.h"

namespace tideline::sql {
namespace {

Bytes key_layout_of(const Table& table) {
  Bytes layout;
  if (const Index* const key = table.primary_key()) {
    for (const KeyPart& part : key->parts) {
      Encoder(layout).put_varint(4 * std::uint64_t{static_cast<Oid>(part.type)} +
                                 (part.order.descending ? 2 : 0) + (part.order.nulls_first ? 1 : 0));
    }
  }
  return layout;
}

}  // namespace

TreeId create_successor(txn::Transaction& transaction, const Table& before, const Table& after) {
  note_former_tree(transaction, before, {serial_of(before.tree), key_layout_of(before)});
  return must(transaction.create_tree(txn::Successor{serial_of(before.tree), key_layout_of(after)}.label()));
}

std::string describe_key(const txn::Successor& tree, ByteView key, const FormatContext& context) {
  std::string values;
  Arena arena;
  for (Decoder in(tree.key_layout); in.ok() && !in.finished();) {
    const std::uint64_t part = in.get_varint();
    const auto type = static_cast<TypeId>(part / 4);
    const Value value =
        take_key(type, {.descending = (part & 2) != 0, .nulls_first = (part & 1) != 0}, key, arena);
    values.append(values.empty() ? "(" : ", ").append(to_text(type, value, context));
  }
  return values.empty() ? values : values + ')';
}

}  // namespace tideline::sql
