#include "cli/backup_driver.h"

#include <algorithm>

#include "cli/output.h"
#include "node/archiving/standby_backup.h"
#include "node/config/units.h"

namespace tideline::cli {
namespace {

using Phase = repo::BackupProgress::Phase;

constexpr Duration kPause = 200ms;
constexpr Duration kPauseInOutage = 1s;
constexpr Duration kCancelPatience = 5s;

std::string_view title_of(Phase phase) {
  switch (phase) {
    case Phase::kCopying:
      return "Copying pages";
    case Phase::kCheckpointing:
      return "Waiting for the spread checkpoint";
    case Phase::kAwaitingArchive:
      return "Waiting for the archive";
    default:
      return "Starting";
  }
}

class BackupDriver {
 public:
  BackupDriver(const ShardLink& link, repo::BackupRequest request)
      : link_(link), request_(std::move(request)) {}

  Result<std::string> run(const Member& chosen, bool was_named) {
    Member node = TRY(begin(chosen, was_named));
    while (true) {
      const auto ended = follow(node);
      line_.clear();
      if (ended && ended->phase == Phase::kComplete) return ended->entry;
      if (ended && ended->phase == Phase::kFailed) {
        return fail(ErrorCode::kUnavailable, "backup {} failed: {}", request_.id, ended->failure);
      }
      const std::string why =
          fmt::format("on {}: {}", node.name, ended ? ended->failure : ended.error().message);
      const bool is_outage = ended && ended->cause == repo::BackupProgress::Cause::kRepositoryAway;
      if (is_outage && !patience_.in_outage()) {
        note(fmt::format("Waiting up to {} for the repository. It is away {}",
                         format_duration(repo::kOutagePatience), printable(why)));
      }
      if (const auto primary = is_outage && !in_second_ ? turn_to_second() : std::nullopt) {
        node = *primary;
        continue;
      }
      if (std::exchange(in_second_, false)) request_.id = repo::new_backup_id();
      const auto next = find_successor(patience_.deadline_after_interruption(now(), is_outage));
      if (!next) return fail(ErrorCode::kUnavailable, "backup {} did not complete {}", request_.id, why);
      if (next->name != node.name && !is_outage)
        note(fmt::format("Interrupted {}. Carrying on from {}.", printable(why), next->name));
      node = *next;
    }
  }

 private:
  Result<Json> call(const Member& node, std::string_view operation, const Json& arguments) const {
    return link_.call(node, operation, arguments, {.silence_limit = 5s});
  }

  Result<> start_on(const Member& node) const {
    repo::BackupRequest request = request_;
    std::erase(request.helpers, node.name);
    TRY(call(node, "backup.start", Json::parse(request.to_json())));
    return {};
  }

  // The chosen node may have stopped serving since the survey, as in a switchover.
  Result<Member> begin(const Member& chosen, bool was_named) {
    const Result<> started = start_on(chosen);
    if (started) return chosen;
    if (!was_named && started.error().code == ErrorCode::kUnavailable) {
      if (auto next = find_successor(patience_.deadline_after_interruption(now(), false))) return *next;
    }
    return fail(started.error());
  }

  // Gives the primary, if that agrees. No id is used in both repositories, where it would name two backups.
  std::optional<Member> turn_to_second() {
    const Survey survey = link_.survey();
    const NodeView* primary = survey.primary();
    if (primary == nullptr || primary->status.value("second_repo", Json()).is_null()) return std::nullopt;
    repo::BackupRequest request = request_;
    request.id = repo::new_backup_id();
    request.helpers.clear();
    if (!call(primary->member, "backup.start-in-second", Json::parse(request.to_json()))) return std::nullopt;
    if (!std::exchange(has_turned_, true))
      note("Trying the second repository. The first gets that backup once it is back.");
    request_.id = request.id;
    in_second_ = true;
    return primary->member;
  }

  // Until the node's run has ended, or the node is lost.
  Result<repo::BackupProgress> follow(const Member& node) {
    const Json id = {{"id", request_.id}};
    std::optional<Instant> cancelled_at;
    for (Duration pause = 5ms;; pause = std::min<Duration>(pause + 2ms, 100ms)) {
      const auto progress =
          TRY(repo::BackupProgress::from_json(TRY(call(node, "backup.progress", id)).dump()));
      if (progress.bytes_done > furthest_) patience_ = {};
      furthest_ = std::max(furthest_, progress.bytes_done);
      if (progress.finished()) return progress;
      const bool copying = progress.phase == Phase::kCopying;
      line_.show(title_of(progress.phase), copying ? progress.bytes_done : 0,
                 copying ? progress.bytes_total : 0);
      if (stop_.stop_requested() && !cancelled_at) {
        cancelled_at = now();
        TRY(call(node, "backup.cancel", id));
      }
      if (cancelled_at && now() > *cancelled_at + kCancelPatience)
        return fail(ErrorCode::kCancelled, "cancelled");
      sleep_for(pause);
    }
  }

  // A node on which the backup runs again. A standby comes first, since the primary has just had work enough.
  std::optional<Member> find_successor(Instant deadline) {
    while (sleep_for(patience_.in_outage() ? kPauseInOutage : kPause, stop_) && now() < deadline) {
      Survey survey = link_.survey();
      // A barred node may be far away, so it takes over only if --from named it.
      std::erase_if(survey.nodes, [&](const NodeView& node) {
        return !node.serves() || (survey.record && survey.record->is_barred(node.member.name) &&
                                  std::ranges::count(request_.helpers, node.member.name) == 0);
      });
      if (survey.nodes.empty()) continue;
      std::ranges::stable_partition(survey.nodes,
                                    [](const NodeView& node) { return node.state() == "standby"; });
      // Each in turn, in case the trouble is one node's own.
      const Member& node = survey.nodes[turn_++ % survey.nodes.size()].member;
      if (start_on(node)) return node;
    }
    return std::nullopt;
  }

  const ShardLink& link_;
  repo::BackupRequest request_;
  bool in_second_ = false;
  bool has_turned_ = false;
  const std::stop_token stop_ = interruption();
  ProgressLine line_;
  std::uint64_t furthest_ = 0;
  BackupPatience patience_;
  std::size_t turn_ = 0;
};

// The nodes of a local shard share one machine.
Result<const NodeView*> default_source(const ShardLink& link, const Survey& survey) {
  const NodeView* primary = TRY(survey.require_primary());
  if (link.local() || !survey.record) return primary;
  for (const Member& standby : standbys_for_backups(*survey.record)) {
    const auto node = survey.require_answering(standby.name);
    if (node && (*node)->serves()) return node;
  }
  return primary;
}

}  // namespace

Instant BackupPatience::deadline_after_interruption(Instant time, bool repository_away) {
  constexpr Duration kPatience = 30s;
  if (repository_away) stuck_until_.reset();
  std::optional<Instant>& deadline = repository_away ? outage_until_ : stuck_until_;
  deadline = deadline.value_or(time + (repository_away ? repo::kOutagePatience : kPatience));
  return *deadline;
}

Result<Names> cancel_backups(const ShardLink& link, const std::string& id) {
  Names cancelled;
  for (const NodeView& node : link.survey().nodes) {
    if (!node.answers()) continue;
    for (const Json& run : node.status.value("running_backups", Json::array())) {
      if (!id.empty() && run.at("id") != id) continue;
      TRY(link.call(node.member, "backup.cancel", {{"id", run.at("id")}}));
      cancelled.push_back(run.at("id"));
    }
  }
  if (!cancelled.empty()) return cancelled;
  return fail(ErrorCode::kNotFound, "no node that answers runs {}; see `tideline backup list`",
              id.empty() ? "a backup" : "that backup");
}

Result<std::string> drive_backup(const ShardLink& link, repo::BackupRequest request,
                                 const std::vector<std::string>& from) {
  const Survey survey = link.survey();
  const NodeView* node =
      TRY(from.empty() ? default_source(link, survey) : survey.require_answering(from.front()));
  if (!node->serves()) {
    return fail(ErrorCode::kUnavailable, "{}; back up from a primary or a standby", node->describe());
  }
  for (const std::string& helper : from)
    request.helpers.push_back(TRY(survey.require_answering(helper))->member.name);
  if (from.empty() && !link.local() && survey.record)
    request.helpers = backup_helpers(*survey.record, node->member.name);
  // The node asks for this again, with proof.
  request.at_least = TRY(survey.require_primary())->position("saved_lsn");
  return BackupDriver(link, std::move(request)).run(node->member, !from.empty());
}

}  // namespace tideline::cli
