// The pg_stat views of tables, the database and standbys. A figure that Tideline does not keep is NULL.
#include "sql/catalog/roles.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "sql/system/sizes.h"
#include "sql/system/view_builder.h"
#include "sql/types/log_position.h"

namespace tideline::sql {
namespace {

using enum TypeId;

SystemView table_statistics(Oid oid, std::string_view name) {
  using R = const ListedRelation*;
  return ViewBuilder<R>(oid, name, relations_of_kind<'r'>)
      .column("relid", kOid, &ListedRelation::oid)
      .column("schemaname", kName,
              [](R r, const Reader& reader) { return schema_name(reader.catalog, r->schema); })
      .column("relname", kName, &ListedRelation::name)
      .column("n_live_tup", kInt8,
              [](R r, const Reader& reader) {
                return std::llround(estimate_rows(*r, reader.environment.session()).value_or(0));
              })
      .columns({"seq_scan", "seq_tup_read", "idx_scan", "idx_tup_fetch", "n_tup_ins", "n_tup_upd",
                "n_tup_del", "n_tup_hot_upd", "n_dead_tup", "n_mod_since_analyze"},
               kInt8, Value())
      .columns({"last_vacuum", "last_autovacuum", "last_analyze", "last_autoanalyze"}, kTimestampTz, Value())
      .columns({"vacuum_count", "autovacuum_count", "analyze_count", "autoanalyze_count"}, kInt8, Value())
      .build();
}

struct NodeFigures {
  std::string database;
  txn::DatabaseStatistics transactions;
  PageStatistics pages;
};

std::vector<NodeFigures> node_figures(const Catalog& /*catalog*/, Environment& environment) {
  const Runtime& runtime = environment.session();
  const txn::Database& database = runtime.services.database;
  return {{runtime.database_name, database.statistics(), database.cache().statistics()}};
}

SystemView pg_stat_database() {
  using R = const NodeFigures&;
  return ViewBuilder<NodeFigures>(12102, "pg_stat_database", node_figures)
      .column("datid", kOid, kDatabaseOid)
      .column("datname", kName, &NodeFigures::database)
      .column("numbackends", kInt4,
              [](R, const Reader& reader) {
                return reader.environment.session().services.engine.sessions().size();
              })
      .column("xact_commit", kInt8, [](R r) { return r.transactions.commits; })
      .column("xact_rollback", kInt8, [](R r) { return r.transactions.rollbacks; })
      .column("blks_read", kInt8, [](R r) { return r.pages.pages_read; })
      .columns({"blks_hit", "tup_returned", "tup_fetched", "tup_inserted", "tup_updated", "tup_deleted",
                "conflicts", "temp_files", "temp_bytes"},
               kInt8, Value())
      .column("deadlocks", kInt8, [](R r) { return r.transactions.deadlocks; })
      .columns({"blk_read_time", "blk_write_time", "active_time"}, kFloat8, Value())
      .column("stats_reset", kTimestampTz, Value())
      .build();
}

SystemView pg_stat_database_conflicts() {
  return ViewBuilder<NodeFigures>(12103, "pg_stat_database_conflicts", node_figures)
      .column("datid", kOid, kDatabaseOid)
      .column("datname", kName, &NodeFigures::database)
      .columns({"confl_tablespace", "confl_lock", "confl_snapshot", "confl_bufferpin", "confl_deadlock"},
               kInt8, Value())
      .build();
}

SystemView pg_stat_bgwriter() {
  return ViewBuilder<NodeFigures>(12104, "pg_stat_bgwriter", node_figures)
      .column("buffers_clean", kInt8, [](const NodeFigures& r) { return r.pages.pages_written; })
      .columns({"maxwritten_clean", "buffers_alloc"}, kInt8, Value())
      .column("stats_reset", kTimestampTz, Value())
      .build();
}

// Exporters fail without it. A node's own metrics describe its archive.
SystemView pg_stat_archiver() {
  return ViewBuilder<NodeFigures>(12106, "pg_stat_archiver", node_figures)
      .columns({"archived_count", "failed_count"}, kInt8, Value())
      .columns({"last_archived_wal", "last_failed_wal"}, kText, Value())
      .columns({"last_archived_time", "last_failed_time", "stats_reset"}, kTimestampTz, Value())
      .build();
}

bool reads_all_statistics(const Reader& reader) {
  return reader.environment.session().role(reader.catalog).acts_for(kReadAllStatsRole);
}

SystemView pg_stat_replication() {
  using R = const StandbyInfo&;
  const auto standbys = [](const Catalog&, Environment& environment) {
    return environment.session().services.engine.standbys();
  };
  const auto position = [](std::uint64_t StandbyInfo::* which) {
    return [which](R r, const Reader& reader) {
      return only_if(reads_all_statistics(reader), position_value(Lsn(r.*which)));
    };
  };
  return ViewBuilder<StandbyInfo>(12105, "pg_stat_replication", standbys)
      .column("pid", kInt4, Value())
      .column("usename", kName, Value())
      .column("application_name", kText, &StandbyInfo::name)
      .column("client_addr", kText, Value())
      .column("state", kText,
              [](R r, const Reader& reader) {
                return only_if(reads_all_statistics(reader), r.serves ? "streaming" : "catchup");
              })
      .column("sent_lsn", kLsn, Value())
      .column("write_lsn", kLsn, position(&StandbyInfo::flushed))
      .column("flush_lsn", kLsn, position(&StandbyInfo::flushed))
      .column("replay_lsn", kLsn, position(&StandbyInfo::replayed))
      .columns({"write_lag", "flush_lag", "replay_lag"}, kInterval, Value())
      .column("sync_state", kText,
              [](R r, const Reader& reader) {
                return only_if(reads_all_statistics(reader), r.saves_writes ? "quorum" : "async");
              })
      .build();
}

}  // namespace

void add_statistics_views(std::vector<SystemView>& views) {
  views.push_back(table_statistics(12100, "pg_stat_user_tables"));
  views.push_back(table_statistics(12101, "pg_stat_all_tables"));
  for (const auto view : {pg_stat_database, pg_stat_database_conflicts, pg_stat_bgwriter, pg_stat_archiver,
                          pg_stat_replication})
    views.push_back(view());
}

}  // namespace tideline::sql
