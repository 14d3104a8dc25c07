// Publications: which changes of which tables are noted in the log. A table that one lists by name holds that
// Membership itself, so that it follows the table's columns.
#pragma once

#include <atomic>

#include "sql/catalog/records.h"

namespace tideline::sql {

using Actions = std::uint8_t;
namespace action {
inline constexpr Actions kInsert = 1;
inline constexpr Actions kUpdate = 2;
inline constexpr Actions kDelete = 4;
inline constexpr Actions kTruncate = 8;
inline constexpr Actions kAll = 15;
}  // namespace action

struct Publication : Object {
  static constexpr ObjectKind kKind = ObjectKind::kPublication;

  // With all its rows and columns, whether or not it is listed.
  [[nodiscard]] bool covers_whole(const Table& table) const {
    return all_tables || schemas.contains(table.schema);
  }
  [[nodiscard]] const Membership* listing_of(const Table& table) const;  // Null when absent.
  // Its columns and filter, if it is covered in either way.
  [[nodiscard]] std::optional<Membership> share_of(const Table& table) const;
  // The table under whose name this one's changes go out, and that table's share. They may be published
  // through a parent.
  [[nodiscard]] std::optional<std::pair<const Table*, Membership>> outlet_of(const Catalog& catalog,
                                                                             const Table& table) const;

  bool all_tables = false;
  Actions actions = action::kAll;
  bool via_partition_root = false;
  std::map<Oid, Oid> schemas;  // Each with the oid of that membership. Some may have been dropped since.
  std::uint64_t named_at = 0;  // Its name has meant a publication from this position on. Zero before 0.6.0.
};

// 0.5.0 refuses a catalog with a field that it does not know. So the halves of `named_at` are stored among
// the schemas, where it takes them for dropped ones.
void fields(auto& io, Is<Publication> auto& x) {
  constexpr Oid kUpperHalf = 1;
  constexpr Oid kLowerHalf = 2;
  io(x.oid, x.name, x.owner, x.comment, x.all_tables, x.actions, x.via_partition_root);
  if constexpr (std::is_const_v<std::remove_reference_t<decltype(x)>>) {
    std::map<Oid, Oid> stored = x.schemas;
    if (x.named_at != 0) {
      stored[kUpperHalf] = static_cast<Oid>(x.named_at >> 32);
      stored[kLowerHalf] = static_cast<Oid>(x.named_at);
    }
    io(stored);
  } else {
    io(x.schemas);
    x.named_at = std::uint64_t{x.schemas[kUpperHalf]} << 32 | x.schemas[kLowerHalf];
    x.schemas.erase(kUpperHalf);
    x.schemas.erase(kLowerHalf);
  }
  io.optional();
}

// What its writers need to know.
struct PublishedTable {
  const Table* table = nullptr;
  Actions actions = 0;
  // These are refused, since a consumer could not tell which row is meant.
  Actions without_identity = 0;
  Actions filtered_beyond_identity = 0;
  Actions identity_left_out = 0;
  std::vector<std::uint16_t> old_columns;              // See noted_old_columns().
  mutable std::atomic<std::uint64_t> description = 0;  // Once it is stored: see table_description.h.
};

struct Publishing {
  // Call once the catalog is whole.
  void find_tables(const Catalog& catalog);

  std::map<Oid, Publication> publications;
  std::map<Oid, PublishedTable> tables;
};

[[nodiscard]] const std::map<Oid, Publication>& publications_of(const Catalog& catalog);
// Null when absent.
[[nodiscard]] const Publication* find_publication(const Catalog& catalog, std::string_view name);
[[nodiscard]] const PublishedTable* find_published(const Catalog& catalog, Oid table);
[[nodiscard]] const Index* identity_index_of(const Table& table);

// Those by which a consumer finds a row, ascending.
[[nodiscard]] std::vector<std::uint16_t> identity_columns(const Table& table);
// The same, or none if the row's key gives their exact values.
[[nodiscard]] std::vector<std::uint16_t> noted_old_columns(const Table& table);
// Those of the list, or else all.
[[nodiscard]] std::vector<std::uint16_t> published_columns(const Table& table, const Membership& share);

}  // namespace tideline::sql
