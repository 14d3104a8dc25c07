// Finds the rows that one session sees and another lacks, and copies them into a new schema of the second.
#pragma once

#include "cli/salvage/sql_connection.h"

namespace tideline::cli {

struct LossSearch {
  std::string table;      // As in SQL.
  std::string condition;  // On its rows of the past. May be empty.
  std::string schema;     // To create.
};

struct SalvagedTable {
  std::string name;
  std::string stored_in;
  std::uint64_t rows = 0;
  std::uint64_t keys_in_use = 0;  // By other rows, of today.
  bool unlinked = false;          // They still exist, but referred to a lost row.
  std::string put_back;           // A statement.
};

struct Salvage {
  std::vector<SalvagedTable> tables;  // In the order in which to put them back.
  std::vector<std::string> keyless;   // Tables that referred to lost rows, and could not be searched.
};

// A row is lost if its primary key is gone, or if its table was emptied and another row has that key.
// The search follows foreign keys to the rows that referred to it.
// Both sessions must be in a transaction, which stays open.
[[nodiscard]] Result<Salvage> copy_lost_rows(SqlConnection& past, SqlConnection& present,
                                             const LossSearch& search);

}  // namespace tideline::cli
