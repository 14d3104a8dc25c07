#include "node/roles/peer_service.h"

#include "log/kept/transfer.h"
#include "node/common/waiting.h"
#include "node/roles/copies.h"
#include "node/roles/identity.h"
#include "node/roles/leader.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/rollback.h"
#include "node/roles/rollback_fence.h"
#include "node/roles/shared_origin.h"
#include "node/watches/disk_trial.h"
#include "node/watches/packet_trial.h"
#include "node/watches/processor_trial.h"
#include "pages/gap_fill.h"
#include "repair/missed_log.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::uint64_t kLargestLogRead = 8 * kMiB;

Result<Bytes> read_log(Storage& storage, Links& links, ByteView payload) {
  const LogRequest range = TRY(decode_log_request(payload));
  const auto log = storage.borrow_log();
  if (!log) return fail(ErrorCode::kUnavailable, "the log of {} is closed", links.config.name);
  Bytes records(
      std::clamp<std::uint64_t>(range.limit.bytes_since(range.from), kMaxRecordBytes, kLargestLogRead), '\0');
  records.resize(TRY(log->read(range.from, range.limit, records)));
  return records;
}

Result<Bytes> thin_log(Storage& storage, Links& links, const std::string& reader, ByteView request) {
  const auto log = storage.borrow_log();
  if (!log) return fail(ErrorCode::kUnavailable, "the log of {} is closed", links.config.name);
  return answer_about_missed_log(*log, request, [&](std::optional<Lsn> from) {
    return storage.leases().renew(log->retention(), reader, from);
  });
}

Result<Bytes> answer_about_backup(Links& links, Service& service, const Message& message,
                                  const std::stop_token& stop) {
  const auto instance = service.serving.borrow();
  if (!instance || instance->backups() == nullptr) {
    return fail(ErrorCode::kUnavailable, "{} cannot take backups now", links.config.name);
  }
  if (static_cast<Request>(message.type) == Request::kHelpBackup) {
    return instance->backups()->help(message.payload, EitherStop(stop, instance.recalled()).token());
  }
  if (static_cast<Request>(message.type) == Request::kBackupProgress) {
    return TRY(instance->backups()->progress(std::string(message.payload))).to_json();
  }
  TRY(instance->backups()->start(TRY(repo::BackupRequest::from_json(message.payload))));
  return Bytes();
}

Result<Bytes> answer(Storage& storage, Standing& standing, Links& links, Service& service,
                     const PeerConnection& peer, const Message& message, const std::stop_token& stop) {
  const FeatureLevel asker = peer.both_have(Feature::kRelease7) ? kOwnLevel : FeatureLevel::kRelease6;
  switch (static_cast<Request>(message.type)) {
    case Request::kProbe: {
      if (!message.payload.empty()) standing.led_under(Decoder(message.payload).get<std::uint64_t>());
      NodeReport report = standing.report();
      if (const auto instance = service.replaying.borrow())
        report.gap_bytes = bytes_in_gap_of(instance->cache());
      return encode(report, asker);
    }
    case Request::kFence:
    case Request::kRollbackFence: {
      const Fence fence = TRY(decode_fence(message.payload));
      standing.promise(fence.timeline, fence.claimant);
      if (static_cast<Request>(message.type) == Request::kRollbackFence)
        TRY(close_for_rollback(standing, service, fence.timeline));
      TRY(fault_point("fence.promised"));
      return encode(standing.report(), asker);
    }
    case Request::kAwaitLeader:
      standing.wait(
          [](const Standing::View& view) { return view.activity != Standing::Activity::kCampaigning; },
          now() + links.config.failover_timeout / 2, stop);
      return encode(standing.report(), asker);
    case Request::kNotice:
      TRY(links.notice.store(Decoder(message.payload).get<std::uint64_t>()));
      return encode(standing.report(), asker);
    case Request::kRuleOutRivals: {
      const auto leader = service.leader.borrow();
      if (!leader) return fail(ErrorCode::kUnavailable, "{} is not the primary", links.config.name);
      TRY(leader->sync_keeper().record_keeper().check({}, EitherStop(stop, leader.recalled()).token()));
      return Bytes();
    }
    case Request::kCallBack: {
      const ShardRecord record = *links.records.known();
      const Member* caller = record.member(message.payload);
      if (caller == nullptr) return fail(ErrorCode::kNotFound, "{} is no member", message.payload);
      TRY(fetch_large_packet(*links.peers, *caller, stop));
      return Bytes();
    }
    case Request::kLargeAnswer:
      return large_packet();
    case Request::kReadLog:
      return read_log(storage, links, message.payload);
    case Request::kMissedLog:
      return thin_log(storage, links, peer.peer_name(), message.payload);
    case Request::kTakeOver:
      // A request that was held up must not depose whoever leads by now.
      if (!message.payload.empty() && Decoder(message.payload).get<Timeline>() < standing.report().promised)
        return fail(ErrorCode::kConflict, "another node has taken over meanwhile");
      TRY(take_over(standing, links, Mandate::kHandOver));
      return Bytes();
    case Request::kStartBackup:
    case Request::kBackupProgress:
    case Request::kHelpBackup:
      return answer_about_backup(links, service, message, stop);
    case Request::kConfirmSaved:
    case Request::kHurryArchive:
      return answer_as_primary(service, static_cast<Request>(message.type), stop);
    case Request::kStopWrites: {
      const auto leader = service.leader.borrow();
      if (!leader) return fail(ErrorCode::kUnavailable, "{} is not the primary", links.config.name);
      leader->stop_writes(std::string(message.payload));
      return Bytes();
    }
    case Request::kMayServe:
      TRY(permit_to_serve(standing, service, {peer.peer_name(), peer.peer_incarnation()},
                          TRY(decode_tenure(message.payload))));
      return Bytes();
    case Request::kPermissions:
      return encode(Permissions{standing.report().promised, service.permitted()});
    case Request::kCloseForRollback:
      TRY(close_for_rollback(standing, service, TRY(decode_tenure(message.payload))));
      return Bytes();
    case Request::kRoomToGoBack:
      TRY(require_room_to_follow(service, links.config, Decoder(message.payload).get<Lsn>()));
      return Bytes();
    case Request::kKeptRecords:
      return answer_about_kept(storage.control().kept(), message.payload, stop);
    case Request::kPassLostNumbers:
      TRY(pass_lost_numbers(service, message.payload, stop));
      return Bytes();
    case Request::kTryDisk: {
      Decoder in(message.payload);
      const Path folder = folder_on(in.get<Resource>(), links.config.data_dir);
      TRY(try_disk(folder, in.get<Work>(), kTrialTime));
      return Bytes();
    }
    case Request::kTryProcessor:
      return Bytes(bytes_of(try_processor()));
    case Request::kSlots: {
      // A primary that hands over commits nothing more.
      const auto instance = service.serving.borrow();
      if (!instance || !service.clients->stats().open)
        return fail(ErrorCode::kUnavailable, "{} does not serve", links.config.name);
      return instance->slots().answer(message.payload, EitherStop(stop, instance.recalled()).token());
    }
    case Request::kOrigin:
      return offer_origin(storage);
    case Request::kSettings:
      return links.settings.answer(message.payload);
    case Request::kTally: {
      if (!message.payload.empty() && links.repo.repository())
        TRY(links.repo.repository()->outdate_copies(stop));
      return links.repo.tally_keeper().answer(standing.view().activity == Standing::Activity::kLeading &&
                                              !storage.knows_of_archive());
    }
    case Request::kWhoAnswers:
      return Bytes(bytes_of(TRY(who_answers(links, std::string(message.payload), stop))));
  }
  return fail(ErrorCode::kUnsupported, "{} does not know request {}; upgrade it", links.config.name,
              message.type);
}

}  // namespace

std::unique_ptr<PeerService> serve_members(Storage& storage, Standing& standing, Links& links,
                                           Service& service) {
  return links.peer_server->serve(
      Purpose::kNode, [&](PeerConnection& peer, const std::stop_token& stop) -> Result<> {
        if (peer.peer_name() == links.config.name && peer.peer_incarnation() != standing.self().incarnation)
          links.strays.note(peer.peer_name(), peer.peer_address().host);
        while (true) {
          const Message message = TRY(peer.receive());
          const Bytes reply = TRY(answer(storage, standing, links, service, peer, message, stop));
          TRY(peer.send(message.type, reply, now() + 10s));
        }
      });
}

Result<> take_over(Standing& standing, Links& links, Mandate mandate, const Losses& losses) {
  if (!links.joined)
    return fail(ErrorCode::kUnavailable, "{} has not joined its shard yet", links.config.name);
  return TRY(standing.order(mandate, losses)).get();
}

}  // namespace tideline
