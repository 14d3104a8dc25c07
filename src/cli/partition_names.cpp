#include "cli/partition_names.h"

#include "cli/salvage/sql_connection.h"

namespace tideline::cli {

Result<PartitionNames> PartitionNames::read(const std::string& conninfo, const std::string& table) {
  constexpr std::string_view kTables = R"((SELECT c.oid, relkind,
        replace(CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || relname, '"', '') AS name
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'm')) t)";
  SqlConnection session = TRY(SqlConnection::open(conninfo));
  const TextRows found = TRY(
      session.run(fmt::format("SELECT oid, relkind FROM {} WHERE name = {}", kTables, sql_literal(table))));
  PartitionNames names{.partitioned = !found.empty() && found[0][1] == "p"};
  if (!names.partitioned) return names;

  const TextRows tables = TRY(session.run(fmt::format(
      R"(WITH RECURSIVE tree (oid) AS (SELECT {}::oid UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = tree.oid)
         SELECT name, oid IN (TABLE tree), columns FROM {} JOIN
           (SELECT attrelid, string_agg(quote_ident(attname) || ',', '' ORDER BY attnum) AS columns
            FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped GROUP BY 1) a ON attrelid = oid
         ORDER BY oid <> {})",
      found[0][0], kTables, found[0][0])));
  for (const TextRow& other : tables) {
    const std::string& columns = tables[0][2];
    if (other[1] == "t") {
      names.partitions.insert(other[0]);
    } else if (!columns.starts_with(other[2]) &&
               !other[2].starts_with(columns)) {  // Either may have gained some.
      names.unrelated.insert(other[0]);
    }
  }
  return names;
}

}  // namespace tideline::cli
