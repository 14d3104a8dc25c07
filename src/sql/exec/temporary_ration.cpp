#include "sql/exec/temporary_ration.h"

#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/catalog/view.h"

namespace tideline::sql {

class TemporaryRations {
 public:
  static constexpr std::size_t kBytesPerMinute = 16 * kMiB;

  bool draw(Oid role, std::size_t bytes) {
    const MutexLock lock(mutex_);
    Use& use = uses_[role];
    if (now() >= use.until) use = {now() + 60s, 0};
    if (use.bytes + bytes > kBytesPerMinute) return false;
    use.bytes += bytes;
    return true;
  }

 private:
  struct Use {
    Instant until;
    std::size_t bytes = 0;
  };

  Mutex mutex_;
  std::map<Oid, Use> uses_ GUARDED_BY(mutex_);
};

std::shared_ptr<TemporaryRations> make_temporary_rations() { return std::make_shared<TemporaryRations>(); }

bool has_some_right_to_write(const Runtime& runtime, const Catalog& in) {
  const StoredRole& user = runtime.role(in);
  if (user.superuser || user.writes_all || user.may_create_in_public || user.may_create_schemas) return true;
  for (const auto& [oid, schema] : in.schemas) {
    if (!schema->name.starts_with(kTemporarySchemaAlias) && runtime.may(in, *schema, privilege::kCreate))
      return true;
  }
  for (const auto& [oid, table] : in.tables) {
    if (table->persistence != Persistence::kTemporary &&
        runtime.may(in, *table, privilege::kInsert | privilege::kUpdate | privilege::kDelete, kAnyColumn))
      return true;
  }
  return false;
}

bool is_rationed(const Runtime& runtime, const Catalog& in) {
  const auto may_read = [&](const auto& entry) {
    return !schema_name(in, entry.second->schema).starts_with(kTemporarySchemaAlias) &&
           runtime.may(in, *entry.second, privilege::kSelect, kAnyColumn);
  };
  const auto was_granted = [&](Oid role) { return in.grants_temporary(role); };
  return !runtime.role(in).reads_all && std::ranges::none_of(runtime.role(in).inherited, was_granted) &&
         !has_some_right_to_write(runtime, in) && std::ranges::none_of(in.tables, may_read) &&
         std::ranges::none_of(in.views, may_read);
}

bool is_rationed(const Runtime& runtime, const Catalog& in, const Table& table) {
  return table.persistence == Persistence::kTemporary && is_rationed(runtime, in);
}

void draw_ration(Runtime& runtime, std::size_t bytes) {
  constexpr std::size_t kOverheadBytes = 32;
  if (runtime.services.temporary_rations->draw(runtime.user_oid(), bytes + kOverheadBytes)) return;
  throw SqlError(sqlstate::kInsufficientPrivilege,
                 "permission denied to write over {} MiB a minute to temporary objects",
                 TemporaryRations::kBytesPerMinute / kMiB)
      .with_hint("Grant the role a right on some table, or TEMPORARY on the database.");
}

}  // namespace tideline::sql
