#include "sql/ddl/temporary.h"
#include "base/logging.h"
#include "runtime/task.h"
#include "sql/ddl/namespaces.h"
#include "sql/exec/execution.h"
#include "sql/exec/no_client.h"
#include "sql/parser/parser.h"

namespace tideline::sql {
namespace {

constexpr Duration kRetryInterval = 1s;

// The session may have made them as several roles.
void as_superuser(Runtime& runtime, const std::function<void(SchemaChange&)>& action) {
  const auto& roles = runtime.latest_catalog()->roles;
  const auto found = std::ranges::find_if(roles, [](const auto& role) { return role.second.superuser; });
  const ActingRole acting(runtime, found != roles.end() ? found->second.oid : 0);
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    change.cascades = true;
    action(change);
  });
}

// New trees would change the catalog, and so outdate every session's plans at each commit.
void erase_rows(txn::Transaction& transaction, const Table& table) {
  std::vector trees{table.tree};
  for (const Index& index : table.secondary_indexes()) trees.push_back(index.tree);
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  for (const TreeId tree : trees) {
    txn::Cursor cursor = transaction.scan(snapshot, tree, {}, Direction::kForward, txn::Fetch::kKeys);
    while (const txn::Row* row = must(cursor.next())) must(transaction.erase_key(snapshot, tree, row->key));
  }
}

}  // namespace

void apply_on_commit(Runtime& runtime) {
  const CatalogPtr catalog = runtime.latest_catalog();
  const Oid schema = runtime.temporary_schema;
  std::string doomed;
  for (auto name = catalog->names.lower_bound({schema, ""});
       name != catalog->names.end() && name->first.first == schema; ++name) {
    const Table* table = catalog->find_table(name->second.oid);
    if (table == nullptr) continue;
    if (table->on_commit == OnCommit::kDrop) {
      doomed += (doomed.empty() ? "" : ", ") + qualified_name(*catalog, schema, table->name);
    } else if (table->on_commit == OnCommit::kDeleteRows) {
      erase_rows(runtime.transaction, *table);
    }
  }
  if (doomed.empty()) return;
  const Script script(fmt::format("DROP TABLE {} CASCADE", doomed));
  as_superuser(runtime,
               [&](SchemaChange& change) { drop_relations(change, *script.statements()[0]->drop_stmt); });
}

void drop_temporary_objects(Runtime& runtime) {
  if (runtime.temporary_schema == 0 || !runtime.latest_catalog()->schemas.contains(runtime.temporary_schema))
    return;
  const Script script(fmt::format("DROP SCHEMA {} CASCADE", kTemporarySchemaAlias));
  as_superuser(runtime, [&](SchemaChange& change) { drop_schemas(change, *script.statements()[0]); });
}

void drop_abandoned_schemas(Services& services, const std::stop_token& stop) {
  while (const std::optional<Oid> schema = services.abandoned_schemas.take(stop)) {
    NoClient client;
    Runtime runtime(services, client, 0, "", stop);
    const OnStop cancel(stop, [&] { runtime.transaction.cancel(); });
    try {
      runtime.temporary_schema = *schema;
      runtime.transaction.begin();
      runtime.transaction.set_lock_timeout(kRetryInterval);
      drop_temporary_objects(runtime);
      must(runtime.transaction.commit());
    } catch (const std::exception& error) {
      if (stop.stop_requested() || !runtime.transaction.check_interrupt()) return;
      runtime.transaction.rollback();
      report_warning("temporary_objects.failed", "{}; trying again", error.what());
      services.abandoned_schemas.add(*schema);
      sleep_for(kRetryInterval, stop);
    }
  }
}

}  // namespace tideline::sql
