// What a node's sessions are doing, who waits for whom, and how to stop one.
#include "sql/catalog/roles.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::array<std::pair<std::string_view, std::string_view>, kWaits.size()> kWaitEvents{
    {{"IO", "DataFileRead"},
     {"IO", "DataFileWrite"},
     {"IPC", "Worker"},
     {"IO", "WalSync"},
     {"IPC", "SyncRep"},
     {"Timeout", "FlowControl"}}};

struct Activity : SessionInfo {
  bool is_open = false;  // To this reader.
  WallTime at;

  [[nodiscard]] ViewValue time_before(std::optional<Duration> age) const {
    if (!age || !is_open) return {};
    return timestamp_of(at - std::chrono::duration_cast<WallTime::duration>(*age));
  }
  [[nodiscard]] bool awaits_standby() const { return state == kWaitingForStandby; }
  [[nodiscard]] std::optional<std::pair<std::string_view, std::string_view>> wait_event() const {
    if (!is_open) return std::nullopt;
    if (!blockers.empty()) return {{"Lock", "transactionid"}};
    if (waits_for) return kWaitEvents[std::to_underlying(*waits_for)];
    return state == "active"
               ? std::nullopt
               : std::optional<std::pair<std::string_view, std::string_view>>({"Client", "ClientRead"});
  }
};

bool may_look_into(Runtime& runtime, const SessionInfo& session) {
  const StoredRole& user = runtime.role(runtime.catalog());
  return user.acts_for(session.user_oid) || user.inherits_from(kReadAllStatsRole);
}

bool may_stop(Runtime& runtime, const SessionInfo& session) {
  const StoredRole& user = runtime.role(runtime.catalog());
  const StoredRole* other = runtime.catalog().find_role(session.user_oid);
  if (other != nullptr && other->superuser) return user.superuser;
  return user.acts_for(session.user_oid) || user.inherits_from(kSignalBackendRole);
}

std::vector<Activity> list_activity(const Catalog& /*catalog*/, Environment& environment) {
  Runtime& runtime = environment.session();
  std::vector<Activity> all;
  for (SessionInfo& session : runtime.services.engine.sessions()) {
    const bool is_open = may_look_into(runtime, session);
    const WallTime seen_at =
        wall_now() - std::chrono::duration_cast<WallTime::duration>(now() - session.seen_at);
    all.push_back({std::move(session), is_open, seen_at});
  }
  return all;
}

Value blocking_pids(const Call& call) {
  Runtime& runtime = call.environment().session();
  // It is mostly called for each row of pg_stat_activity, so one look serves a statement.
  auto& [seen_at, waits] = runtime.seen_waits;
  if (std::exchange(seen_at, runtime.statement_time) != runtime.statement_time) {
    waits = runtime.services.database.activity();
    std::erase_if(waits, [](const txn::Activity& activity) { return activity.waits_for.empty(); });
  }
  std::set<std::uint64_t> blockers;
  for (const txn::Activity& activity : waits) {
    if (std::cmp_equal(activity.session, call.integer(0)))
      blockers.insert(activity.waits_for.begin(), activity.waits_for.end());
  }
  return ViewValue::integers(blockers, [](std::uint64_t id) { return static_cast<std::int64_t>(id); })
      .get()
      .copy_to(call.arena());
}

Value stop_backend(const Call& call) {
  Runtime& runtime = call.environment().session();
  const bool terminates = function_name(call.expr) == "pg_terminate_backend";
  for (const SessionInfo& session : runtime.services.engine.sessions()) {
    if (std::cmp_not_equal(session.id, call.integer(0))) continue;
    if (!may_stop(runtime, session))
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {}",
                     terminates ? "terminate process" : "cancel query");
    Engine& engine = runtime.services.engine;
    const bool found = terminates ? engine.kill_session(session.id) : engine.cancel_session(session.id);
    runtime.check_interrupts();  // It may be this one.
    return Value::boolean(found);
  }
  runtime.warn("01000", fmt::format("PID {} is not a session of this node", call.integer(0)));
  return Value::boolean(false);
}

}  // namespace

void add_activity_view(std::vector<SystemView>& views) {
  using R = const Activity&;
  const auto address = [](R r) {
    const std::string host = r.client_address.substr(0, r.client_address.rfind(':'));
    return only_if(r.is_open && !host.empty(),
                   host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
  };
  views.push_back(
      ViewBuilder<Activity>(12021, "pg_stat_activity", list_activity)
          .column("datid", kOid, kDatabaseOid)
          .column("datname", kName, &SessionInfo::database)
          .column("pid", kInt4, &SessionInfo::id)
          .column("leader_pid", kInt4, Value())
          .column("usesysid", kOid,
                  [](R r, const Reader& reader) {
                    const StoredRole* role = reader.catalog.find_role(r.user_oid);
                    return role != nullptr ? ViewValue(role->oid) : ViewValue();
                  })
          .column("usename", kName, &SessionInfo::user)
          .column("application_name", kText, &SessionInfo::application)
          .column("client_addr", kText, address)
          .column("backend_start", kTimestampTz, [](R r) { return r.time_before(r.connected_for); })
          .column("xact_start", kTimestampTz, [](R r) { return r.time_before(r.transaction_age); })
          .column("query_start", kTimestampTz, [](R r) { return r.time_before(r.statement_age); })
          .column("state_change", kTimestampTz, [](R r) { return r.time_before(r.state_age); })
          .column("wait_event_type", kText,
                  [](R r) { return r.wait_event() ? ViewValue(r.wait_event()->first) : ViewValue(); })
          .column("wait_event", kText,
                  [](R r) { return r.wait_event() ? ViewValue(r.wait_event()->second) : ViewValue(); })
          .column("state", kText,
                  [](R r) { return only_if(r.is_open, r.awaits_standby() ? "active" : r.state); })
          .column("query", kText, [](R r) { return r.is_open ? r.statement : "<insufficient privilege>"; })
          .column("backend_type", kText, [](R r) { return only_if(r.is_open, "client backend"); })
          .build());
}

void add_activity_functions(FunctionTable& table) {
  table.add("pg_blocking_pids", {kInt4}, array_of(kInt4), blocking_pids).changing();
  table.add("pg_cancel_backend", {kInt4}, kBool, stop_backend).with_effect();
  table.add("pg_terminate_backend", {kInt4}, kBool, stop_backend).with_effect();
}

}  // namespace tideline::sql
