// The pg_stat views of tables, the database and standbys. A figure that Tideline does not keep is NULL.
#include "runtime/task.h"
#include "sql/catalog/roles.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "sql/exec/written_rows.h"
#include "sql/system/sizes.h"
#include "sql/system/view_builder.h"
#include "sql/types/log_position.h"
#include "sql/types/time_zone.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct TableFigures {
  const ListedRelation* table;
  WriteCounts written;
};

std::vector<TableFigures> table_figures(const Catalog& catalog, Environment& environment) {
  std::map<Oid, WriteCounts> written = environment.session().services.written_rows->by_table();
  std::vector<TableFigures> all;
  for (const ListedRelation* table : relations_of_kind<'r'>(catalog, environment))
    all.push_back({table, written[table->oid]});
  return all;
}

auto rows_written(RowWrite write) {
  return [write](const TableFigures& figures) { return figures.written.at(std::to_underlying(write)); };
}

SystemView table_statistics(Oid oid, std::string_view name) {
  using R = const TableFigures&;
  return ViewBuilder<TableFigures>(oid, name, table_figures)
      .column("relid", kOid, [](R r) { return r.table->oid; })
      .column("schemaname", kName,
              [](R r, const Reader& reader) { return schema_name(reader.catalog, r.table->schema); })
      .column("relname", kName, [](R r) { return r.table->name; })
      .column("n_live_tup", kInt8,
              [](R r, const Reader& reader) {
                return std::llround(estimate_rows(*r.table, reader.environment.session()).value_or(0));
              })
      .columns({"seq_scan", "seq_tup_read", "idx_scan", "idx_tup_fetch"}, kInt8, Value())
      .column("n_tup_ins", kInt8, rows_written(RowWrite::kInsert))
      .column("n_tup_upd", kInt8, rows_written(RowWrite::kUpdate))
      .column("n_tup_del", kInt8, rows_written(RowWrite::kDelete))
      .columns({"n_tup_hot_upd", "n_dead_tup", "n_mod_since_analyze"}, kInt8, Value())
      .columns({"last_vacuum", "last_autovacuum", "last_analyze", "last_autoanalyze"}, kTimestampTz, Value())
      .columns({"vacuum_count", "autovacuum_count", "analyze_count", "autoanalyze_count"}, kInt8, Value())
      .build();
}

struct NodeFigures {
  std::string database;
  txn::DatabaseStatistics transactions;
  PageStatistics pages{};
  std::int64_t since = 0;
};

std::vector<NodeFigures> node_figures(const Catalog& /*catalog*/, Environment& environment) {
  const Runtime& runtime = environment.session();
  const txn::Database& database = runtime.services.database;
  NodeFigures figures{.database = runtime.database_name,
                      .transactions = database.statistics(),
                      .since = timestamp_of(runtime.services.written_rows->since)};
  run_aside(
      [&] { figures.pages = database.cache().statistics(); });  // It asks the disk for the files' sizes.
  return {figures};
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
      .column("stats_reset", kTimestampTz, &NodeFigures::since)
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

// With the columns that PostgreSQL had until 16. Exporters of that time ask for them, and fail on a NULL.
SystemView pg_stat_bgwriter() {
  return ViewBuilder<NodeFigures>(12104, "pg_stat_bgwriter", node_figures)
      .column("buffers_clean", kInt8, [](const NodeFigures& r) { return r.pages.pages_written; })
      .columns({"maxwritten_clean", "buffers_alloc"}, kInt8, 0)
      .column("stats_reset", kTimestampTz, &NodeFigures::since)
      .column("checkpoints_timed", kInt8, [](const NodeFigures& r) { return r.pages.checkpoints; })
      .columns({"checkpoint_write_time", "checkpoint_sync_time"}, kFloat8, Value::real(std::nan("")))
      .columns({"checkpoints_req", "buffers_checkpoint", "buffers_backend", "buffers_backend_fsync"}, kInt8,
               0)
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
