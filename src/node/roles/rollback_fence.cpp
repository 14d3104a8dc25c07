#include "node/roles/rollback_fence.h"

#include "base/error_cause.h"
#include "node/roles/leader.h"
#include "runtime/backoff.h"

namespace tideline {
namespace {

constexpr Duration kLongestSilence = 10s;
constexpr Duration kLongestPermission = 4s;  // A request to close waits meanwhile.
constexpr Duration kLongestAskGap = 200ms;

bool is_silence(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.cause == ErrorCause::kUnreachable;
}

// A firewall refuses connections just as a machine does whose node has stopped. So the command must have
// seen the node stopped too, and no process of it may have begun to serve since.
bool is_stopped(Links& links, const RollbackRequest& request, const std::string& member, const Error& failure,
                const std::stop_token& stop) {
  if (is_silence(failure) || std::ranges::count(request.running, member) > 0) return false;
  if (!request.permissions) return true;
  Result<Permissions> earlier = decode_permissions(*request.permissions);
  Result<Permissions> present = decode_permissions(ask_for_permissions(links, stop).value_or(Bytes()));
  return earlier && present && present->timeline != Timeline() && earlier->timeline == present->timeline &&
         earlier->processes[member] == present->processes[member];
}

// Without `closing`, the members only answer.
Result<> ask_members(Links& links, const RollbackRequest& request, const ShardRecord& record, bool closing,
                     const std::stop_token& stop) {
  if (request.running.empty()) return {};
  const std::string& self = links.config.name;
  const std::vector<Member>& members = record.members;
  return parallel_for("rollback-close", members.size(), members.size(), [&](std::size_t index) -> Result<> {
    const Member& member = members[index];
    if (member.name == self || std::ranges::count(request.lost, member.name) > 0) return {};
    if (closing && member.name == record.primary)
      return {};  // It recorded its stop once its clients were out.
    const Result<Bytes> answer = links.peers->call(member, Request::kCloseForRollback,
                                                   encode(Tenure{closing ? record.timeline : Timeline()}),
                                                   now() + kLongestSilence, stop);
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "it was interrupted");
    if (answer) return {};
    if (answer.error().code == ErrorCode::kUnsupported) {
      return fail(ErrorCode::kUnsupported,
                  "{} runs an older release, and could go on showing what is given up. Upgrade it, and retry",
                  member.name);
    }
    if (answer.error().code == ErrorCode::kConflict) return fail(answer.error());
    if (is_stopped(links, request, member.name, answer.error(), stop)) return {};
    return fail(
        ErrorCode::kUnavailable,
        "{} does not answer {}, and would go on showing what is given up. Mend that link, or stop that "
        "node, and retry",
        member.name, self);
  });
}

}  // namespace

void open_standby(Standing& standing, Links& links, Service& service, const Member& primary,
                  Timeline timeline, const std::string& reason, const std::stop_token& stop) {
  const auto ask = [&]() -> Result<> {
    const Result<Bytes> answer = links.peers->call(primary, Request::kMayServe, encode(Tenure{timeline}),
                                                   now() + kLongestPermission, stop);
    // No rollback begins under a primary of 0.6.0.
    return answer || answer.error().code == ErrorCode::kUnsupported ? Result<>() : fail(answer.error());
  };
  for (Backoff pause(5ms, kLongestAskGap);;) {
    const Result<> opened = service.serve_as_standby_if(ask, reason);
    if (opened) return;
    standing.set_reason(fmt::format("{}, and waiting to serve: {}", reason, opened.error().message), false);
    if (service.instance()->failure() || !sleep_for(pause.next(), stop)) return;
  }
}

Result<> permit_to_serve(Standing& standing, Service& service, const Seat& standby, Timeline timeline) {
  // Noted first, so that a rollback whose stop this request misses cannot miss the note.
  service.note_permitted(standby);
  if (const auto leader = service.leader.borrow(); leader && leader->has_stopped_writes())
    return fail(ErrorCode::kUnavailable, "the shard is being rolled back");
  // In this order, since a tenure that has ended may have left its stop in the record.
  if (standing.view().activity != Standing::Activity::kLeading || standing.report().promised != timeline)
    return fail(ErrorCode::kUnavailable, "{} no longer leads", standing.self().name);
  return {};
}

Result<> close_for_rollback(Standing& standing, Service& service, Timeline ending) {
  if (ending == Timeline()) return {};
  // A request that was held up must not depose whoever leads by now.
  if (ending.number < standing.report().promised.number)
    return fail(ErrorCode::kConflict, "the primary changed");
  if (!service.has_clients_in()) return {};
  const Result<Promise<bool>> closed = standing.reserve_next_turn([&service](const Turn&) {
    service.shut_clients_out(NodeState::kCatchingUp, "the shard is being rolled back");
  });
  standing.end_turn_if_reserved();
  if ((closed && closed->get()) || !service.has_clients_in()) return {};
  return fail(ErrorCode::kConflict, "{} is changing its role; retry", standing.self().name);
}

Result<Bytes> ask_for_permissions(Links& links, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const Member* primary = record.member(record.primary);
  if (primary == nullptr) return fail(ErrorCode::kUnavailable, "the shard has no primary");
  return links.peers->call(*primary, Request::kPermissions, {}, now() + kLongestSilence, stop);
}

Result<> require_all_in_reach(Links& links, const RollbackRequest& request, const std::stop_token& stop) {
  return ask_members(links, request, *links.records.known(), false, stop);
}

Result<> close_all_members(Links& links, const RollbackRequest& request, const ShardRecord& stopped,
                           const std::stop_token& stop) {
  return ask_members(links, request, stopped, true, stop);
}

}  // namespace tideline
