#include "cli/salvage/table_shape.h"

#include <algorithm>

namespace tideline::cli {
namespace {

// Of the column `a`, whose type is `y`.
constexpr std::string_view kDefault = R"(coalesce((SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
    WHERE adrelid = a.attrelid AND adnum = a.attnum), y.typdefault, 'NULL'))";

Result<TextRow> first_column(SqlConnection& session, const std::string& query) {
  TextRow values;
  for (TextRow& row : TRY(session.run(query))) values.push_back(std::move(row[0]));
  return values;
}

// Adds what decides how the text of the type's values is read.
Result<> read_inside_of(SqlConnection& session, const std::string& type, TableShape::Column& column) {
  constexpr std::uint64_t kFirstUsersOid = 16384;
  if (std::stoull(type) < kFirstUsersOid) return {};
  for (const TextRow& row : TRY(session.run("SELECT oid, enumlabel FROM pg_enum WHERE enumtypid = " + type)))
    column.labels.insert(row[0] + ' ' + row[1]);
  const TextRows parts = TRY(session.run(
      R"(SELECT coalesce(atttypid, nullif(typbasetype, 0), typelem), attnum FROM pg_type y
         LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped WHERE y.oid = )" +
      type));
  for (const TextRow& part : parts) {
    if (!part[1].empty()) column.fields.insert(fmt::format("{} {} {}", type, part[1], part[0]));
    TRY(read_inside_of(session, part[0], column));
  }
  return {};
}

Result<> read_sequence_of(SqlConnection& session, TableShape::Column& column) {
  column.owns_sequence = !column.sequence.empty();
  constexpr std::string_view kDraw = "nextval(";
  if (const std::string& value = column.default_value; !column.owns_sequence && value.starts_with(kDraw) &&
                                                       value.ends_with("'::regclass)") &&
                                                       std::ranges::count(value, '\'') == 2) {
    column.sequence = TRY(session.run("SELECT " + value.substr(kDraw.size() - 1)))[0][0];
  }
  if (column.sequence.empty()) return {};
  const std::string query = fmt::format(
      "SELECT seqincrement, CASE WHEN seqincrement < 0 THEN seqmin ELSE seqmax END"
      " FROM pg_sequence WHERE seqrelid = to_regclass({})",
      sql_literal(column.sequence));
  for (const TextRow& row : TRY(session.run(query))) {
    column.step = row[0];
    column.limit = row[1];
  }
  return {};
}

Result<std::vector<TableShape::Column>> read_columns(SqlConnection& session, const std::string& oid) {
  std::vector<TableShape::Column> columns;
  const TextRows rows = TRY(session.run(fmt::format(
      R"(SELECT quote_ident(attname), attnum, format_type(atttypid, atttypmod), atttypid, atttypmod, {},
           attgenerated, (attnotnull OR typnotnull) AND attidentity = '',
           pg_get_serial_sequence(attrelid::regclass::text, attname)
         FROM pg_attribute a JOIN pg_type y ON y.oid = atttypid
         WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum)",
      kDefault, oid)));
  for (const TextRow& row : rows) {
    columns.push_back({.name = row[0],
                       .number = row[1],
                       .type = row[2],
                       .type_oid = row[3],
                       .modifier = row[4],
                       .default_value = row[5],
                       .sequence = row[8],
                       .generated = !row[6].empty(),
                       .needs_value = row[7] == "t" && row[5] == "NULL"});
    TRY(read_sequence_of(session, columns.back()));
    TRY(read_inside_of(session, row[3], columns.back()));
  }
  return columns;
}

Result<> read_conversions(SqlConnection& session, const TextRow& tables,
                          std::vector<TableShape::Column>& columns) {
  const TextRows rows = TRY(session.run(fmt::format(
      R"(SELECT quote_ident(attname), attrelid, tideline_conversions(attrelid, attnum) FROM pg_attribute
         WHERE attrelid IN ({}) AND attnum > 0 AND NOT attisdropped)",
      comma_list(tables))));
  for (const TextRow& row : rows) {
    const auto column = std::ranges::find(columns, row[0], &TableShape::Column::name);
    if (column != columns.end()) column->conversions[row[1]] = std::stoull(row[2]);
  }
  return {};
}

// Those whose `end`, a column of pg_constraint, is one of these tables.
Result<std::vector<TableShape::ForeignKey>> read_foreign_keys(SqlConnection& session, std::string_view end,
                                                              const TextRow& tables) {
  const TextRows parts = TRY(session.run(fmt::format(
      R"(SELECT place, conrelid, confrelid, quote_ident(a.attname), quote_ident(referred.attname),
           CASE WHEN confdelsetcols IS NULL OR a.attnum = ANY (confdelsetcols)
             THEN CASE confdeltype WHEN 'n' THEN 'NULL' WHEN 'd' THEN {} END END, confupdtype NOT IN ('a', 'r'),
           confdeltype = 'c'
         FROM pg_constraint c CROSS JOIN generate_series(1, 32) AS place
         JOIN pg_attribute a ON a.attrelid = conrelid AND a.attnum = conkey[place]
         JOIN pg_type y ON y.oid = a.atttypid
         JOIN pg_attribute referred ON referred.attrelid = confrelid AND referred.attnum = confkey[place]
         WHERE contype = 'f' AND conparentid = 0 AND {} IN ({})
         ORDER BY c.oid, place)",
      kDefault, end, comma_list(tables))));
  std::vector<TableShape::ForeignKey> keys;
  for (const TextRow& part : parts) {
    if (part[0] == "1") {
      keys.push_back({.table = part[1],
                      .parent = part[2],
                      .follows_updates = part[6] == "t",
                      .cascades = part[7] == "t"});
    }
    keys.back().columns.push_back(part[3]);
    keys.back().referred.push_back(part[4]);
    if (!part[5].empty()) keys.back().cleared[part[3]] = part[5];
  }
  return keys;
}

// A table with its partitions, or with those whose partition it is, at all levels.
Result<TextRow> kin_of(SqlConnection& session, const std::string& oid, std::string_view wanted,
                       std::string_view known) {
  TextRow all;
  for (TextRow level{oid}; !level.empty();) {
    all.insert(all.end(), level.begin(), level.end());
    level = TRY(first_column(session, fmt::format("SELECT {} FROM pg_inherits WHERE {} IN ({})", wanted,
                                                  known, comma_list(level))));
  }
  return all;
}

}  // namespace

Result<TextRow> with_partitions(SqlConnection& session, const std::string& oid) {
  return kin_of(session, oid, "inhrelid", "inhparent");
}

Result<bool> understands(SqlConnection& session, const std::string& query) {
  TRY(session.run("SAVEPOINT probe"));
  const Result<TextRows> answer = session.run(query);
  TRY(session.run("ROLLBACK TO probe; RELEASE probe"));
  return answer.has_value();
}

bool is_constant(std::string_view expression) {
  std::string unquoted;
  for (bool in_quotes = false; const char letter : expression) {
    if (letter == '\'') in_quotes = !in_quotes;
    if (letter != '\'' && !in_quotes) unquoted += letter;
  }
  const std::string value = unquoted.substr(0, unquoted.rfind("::"));
  return value == "NULL" || value == "true" || value == "false" ||
         value.find_first_not_of(".0123456789") == std::string::npos;
}

std::string comma_list(const TextRow& names, std::string_view prefix) {
  std::string list;
  for (const std::string& name : names) list += fmt::format("{}{}{}", list.empty() ? "" : ", ", prefix, name);
  return list;
}

const TableShape::Column* TableShape::find(std::string Column::* field, const std::string& value) const {
  const auto found = std::ranges::find(columns, value, field);
  return found == columns.end() ? nullptr : &*found;
}

Result<TableShape> TableShape::read(SqlConnection& session, const std::string& oid) {
  const TextRows names = TRY(session.run(fmt::format(
      R"(SELECT c.oid::regclass, quote_ident(nspname) || '.' || quote_ident(relname),
           CASE nspname WHEN 'public' THEN '' ELSE nspname || '_' END || relname, relkind
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE c.oid = {} AND relkind IN ('r', 'p'))",
      oid)));
  if (names.empty()) return fail(ErrorCode::kInvalid, "that is not a table");
  TableShape table{oid, names[0][0], names[0][1], names[0][2], names[0][3] == "p"};
  TRY(session.run("SET search_path = ''"));  // So that defaults and sequences come with their schemas.
  table.columns = TRY(read_columns(session, oid));
  table.key = TRY(first_column(session, fmt::format(
                                            R"(SELECT quote_ident(attname)
         FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY (conkey)
         WHERE attrelid = {} AND contype = 'p' ORDER BY array_position(conkey, attnum))",
                                            oid)));
  TextRow family = TRY(with_partitions(session, oid));
  for (const TextRow& row : TRY(session.run(fmt::format(
           "SELECT oid, relfilenode FROM pg_class WHERE relkind = 'r' AND oid IN ({})", comma_list(family)))))
    table.files[row[0]] = row[1];
  TRY(read_conversions(session, family, table.columns));
  std::ranges::move(TRY(kin_of(session, oid, "inhparent", "inhrelid")), std::back_inserter(family));
  table.root = family.back();
  table.family = {family.begin(), family.end()};
  table.links = TRY(read_foreign_keys(session, "conrelid", family));
  table.referrers = TRY(read_foreign_keys(session, "confrelid", family));
  TRY(session.run("SET search_path = public"));
  return table;
}

}  // namespace tideline::cli
