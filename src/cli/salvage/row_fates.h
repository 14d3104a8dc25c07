// What has become of a table's rows between two moments, which two sessions show.
#pragma once

#include "cli/salvage/table_match.h"

namespace tideline::cli {

inline constexpr std::size_t kKeysAtOnce = 5000;
// A narrow search must not fetch a whole table to deny a doubt. It gives up after so many lists of keys.
inline constexpr int kMostNarrowRounds = 20;

// Of these columns of a row `t`.
[[nodiscard]] std::string digest_of(const TextRow& columns);

// A table in one session, with its names for the primary key of the past.
struct KeyedTable {
  KeyedTable(SqlConnection& in, const TableShape& shape, const TextRow& names);
  // What the table has become. It has no key if that is gone, or has other values.
  static KeyedTable later(SqlConnection& in, const TableMatch& table) {
    return {in, table.target(), table.comparable(table.then.key)};
  }

  // For a FROM clause.
  [[nodiscard]] std::string rows(std::string_view alias, const TextRows& keys) const;
  // An expression of the row `t` of each key. Empty where there is no row.
  [[nodiscard]] Result<std::map<TextRow, std::string>> look_up(const TextRows& keys,
                                                               std::string_view expression) const;

  SqlConnection* session;
  std::string name;
  std::vector<TableShape::Column> key;
};

// What has become of a row of the past.
enum class Fate : std::uint8_t {
  kGone,
  kReplaced,       // Deleted, and its key was inserted again.
  kBack,           // The same, with the contents that it had.
  kInAnotherFile,  // Its key is, with other contents, after a TRUNCATE or a rewrite. No version compares.
  kMoved,          // It is probably there under another key.
  kUpdatedOrReplaced,
  kUpdated,
  kUntouched,
  kAlike,     // It is as it was, but may have been deleted in between.
  kDetached,  // Its partition has left the table.
};
// Keys. For kDetached, the partition's OID stands in place of each.
using ByFate = std::map<Fate, TextRows>;

// An expression that tells where the row `t` is stored, and which write made it.
[[nodiscard]] std::string mark_of_row(const TableShape& table, bool with_version);
// Each key is followed by its row's mark in the past. Contents are not compared, so none is kBack or kAlike.
[[nodiscard]] Result<ByFate> fates_of(SqlConnection& later, const TableMatch& table, TextRows keys,
                                      bool with_versions, bool past_is_held);

}  // namespace tideline::cli
