// The views of settings, cursors and locks.
#include "sql/catalog/lock_numbers.h"
#include "sql/exec/runtime.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

SystemView pg_settings() {
  using R = const Settings::Shown&;
  const auto settings = [](const Catalog&, Environment& environment) {
    return environment.session().settings.show_all();
  };
  const auto is_time = [](R r) { return r.name.ends_with("_timeout"); };
  return ViewBuilder<Settings::Shown>(12004, "pg_settings", settings)
      .column("name", kText, &Settings::Shown::name)
      .column("setting", kText,
              [=](R r) { return is_time(r) ? std::to_string(parse_milliseconds(r.name, r.value)) : r.value; })
      .column("unit", kText, [=](R r) { return only_if(is_time(r), "ms"); })
      .column("short_desc", kText, "")
      .column("vartype", kText,
              [=](R r) {
                if (r.name.contains('.') || r.name == "application_name") return "string";
                if (r.value == "on" || r.value == "off") return "bool";
                const bool is_number =
                    !r.value.empty() && r.value.find_first_not_of("-0123456789") == std::string::npos;
                return is_time(r) || is_number ? "integer" : "string";
              })
      .build();
}

SystemView pg_cursors() {
  const auto cursors = [](const Catalog&, Environment& environment) {
    return environment.session().list_cursors();
  };
  return ViewBuilder<ListedCursor>(12023, "pg_cursors", cursors)
      .column("name", kText, &ListedCursor::name)
      .column("statement", kText, &ListedCursor::statement)
      .column("is_holdable", kBool, &ListedCursor::is_holdable)
      .columns({"is_binary", "is_scrollable"}, kBool, false)
      .column("creation_time", kTimestampTz, &ListedCursor::created_at)
      .build();
}

struct ShownLock {
  std::string_view type;
  std::uint64_t session = 0;
  std::string_view mode;
  bool granted = false;
  Oid relation = 0;
  std::optional<txn::AdvisoryKey> key;

  auto operator<=>(const ShownLock&) const = default;
};

// The reverse of SchemaChange::lock_in_mode().
std::string_view mode_name(txn::LockMode mode, bool bars_long_work) {
  if (bars_long_work && mode == txn::LockMode::kRead) return "ShareUpdateExclusiveLock";
  if (bars_long_work && mode == txn::LockMode::kBlockWrites) return "ShareRowExclusiveLock";
  constexpr std::array kNames{"AccessShareLock", "RowShareLock",  "RowExclusiveLock",
                              "ShareLock",       "ExclusiveLock", "AccessExclusiveLock"};
  return kNames.at(std::to_underlying(mode));
}

void add_relation_locks(const Catalog& catalog, const Runtime& runtime, std::set<ShownLock>& shown) {
  std::map<std::pair<std::uint64_t, Oid>, std::vector<txn::ListedTableLock>> by_session;
  for (const txn::ListedTableLock& lock : runtime.transaction.all_table_locks()) {
    const auto oid = static_cast<Oid>(lock.table);
    const bool is_for_ddl = lock.table == (kLongWorkLock | oid)
                                ? !lock.granted || lock.mode == txn::LockMode::kExclusive
                                : lock.table == (kDefinitionLock | oid) && !lock.granted;
    if ((lock.table == oid || is_for_ddl) &&
        (catalog.tables.contains(oid) || catalog.views.contains(oid) || catalog.sequences.contains(oid)))
      by_session[{lock.session, oid}].push_back(lock);
  }
  for (const auto& [holder, locks] : by_session) {
    const auto [session, oid] = holder;
    const auto long_work = std::ranges::find(locks, kLongWorkLock | oid, &txn::ListedTableLock::table);
    const bool bars_long_work = long_work != locks.end() && long_work->granted;
    for (const txn::ListedTableLock& lock : locks) {
      if (lock.table == oid) {
        shown.insert({"relation", session, mode_name(lock.mode, bars_long_work), lock.granted, oid});
      } else if (!lock.granted || locks.size() == 1) {
        shown.insert({"relation", session, mode_name(txn::LockMode::kRead, true), lock.granted, oid});
      }
    }
  }
}

std::vector<ShownLock> list_locks(const Catalog& catalog, Environment& environment) {
  const Runtime& runtime = environment.session();
  std::set<ShownLock> shown;  // Held both for the session and for its transaction, it is still one lock.
  add_relation_locks(catalog, runtime, shown);
  for (const auto& [session, lock, granted] : runtime.transaction.all_advisory_locks())
    shown.insert({"advisory", session, lock.shared ? "ShareLock" : "ExclusiveLock", granted, 0, lock.key});
  // As in PostgreSQL, a row's lock shows only as a wait for its holder.
  for (const txn::Activity& activity : runtime.services.database.activity()) {
    if (activity.transaction != 0) shown.insert({"transactionid", activity.session, "ExclusiveLock", true});
    if (activity.waits_for_row) shown.insert({"transactionid", activity.session, "ShareLock", false});
  }
  return {shown.begin(), shown.end()};
}

SystemView pg_locks() {
  using R = const ShownLock&;
  return ViewBuilder<ShownLock>(12005, "pg_locks", list_locks)
      .column("locktype", kText, &ShownLock::type)
      .column("database", kOid, [](R r) { return only_if(r.relation != 0 || r.key, kDatabaseOid); })
      .column("relation", kOid, [](R r) { return only_if(r.relation != 0, r.relation); })
      .column("classid", kOid, [](R r) { return r.key ? ViewValue(r.key->number >> 32) : ViewValue(); })
      .column("objid", kOid,
              [](R r) { return r.key ? ViewValue(static_cast<Oid>(r.key->number)) : ViewValue(); })
      .column("objsubid", kInt2, [](R r) { return r.key ? ViewValue(r.key->is_pair ? 2 : 1) : ViewValue(); })
      .column("pid", kInt4, [](R r) { return only_if(r.session != 0, r.session); })
      .column("mode", kText, &ShownLock::mode)
      .column("granted", kBool, &ShownLock::granted)
      .build();
}

}  // namespace

void add_session_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_settings, pg_cursors, pg_locks}) views.push_back(view());
}

}  // namespace tideline::sql
