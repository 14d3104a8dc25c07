// What a table of the past has become. Tables, partitions and columns are followed by number, not by name.
#pragma once

#include <optional>

#include "cli/salvage/table_shape.h"

namespace tideline::cli {

[[nodiscard]] Result<bool> has_table(SqlConnection& session, const std::string& oid);

// The OIDs of the tables of the past that hold rows of today's table `oid`, and then were no part of it.
[[nodiscard]] Result<TextRow> attached_since(SqlConnection& past, SqlConnection& present,
                                             const std::string& oid);

// The OIDs of the tables that it was ever attached to, at all levels.
[[nodiscard]] Result<TextRow> ever_attached_to(SqlConnection& session, const std::string& oid);

// The OIDs of the tables that have had a foreign key to `parent` only between the two moments.
// For a table that has left `parent`, so did those that still have their key.
[[nodiscard]] Result<TextRow> passing_referrers(SqlConnection& past, SqlConnection& present,
                                                const std::string& parent, bool has_left = false);
inline constexpr std::string_view kAnyTable = "0";  // Among those, if there were too many to remember.

// The OIDs of the tables that 0.5.0 or earlier has altered between the two moments, and so may have given
// such a key unnoticed.
[[nodiscard]] Result<TextRow> altered_by_older_release(SqlConnection& past, SqlConnection& present);

struct TableMatch {
  // Unless `same_history`, the past may lie in a history that was given up, whose numbers were given anew.
  static Result<TableMatch> read(SqlConnection& past, SqlConnection& present, const std::string& oid,
                                 bool same_history);

  // Where its rows go back. A dropped table is to be made again as it was.
  [[nodiscard]] const TableShape& target() const { return now ? *now : then; }
  // Today's names of these columns. Empty unless each is left, with values that compare with its old ones.
  [[nodiscard]] TextRow comparable(const TextRow& columns) const;
  // One of today's foreign keys to `parent`. Nothing unless all its columns had their values then.
  [[nodiscard]] std::optional<TableShape::ForeignKey> in_old_names(const TableShape::ForeignKey& today,
                                                                   const TableMatch& parent) const;
  // Of its files, those that a TRUNCATE, a DROP or a rewrite has ended.
  [[nodiscard]] std::size_t files_gone() const;
  bool operator==(const TableMatch&) const = default;

  TableShape then;
  std::optional<TableShape> now;                // Itself, or if it was dropped, the one made in its place.
  std::map<std::string, std::string> names;     // Today's, of each column that is left.
  std::set<std::string> converted;              // Columns whose old values may not even fit their type.
  std::map<std::string, std::string> detached;  // Today's names of former partitions, by OID.
  bool has_namesake = false;                    // It was renamed, and another table has its name.
  TextRow differences;                          // Why its old rows may not fit it as they are.
};

}  // namespace tideline::cli
