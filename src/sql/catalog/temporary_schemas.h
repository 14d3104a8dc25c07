// A session's temporary objects lie in a schema of its own, which is stored like any other: see S23 in
// ../README.md.
#pragma once

#include <deque>
#include <stop_token>
#include "sql/catalog/schema.h"

namespace tideline::sql {

// What a session calls its own. The true name goes on with `_` and its oid.
inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";
[[nodiscard]] inline bool names_temporary_schema(std::string_view name) {
  return name.starts_with("pg_temp_");
}
[[nodiscard]] bool is_temporary_schema(const Catalog& catalog, Oid schema);

// Those whose sessions have gone. Thread-safe.
class AbandonedSchemas {
 public:
  void add(Oid schema);
  // Waits for one. Nothing after a stop.
  [[nodiscard]] std::optional<Oid> take(const std::stop_token& stop);

 private:
  Mutex mutex_;
  CondVar added_;
  std::deque<Oid> schemas_ GUARDED_BY(mutex_);
};

}  // namespace tideline::sql
