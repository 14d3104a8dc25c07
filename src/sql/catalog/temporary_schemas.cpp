#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/namespaces.h"

namespace tideline::sql {

bool is_temporary_schema(const Catalog& catalog, Oid schema) {
  return names_temporary_schema(schema_name(catalog, schema));
}

void AbandonedSchemas::add(Oid schema) {
  const MutexLock lock(mutex_);
  schemas_.push_back(schema);
  added_.notify_one();
}

std::optional<Oid> AbandonedSchemas::take(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  added_.wait(lock, stop, [this]() REQUIRES(mutex_) { return !schemas_.empty(); });
  if (stop.stop_requested()) return std::nullopt;
  const Oid schema = schemas_.front();
  schemas_.pop_front();
  return schema;
}

}  // namespace tideline::sql
