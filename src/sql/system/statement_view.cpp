#include "sql/system/statement_view.h"

#include <cmath>

#include "sql/catalog/roles.h"
#include "sql/exec/runtime.h"
#include "sql/exec/statement_totals.h"
#include "sql/expr/function.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct Shown : StatementTotals::Entry {
  bool is_open = false;  // To this reader.
  bool is_top = false;

  [[nodiscard]] double mean() const { return counts.time / static_cast<double>(counts.calls); }
  [[nodiscard]] double deviation() const {
    return std::sqrt(
        std::max(counts.squared_time / static_cast<double>(counts.calls) - mean() * mean(), 0.0));
  }
};

std::vector<Shown> list_statements(const Catalog& catalog, Environment& environment) {
  const Runtime& runtime = environment.session();
  const StoredRole& reader = runtime.role(catalog);
  std::vector<Shown> all;
  for (const auto& totals : {runtime.services.totals, runtime.services.nested_totals}) {
    for (StatementTotals::Entry& entry : totals->list()) {
      const bool is_open = reader.acts_for(kReadAllStatsRole) || reader.oid == entry.key.second;
      all.push_back({std::move(entry), is_open, totals == runtime.services.totals});
    }
  }
  return all;
}

// Of a role, a database and a statement.
Value reset(const Call& call) {
  Runtime& runtime = call.environment().session();
  if (!runtime.role(runtime.catalog()).superuser)
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied for function pg_stat_statements_reset");
  const auto given = [&](std::size_t i) { return i < call.args.size() ? call.integer(i) : 0; };
  if (given(1) == 0 || given(1) == kDatabaseOid) {
    runtime.services.totals->reset({given(2), given(0)});
    runtime.services.nested_totals->reset({given(2), given(0)});
  }
  return Value::integer(timestamp_of(wall_now()));
}

}  // namespace

SystemView pg_stat_statements() {
  using R = const Shown&;
  return ViewBuilder<Shown>(12022, "pg_stat_statements", list_statements)
      .column("userid", kOid, [](R r) { return r.key.second; })
      .column("dbid", kOid, kDatabaseOid)
      .column("toplevel", kBool, &Shown::is_top)
      .column("queryid", kInt8, [](R r) { return only_if(r.is_open, r.key.first); })
      .column("query", kText, [](R r) { return r.is_open ? r.text : "<insufficient privilege>"; })
      .column("calls", kInt8, [](R r) { return r.counts.calls; })
      .column("total_exec_time", kFloat8, [](R r) { return Value::real(r.counts.time); })
      .column("min_exec_time", kFloat8, [](R r) { return Value::real(r.counts.least_time); })
      .column("max_exec_time", kFloat8, [](R r) { return Value::real(r.counts.most_time); })
      .column("mean_exec_time", kFloat8, [](R r) { return Value::real(r.mean()); })
      .column("stddev_exec_time", kFloat8, [](R r) { return Value::real(r.deviation()); })
      .column("rows", kInt8, [](R r) { return r.counts.rows; })
      .build();
}

void add_statement_reset(FunctionTable& table) {
  const std::vector all{kOid, kOid, kInt8};
  for (std::ptrdiff_t given = 0; given <= std::ssize(all); ++given)
    table.add("pg_stat_statements_reset", {all.begin(), all.begin() + given}, kTimestampTz, reset)
        .with_effect();
}

}  // namespace tideline::sql
