// A node's reports as JSON. Positions are text, and durations are seconds.
#include <cmath>

#include "node/admin/routes.h"

namespace tideline::admin {
namespace {

double seconds_of(Duration duration) { return std::round(to_seconds(duration) * 1000) / 1000; }

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json rejoin_of(const NodeStatus& status, const std::string& name) {
  const auto found = status.rejoins.find(name);
  if (found == status.rejoins.end()) return {};
  const RejoinOutlook& outlook = found->second;
  return {{"seconds_left", outlook.left ? Json(seconds_of(*outlook.left)) : Json()}, {"late", outlook.late}};
}

Json standbys_of(const NodeStatus& status) {
  Json standbys = Json::array();
  for (const StandbyProgress& standby : status.standbys) {
    standbys.push_back({{"name", standby.name},
                        {"connected", standby.connected},
                        {"fed_by", standby.feeder.empty() ? status.name : standby.feeder},
                        {"silent_seconds", seconds_of(now() - standby.last_heard)},
                        {"flushed_lsn", standby.flushed.to_string()},
                        {"replayed_lsn", standby.replayed.to_string()},
                        {"lag_bytes", status.saved.bytes_since(standby.replayed)},
                        {"rejoin", rejoin_of(status, standby.name)}});
  }
  return standbys;
}

Json health_of(const Vitals& vitals) {
  Json delays = Json::object();
  for (const Resource resource : kResources) {
    std::string key(name_of(resource));
    std::ranges::replace(key, ' ', '_');
    delays[key] = to_seconds(vitals.delays.of(resource));
  }
  return {{"delay_seconds", delays},
          {"too_weak_to_lead", vitals.too_weak},
          {"limping", vitals.limping() ? Json(vitals.symptom->describe()) : Json()}};
}

Json strays_of(const NodeStatus& status) {
  Json strays = Json::array();
  for (const Stray& stray : status.strays) strays.push_back({{"name", stray.name}, {"host", stray.host}});
  return strays;
}

Json concerns_of(const NodeStatus& status) {
  Json concerns = Json::array();
  for (const Concern& concern : status.concerns) {
    concerns.push_back(
        {{"kind", concern.name()}, {"text", concern.text}, {"about_repo", concern.is_about_repository()}});
  }
  return concerns;
}

Json backups_of(const NodeStatus& status) {
  Json backups = Json::array();
  for (const auto& [id, work] : status.running_backups)
    backups.push_back({{"id", id}, {"bytes_done", work.bytes_done}, {"bytes_total", work.bytes_total}});
  return backups;
}

Json history_of(const NodeStatus& status) {
  if (!status.readable_from) return {};
  return {{"from_lsn", status.readable_from->position.to_string()},
          {"from_time", format_time(status.readable_from->time)},
          {"short_of_room", status.readable_from->short_of_room}};
}

Json log_of(const NodeStatus& status) {
  Json holders = Json::array();
  for (const Retention::Need& need : status.log_needs) {
    holders.push_back({{"holder", need.owner},
                       {"from_lsn", need.from.to_string()},
                       {"bytes", status.flushed.bytes_since(std::max(need.from, status.log_start))}});
  }
  return {{"bytes", status.log_bytes},
          {"bytes_per_second", status.log_bytes_per_second},
          {"start_lsn", status.log_start.to_string()},
          {"members_need_lsn", status.members_need.to_string()},
          {"held_by", holders}};
}

Json subscriptions_of(const NodeStatus& status) {
  Json subscriptions = Json::array();
  for (const sql::SubscriptionActivity& each : status.subscriptions) {
    subscriptions.push_back({{"name", each.name},
                             {"state", each.state()},
                             {"tables_to_copy", each.tables_to_copy},
                             {"saved_lsn", each.saved.to_string()},
                             {"lag_seconds", to_seconds(each.lag)},
                             {"error", each.error ? Json(each.error->message) : Json()}});
  }
  return subscriptions;
}

Json slots_of(const NodeStatus& status) {
  Json slots = Json::array();
  for (const sql::ReplicationSlot& slot : status.slots) {
    slots.push_back({{"name", slot.name},
                     {"active_on", text_or_null(slot.holder.node)},
                     {"confirmed_lsn", slot.confirmed.to_string()},
                     {"restart_lsn", slot.restart.to_string()},
                     {"lag_bytes", status.saved.bytes_since(slot.confirmed)},
                     {"lost", slot.lost()}});
  }
  return slots;
}

Json follow_of(const FollowStatus& follow, Lsn replayed) {
  const std::optional<Duration> lag = follow.lag();
  return {{"lag_seconds", lag ? Json(seconds_of(*lag)) : Json()},
          {"lag_bytes", follow.archive_end.bytes_since(replayed)},
          {"error", text_or_null(follow.trouble)}};
}

Json second_repo_of(const SecondRepoStatus& second) {
  return {{"url", second.url},
          {"archiver", text_or_null(second.archiver)},
          {"archived_lsn", second.archived.to_string()},
          {"delay_seconds", seconds_of(second.delay)},
          {"backups_lacking", second.backups_lacking ? Json(*second.backups_lacking) : Json()},
          {"backup_delay_seconds", seconds_of(second.backup_delay)},
          {"error", text_or_null(second.error)}};
}

Json last_repo_of(const NodeStatus& status) {
  const auto& place = status.last_repository;
  if (!place || place->url.empty()) return {};
  return {{"url", place->url}, {"s3_endpoint", place->s3_endpoint}};
}

Json certificate_ends_of(const NodeStatus& status) {
  Json ends = Json::object();
  for (const auto& [setting, end] : status.certificate_ends) ends[setting] = format_time(end);
  return ends;
}

}  // namespace

Json json_of(const Rejoin& rejoin) {
  return {{"method", name_of(rejoin.method)},
          {"bytes_copied", rejoin.bytes_copied},
          {"seconds", seconds_of(rejoin.took)},
          {"whole_seconds", rejoin.whole_after ? Json(seconds_of(*rejoin.whole_after)) : Json()}};
}

Json json_of(const RewindSummary& summary) {
  return {{"diverged", summary.diverged},
          {"source", summary.source},
          {"fork_lsn", summary.diverged ? Json(summary.fork.to_string()) : Json()},
          {"discarded_log_bytes", summary.discarded_log_bytes},
          {"pages", summary.pages}};
}

Json json_of(const History& history) {
  Json timelines = Json::array();
  for (const History::Entry& entry : history.entries()) {
    timelines.push_back({{"timeline", entry.timeline.number}, {"start_lsn", entry.start.to_string()}});
  }
  return timelines;
}

Json json_of(const Member& member) {
  return {{"name", member.name},
          {"zone", member.zone},
          {"client_address", member.client.to_string()},
          {"peer_address", member.peer.to_string()},
          {"admin_address", member.admin.to_string()}};
}

Json json_of(const repo::Losses& losses) {
  Json gaps = Json::array();
  for (const auto& [from, to, object, cold] : losses.gaps) {
    gaps.push_back(
        {{"from_lsn", from.to_string()}, {"to_lsn", to.to_string()}, {"object", object}, {"cold", cold}});
  }
  return {{"gaps", gaps}, {"backups", losses.backups}};
}

repo::Losses losses_in(const Json& json) {
  if (json.is_null()) return {};
  const auto position = [](const Json& text) { return Lsn::parse(text.get<std::string>()).value_or(Lsn()); };
  repo::Losses losses{.backups = json.at("backups")};
  for (const Json& gap : json.at("gaps")) {
    losses.gaps.push_back({position(gap.at("from_lsn")), position(gap.at("to_lsn")), gap.at("object"),
                           gap.value("cold", false)});
  }
  return losses;
}

Json json_of(const repo::Coverage& coverage) {
  Json unseen = Json::array();
  for (const auto& [from, to] : coverage.unseen_log) unseen.push_back({from.offset(), to.offset()});
  return {{"unseen_log", unseen},
          {"seen_backups", coverage.seen_backups},
          {"age_seconds", std::chrono::ceil<std::chrono::seconds>(wall_now() - coverage.since).count()}};
}

repo::Coverage coverage_in(const Json& json) {
  if (json.is_null()) return {};
  repo::Coverage coverage{
      {}, json.at("seen_backups"), wall_now() - json.at("age_seconds").get<std::int64_t>() * 1s};
  for (const Json& range : json.at("unseen_log"))
    coverage.unseen_log.push_back(
        {Lsn(range.at(0).get<std::uint64_t>()), Lsn(range.at(1).get<std::uint64_t>())});
  return coverage;
}

Json json_of(const NodeStatus& status) {
  const auto& copy = status.copy;
  return {
      {"name", status.name},
      {"state", name_of(status.state)},
      {"reason", status.reason},
      {"version", TIDELINE_VERSION},
      {"incarnation", fmt::format("{:x}", std::to_underlying(status.incarnation))},
      {"holds_reads", status.holds_reads()},
      {"schedules_backups", status.schedules_backups},
      {"concerns", concerns_of(status)},
      {"timeline", status.history.newest().number},
      {"following", text_or_null(status.following)},
      {"follow", status.follow ? follow_of(*status.follow, status.replayed) : Json()},
      {"trusted", status.trusted},
      {"flushed_lsn", status.flushed.to_string()},
      {"saved_lsn", status.saved.to_string()},
      {"replayed_lsn", status.replayed.to_string()},
      {"archived_lsn", status.archived.to_string()},
      {"redo_lsn", status.redo.to_string()},
      {"saving_stalled_seconds", seconds_of(status.saving_stalled)},
      {"archive_delay_seconds", seconds_of(status.archive_delay)},
      {"archiver", text_or_null(status.archiver)},
      {"archive_error", text_or_null(status.archive_error)},
      {"second_repo", status.second_repo ? second_repo_of(*status.second_repo) : Json()},
      {"expiry_error", text_or_null(status.expiry_error)},
      {"repo_error", text_or_null(status.repository_error)},
      {"repo_counts", status.repository_counts},
      {"last_repo", last_repo_of(status)},
      {"repo_coverage", status.repository ? json_of(status.repository->coverage) : Json()},
      {"repo_losses", status.repository ? json_of(status.repository->losses) : Json()},
      {"etcd_error", text_or_null(status.etcd_error)},
      {"etcd_troubles", status.etcd_troubles},
      {"certificate_ends", certificate_ends_of(status)},
      {"refusing_writes", text_or_null(status.refusing_writes)},
      {"writes_wait_for", status.flow_limit ? Json(status.flow_limit->describe()) : Json()},
      {"disk_free_bytes", status.disk_free_bytes},
      {"seconds_until_full", status.time_until_full ? Json(seconds_of(*status.time_until_full)) : Json()},
      {"data_bytes", status.pages.disk_bytes + status.kept_log.disk_bytes},
      {"kept_log_bytes", status.kept_log.disk_bytes},
      {"absent_bytes", status.pages.absent_bytes},
      {"pages_vetted", status.pages_vetted},
      {"fetch_error", text_or_null(status.fetch_error)},
      {"read_only", status.read_only},
      {"has_gap", status.has_gap},
      {"sessions", status.sessions},
      {"history", history_of(status)},
      {"log", log_of(status)},
      {"standbys", standbys_of(status)},
      {"slots", slots_of(status)},
      {"subscriptions", subscriptions_of(status)},
      {"health", health_of(status.vitals)},
      {"strays", strays_of(status)},
      {"copy", copy ? Json{{"bytes_done", copy->bytes_done}, {"bytes_total", copy->bytes_total}} : Json()},
      {"running_backups", backups_of(status)},
      {"last_rejoin", status.last_rejoin ? json_of(*status.last_rejoin) : Json()},
      {"timelines", json_of(status.history)},
      {"record", status.record ? Json(status.record->encode()) : Json()}};
}

}  // namespace tideline::admin
