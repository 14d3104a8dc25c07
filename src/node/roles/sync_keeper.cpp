#include "node/roles/sync_keeper.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "node/roles/standbys.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLeavingPatience = 10s;

bool contains(const Names& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

SyncKeeper::SyncKeeper(Storage& storage, Standing& standing, Links& links, LogSender& sender,
                       Timeline timeline, const Seats& recorded, Doorbell& bell)
    : config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      sender_(sender),
      timeline_(timeline),
      bell_(bell),
      set_(recorded),
      recorded_(names_of(recorded)) {
  count();
  thread_ = start_task("sync-keeper", [this](const std::stop_token& stop) { run(stop); });
}

void SyncKeeper::run(const std::stop_token& stop) {
  // A standby that has just connected is usually fit a moment later.
  for (Backoff pause(2ms, kTick); !stop.stop_requested();) {
    if (!step(stop) && bell_.sleep(pause.next(), stop)) pause.reset();
  }
}

bool SyncKeeper::step(const std::stop_token& stop) {
  const ShardRecord known = *links_.records.known();
  if (set_.steady() && choose(known) == set_.recorded() && known.sync_seats() == set_.recorded())
    return false;

  // Reading first means that nobody stops being counted while etcd is known to be down.
  const auto read = links_.records.refresh(stop);
  if (!read || read->claimed != timeline_) {
    set_.aim_for(set_.recorded());
    count();
    return false;
  }
  ShardRecord record = *read;
  // Outside a swap, the seats differ only if an older program rewrote the record without incarnations.
  if (set_.in_doubt() ? record.revision != swapped_revision_ : record.sync_seats() != set_.recorded()) {
    settle(record.sync_seats());
    return true;
  }

  set_.aim_for(choose(record));
  count();
  if (set_.steady()) return false;
  if (!set_.in_doubt() && !set_.wanted().empty() &&
      !sender_.wait_for_flush(stream_seats(record, set_.wanted()), storage_.log().saved().get(),
                              now() + kTick, stop)) {
    return false;
  }
  if (!record_leadership(record, timeline_, standing_.self(), set_.wanted())) return false;
  set_.begin_swap();
  swapped_revision_ = record.revision;
  if (!fault_point("sync_set.before_swap")) return false;
  const auto swapped = links_.records.swap(record, stop);
  if (!swapped || !fault_point("sync_set.after_swap")) return false;
  settle(swapped->sync_seats());
  return true;
}

Seats SyncKeeper::choose(ShardRecord record) {
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(record.members, [&](const Member& member) { return contains(leaving_, member.name); });
  }
  const Lsn timeline_start = storage_.log().history().entries().back().start;
  std::vector<StandbyFitness> standbys;
  bool starved = !set_.recorded().empty();
  for (const StandbyProgress& standby : standbys_of(record, sender_)) {
    standbys.push_back({standby.name, fitness_of(standby, timeline_start), standby.incarnation});
    const bool counted = std::ranges::count(set_.recorded(), Seat{standby.name, standby.incarnation}) > 0;
    if (counted && standby.present) starved = false;
  }
  starved_ = starved;
  // With an empty set no commit waits, and this node's pages may be the only ones yet.
  const Need need = set_.recorded().empty() ? Need::kOrdinary : Need::kUrgent;
  return choose_sync_set(record, config_.name, set_.recorded(), standbys, need);
}

void SyncKeeper::count() {
  if (set_.alone()) return sender_.count_only_self();
  sender_.count(stream_seats(*links_.records.known(), set_.counted()));
}

void SyncKeeper::settle(const Seats& recorded) {
  if (recorded != set_.recorded()) {
    report_info("sync_set.changed", "[{}] -> [{}]", fmt::join(names_of(set_.recorded()), " "),
                fmt::join(names_of(recorded), " "));
  }
  set_.settle(recorded);
  count();
  const std::scoped_lock lock(mutex_);
  recorded_ = names_of(recorded);
  changed_.notify_all();
}

bool SyncKeeper::filled() {
  const std::scoped_lock lock(mutex_);
  return !recorded_.empty() || links_.records.known()->members.size() == 1;
}

Result<> SyncKeeper::without(const std::string& name, const std::function<Result<>()>& then,
                             const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  leaving_.push_back(name);
  bell_.ring();
  const bool left =
      changed_.wait_for(lock, stop, kLeavingPatience, [&] { return !contains(recorded_, name); });
  lock.unlock();
  const Result<> outcome =
      left ? then()
           : fail(ErrorCode::kUnavailable,
                  "no other standby can take the place of {} in the sync set; start one first", name);
  lock.lock();
  leaving_.erase(std::ranges::find(leaving_, name));
  return outcome;
}

}  // namespace tideline
