#include "node/archiving/presence.h"

#include "base/logging.h"
#include "node/config/repo_settings.h"
#include "repo/restore/pin.h"

namespace tideline {
namespace {

// A member that is silent may have any.
Lsn oldest_log_of_members(Storage& storage, Links& links, const std::stop_token& stop) {
  Lsn oldest = storage.log().start();
  for (const ShardRecord record = *links.records.known(); const Member& member : record.members) {
    if (member.name == links.config.name) continue;
    const Result<Bytes> reply = links.peers->call(member, Request::kProbe, {}, now() + 5s, stop);
    const Result<NodeReport> report = reply ? decode_report(*reply) : fail(reply.error());
    if (!report) return {};
    oldest = std::min(oldest, report->start);
  }
  return oldest;
}

std::optional<Lsn> need_of_slots(Service& service) {
  const auto instance = service.replaying.borrow();
  changes::SlotKeeper* keeper = instance ? instance->slots().keeper() : nullptr;
  return keeper != nullptr ? std::optional(keeper->need()) : std::nullopt;
}

std::optional<repo::SlotNames> names_of_slots(Service& service,
                                              const std::function<void(changes::SlotKeeper&)>& first) {
  const auto instance = service.replaying.borrow();
  changes::SlotKeeper* keeper = instance ? instance->slots().keeper() : nullptr;
  if (keeper == nullptr) return std::nullopt;
  first(*keeper);
  std::set<std::string> before_loss = keeper->names_before_loss();  // First, as they become present ones.
  return repo::SlotNames{keeper->lasting_names(), std::move(before_loss)};
}

Result<> protect_original(Links& links, Timeline timeline, const std::stop_token& stop) {
  TallyKeeper& keeper = links.repo.tally_keeper();
  if (keeper.all_have_booted(stop) && links.settings.current().backup_grace_intervals != 0) {
    TRY(repo::pin_for_original(*links.repo.repository(), timeline.number, stop));
    report_warning("backup.pinned",
                   "every machine has booted, so this may be a copy of the shard. Earlier backups stay until "
                   "their pin is released; see `tideline status`");
  }
  keeper.settle_boot();
  return {};
}

}  // namespace

repo::Presence::Primary pulsing_primary(Storage& storage, Links& links, LogSender& sender,
                                        const ArchiveDuty& archiver, Service& service) {
  Log& log = storage.log();
  const Duration interval = upkeep_interval(links.config);
  repo::Presence::Primary primary{
      .history = log.history(),
      .lossy_timeline = links.records.known()->last_cut(),
      .interval = interval,
      .saved = [&log] { return log.saved().get(); },
      .members_need =
          [&] {
            return links.records.known()->members.size() == 1 ? Lsn::max() : storage.needed_by_members();
          },
      .confirm_role =
          [&sender, interval](const std::stop_token& stop) {
            return sender.confirm_leadership(sender.ask_leadership(), now() + interval, stop);
          },
      .archived = [&archiver] { return archiver.status().archived; },
      .log_end = [&log] { return log.end(); },
      .all_have_moved = std::bind_front(&TallyKeeper::all_have_moved, &links.repo.tally_keeper()),
      .settle = [] {},  // Only the first repository may say so, since the second may be new.
      .place = FolderIdentity::of_path(links.config.data_dir).value_or(FolderIdentity())};
  primary.slots_need = [&service] { return need_of_slots(service); };
  primary.last_loss = links.records.known()->last_loss();
  primary.last_rollback = links.records.known()->last_rollback();
  primary.takes_over = links.records.known()->breaks.last_promotion().timeline != Timeline();
  primary.heeds_fence = [&links] { return links.records.known()->level >= FeatureLevel::kRelease7; };
  primary.all_have_booted = std::bind_front(&TallyKeeper::all_have_booted, &links.repo.tally_keeper());
  primary.name_slots = [&service](const repo::SlotNames& /*last*/, const std::stop_source& /*hurry*/) {
    return names_of_slots(service, [](changes::SlotKeeper& /*keeper*/) {});
  };
  return primary;
}

std::unique_ptr<repo::Presence> start_presence(Storage& storage, Links& links, RepositoryLink& link,
                                               LogSender& sender, const ArchiveDuty& archiver,
                                               Service& service) {
  repo::Presence::Primary primary = pulsing_primary(storage, links, sender, archiver, service);
  primary.settle = [&link] { link.tally_keeper().home().settle(); };
  primary.protect_original = std::bind_front(protect_original, std::ref(links), primary.history.newest());
  primary.oldest_log = std::bind_front(oldest_log_of_members, std::ref(storage), std::ref(links));
  primary.seen_before = storage.released() != Lsn()
                            ? storage.released()
                            : link.tally_keeper().seen_at_least(storage.log().start());
  primary.name_slots = [&service](const repo::SlotNames& last, const std::stop_source& hurry) {
    return names_of_slots(service,
                          [&](changes::SlotKeeper& keeper) { keeper.begin_pulse(last.before_loss, hurry); });
  };
  primary.slots_are_spared = [&service](Lsn need) {
    const auto instance = service.replaying.borrow();
    if (changes::SlotKeeper* keeper = instance ? instance->slots().keeper() : nullptr)
      keeper->note_spared(need);
  };
  return std::make_unique<repo::Presence>(link.repository(), std::move(primary));
}

}  // namespace tideline
