// Under REPEATABLE READ, DDL edits the newest records, but finds functions and types by its snapshot. Later
// statements then see its records beside the snapshot's. These throw 40001 where the two do not fit together.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// Before a partitioned table is changed. A partition that has left it would keep the old columns.
void require_same_partitions(const Catalog& seen, const Catalog& newest, Oid table,
                             const std::set<Oid>& changed);
// After a statement. Both catalogs have its changes.
void require_fitting_snapshot(const Catalog& seen, const Catalog& newest, const std::set<Oid>& changed,
                              const std::set<Oid>& relied_on);
// Likewise, if a name that the statement may have looked up also belongs to an object that its snapshot
// lacks.
void require_no_newer_namesakes(const Runtime& runtime, const Catalog& seen, const Catalog& newest,
                                const std::set<Oid>& changed, const std::set<Oid>& relied_on);

}  // namespace tideline::sql
