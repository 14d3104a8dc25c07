// The views of settings, cursors and advisory locks.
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

SystemView pg_locks() {
  using R = const txn::ListedAdvisoryLock&;
  const auto locks = [](const Catalog&, Environment& environment) {
    std::vector<txn::ListedAdvisoryLock> all = environment.session().transaction.all_advisory_locks();
    // Held both for the session and for its transaction, it is still one lock.
    const auto identity = [](R r) { return std::tuple(r.lock.key, r.session, r.lock.shared); };
    std::ranges::sort(all, {}, identity);
    all.erase(std::ranges::unique(all, {}, identity).begin(), all.end());
    return all;
  };
  return ViewBuilder<txn::ListedAdvisoryLock>(12005, "pg_locks", locks)
      .column("locktype", kText, "advisory")
      .column("database", kOid, kDatabaseOid)
      .column("relation", kOid, Value())
      .column("classid", kOid, [](R r) { return r.lock.key.number >> 32; })
      .column("objid", kOid, [](R r) { return static_cast<Oid>(r.lock.key.number); })
      .column("objsubid", kInt2, [](R r) { return r.lock.key.is_pair ? 2 : 1; })
      .column("pid", kInt4, &txn::ListedAdvisoryLock::session)
      .column("mode", kText, [](R r) { return r.lock.shared ? "ShareLock" : "ExclusiveLock"; })
      .column("granted", kBool, &txn::ListedAdvisoryLock::granted)
      .build();
}

}  // namespace

void add_session_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_settings, pg_cursors, pg_locks}) views.push_back(view());
}

}  // namespace tideline::sql
