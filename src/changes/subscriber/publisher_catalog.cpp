#include "changes/subscriber/publisher_catalog.h"

#include <sstream>

#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::SqlError;

sql::Oid oid_in(const std::string& text) { return static_cast<sql::Oid>(std::stoul(text)); }

// `wanted` and `known` are the two ends of pg_inherits.
std::set<sql::Oid> read_kin(PublisherLink& link, sql::Oid table, std::string_view wanted,
                            std::string_view known) {
  const std::string text = fmt::format(
      "WITH RECURSIVE kin (member) AS (SELECT {}::oid UNION SELECT {} FROM kin JOIN pg_inherits ON {} = "
      "member"
      " JOIN pg_class c ON c.oid = inhrelid AND {}) SELECT member FROM kin",
      table, wanted, known, is_attached_partition(link));
  std::set<sql::Oid> kin;
  for (const std::vector<std::string>& row : link.query(text, 1)) kin.insert(oid_in(row[0]));
  return kin;
}

RemoteTables tables_of_publication(PublisherLink& link, const std::string& publication) {
  const bool has_lists = link.major_version() >= 15;
  RemoteTables tables;
  const std::string text = fmt::format(
      "SELECT t.schemaname, t.tablename, c.relkind, {}, a.attname, c.oid FROM pg_publication_tables t"
      " JOIN pg_namespace n ON n.nspname = t.schemaname"
      " JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename"
      " LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped{}{}"
      " WHERE t.pubname = {} ORDER BY a.attnum",
      has_lists ? "t.rowfilter" : "NULL", has_lists ? " AND a.attname = ANY (t.attnames)" : "",
      link.major_version() < 18 ? " AND a.attgenerated = ''" : "", sql::quote_literal(publication));
  for (std::vector<std::string>& row : link.query(text, 6)) {
    RemoteTable& table = tables[{row[0], row[1]}];
    table.oid = oid_in(row[5]);
    table.is_partitioned = row[2] == "p";
    table.filter = row[3];
    if (!row[4].empty()) table.columns.push_back(std::move(row[4]));
  }
  return tables;
}

// Where one publication has a partitioned table and another its partitions, changes come as the former's.
void leave_out_covered_partitions(PublisherLink& link, RemoteTables& tables) {
  for (const auto& [name, table] : RemoteTables(tables)) {
    if (!table.is_partitioned) continue;
    const std::string text = fmt::format(
        "SELECT n.nspname, c.relname FROM pg_partition_tree({}) t JOIN pg_class c ON c.oid = t.relid"
        " JOIN pg_namespace n ON n.oid = c.relnamespace WHERE t.level > 0",
        sql::quote_literal(quoted_name(name)));
    for (const std::vector<std::string>& row : link.query(text, 2)) tables.erase({row[0], row[1]});
  }
}

}  // namespace

std::string quoted_list(std::span<const std::string> names) {
  std::string list;
  for (const std::string& name : names) {
    list += list.empty() ? "\"" : ",\"";
    for (const char letter : name) list.append(letter == '"' ? 2 : 1, letter);
    list += '"';
  }
  return list;
}

std::string_view is_attached_partition(const PublisherLink& link) {
  return link.major_version() >= 14 ? "relispartition AND NOT inhdetachpending" : "relispartition";
}

std::string quoted_name(const sql::Subscriber::TableName& name) {
  return quoted_list({&name.first, 1}) + "." + quoted_list({&name.second, 1});
}

void require_publications(PublisherLink& link, const sql::Subscription& subscription) {
  for (const std::string& name : subscription.publications) {
    if (!link.query("SELECT 1 FROM pg_publication WHERE pubname = " + sql::quote_literal(name)).empty())
      continue;
    throw SqlError(sql::sqlstate::kUndefinedObject, "publication \"{}\" does not exist on the publisher",
                   name);
  }
}

RemoteTables read_published_tables(PublisherLink& link, const sql::Subscription& subscription) {
  require_publications(link, subscription);
  RemoteTables all;
  for (const std::string& publication : subscription.publications) {
    for (const auto& [name, table] : tables_of_publication(link, publication)) {
      const auto [entry, is_new] = all.emplace(name, table);
      RemoteTable& known = entry->second;
      if (is_new) continue;
      if (known.columns != table.columns)
        throw sql::unsupported("publishing different columns of table " + quoted_name(name) +
                               " to one subscription");
      const bool has_all_rows = known.filter.empty() || table.filter.empty();
      known.filter = has_all_rows ? "" : fmt::format("({}) OR ({})", known.filter, table.filter);
    }
  }
  if (subscription.publications.size() > 1) leave_out_covered_partitions(link, all);
  return all;
}

std::set<sql::Oid> read_tree_of(PublisherLink& link, sql::Oid table) {
  return read_kin(link, table, "inhrelid", "inhparent");
}

std::set<sql::Oid> read_lineage_of(PublisherLink& link, sql::Oid table) {
  return read_kin(link, table, "inhparent", "inhrelid");
}

std::set<std::set<std::string>> read_keys_of_partitions(PublisherLink& link, sql::Oid table) {
  std::set<sql::Oid> partitions = read_tree_of(link, table);
  partitions.erase(table);
  if (partitions.empty()) return {};
  const std::string text = fmt::format(
      "SELECT indexrelid, attname FROM pg_index CROSS JOIN generate_series(0, 31) AS place"
      " JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[place]"
      " WHERE place < indnkeyatts AND (indisprimary OR indisreplident) AND indrelid IN ({})",
      fmt::join(partitions, ", "));
  std::map<std::string, std::set<std::string>> by_index;
  for (const std::vector<std::string>& row : link.query(text, 2)) by_index[row[0]].insert(row[1]);
  std::set<std::set<std::string>> keys;
  for (const auto& [index, columns] : by_index) keys.insert(columns);
  return keys;
}

void require_commit(PublisherLink& link, Lsn commit) {
  const Lsn reached = sql::must(Lsn::parse(link.query_row(
      "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END",
      1)[0]));
  if (reached > commit) return;
  throw SqlError(kConnectionFailure,
                 "a second connection has reached a node that is behind the stream, at {}", reached);
}

bool may_hide_commits(PublisherLink& link, std::uint32_t transaction, sql::Oid table) {
  if (link.is_tideline()) return false;
  // A transaction's locks go once it is visible.
  const std::string locks = fmt::format(
      "SELECT 1 FROM pg_locks WHERE granted AND (transactionid = '{}' AND mode = 'ExclusiveLock'"
      " OR classid = 'pg_publication'::regclass AND locktype = 'object' AND mode = 'AccessExclusiveLock'"
      " OR relation IN ({}) AND relation <> {} AND mode = 'AccessExclusiveLock')",
      transaction, fmt::join(read_lineage_of(link, table), ", "), table);
  return !link.query(locks).empty();
}

sql::PublisherPosition identify_publisher(PublisherLink& link) {
  const std::vector<std::string> row = link.query_row("IDENTIFY_SYSTEM", 3);
  // A standby's timeline may change under its stream. For a shard, see slot_identity.h.
  const bool has_timeline = !link.is_tideline() && !link.is_standby();
  return {row[0], sql::must(Lsn::parse(row[2])),
          has_timeline ? static_cast<std::uint32_t>(std::stoul(row[1])) : 0};
}

Lsn end_of_timeline(PublisherLink& link, std::uint32_t timeline) {
  const std::vector<std::string> row = link.query_row("IDENTIFY_SYSTEM", 3);
  // A shard that gives up commits gives up their slots, so the slot's timeline is checked instead.
  if (link.is_tideline() || timeline == 0 || timeline == std::stoul(row[1]))
    return sql::must(Lsn::parse(row[2]));
  if (timeline > std::stoul(row[1])) return {};
  std::istringstream history(link.query_row(fmt::format("TIMELINE_HISTORY {}", std::stoul(row[1])), 2)[1]);
  for (std::string number, end, reason; history >> number >> end && std::getline(history, reason);) {
    if (number == std::to_string(timeline)) return sql::must(Lsn::parse(end));
  }
  return {};
}

SqlError missing_slot(const std::string& slot) {
  return {sql::sqlstate::kUndefinedObject, "the publisher has no replication slot \"{}\" for pgoutput", slot};
}

Lsn confirmed_position_of(PublisherLink& link, const std::string& slot) {
  const PublisherLink::Rows rows = link.query(
      "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE plugin = 'pgoutput' AND slot_name = " +
          sql::quote_literal(slot),
      1);
  if (rows.empty() || rows[0][0].empty()) throw missing_slot(slot);
  return sql::must(Lsn::parse(rows[0][0]));
}

}  // namespace tideline::changes
