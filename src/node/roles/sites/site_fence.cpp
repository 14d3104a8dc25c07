#include "node/roles/sites/site_fence.h"

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "repo/archive/fence.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kLongestLook = 2s;
constexpr Duration kLongestFirstLook = 1s;  // A repository that is away must not keep a shard from starting.
constexpr Duration kDrainTime = 500ms;
constexpr Duration kLongestAnswer = 10s;

Result<> record_fence(Links& links, const ShardRecord& record, const std::string& url, std::uint64_t claim_id,
                      const std::stop_token& stop) {
  TRY(links.records.swap(with_fence(record, url, claim_id), stop));
  report_warning("role.fenced", "{}", repo::describe_fence(url));
  return {};
}

// Whether this node's swap did it. That ends the turn, perhaps before etcd's answer is here.
bool end_shard(Standing& standing, Links& links, Timeline timeline, const std::string& url,
               const std::stop_token& turn) {
  const std::uint64_t claim_id = random_id();
  for (Backoff pause(10ms, 500ms); !turn.stop_requested(); sleep_for(pause.next(), turn)) {
    const Result<ShardRecord> record = links.records.refresh(turn);
    if (record && record->claimed == timeline)
      (void)record_fence(links, *record, url, claim_id, standing.stopping());
  }
  return links.records.known()->claimed.id == claim_id;
}

bool seems_taken_over(repo::Repository& repository, Timeline timeline, const std::stop_token& stop) {
  return repo::was_taken_over(repository, timeline, TimeLimit(kLongestLook, stop).token()).value_or(false);
}

}  // namespace

Result<> require_unfenced(const ShardRecord& record) {
  if (record.fenced_in.empty()) return {};
  return fail(ErrorCode::kDenied, "{}", repo::describe_fence(record.fenced_in));
}

Result<std::optional<WhichRepo>> look_for_fence(Standing& standing, Links& links, const ShardRecord& record) {
  TRY(require_unfenced(record));
  if (standing.view().serving() || record.timeline == Timeline() || !links.repo.repository())
    return std::nullopt;
  const std::stop_token stop = standing.stopping();
  constexpr std::array kBoth{WhichRepo::kFirst, WhichRepo::kSecond};
  std::array<bool, 2> fenced{};
  const std::size_t count = links.repo.second() ? 2 : 1;
  (void)parallel_for("fence-look", count, count, [&](std::size_t index) -> Result<> {
    const TimeLimit limit(kLongestFirstLook,
                          stop);  // For each, since they take turns when threads are short.
    fenced[index] =
        repo::is_fenced(*links.repo.one(kBoth[index]), record.claimed, limit.token()).value_or(false);
    return {};
  });
  if (!fenced[0] && !fenced[1]) return std::nullopt;
  const WhichRepo which = kBoth[fenced[1] ? 1 : 0];  // The other site's own is the further on.
  repo::Repository& repository = *links.repo.one(which);
  if (!seems_taken_over(repository, record.claimed, stop)) return which;
  TRY(record_fence(links, record, repository.url(), random_id(), stop));
  return fail(ErrorCode::kDenied, "{}", repo::describe_fence(repository.url()));
}

void stand_down(WhichRepo fenced, repo::Archiver& archiver, Storage& storage, Standing& standing,
                Links& links, Service& service, const Turn& turn) {
  const std::stop_token& stop = turn.stop;
  repo::Repository& repository = *links.repo.one(fenced);
  const Timeline timeline = turn.timeline;
  const std::string reason =
      "another site is being promoted; this one archives its last log there, and stops";
  // That takes many round trips, for which writes would otherwise wait.
  Result<> connected;
  Task connecting = start_task("fence-connect", [&](const std::stop_token& done) {
    connected = repository.connect_to_write(TimeLimit(kLongestAnswer, done).token());
  });
  service.drain(reason, now() + kDrainTime);
  service.shut_clients_out(NodeState::kCatchingUp, reason);
  const Lsn acknowledged = storage.log().saved().get();
  (void)fault_point("fence.writes_stopped");

  // Before the record changes, since a standby may be the archiver.
  bool archived = false;
  do {
    archived = archiver.drain(now() + kLongestLook, stop);
  } while (!archived && !seems_taken_over(repository, timeline, stop) && sleep_for(10ms, stop));

  // A successor might have acknowledged more, so only the primary whose own swap ends the shard answers.
  const bool ended = end_shard(standing, links, timeline, repository.url(), stop);
  (void)fault_point("fence.recorded");
  if (!ended || !archived) return;
  connecting.join();
  const TimeLimit limit(kLongestAnswer, standing.stopping());
  const auto patient = repository.patient();
  Result<> answered = connected ? connected : patient->connect_to_write(limit.token());
  if (answered) answered = repo::answer_fence(*patient, timeline, acknowledged, limit.token());
  if (!answered) report_warning("role.fence_unanswered", "{}", answered.error().message);
}

}  // namespace tideline
