#include "sql/ddl/release_gate.h"

#include "sql/engine.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {

// The shard record keeps an old node out of elections. The catalog's mark also goes into backups.
void require_upgraded_shard(Runtime& runtime, std::string_view command) {
  const CatalogPtr catalog = runtime.latest_catalog();
  const bool marked = catalog->upgraded || catalog->casing != Casing::kAscii;
  const Result<> shut = runtime.services.engine.shut_out_last_release(marked);
  if (marked) return;
  if (!shut) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "{} needs every node of the shard to run 0.5.0: {}",
                   command, shut.error().message);
  }
  CatalogWriter(runtime.transaction).put_upgrade_mark();
  runtime.catalog_changed();
}

}  // namespace tideline::sql
