// The admin API: each operation turns JSON into one call of the node.
#include <set>

#include "base/crypto.h"
#include "base/logging.h"
#include "node/admin/audit_operations.h"
#include "node/admin/routes.h"
#include "node/config/units.h"

namespace tideline::admin {
namespace {

using Stop = const std::stop_token&;

Result<Json> nothing(const Result<>& outcome) {
  TRY(outcome);
  return Json::object();
}

Progress progress_of(const NodeStatus& status) {
  const WorkProgress copy = status.copy.value_or(WorkProgress{});
  return {fmt::format("{} {}: {}", status.name, name_of(status.state), status.reason), copy.bytes_done,
          copy.bytes_total};
}

Result<Json> add_member(Node& node, const Json& given, Stop /*stop*/) {
  Member member{.name = given.at("name"), .zone = given.at("zone")};
  TRY(check_name("the node name", member.name));
  member.client = TRY(Address::parse(given.at("client_address").get<std::string>()));
  member.peer = TRY(Address::parse(given.at("peer_address").get<std::string>()));
  member.admin = TRY(Address::parse(given.at("admin_address").get<std::string>()));
  return nothing(node.add_member(member, given.value("barred", false), given.value("replaces", "")));
}

Names names_in(const Json& given, const char* field) {
  const auto names = given.value(field, std::set<std::string>());
  return {names.begin(), names.end()};
}

Result<Json> plan_failover(Node& node, const Json& given, Stop /*stop*/) {
  const FailoverPlan plan = TRY(node.plan_failover(names_in(given, "lost_disks")));
  return Json{{"silent", plan.silent},
              {"unheard", plan.unheard},
              {"may_lose", plan.may_lose},
              {"log_end_lsn", plan.log_end.to_string()},
              {"best_owner", plan.best_owner}};
}

Losses losses_in(const Json& given) {
  return {.members = names_in(given, "without"),
          .repository = given.value("without_repository", false),
          .second_repository = given.value("without_second_repository", false)};
}

Result<Json> failover(Node& node, const Json& given, Stop /*stop*/) {
  const Losses lost{.members = names_in(given, "lost_disks"), .may_return = given.value("may_return", false)};
  if (!given.value("accept_data_loss", false)) return nothing(node.failover(std::nullopt, lost));
  Losses losses = losses_in(given);
  if (!given.contains("without")) losses.members = TRY(node.plan_failover(lost.members)).unheard;
  return nothing(node.failover(losses, lost));
}

Result<Json> promote(Node& node, const Json& given, Stop stop) {
  const PromotionRequest request{given.value("planned", false), given.value("accept_data_loss", false),
                                 given.value("dry_run", false)};
  const PromotionSummary summary = TRY(node.promote(request, stop));
  return Json{{"end_lsn", summary.end.to_string()},
              {"complete_until", summary.as_of == WallTime() ? Json() : Json(format_time(summary.as_of))},
              {"lacks_nothing", summary.lacks_nothing},
              {"heeds_fence", summary.heeds_fence},
              {"given_up_bytes", summary.given_up_bytes},
              {"repo_error", summary.unreachable.empty() ? Json() : Json(summary.unreachable)}};
}

Result<Json> recover_record(Node& node, const Json& given, Stop /*stop*/) {
  Losses losses = losses_in(given);
  losses.emptied = names_in(given, "emptied");
  losses.marks_of_emptied = given.value("marks_of_emptied", losses.marks_of_emptied);
  losses.members.insert(losses.members.end(), losses.emptied.begin(), losses.emptied.end());
  const ShardRecord record = TRY(node.recover_record(losses, given.value("accept_data_loss", false)));
  return Json{{"shard", record.name}, {"members", record.members.size()}};
}

Result<Json> roll_back(Node& node, const Json& given, Stop stop) {
  const RollbackRequest request{
      .target = {.lsn = TRY(Lsn::parse(given.at("lsn").get<std::string>())),
                 .backup = given.value("backup", ""),
                 .timeline = {given.at("timeline"), given.at("timeline_id_prefix").get<std::uint32_t>()}},
      .lost = names_in(given, "without"),
      .accept_data_loss = given.value("accept_data_loss", false),
      .dry_run = given.value("dry_run", false),
      .running = names_in(given, "serving"),
      .permissions =
          given.contains("permissions")
              ? std::optional(from_base64(given.at("permissions").get<std::string>()).value_or(Bytes()))
              : std::nullopt};
  return json_of(TRY(node.roll_back(request, stop)));
}

Json json_of_writes(const std::vector<sql::DescribedWrite>& writes) {
  Json all = Json::array();
  for (const auto& [action, table, key, before, after, redefined] : writes) {
    all.push_back({{"action", action}, {"table", table}, {"key", key}});
    if (!before.empty()) all.back()["before"] = before;
    if (!after.empty()) all.back()["after"] = after;
  }
  return all;
}

Result<Json> describe(Node& node, const Json& given, Stop /*stop*/) {
  const Bytes summary = from_base64(given.at("summary").get<std::string>()).value_or(Bytes());
  const std::vector<sql::DescribedWrite> writes = TRY(node.describe_commit(summary));
  Json redefined = Json::array();
  for (const sql::DescribedWrite& write : writes) redefined.push_back(write.redefined);
  return Json{{"writes", json_of_writes(writes)}, {"redefined", redefined}};
}

Result<Json> discarded(Node& node, const Json& /*given*/, Stop /*stop*/) {
  const DiscardedReport report = TRY(node.discarded());
  Json transactions = Json::array();
  for (const DiscardedTransaction& transaction : report.transactions) {
    transactions.push_back({{"lsn", transaction.position.to_string()},
                            {"time", format_time(transaction.time)},
                            {"transaction", transaction.transaction},
                            {"writes", json_of_writes(transaction.writes)}});
  }
  return Json{{"fork_lsn", report.fork.to_string()},
              {"timeline", report.timeline.number},
              {"log_bytes", report.log_bytes},
              {"unlisted_log_bytes", report.unlisted_bytes},
              {"transactions", transactions}};
}

Json json_of_session(const sql::SessionInfo& session) {
  const auto& age = session.transaction_age;
  return {{"id", session.id},
          {"user", session.user},
          {"application", session.application},
          {"client_address", session.client_address},
          {"state", session.state},
          {"statement", session.statement},
          {"connected_seconds", to_seconds(session.connected_for)},
          {"transaction_seconds", age ? Json(to_seconds(*age)) : Json()},
          {"waiting_for_lock", !session.blockers.empty()},
          {"holds_back_cleanup", session.holds_snapshot}};
}

// The command does the work itself.
Result<Json> only_log(Node& /*node*/, const Json& /*given*/, Stop /*stop*/) { return Json::object(); }

Result<Json> list_sessions(Node& node, const Json& /*given*/, Stop /*stop*/) {
  Json sessions = Json::array();
  for (const sql::SessionInfo& session : node.sessions()) sessions.push_back(json_of_session(session));
  return sessions;
}

Result<Json> describe_commits(Node& node, const Json& /*given*/, Stop /*stop*/) {
  const auto [holdups, per_second, cores_used] = TRY(node.watch_commits());
  Json waiting;
  for (std::size_t cause = 0; cause < Holdups::kNames.size(); ++cause)
    waiting[Holdups::kNames.at(cause)] = holdups.sessions(cause);
  const auto& holder = holdups.holder();
  return Json{{"per_second", per_second},
              {"waiting", waiting},
              {"holder", holder && holder->transaction_age ? json_of_session(*holder) : Json()},
              {"cores_used", cores_used},
              {"cores", cpu_count()}};
}

Result<Json> kill_session(Node& node, const Json& given, Stop /*stop*/) {
  const std::uint64_t id = given.at("id");
  if (std::in_range<std::uint32_t>(id) && node.kill_session(static_cast<std::uint32_t>(id)))
    return Json::object();
  return fail(ErrorCode::kNotFound, "there is no session {}; `tideline sessions list` shows them", id);
}

Result<Json> show_settings(Node& node, const Json& /*given*/, Stop /*stop*/) {
  const SettingsView view = node.settings();
  return Json{{"version", view.shard.version},
              {"shard", view.shard.values},
              {"file", view.file},
              {"running", view.running},
              {"at_next_start", view.at_next_start}};
}

Result<Json> change_settings(Node& node, const Json& given, Stop stop) {
  SettingChanges changes;
  for (const auto& [key, value] : given.items())
    changes[key] = value.is_null() ? std::nullopt : std::optional(value.get<std::string>());
  return nothing(node.change_settings(changes, stop));
}

// A read is only answered. A change is also logged and audited, and long work also streams progress. A long
// look changes nothing that an auditor would ask about.
enum class Kind : std::uint8_t { kRead, kChange, kLongWork, kLongLook };

struct Entry {
  std::string_view name;
  Kind kind;
  Result<Json> (*run)(Node& node, const Json& given, Stop stop);
};

// clang-format off
constexpr auto kOperations = std::to_array<Entry>({
  {"status", Kind::kRead, [](Node& node, const Json&, Stop) -> Result<Json> { return json_of(node.status()); }},
  {"rehearse", Kind::kRead, [](Node& node, const Json&, Stop) -> Result<Json> {
     const Rehearsal found = TRY(node.rehearse());
     return Json{{"as_primary", found.as_primary}, {"weakness", found.weakness}};
   }},
  {"switchover", Kind::kLongWork, [](Node& node, const Json& given, Stop stop) -> Result<Json> {
     const std::chrono::milliseconds drain(given.value("drain_ms", 0U));
     return Json{{"primary", TRY(node.switchover(given.value("to", ""), {.time = drain, .stop = stop}))}};
   }},
  {"failover.plan", Kind::kLongLook, plan_failover},
  {"failover", Kind::kLongWork, failover},
  {"promote", Kind::kLongWork, promote},
  {"pause", Kind::kChange, [](Node& node, const Json&, Stop) { return nothing(node.set_paused(true)); }},
  {"resume", Kind::kChange, [](Node& node, const Json&, Stop) { return nothing(node.set_paused(false)); }},
  {"member.add", Kind::kLongWork, add_member},
  {"member.bar", Kind::kChange, [](Node& node, const Json& given, Stop) {
     return nothing(node.set_barred(given.at("name"), given.at("barred"), given.value("accept_one_copy", false)));
   }},
  {"member.remove", Kind::kLongWork, [](Node& node, const Json& given, Stop) {
     return nothing(node.remove_member(given.at("name"), given.value("accept_one_copy", false)));
   }},
  {"certificates.revoke", Kind::kChange, [](Node& node, const Json& given, Stop) {
     return nothing(node.revoke_certificates(given.at("serials")));
   }},
  {"member.mark", Kind::kRead, [](Node& node, const Json& given, Stop) -> Result<Json> {
     return Json{{"epoch", node.members_mark(given.at("shard_id"))}};
   }},
  {"record.recover", Kind::kLongWork, recover_record},
  {"backup.start", Kind::kChange, [](Node& node, const Json& given, Stop) -> Result<Json> {
     return nothing(node.start_backup(TRY(repo::BackupRequest::from_json(given.dump()))));
   }},
  {"backup.start-in-second", Kind::kChange, [](Node& node, const Json& given, Stop) -> Result<Json> {
     return nothing(node.start_backup_in_second(TRY(repo::BackupRequest::from_json(given.dump()))));
   }},
  {"backup.progress", Kind::kRead, [](Node& node, const Json& given, Stop) -> Result<Json> {
     return Json::parse(TRY(node.backup_progress(given.at("id"))).to_json());
   }},
  {"backup.cancel", Kind::kChange, [](Node& node, const Json& given, Stop) {
     node.cancel_backup(given.at("id"));
     return nothing({});
   }},
  {"checkpoint", Kind::kLongLook, [](Node& node, const Json& given, Stop stop) {
     return nothing(node.checkpoint(std::chrono::milliseconds(given.value("spread_ms", 0U)), stop));
   }},
  {"restore-point", Kind::kLongWork, [](Node& node, const Json& given, Stop stop) -> Result<Json> {
     return Json{{"lsn", TRY(node.restore_point(given.at("name"), stop)).to_string()}};
   }},
  {"rewind", Kind::kLongWork, [](Node& node, const Json& given, Stop stop) -> Result<Json> {
     return json_of(TRY(node.rewind(given.value("dry_run", false), stop)));
   }},
  {"resync", Kind::kLongWork, [](Node& node, const Json&, Stop stop) -> Result<Json> {
     return json_of(TRY(node.resync(stop)));
   }},
  // The command of 0.6.0 asks for this. A primary now does it as it begins to lead.
  {"finish-upgrade", Kind::kLongLook, [](Node&, const Json&, Stop) -> Result<Json> { return Json::object(); }},
  {"rollback", Kind::kLongWork, roll_back},
  {"discarded", Kind::kRead, discarded},
  {"describe", Kind::kRead, describe},
  {"settings.show", Kind::kRead, show_settings},
  {"settings.change", Kind::kLongWork, change_settings},
  {"repository.change", Kind::kChange, only_log},
  {"command", Kind::kChange, only_log},
  {"commits", Kind::kRead, describe_commits},
  {"sessions.list", Kind::kRead, list_sessions},
  {"sessions.kill", Kind::kChange, kill_session},
});
// clang-format on

// The entries that a rollback would take out of the trail. A statement may be much older than its commit.
Result<std::vector<sql::AuditEntry>> entries_endangered_by(Node& node, const Json& rollback) {
  const WallTime since = parse_time(rollback.value("time", "")).value_or(WallTime() + 24h) - 24h;
  std::vector<sql::AuditEntry> entries;
  TRY(node.with_sql([&](sql::Engine& engine) -> Result<> {
    entries = TRY(engine.audit_trail(since, SIZE_MAX));
    return {};
  }));
  return entries;
}

Result<Json> run_recorded(Node& node, AuditOutbox& outbox, const Entry& entry, Json given, Stop stop,
                          const Caller& caller) {
  constexpr std::size_t kMostShownBytes = 2000;
  const std::string claimed = given.value(kCallerField, "an unnamed caller").substr(0, kMostShownBytes);
  given.erase(kCallerField);
  if (entry.kind == Kind::kRead) return entry.run(node, given, stop);
  report_info("admin.request", "{} {} by {}, with {} from {}", entry.name, given.dump(), claimed,
              caller.name.empty() ? "the admin token" : "the token of " + caller.name, caller.host);
  const bool only_tries = (entry.name == "rollback" || entry.name == "rewind" || entry.name == "promote") &&
                          given.value("dry_run", false);
  if (entry.kind == Kind::kLongLook || only_tries) return entry.run(node, given, stop);

  Json shown = given;
  shown.erase("permissions");
  const sql::AuditEntry command{
      .time = wall_now(),
      .kind = sql::AuditEntry::Kind::kCommand,
      .author = caller.name.empty() ? std::string(kSharedTokenAuthor) : caller.name,
      .client = fmt::format("{} ({})", caller.host, claimed),
      .text = fmt::format("{} on {}{}", entry.name, node.status().name,
                          shown.empty() ? "" : " " + shown.dump().substr(0, kMostShownBytes))};
  // A node that does not serve has no trail to read, and must still be able to roll back.
  std::vector<sql::AuditEntry> endangered =
      entry.name == "rollback" ? entries_endangered_by(node, given).value_or(std::vector<sql::AuditEntry>())
                               : std::vector<sql::AuditEntry>();
  return outbox.record(command, std::move(endangered), [&] { return entry.run(node, given, stop); });
}

Operation operation_for(Node& node, AuditOutbox& outbox, const Entry& entry) {
  Operation operation{[&](const Json& given, Stop stop, const Caller& caller) {
    return run_recorded(node, outbox, entry, given, stop, caller);
  }};
  if (entry.kind >= Kind::kLongWork) operation.progress = [&node] { return progress_of(node.status()); };
  return operation;
}

// 200 in one of these states, and 503 in any other, or once a standby's answers would be late or long out of
// date.
std::function<Page()> health(Node& node, std::vector<NodeState> healthy) {
  return [&node, healthy = std::move(healthy)] {
    const NodeStatus status = node.status();
    if (status.state == NodeState::kStandby && status.cut_off)
      return Page{.status = 503, .body = "cut off\n"};
    if (status.holds_reads()) return Page{.status = 503, .body = "far behind\n"};
    return Page{.status = std::ranges::count(healthy, status.state) > 0 ? 200 : 503,
                .body = fmt::format("{}\n", name_of(status.state))};
  };
}

}  // namespace

Json json_of(const RollbackSummary& summary) {
  const auto& [numbers, slots, discarded, unread, leaps] = summary.given_up;
  Json sequences = Json::array();
  for (const auto& [sequence, span] : numbers.spans())
    sequences.push_back({{"name", sequence.first}, {"lowest", span.lowest}, {"highest", span.highest}});
  const std::optional<Lsn>& early_end = summary.archive_ends_early_at;
  return {{"pages", summary.pages},
          {"permissions", to_base64(summary.permissions)},
          {"timeline", summary.history.newest().number},
          {"archive_ends_early_at", early_end ? Json(early_end->to_string()) : Json()},
          {"listed_commits", discarded.commits.size()},
          {"log_unread", unread.has_value()},
          {"numbers_unnamed", numbers.misses_some()},
          {"sequences", sequences}};
}

Routes routes_for(Node& node, AuditOutbox& outbox) {
  Routes routes;
  for (const Entry& entry : kOperations)
    routes.operations.emplace(entry.name, operation_for(node, outbox, entry));
  add_audit_operations(routes, node, outbox);
  routes.pages = {
      {"/health/primary", health(node, {NodeState::kPrimary})},
      {"/health/standby", health(node, {NodeState::kStandby})},
      {"/health/serving", health(node, {NodeState::kPrimary, NodeState::kStandby})},
      {"/health/alive", [] { return Page{.body = "alive\n"}; }},
      {"/metrics",
       [&node] {
         Holdups holdups;
         holdups.look_at(node.sessions());
         return Page{.content_type = "text/plain; version=0.0.4", .body = metrics_of(node.status(), holdups)};
       }},
  };
  return routes;
}

}  // namespace tideline::admin
