// Finds the rows that one session sees and another lacks, and copies them into a new schema of the second.
#pragma once

#include <functional>
#include <set>

#include "cli/salvage/sql_connection.h"

namespace tideline::cli {

struct LossSearch {
  std::string table;      // As in SQL.
  std::string condition;  // On its rows of the past. May be empty.
  std::string schema;     // To create.
  // By the present's node, where no row deleted since has then left without trace.
  bool past_is_held = false;
  bool same_history = true;  // Else the past may be one that a rollback gave up.
  // Gives a session at the moment after the commit that was named as the mistake, or else null. It may be
  // slow.
  std::function<SqlConnection*()> open_after_commit = [] { return nullptr; };
};

struct SalvagedTable {
  static constexpr std::string_view kLost = "lost";
  static constexpr std::string_view kBack = "back";          // Deleted, and inserted again as they were.
  static constexpr std::string_view kUnlinked = "unlinked";  // They still exist, but referred to either.
  // Updated, or else replaced; or gone, after they had referred to such a row.
  static constexpr std::string_view kDoubtful = "doubtful";

  std::string_view kind;
  std::string name;
  std::string stored_in;
  std::uint64_t rows = 0;
  std::uint64_t keys_in_use = 0;  // By other rows, of today.
  std::string put_back;           // Statements, if any.
};

struct Salvage {
  std::vector<SalvagedTable> tables;  // In the order in which to put them back.
  std::vector<std::string> keyless;   // Tables that referred to lost rows, and could not be searched.
  // These two are sentences: why the statements may not bring everything back, and why they may do harm.
  std::set<std::string> doubts;
  std::set<std::string> differences;
};

// A row is lost if its primary key is gone, or if another row has taken that key.
// The search follows foreign keys to the rows that referred to it.
// Both sessions must be in a transaction, which stays open.
[[nodiscard]] Result<Salvage> copy_lost_rows(SqlConnection& past, SqlConnection& present,
                                             const LossSearch& search);

}  // namespace tideline::cli
