#include "node/roles/identity.h"

#include "node/peers/standbys.h"

namespace tideline {
namespace {

std::unexpected<Error> stray(const Member& member) {
  return fail(ErrorCode::kDenied,
              "another process is {} at {}, so this one is a retired machine or a copy; stop it", member.name,
              member.peer.to_string());
}

std::unexpected<Error> unreachable(const Member& member, const Error& why) {
  return fail(ErrorCode::kUnavailable,
              "{} does not answer at its address ({}); check `peer_address`, or stop this process if it is a "
              "retired machine or a copy",
              member.name, why.message);
}

// A stray's own connection tells the member of it, so a node does not keep one to itself.
Result<Incarnation> who_answers_for_self(Links& links, const Member& self) {
  const auto connection = TRY(PeerConnection::connect(links.peers->self(), peer_route(links.config, self),
                                                      Purpose::kNode, now() + links.config.failover_timeout));
  return connection->peer_incarnation();
}

}  // namespace

Result<Incarnation> who_answers(Links& links, const std::string& name, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const Member* member = record.member(name);
  if (member == nullptr) return fail(ErrorCode::kInvalid, "{} knows no member {}", links.config.name, name);
  const auto answer = links.peers->call_for_report(*member, Request::kProbe, {},
                                                   now() + links.config.failover_timeout / 2, stop);
  if (!answer) return fail(ErrorCode::kNotFound, "{}", answer.error().message);
  return answer->incarnation;
}

Result<> admit_standby(Links& links, const PeerConnection& stream, const std::stop_token& stop) {
  if (!stream.peer_name().contains('@')) return {};  // A tool, which wants only the greeting.
  const auto streams = [&](const Member& member) {
    return stream_name(member.name, member.peer) == stream.peer_name();
  };
  ShardRecord record = *links.records.known();
  if (std::ranges::none_of(record.members, streams)) record = TRY(links.records.refresh(stop));
  const auto member = std::ranges::find_if(record.members, streams);
  if (member == record.members.end())
    return fail(ErrorCode::kDenied, "shard {} has no member {}", record.name, stream.peer_name());

  if (links.peers->last_seen(*member) == stream.peer_incarnation()) return {};
  const Result<Incarnation> present = who_answers(links, member->name, stop);
  if (!present) return unreachable(*member, present.error());
  if (*present == stream.peer_incarnation()) return {};
  links.strays.note(member->name, stream.peer_address().host);
  return stray(*member);
}

Result<> confirm_own_address(Links& links, const ShardRecord& record, const std::stop_token& stop) {
  const Member* self = record.member(links.config.name);
  if (self == nullptr || links.address_confirmed) return {};
  Result<Incarnation> present = who_answers_for_self(links, *self);
  // Behind some address translation, only the others can reach it.
  for (const Member& witness : record.members) {
    if (present || &witness == self) continue;
    const auto said = links.peers->call(witness, Request::kWhoAnswers, self->name,
                                        now() + links.config.failover_timeout, stop);
    if (said) present = Decoder(*said).get<Incarnation>();
    if (!said && said.error().code == ErrorCode::kNotFound) return unreachable(*self, said.error());
  }
  if (present) links.address_was_taken = *present != links.peers->self().incarnation;
  if (links.address_was_taken) return stray(*self);  // Even while that one restarts.
  // A frozen process may have the address.
  if (!present && present.error().code == ErrorCode::kTimeout) return unreachable(*self, present.error());
  links.address_confirmed = present.has_value();
  return {};
}

}  // namespace tideline
