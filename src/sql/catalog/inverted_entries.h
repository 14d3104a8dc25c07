// The entries of an inverted index (USING gin). A value is cut into terms, and its row has an entry
// `term + row key -> nothing` for each. No term is a prefix of another, so the rows of one lie together, in
// the order of their keys. Different parts of values may share a term, so a reader tests each row that it
// finds.
#pragma once

#include "sql/catalog/schema.h"
#include "sql/expr/context.h"
#include "sql/types/json_path.h"

namespace tideline::sql {

// The operator class that leaves out the terms for ?, ?| and ?&.
inline constexpr std::string_view kPathsOnly = "jsonb_path_ops";
[[nodiscard]] inline bool has_top_keys(const KeyPart& part) {
  return part.type == TypeId::kJsonb && part.operator_class != kPathsOnly;
}

[[nodiscard]] inline ByteView after_term(ByteView key) {
  return key.substr(2 + static_cast<std::uint8_t>(key[1]));
}

// Collects terms. `part` is always a place among the index's parts.
class Terms {
 public:
  explicit Terms(MemoryAccount* account) : arena_(account), memory_(account) {}

  // Any jsonb value or array that contains this one has all of them too.
  void add_contents(const Index& index, std::size_t part, Value value, Overseer& session);
  // Of a jsonb value for which `? key` holds.
  void add_top_key(std::size_t part, std::string_view key);
  void add_top_keys(std::size_t part, std::string_view json);
  // Of a jsonb value in which the path finds an item, or for which it is true.
  void add_needs(std::size_t part, const JsonPath& path, bool as_predicate);
  // Of an array that has no other.
  void add_emptiness(std::size_t part);
  // Sorts them, and drops repeats.
  void finish();

  // Makes them the keys of the entries of `context.row`.
  void set_to_entries(const Index& index, const EvalContext& context, ByteView row_key);
  void clear() noexcept {
    if (!all_.empty()) release();
  }

  [[nodiscard]] std::span<const ByteView> all() const { return all_; }

 private:
  // These numbers are stored.
  enum class Kind : std::uint8_t { kElement = 0, kEmptiness = 1, kTopKey = 2, kScalarAtPath = 3 };

  void add(std::size_t part, Kind kind, ByteView text);
  void add_scalars(std::size_t part, std::string_view json, std::uint32_t path, Overseer& session);
  // The second gives the checksum of the keys that lead to the node's items, if they share them.
  using Way = std::optional<std::uint32_t>;
  void add_needs_of_truth(std::size_t part, const PathNode& node, Way current);
  Way add_needs_of_items(std::size_t part, const PathNode& node, Way current);
  void release() noexcept;

  std::vector<ByteView> all_;
  Arena arena_;
  MemoryCharge memory_;
};

}  // namespace tideline::sql
