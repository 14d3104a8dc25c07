#include "sql/catalog/inverted_entries.h"

#include <algorithm>

#include "base/checksum.h"
#include "sql/catalog/rows.h"
#include "sql/types/array.h"
#include "sql/types/json.h"
#include "sql/types/json_items.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxTextBytes = 48;  // A checksum stands for the rest.
constexpr std::size_t kUnchargedTerms = 256;

Bytes scalar_at(std::uint32_t path, std::string_view json) {
  return jsonb_sort_key(json).insert(0, bytes_of(path));
}

}  // namespace

// The part and the kind in one byte, a length, and the text.
void Terms::add(std::size_t part, Kind kind, ByteView text) {
  static_assert(kMaxIndexColumns <= 32);
  if (all_.size() == all_.capacity() && all_.size() >= kUnchargedTerms)
    memory_.resize(2 * all_.size() * sizeof(ByteView));
  const bool is_long = text.size() > kMaxTextBytes;
  const std::size_t size = is_long ? kMaxTextBytes + sizeof(std::uint32_t) : text.size();
  char* term = arena_.allocate(2 + size);
  term[0] = static_cast<char>(4 * part + std::to_underlying(kind));
  term[1] = static_cast<char>(size);
  char* end = std::ranges::copy(text.substr(0, kMaxTextBytes), term + 2).out;
  if (is_long) store(end, crc32c(text));
  all_.emplace_back(term, 2 + size);
}

// `path` is a checksum of the keys that lead to `json`. Arrays are no step in it.
void Terms::add_scalars(std::size_t part, std::string_view json, std::uint32_t path, Overseer& session) {
  if (is_json_scalar(json)) return add(part, Kind::kScalarAtPath, scalar_at(path, json));
  for (JsonItems items(json); items.next();) {
    if (Value::bytes(json).is_large()) session.check_interrupts();
    add_scalars(part, items.value(), items.key().empty() ? path : crc32c(items.key(), path), session);
  }
}

void Terms::add_contents(const Index& index, std::size_t part, Value value, Overseer& session) {
  const KeyPart& form = index.parts[part];
  if (form.type != TypeId::kJsonb) {
    Bytes key;
    for (ArrayReader elements(value); !elements.done(); key.clear()) {
      const Value element = elements.next();
      if (element.is_null()) continue;
      append_key(info_of(form.type).element, element, {}, key);
      add(part, Kind::kElement, key);
    }
    return;
  }
  add_scalars(part, value.as_bytes(), 0, session);
}

void Terms::add_top_keys(std::size_t part, std::string_view json) {
  for (JsonItems items(json); items.next();) {
    const std::string_view key = json_kind(json) == JsonKind::kObject ? items.key() : items.value();
    if (json_kind(key) == JsonKind::kString) add_top_key(part, unquote_json(key));
  }
}

void Terms::add_top_key(std::size_t part, std::string_view key) { add(part, Kind::kTopKey, key); }
void Terms::add_emptiness(std::size_t part) { add(part, Kind::kEmptiness, {}); }

void Terms::add_needs(std::size_t part, const JsonPath& path, bool as_predicate) {
  if (as_predicate) return add_needs_of_truth(part, path.root, {});
  add_needs_of_items(part, path.root, {});
}

void Terms::add_needs_of_truth(std::size_t part, const PathNode& node, Way current) {
  for (std::size_t i = 0; i < node.args.size(); ++i) {
    if (node.kind == PathNode::kAnd) add_needs_of_truth(part, node.args[i], current);
    if (node.kind != PathNode::kExists && node.kind != PathNode::kComparison) continue;
    const Way way = add_needs_of_items(part, node.args[i], current);
    if (way && node.text == "==" && node.args[1 - i].kind == PathNode::kLiteral)
      add(part, Kind::kScalarAtPath, scalar_at(*way, node.args[1 - i].text));
  }
}

Terms::Way Terms::add_needs_of_items(std::size_t part, const PathNode& node, Way current) {
  if (node.kind == PathNode::kRoot) return 0;
  if (node.kind == PathNode::kCurrent) return current;
  if (node.kind < PathNode::kMember || node.kind > PathNode::kFilter) return std::nullopt;
  const Way way = add_needs_of_items(part, node.args[0], current);
  if (node.kind == PathNode::kFilter) add_needs_of_truth(part, node.args[1], way);
  if (!way || node.kind == PathNode::kAnyMember) return std::nullopt;
  return node.kind == PathNode::kMember ? crc32c(node.text, *way) : *way;
}

void Terms::finish() {
  std::ranges::sort(all_);
  all_.erase(std::ranges::unique(all_).begin(), all_.end());
}

void Terms::set_to_entries(const Index& index, const EvalContext& context, ByteView row_key) {
  clear();
  if (index.state == IndexState::kAbandoned ||
      (index.predicate && !evaluate_for_index(index.predicate, context).is_true()))
    return;
  for (std::size_t i = 0; i < index.parts.size(); ++i) {
    const KeyPart& part = index.parts[i];
    const Value value =
        part.expression ? evaluate_for_index(part.expression, context) : context.row[part.column];
    if (value.is_null()) continue;
    const std::size_t before = all_.size();
    add_contents(index, i, value, *context.environment);
    if (has_top_keys(part)) add_top_keys(i, value.as_bytes());
    if (all_.size() == before && is_array(part.type)) add_emptiness(i);
  }
  finish();
  for (ByteView& term : all_) {
    char* key = arena_.allocate(term.size() + row_key.size());
    term = {key, store_raw(store_raw(key, term), row_key)};
  }
}

void Terms::release() noexcept {
  all_.clear();
  if (all_.capacity() > kUnchargedTerms) std::vector<ByteView>().swap(all_);
  arena_.reset();
  memory_.release();
}

}  // namespace tideline::sql
