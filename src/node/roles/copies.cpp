#include "node/roles/copies.h"

#include "node/archiving/link_order.h"
#include "node/archiving/standby_backup.h"
#include "node/common/waiting.h"
#include "node/roles/leader.h"
#include "runtime/backoff.h"

namespace tideline {
namespace {

constexpr Duration kPatience = 5s;

// The primary may be this node.
Result<Bytes> ask_primary(Service& service, Links& links, Request request, const std::stop_token& stop) {
  const auto ask = [&]() -> Result<Bytes> {
    const ShardRecord record = *links.records.known();
    const Member* primary = record.member(record.primary);
    if (primary == nullptr || primary->name == links.config.name)
      return answer_as_primary(service, request, stop);
    return links.peers->call(*primary, request, {}, now() + 2 * kPatience, stop);
  };
  // A primary lets clients in just before it answers these.
  Result<Bytes> reply = ask();
  const Instant deadline = now() + kPatience;
  for (Backoff pause(10ms, 500ms); !reply; reply = ask()) {
    if (now() > deadline || !sleep_for(pause.next(), stop))
      return fail(ErrorCode::kUnavailable, "no primary confirms its role: {}", reply.error().message);
  }
  return reply;
}

}  // namespace

void serve_copies(Standing& standing, Links& links, Service& service) {
  const auto hurry_archive = [&service, &links](const std::stop_token& stop) {
    (void)ask_primary(service, links, Request::kHurryArchive, stop);
  };
  const auto confirmed_saved = [&service, &links](const std::stop_token& stop) -> Result<Lsn> {
    return Decoder(TRY(ask_primary(service, links, Request::kConfirmSaved, stop))).get<Lsn>();
  };
  service.instance()->serve_copies(
      *links.peer_server, links.repo.repository(),
      {.hurry_archive = hurry_archive,
       .leftover = leftover_for_backups(standing, *links.others),
       .ask_helper = std::bind_front(ask_for_help, std::ref(links)),
       .confirmed_saved = confirmed_saved,
       .restored_timeline = [&links] { return links.records.known()->last_restore(); },
       .outdate_copies = std::bind_front(outdate_copies, std::ref(links))});
}

Result<Bytes> answer_as_primary(Service& service, Request request, const std::stop_token& stop) {
  const auto leader = service.leader.borrow();
  if (!leader) return fail(ErrorCode::kUnavailable, "the shard has no primary");
  const EitherStop either(stop, leader.recalled());
  if (request == Request::kConfirmSaved)
    return Bytes(bytes_of(TRY(leader->confirmed_saved(now() + kPatience, either.token()))));
  (void)leader->drain_archive(now() + kPatience, either.token());
  return Bytes();
}

}  // namespace tideline
