#include "repo/restore/past_moment.h"

#include "repo/backup/manifest.h"

namespace tideline::repo {

PastMoment PastMoment::of(const RestorePlan& plan) {
  PastMoment moment{{}, plan.archive_history, plan.needs_from(), plan.replay_start, plan.target};
  for (const BackupInfo& backup : plan.backups) moment.backups.push_back(backup.id);
  return moment;
}

Bytes PastMoment::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put_sized(archive_history.encode()).put(needs_from).put(replay_start).put(target);
  for (const std::string& id : backups) out.put_sized(id);
  return bytes;
}

Result<PastMoment> PastMoment::decode(ByteView bytes) {
  Decoder in(bytes);
  PastMoment moment;
  moment.archive_history = TRY(History::decode(in.get_sized()));
  for (Lsn* position : {&moment.needs_from, &moment.replay_start, &moment.target}) *position = in.get<Lsn>();
  bool sound = in.ok() && moment.needs_from <= moment.replay_start && moment.replay_start <= moment.target;
  while (sound && !in.finished())
    sound = check_backup_id(moment.backups.emplace_back(in.get_sized())).has_value();
  if (!sound) return fail(ErrorCode::kCorrupt, "the description of a restore is malformed");
  return moment;
}

Result<> PastMoment::require_backups(Repository& repository, const std::stop_token& stop) const {
  for (const std::string& id : backups) TRY(BackupFolder(repository, id, stop).require_unexpired());
  return {};
}

}  // namespace tideline::repo
