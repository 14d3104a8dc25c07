// TRUNCATE gives tables new trees. The old ones stay readable for older snapshots.
#include <algorithm>

#include "sql/catalog/index_doubt.h"
#include "sql/catalog/leaps.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/subscriptions.h"
#include "sql/catalog/successors.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/publications.h"
#include "sql/exec/row_notes.h"
#include "sql/exec/triggers.h"

namespace tideline::sql {
namespace {

void add_with_partitions(SchemaChange& change, Oid table, std::vector<Oid>& emptied) {
  for (const Table* each : tree_of(change.catalog(), *change.catalog().tables.at(table))) {
    if (std::ranges::count(emptied, each->oid) == 0) emptied.push_back(each->oid);
  }
}

bool is_subscribed(const Catalog& catalog, const Table& table) {
  for (const Table* holder : lineage_of(catalog, table)) {
    for (const auto& [oid, subscription] : catalog.subscriptions) {
      if (subscription->tables.contains(holder->oid)) return true;
    }
  }
  return false;
}

// A publisher names only the partitions. And a subscription leaves out a table whose copy is of a later
// moment.
bool publisher_answers_for(const Catalog& catalog, const Table& table, const std::vector<Oid>& emptied) {
  return std::ranges::all_of(tree_of(catalog, table), [&](const Table* each) {
    return each->is_partitioned() || std::ranges::count(emptied, each->oid) > 0 ||
           is_subscribed(catalog, *each);
  });
}

void add_children(SchemaChange& change, const Table& table, bool cascade, std::vector<Oid>& emptied) {
  std::vector<Oid> children;
  for (const Table* referenced : lineage_of(change.catalog(), table))
    children.insert(children.end(), referenced->children.begin(), referenced->children.end());
  for (const Oid oid : children) {
    if (std::ranges::count(emptied, oid) > 0) continue;
    const Table& child = *change.catalog().find_table(oid);
    if (change.runtime.is_replica() && !cascade && publisher_answers_for(change.catalog(), child, emptied))
      continue;
    if (!cascade) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot truncate a table referenced in a foreign key constraint")
          .with_detail(fmt::format("Table \"{}\" references \"{}\".", child.name, table.name))
          .with_hint(fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                                 child.name));
    }
    change.runtime.require(change.catalog(), child, privilege::kTruncate);
    change.runtime.notice(kSuccess, fmt::format("truncate cascades to table \"{}\"", child.name));
    change.lock(oid, txn::LockMode::kExclusive);
    add_with_partitions(change, oid, emptied);
  }
}

std::vector<Oid> lock_named_tables(SchemaChange& change, const PgQuery__TruncateStmt& statement) {
  hold_off_wide_publications(change);
  std::vector<Oid> named;
  for (const Node* name : NODES(statement, relations)) {
    const Oid oid = change.lock_table({change.runtime, *name->range_var}, txn::LockMode::kExclusive).oid;
    require_kind(*change.catalog().tables.at(oid), false);
    if (name->range_var->inh == 0 && change.catalog().partition_maps.contains(oid))
      throw SqlError(sqlstate::kWrongObjectType, "cannot truncate only a partitioned table");
    add_with_partitions(change, oid, named);
  }
  return named;
}

// Adds the tables that refer to these, and gives the sequences to restart.
std::vector<Sequence> lock_dependents(SchemaChange& change, const PgQuery__TruncateStmt& statement,
                                      std::vector<Oid>& emptied) {
  std::vector<Sequence> restarted;
  for (std::size_t next = 0; next < emptied.size(); ++next) {
    const Table& table = *change.catalog().find_table(emptied[next]);
    change.runtime.require_unused(table, "TRUNCATE");
    add_children(change, table, statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE, emptied);
    if (statement.restart_seqs != 0)
      std::ranges::move(change.lock_owned_sequences(table.oid), std::back_inserter(restarted));
  }
  for (const Sequence& sequence : restarted) change.require_owner(sequence, "sequence");
  return restarted;
}

bool any_fires_before(SchemaChange& change, const std::vector<Oid>& tables) {
  return std::ranges::any_of(tables, [&](Oid table) {
    return std::ranges::any_of(change.catalog().tables.at(table)->triggers, [&](const Trigger& trigger) {
      return trigger.fires_on(Trigger::kBefore | Trigger::kTruncate, change.runtime.is_replica());
    });
  });
}

void replace_trees(SchemaChange& change, const PgQuery__TruncateStmt& statement,
                   const std::vector<Oid>& emptied, std::vector<Sequence> restarted) {
  const Catalog& locked = change.catalog();
  for (const Oid oid : emptied) {
    const SchemaChange::Round round(change);
    Table table = *locked.find_table(oid);
    give_empty_trees(change, table);
    change.save(table);
  }
  note_truncation(change.runtime.transaction, change.catalog(), emptied,
                  statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE, statement.restart_seqs != 0);
  for (Sequence& sequence : restarted) {
    const SchemaChange::Round round(change);
    renew_sequence(change, sequence, std::nullopt);
    change.save(sequence);
    guard_change(change.runtime.services.database, change.runtime.transaction, locked, sequence);
  }
}

// The publisher has no such triggers, so its commit may write a table and then truncate it.
void fire_deferred_triggers(Runtime& runtime, const PgQuery__TruncateStmt& statement) {
  std::vector<Oid> deferred;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    deferred.clear();
    for (const Oid table : lock_named_tables(change, statement)) {
      for (const Trigger& trigger : change.catalog().tables.at(table)->triggers) {
        if (trigger.initially_deferred) deferred.push_back(trigger.oid);
      }
    }
  });
  runtime.events.run_now(deferred);
}

}  // namespace

void give_empty_trees(SchemaChange& change, Table& table) {
  change.drop_tree(table.tree, table.name);  // First, so that a nearly full disk admits the rest.
  table.tree = create_successor(change.runtime.transaction, table, table);
  for (Index& index : table.indexes) {
    if (!index.primary) change.drop_tree(index.tree);
    index.tree = index.primary ? table.tree : change.create_tree();
    if (!table.is_partitioned()) index.state = IndexState::kValid;
    index.vouched_for = needs_vouching(index);
  }
}

// A schema change may be undone and made again, so no trigger fires inside one.
void truncate_tables(Runtime& runtime, const PgQuery__TruncateStmt& statement) {
  runtime.prepare_to_write("TRUNCATE TABLE");
  if (runtime.is_replica() && runtime.trigger_depth == 0 && runtime.events.has_deferrable_triggers())
    fire_deferred_triggers(runtime, statement);
  std::vector<Oid> tables;
  bool awaits_triggers = false;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    tables = lock_named_tables(change, statement);
    std::vector<Sequence> restarted = lock_dependents(change, statement, tables);
    awaits_triggers = any_fires_before(change, tables);
    if (!awaits_triggers) replace_trees(change, statement, tables, std::move(restarted));
  });
  if (awaits_triggers) {
    fire_truncate_triggers(runtime, tables, Trigger::kBefore);
    SchemaChange::run(runtime, [&](SchemaChange& change) {
      const std::size_t fired = tables.size();
      std::vector<Sequence> restarted = lock_dependents(change, statement, tables);
      if (tables.size() != fired)
        throw unsupported("a trigger that adds a foreign key to a table that is being truncated");
      replace_trees(change, statement, tables, std::move(restarted));
    });
  }
  fire_truncate_triggers(runtime, tables, Trigger::kAfter);
}

}  // namespace tideline::sql
