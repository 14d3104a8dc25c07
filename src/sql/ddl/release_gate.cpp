#include "sql/ddl/release_gate.h"

#include <algorithm>
#include <array>

#include "sql/ddl/schema_change.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {

bool is_known_to_last_release(TypeId type) {
  using enum TypeId;
  constexpr std::array kKnown{kBool,        kBytea,    kChar,    kName,         kInt8,     kInt2,
                              kInt4,        kRegproc,  kText,    kOid,          kJson,     kFloat4,
                              kFloat8,      kUnknown,  kBpchar,  kVarchar,      kDate,     kTimestamp,
                              kTimestampTz, kInterval, kNumeric, kRegprocedure, kRegclass, kRegtype,
                              kVoid,        kUuid,     kJsonb,   kRegnamespace, kRegrole};
  const TypeId scalar = is_array(type) && type != kOidVector ? info_of(type).element : type;
  return is_enum(scalar) || std::ranges::count(kKnown, scalar) > 0;
}

void require_upgraded_shard(Runtime& runtime, std::string_view command) {
  const CatalogPtr catalog = runtime.latest_catalog();
  if (!catalog->shuts_out_last_release()) require_some_right_to_write(runtime, *catalog, command);
  const Result<bool> changed = mark_shard_upgraded(runtime.services.engine, runtime.transaction, *catalog);
  if (!changed)
    throw SqlError(sqlstate::kNotInPrerequisiteState, "{}", changed.error().context(command).message);
  if (*changed) runtime.catalog_changed();
}

// The shard record keeps an old node out of elections. The catalog's mark also goes into backups.
Result<bool> mark_shard_upgraded(Engine& engine, txn::Transaction& transaction, const Catalog& catalog) {
  const bool marked = catalog.shuts_out_last_release();
  const Result<> shut = engine.shut_out_last_release(marked);
  if (marked) return false;
  if (!shut)
    return fail(ErrorCode::kUnsupported, "every node of the shard must first run 0.5.0, but {}",
                shut.error().message);
  CatalogWriter(transaction).put_upgrade_mark();
  return true;
}

}  // namespace tideline::sql
