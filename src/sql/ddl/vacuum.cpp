// VACUUM and ANALYZE. Clean-up is continuous and no statistics are stored, so only FULL has work to do.
#include <algorithm>
#include <array>
#include <ranges>

#include "sql/catalog/partitions.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/table_editor.h"
#include "sql/plan/planner.h"

namespace tideline::sql {
namespace {

struct VacuumOptions {
  bool full = false;
  bool analyze = false;
  bool verbose = false;
};

struct KnownOption {
  std::string_view name;
  bool is_flag = true;
  bool of_analyze_too = false;
  bool means_nothing_to_full = true;
};
constexpr auto kKnownOptions = std::to_array<KnownOption>(
    {{"full"},
     {"analyze"},
     {"freeze"},
     {"truncate"},
     {"skip_database_stats"},
     {.name = "verbose", .of_analyze_too = true},
     {.name = "index_cleanup", .is_flag = false},
     {.name = "skip_locked", .of_analyze_too = true, .means_nothing_to_full = false},
     {.name = "disable_page_skipping", .means_nothing_to_full = false},
     {.name = "process_main", .means_nothing_to_full = false},
     {.name = "process_toast", .means_nothing_to_full = false},
     {.name = "only_database_stats", .means_nothing_to_full = false},
     {.name = "parallel", .is_flag = false, .means_nothing_to_full = false},
     {"buffer_usage_limit", false, true, false}});

VacuumOptions read_options(const PgQuery__VacuumStmt& statement) {
  VacuumOptions options{.analyze = statement.is_vacuumcmd == 0};
  std::string_view refused_with_full;
  for (const Node* node : NODES(statement, options)) {
    const std::string_view name = node->def_elem->defname;
    const auto* known = std::ranges::find(kKnownOptions, name, &KnownOption::name);
    if (known == kKnownOptions.end() || (statement.is_vacuumcmd == 0 && !known->of_analyze_too)) {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized {} option \"{}\"",
                     statement.is_vacuumcmd != 0 ? "VACUUM" : "ANALYZE", name);
    }
    const bool is_on = known->is_flag && option_flag(*node->def_elem);
    if (name == "full") options.full = is_on;
    if (name == "analyze") options.analyze = is_on;
    if (name == "verbose") options.verbose = is_on;
    if (!known->means_nothing_to_full) refused_with_full = name;
  }
  if (options.full && !refused_with_full.empty())
    throw unsupported(fmt::format("VACUUM FULL with the option {}", refused_with_full));
  return options;
}

// Those that it names, or else all.
std::vector<Oid> find_tables(Runtime& runtime, const PgQuery__VacuumStmt& statement, bool analyzes) {
  const Catalog& catalog = *runtime.latest_catalog();
  std::vector<Oid> tables;
  for (const Node* node : NODES(statement, rels)) {
    const PgQuery__VacuumRelation& named = *node->vacuum_relation;
    if (named.n_va_cols > 0 && !analyzes) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "ANALYZE option must be specified when a column list is provided");
    }
    const Table& table = find_stored_rows(runtime, catalog, *named.relation);
    (void)find_columns(table, strings_of(NODES(named, va_cols)));
    for (const Table* each : tree_of(catalog, table)) tables.push_back(each->oid);
  }
  if (statement.n_rels == 0) std::ranges::copy(std::views::keys(catalog.tables), std::back_inserter(tables));
  return tables;
}

// As in PostgreSQL, it passes over a table that has been dropped meanwhile, or that is another's.
void rewrite_table(SchemaChange& change, Oid oid, bool verbose) {
  const auto find_own = [&]() -> const Table* {
    const Table* table = change.catalog().find_table(oid);
    if (table != nullptr && table->persistence == Persistence::kTemporary &&
        table->schema != change.runtime.temporary_schema)
      return nullptr;
    if (table == nullptr || change.user().acts_for(table->owner)) return table;
    change.runtime.warn("01000", fmt::format("permission denied to vacuum \"{}\", skipping it", table->name));
    return nullptr;
  };
  if (find_own() == nullptr) return;
  change.lock(oid, TableEditor::kLockToCopy);
  const Table* table = find_own();
  if (table == nullptr) return;
  TableEditor editor(change, *table, "VACUUM");
  editor.copy_to_new_trees();
  editor.save();
  if (verbose) change.runtime.notice(kSuccess, fmt::format("rewrote \"{}\"", editor.table().name));
}

}  // namespace

void vacuum(Runtime& runtime, const PgQuery__VacuumStmt& statement, const TransactionControl& control) {
  const VacuumOptions options = read_options(statement);
  const std::vector<Oid> tables = find_tables(runtime, statement, options.analyze);
  if (!options.full) {
    if (options.verbose)
      runtime.notice(kSuccess, "nothing to do: clean-up is continuous, and no statistics are kept");
    return;
  }
  runtime.prepare_to_write("VACUUM FULL");
  // One transaction for each, so that only one table is held at a time.
  for (const Oid table : tables) {
    control.commit_and_begin();
    runtime.set("transaction_isolation", "read committed", true);
    SchemaChange::run(runtime, [&](SchemaChange& change) { rewrite_table(change, table, options.verbose); });
  }
}

}  // namespace tideline::sql
