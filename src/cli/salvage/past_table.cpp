#include "cli/salvage/past_table.h"

namespace tideline::cli {
namespace {

// `rest` ends a query of pg_attribute, which it knows as `a`.
Result<std::vector<PastTable::Column>> read_columns(SqlConnection& past, const std::string& rest) {
  std::vector<PastTable::Column> columns;
  for (const TextRow& row : TRY(past.run("SELECT quote_ident(attname), format_type(atttypid, atttypmod), "
                                         "attgenerated FROM pg_attribute a " +
                                         rest)))
    columns.push_back({row[0], row[1], !row[2].empty()});
  return columns;
}

// A table's partitions, or those whose partition it is, at all levels. Each OID follows a comma.
Result<std::string> kin_of(SqlConnection& past, const std::string& oid, std::string_view wanted,
                           std::string_view known) {
  std::string all;
  for (std::string level = "," + oid; !level.empty(); all += level) {
    const TextRows rows =
        TRY(past.run(fmt::format("SELECT {} FROM pg_inherits WHERE {} IN (0{})", wanted, known, level)));
    level.clear();
    for (const TextRow& row : rows) level += "," + row[0];
  }
  return all;
}

}  // namespace

Result<PastTable> PastTable::read(SqlConnection& past, const std::string& oid) {
  const TextRows names = TRY(past.run(fmt::format(
      R"(SELECT c.oid::regclass, CASE nspname WHEN 'public' THEN '' ELSE nspname || '_' END || relname
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE c.oid = {} AND relkind IN ('r', 'p'))",
      oid)));
  if (names.empty()) return fail(ErrorCode::kInvalid, "that is not a table");
  PastTable table{names[0][0], names[0][1]};
  table.columns = TRY(read_columns(
      past, fmt::format("WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum", oid)));
  table.key = TRY(
      read_columns(past, fmt::format(R"(JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY (conkey)
                           WHERE attrelid = {} AND contype = 'p' ORDER BY array_position(conkey, attnum))",
                                     oid)));
  const std::string parts = oid + TRY(kin_of(past, oid, "inhrelid", "inhparent"));
  table.files = TRY(past.run(fmt::format(
      "SELECT string_agg(relfilenode::text, ',') FROM pg_class WHERE relkind = 'r' AND oid IN ({})",
      parts)))[0][0];
  const std::string holders = parts + TRY(kin_of(past, oid, "inhparent", "inhrelid"));
  const TextRows links = TRY(past.run(fmt::format(
      R"(SELECT place, conrelid, quote_ident(own.attname), quote_ident(referred.attname),
           coalesce((SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
                     WHERE adrelid = conrelid AND adnum = own.attnum AND confdeltype = 'd'), 'NULL'),
           confdeltype IN ('n', 'd')
         FROM pg_constraint c CROSS JOIN generate_series(1, 32) AS place
         JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = conkey[place]
         JOIN pg_attribute referred ON referred.attrelid = confrelid AND referred.attnum = confkey[place]
         WHERE contype = 'f' AND conparentid = 0 AND confrelid IN ({})
         ORDER BY c.oid, place)",
      holders)));
  for (const TextRow& link : links) {
    if (link[0] == "1") table.referrers.push_back({.table = link[1], .clears = link[5] == "t"});
    table.referrers.back().columns.push_back(link[2]);
    table.referrers.back().referred.push_back(link[3]);
    table.referrers.back().cleared.push_back(link[4]);
  }
  return table;
}

}  // namespace tideline::cli
