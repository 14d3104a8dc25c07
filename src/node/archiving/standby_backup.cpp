#include "node/archiving/standby_backup.h"

#include <algorithm>

#include "node/common/waiting.h"
#include "repo/store/patience.h"
#include "runtime/backoff.h"

namespace tideline {
namespace {

constexpr Duration kPatience = 5s;

Result<repo::BackupProgress> follow(Peers& peers, const Member& standby, const std::string& id,
                                    const std::stop_token& stop) {
  for (Backoff pause(10ms, 1s); sleep_for(pause.next(), stop);) {
    const Bytes reply = TRY(peers.call(standby, Request::kBackupProgress, id, now() + kPatience, stop));
    auto progress = repo::BackupProgress::from_json(reply);
    if (!progress || progress->finished()) return progress;
  }
  return fail(ErrorCode::kStopped, "stopped");
}

}  // namespace

std::vector<Member> standbys_for_backups(const ShardRecord& record) {
  std::vector<Member> standbys = record.members;
  std::erase_if(standbys, [&](const Member& member) {
    return member.name == record.primary || record.is_barred(member.name) ||
           (record.is_sync(member.name) && record.sync_set.size() == 1);
  });
  std::ranges::stable_partition(standbys, [&](const Member& member) { return !record.is_sync(member.name); });
  return standbys;
}

Names backup_helpers(const ShardRecord& record, const std::string& runner) {
  Names helpers;
  bool spares_sync = record.is_sync(runner);
  for (const Member& standby : standbys_for_backups(record)) {
    if (standby.name == runner || (record.is_sync(standby.name) && std::exchange(spares_sync, true)))
      continue;
    helpers.push_back(standby.name);
  }
  return helpers;
}

Result<Bytes> ask_for_help(Links& links, const std::string& helper, ByteView share,
                           const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const Member* member = record.member(helper);
  if (member == nullptr) return fail(ErrorCode::kNotFound, "it is no member");
  return links.peers->call(*member, Request::kHelpBackup, share, now() + 2 * repo::kOutagePatience, stop);
}

Result<> outdate_copies(Links& links, const std::stop_token& stop) {
  const std::stop_source over;
  const OnStop on_stop(stop, [&] { over.request_stop(); });
  const Task timer = repo::stop_after(3 * kPatience, over);
  const auto count_up = [&]() -> Result<> {
    const ShardRecord record = *links.records.known();
    if (record.primary == links.config.name) return links.repo.repository()->outdate_copies(over.get_token());
    const Member* primary = record.member(record.primary);
    if (primary == nullptr) return fail(ErrorCode::kUnavailable, "the shard has no primary");
    return links.repo.tally_keeper().ask_to_count_up(*primary, over.get_token());
  };
  std::string why = "it did not answer in time";
  for (Backoff pause(50ms, 1s); !over.stop_requested(); sleep_for(pause.next(), over.get_token())) {
    const Result<> counted = count_up();
    if (counted) return {};
    if (!over.stop_requested()) why = counted.error().message;
  }
  return fail(ErrorCode::kUnavailable, "the primary could not rule out an old copy of the repository: {}",
              why);
}

Result<repo::BackupProgress> back_up_on_standby(Storage& storage, Links& links, repo::BackupRequest request,
                                                const std::stop_token& stop) {
  if (const auto log = storage.borrow_log()) request.at_least = log->saved().get();
  const auto limps = [&](const std::string& name) { return links.others->limping(name); };
  for (const Member& standby : standbys_for_backups(*links.records.known())) {
    if (limps(standby.name)) continue;
    request.helpers = backup_helpers(*links.records.known(), standby.name);
    std::erase_if(request.helpers, limps);
    if (links.peers->call(standby, Request::kStartBackup, request.to_json(), now() + kPatience, stop)) {
      return follow(*links.peers, standby, request.id, stop);
    }
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
  }
  return fail(ErrorCode::kUnavailable, "no standby can take the backup");
}

}  // namespace tideline
