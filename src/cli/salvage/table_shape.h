// A table as one session's catalog describes it. Every name is quoted for SQL.
#pragma once

#include <map>
#include <set>

#include "cli/salvage/sql_connection.h"

namespace tideline::cli {

struct TableShape {
  struct Column {
    std::string name;
    std::string number;  // It outlasts a rename.
    std::string type;
    std::string type_oid;
    std::string modifier;
    std::string default_value;                         // Its own or its domain's, or else NULL.
    std::set<std::string> labels;                      // Of every enum inside its type, each with its OID.
    std::set<std::string> fields;                      // Of every composite type inside it.
    std::map<std::string, std::uint64_t> conversions;  // So far, by the OID of each table of the family.
    std::string sequence;                              // The one that it owns or draws from, if any.
    std::string step;                                  // Of that sequence.
    std::string limit;                                 // Where it ends.
    bool owns_sequence = false;
    bool generated = false;
    bool needs_value = false;  // An INSERT cannot leave it out.

    [[nodiscard]] bool is_integer() const {
      return type == "smallint" || type == "integer" || type == "bigint";
    }
    bool operator==(const Column&) const = default;
  };
  struct ForeignKey {
    std::string table;  // These two are OIDs.
    std::string parent;
    TextRow columns;
    TextRow referred;
    // What deleting the referred row leaves in columns. If none, that deletes this row too, or is refused.
    std::map<std::string, std::string> cleared;
    bool follows_updates = false;  // Those of the referred columns change this row.
    bool cascades = false;         // Deleting the referred row deletes this one.
    bool operator==(const ForeignKey&) const = default;
  };

  static Result<TableShape> read(SqlConnection& session, const std::string& oid);
  [[nodiscard]] const Column* find(std::string Column::* field, const std::string& value) const;
  bool operator==(const TableShape&) const = default;

  std::string oid;
  std::string name;       // With its schema, unless that is public.
  std::string full_name;  // For statements that run under another search path.
  std::string flat_name;  // Not quoted. With its schema, unless that is public.
  bool partitioned = false;
  std::vector<Column> columns;
  TextRow key;                        // The primary one, if any.
  std::vector<ForeignKey> links;      // From its rows,
  std::vector<ForeignKey> referrers;  // and to them.
  std::string root;                   // The OID of the topmost table whose partition it is, or its own.
  std::set<std::string> family;       // The OIDs of all that share rows with it, by partitioning.
  std::map<std::string, std::string> files;  // By the OID of each table that holds its rows.
};

// The OIDs of a table and of its partitions, at all levels.
[[nodiscard]] Result<TextRow> with_partitions(SqlConnection& session, const std::string& oid);

// Whether the session knows all that the query names. Its transaction goes on either way.
[[nodiscard]] Result<bool> understands(SqlConnection& session, const std::string& query);

// A literal, perhaps with a cast.
[[nodiscard]] bool is_constant(std::string_view expression);

// Such as "t.a, t.b" for the prefix "t.".
[[nodiscard]] std::string comma_list(const TextRow& names, std::string_view prefix = {});

}  // namespace tideline::cli
