#include "sql/session/materialized_views.h"

#include "sql/ddl/table_editor.h"
#include "sql/ddl/views.h"
#include "sql/plan/view_text.h"
#include "sql/session/table_from_query.h"

namespace tideline::sql {
namespace {

void drop_rows(Runtime& runtime, Oid oid, bool stays_empty) {
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    Table table = *change.catalog().tables.at(oid);
    give_empty_trees(change, table);
    table.unpopulated = stays_empty;
    change.save(table);
  });
}

// The query runs as its owner, whose functions must leave nothing behind in the caller's session.
std::uint64_t fill_from_query(Runtime& runtime, Oid oid, bool replaces) try {
  (void)runtime.take_snapshot();
  const CatalogPtr catalog = runtime.shared_catalog();
  const View& view = *catalog->views.at(oid);
  const Override user(runtime.lent_user, view.owner);
  const ActingRole acting(runtime, view.owner);
  const Override busy(runtime.frame().bars_writes, true);
  const Settings::ScopedMark settings(runtime.settings);
  runtime.settings.set("search_path", "pg_catalog, pg_temp", true);

  const std::shared_ptr<const BoundView> bound = parse_view(view, runtime, runtime.memory);
  Portal rows(runtime);
  rows.prepared = std::make_shared<Prepared>(bound->script, bound->script->statements()[0]);
  rows.prepared->view = bound.get();
  rows.start();
  const auto fits = [](const OutputColumn& given, const Column& column) {
    return given.type.id == column.type.id;
  };
  if (!std::ranges::equal(rows.plan().statement.query->columns, catalog->tables.at(oid)->columns, fits))
    throw ResultChanged();
  // A function may read the view itself, and must find it as it was.
  if (rows.plan().execution.runs_statements) rows.hold();
  if (replaces) drop_rows(runtime, oid, false);
  const std::uint64_t count = fill_table(runtime, oid, rows);
  runtime.settings.roll_back_to(settings);
  return count;
} catch (SqlError& error) {
  error.location = -1;  // It is not in the client's text.
  throw;
}

// Nothing here needs these. They keep a script that works here working on PostgreSQL.
void check_concurrent_refresh(const Table& table, const PgQuery__RefreshMatViewStmt& statement) {
  if (table.unpopulated)
    throw unsupported_anywhere("CONCURRENTLY, for a materialized view that is not populated,");
  if (statement.skip_data != 0)
    throw SqlError(sqlstate::kSyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together");
  const auto is_key = [](const Index& index) {
    return index.unique && index.is_valid() && !index.predicate && !index.has_expressions();
  };
  if (std::ranges::any_of(table.indexes, is_key)) return;
  throw SqlError(sqlstate::kNotInPrerequisiteState, "cannot refresh materialized view \"{}\" concurrently",
                 table.name)
      .with_hint("Create a unique index on some of its columns, without a WHERE clause.");
}

}  // namespace

std::string create_materialized_view(Runtime& runtime, const PgQuery__CreateTableAsStmt& statement) {
  const std::string tag = "CREATE MATERIALIZED VIEW";
  runtime.prepare_to_write(tag);
  Oid oid = 0;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    const Override busy(runtime.frame().bars_writes, true);
    oid = define_materialized_view(change, statement);
  });
  return oid == 0 || statement.into->skip_data != 0
             ? tag
             : fmt::format("SELECT {}", fill_from_query(runtime, oid, false));
}

std::string refresh_materialized_view(Runtime& runtime, const PgQuery__RefreshMatViewStmt& statement) {
  std::string tag = "REFRESH MATERIALIZED VIEW";
  runtime.prepare_to_write(tag);
  Oid oid = 0;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    Table table =
        change.lock_table({runtime, *statement.relation},
                          statement.concurrent != 0 ? TableEditor::kLockToCopy : txn::LockMode::kExclusive);
    require_kind(table, true);
    change.require_owner(table, "materialized view");
    if (statement.concurrent != 0) check_concurrent_refresh(table, statement);
    runtime.require_unused(table, tag);
    oid = table.oid;
  });
  if (statement.skip_data != 0) {
    drop_rows(runtime, oid, true);
  } else {
    fill_from_query(runtime, oid, true);
  }
  return tag;
}

}  // namespace tideline::sql
