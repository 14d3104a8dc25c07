#include "node/roles/record_keeper.h"

#include "base/logging.h"
#include "node/roles/level_raise.h"
#include "node/roles/notices.h"
#include "node/roles/rival_check.h"
#include "runtime/backoff.h"

namespace tideline {
namespace {

constexpr Duration kRetryGap = 500ms;
constexpr Duration kWaitForWitness = 1s;  // The sync set cannot change meanwhile.
constexpr Duration kNoteGap = 10s;

}  // namespace

RecordKeeper::RecordKeeper(Standing& standing, Links& links, const ShardRecord& proven)
    : standing_(standing), links_(links) {
  set_proven(proven);
  thread_ = start_task("etcd-note", [this](const std::stop_token& stop) { note_etcds_processes(stop); });
  if (proven.level < kOwnLevel)
    level_raise_ =
        start_task("level-raise", std::bind_front(raise_feature_level, std::ref(links), proven.timeline));
}

Result<> RecordKeeper::check(const Names& lost, const std::stop_token& stop) {
  return look_for_rivals(standing_, links_, proven(), lost, stop);
}

ShardRecord RecordKeeper::proven() {
  const MutexLock lock(mutex_);
  return proven_;
}

void RecordKeeper::set_proven(const ShardRecord& record) {
  const MutexLock lock(mutex_);
  proven_ = record;
  proven_.confirmed = true;
  proven_.forget_departed();
}

ShardRecord RecordKeeper::as_confirmed(ShardRecord record) const {
  record.confirmed = true;
  record.forget_departed();
  record.uses_notices = record.uses_notices || wants_notices(links_.config);
  record.newcomers.clear();
  for (const Member& member : record.members) {
    if (member.name == record.primary) continue;
    const std::optional<Incarnation> process = links_.peers->last_seen(member);
    if (process && !record.is_sync(member.name)) record.incarnations[member.name] = *process;
  }
  return record;
}

void RecordKeeper::confirm(const std::stop_token& stop) {
  const ShardRecord known = *links_.records.known();
  if (now() < next_confirmation_ || !links_.records.answers() || as_confirmed(known) == known) return;
  if (!store_confirmation(stop)) next_confirmation_ = now() + kRetryGap;
}

Result<> RecordKeeper::store_confirmation(const std::stop_token& stop) {
  // A process that began after the check might have forgotten what a rival did meanwhile.
  const ShardRecord present = TRY(links_.records.refresh(stop));
  const ShardRecord next = as_confirmed(present);
  if (const ShardRecord before = proven();
      next.claimed != before.claimed || next.sync_seats() != before.sync_seats())
    return fail(ErrorCode::kConflict, "the roles have changed");
  TRY(check({}, stop));
  // From the swap on, a newcomer may help a rival, so this node's checks must count it by then.
  if (!present.newcomers.empty()) TRY(tell_old_witness(standing_, links_, present, kWaitForWitness, stop));
  set_proven(next);
  TRY(links_.records.swap(next, stop));
  return {};
}

void RecordKeeper::note_etcds_processes(const std::stop_token& stop) {
  bool is_news = false;
  const auto prove = [&]() -> Result<> {
    is_news = true;
    TRY(reread_claim(links_, proven().claimed, stop));
    return check({}, stop);
  };
  // Until a restart of etcd is noted, the loss of a few members stops writes. Members of etcd tend to start
  // around an election, or after it was away. A restart that fails no read shows only as a new connection.
  const Continuity continuity = links_.records.continuity();
  Backoff pause(kRetryGap, kNoteGap);
  Instant due;
  std::uint64_t connections = 0;
  do {
    const bool answers = links_.records.answers();
    if (!answers || continuity.connections() != connections) {
      pause.reset();
      due = {};
    }
    if (answers && now() >= due) {
      is_news = false;
      const bool noted = continuity.note(prove, stop).has_value();
      connections = continuity.connections();
      if (noted && is_news)
        report_info("etcd.noted", "etcd has new processes, and has kept the shard's record");
      if (noted || !is_news) due = now() + pause.next();
    }
  } while (sleep_for(kRetryGap, stop));
}

}  // namespace tideline
