#include "sql/system/sizes.h"

#include <cmath>

#include "sql/exec/runtime.h"
#include "sql/exec/statement_runner.h"
#include "sql/expr/function.h"
#include "sql/types/numeric.h"
#include "tree/space.h"
#include "txn/census.h"

namespace tideline::sql {
namespace {

std::optional<TreeId> tree_with_rows(const ListedRelation& relation) {
  if (relation.table == nullptr || relation.table->is_partitioned()) return std::nullopt;
  return relation.index != nullptr ? relation.index->tree : relation.table->tree;
}

// Sizes are mostly asked for each row of pg_class, so one look serves a statement.
const std::map<Owner, std::uint64_t>& pages_by_owner(Runtime& runtime) {
  Runtime::SeenSizes& seen = runtime.seen_sizes;
  const std::pair statement(runtime.statement_started,
                            runtime.runner != nullptr ? runtime.runner->statements_begun() : 0);
  if (seen.statement != statement)
    seen = {statement, must(Space::pages_by_owner(runtime.services.database.cache()))};
  return seen.pages;
}

enum class Parts : std::uint8_t { kItself, kIndexes, kBoth };

template <Parts Wanted>
Value relation_size(const Call& call) {
  Runtime& runtime = call.environment().session();
  const ListedRelation* relation = relation_with_oid(runtime.catalog(), call.oid(0));
  if (relation == nullptr) return {};
  std::uint64_t pages = Wanted == Parts::kIndexes ? 0 : pages_of(*relation, runtime);
  if (Wanted != Parts::kItself && relation->kind == 'r') {
    for (const Index& index : relation->table->indexes) {
      if (const ListedRelation* listed = relation_with_oid(runtime.catalog(), index.oid))
        pages += pages_of(*listed, runtime);
    }
  }
  return Value::integer(static_cast<std::int64_t>(pages * kPageBytes));
}

Value fork_size(const Call& call) {
  const std::string_view fork = call.text(1);
  if (fork != "main" && fork != "fsm" && fork != "vm" && fork != "init")
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid fork name");
  const Value size = relation_size<Parts::kItself>(call);
  return fork == "main" || size.is_null() ? size : Value::integer(0);
}

Value database_size(const Call& call) {
  Runtime& runtime = call.environment().session();
  if (call.type_of(0) == TypeId::kOid && call.oid(0) != kDatabaseOid)
    throw SqlError(sqlstate::kUndefinedObject, "database with OID {} does not exist", call.oid(0));
  if (call.type_of(0) != TypeId::kOid && call.text(0) != runtime.database_name)
    throw SqlError("3D000", "database \"{}\" does not exist", call.text(0));
  std::uint64_t pages = 0;
  for (const auto& [owner, own] : pages_by_owner(runtime)) pages += own;
  return Value::integer(static_cast<std::int64_t>(pages * kPageBytes));
}

Value pretty_size(const Call& call) {
  Arena& arena = call.arena();
  const auto number = [&](std::int64_t value) { return numeric_from_integer(value, 0, arena); };
  const Value bytes = call.type_of(0) == TypeId::kNumeric ? call[0] : number(call.integer(0));
  const auto is_short = [&](Value size) {
    return numeric_compare(size, number(10240)) < 0 && numeric_compare(size, number(-10240)) > 0;
  };
  Value size = bytes;
  std::string_view unit = "bytes";
  std::int64_t divisor = 1;
  for (const std::string_view larger : {"kB", "MB", "GB", "TB", "PB"}) {
    if (is_short(size)) break;
    unit = larger;
    divisor *= 1024;
    size =
        numeric_round(numeric_divide(bytes, number(divisor), arena), 0, Rounding::kHalfAwayFromZero, arena);
  }
  Bytes text;
  write_numeric(size, text);
  return call.keep(fmt::format("{} {}", text, unit));
}

}  // namespace

std::uint64_t pages_of(const ListedRelation& relation, Runtime& runtime) {
  const std::optional<TreeId> tree = tree_with_rows(relation);
  if (!tree || (relation.index != nullptr && *tree == relation.table->tree)) return 0;
  const auto& all = pages_by_owner(runtime);
  const auto found = all.find(serial_of(*tree));
  return found != all.end() ? found->second : 0;
}

std::optional<double> estimate_rows(const ListedRelation& relation, Runtime& runtime) {
  constexpr int kPaths = 64;
  // An index of every row has its table's, as in PostgreSQL.
  std::optional<TreeId> tree = tree_with_rows(relation);
  if (!tree) return std::nullopt;
  if (relation.index != nullptr && !relation.index->predicate) tree = relation.table->tree;
  // A listing must not fail for one table that is damaged, or has just been dropped.
  const Result<double> rows = txn::estimate_entries(runtime.services.database, *tree, kPaths);
  return rows ? std::optional(std::round(*rows)) : std::nullopt;
}

void add_size_functions(FunctionTable& table) {
  using enum TypeId;
  table.add("pg_relation_size", {kRegclass}, kInt8, relation_size<Parts::kItself>).changing();
  table.add("pg_relation_size", {kRegclass, kText}, kInt8, fork_size).changing();
  table.add("pg_table_size", {kRegclass}, kInt8, relation_size<Parts::kItself>).changing();
  table.add("pg_indexes_size", {kRegclass}, kInt8, relation_size<Parts::kIndexes>).changing();
  table.add("pg_total_relation_size", {kRegclass}, kInt8, relation_size<Parts::kBoth>).changing();
  for (const TypeId name : {kName, kOid})
    table.add("pg_database_size", {name}, kInt8, database_size).changing();
  for (const TypeId size : {kInt8, kNumeric}) table.add("pg_size_pretty", {size}, kText, pretty_size);
}

}  // namespace tideline::sql
