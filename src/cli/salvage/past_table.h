// A table as the catalog of a past moment describes it. Every name is quoted for SQL.
#pragma once

#include "cli/salvage/sql_connection.h"

namespace tideline::cli {

struct PastTable {
  struct Column {
    std::string name;
    std::string type;
    bool generated = false;
  };
  // A foreign key of a table that refers to this one.
  struct Referrer {
    std::string table;  // Its OID.
    TextRow columns;
    TextRow referred;
    TextRow cleared;      // What deleting the referred row leaves in each column, as an expression.
    bool clears = false;  // Else that deletes this row too, or is refused.
  };

  static Result<PastTable> read(SqlConnection& past, const std::string& oid);

  std::string name;       // With its schema.
  std::string flat_name;  // Not quoted. With its schema, unless that is public.
  std::vector<Column> columns;
  std::vector<Column> key;  // The primary one, if any.
  std::vector<Referrer> referrers;
  std::string files;  // A list of its relfilenode, or those of its partitions.
};

}  // namespace tideline::cli
