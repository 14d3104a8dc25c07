#include "node/roles/sync_keeper.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "node/peers/standbys.h"
#include "node/roles/members_mark.h"
#include "node/roles/notices.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kRetryGap = 1s;
constexpr Duration kLeavingPatience = 10s;

bool contains(const Names& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

bool is_absent(const Seat& seat) { return seat.incarnation == kAbsent; }

}  // namespace

SyncKeeper::SyncKeeper(Storage& storage, Standing& standing, Links& links, LogSender& sender,
                       const ShardRecord& recorded, Doorbell& bell)
    : config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      sender_(sender),
      timeline_(recorded.timeline),
      bell_(bell),
      record_keeper_(standing, links, recorded),
      set_(recorded.sync_seats()),
      recorded_(recorded.sync_set) {
  if (recorded.departed > 0) store_members_mark(links_, recorded);  // They left while nobody led.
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
  if ((lacks_mark_ && now() >= next_try_) || (saves_unmarked_ && known.saves_alone())) count();
  sender_.allow_late_marks(known.level >= FeatureLevel::kRelease7);
  sender_.rule_out(ineligible_streams(known, config_.name));
  const Seats wish = choose(known);
  if (set_.steady() && ((wish == set_.recorded() && known.sync_seats() == wish) || now() < next_try_)) {
    record_keeper_.confirm(stop);
    return false;
  }

  // Reading first means that nobody stops being counted while etcd is known to be down.
  const auto read = links_.records.refresh(stop);
  if (!read || read->claimed != timeline_) {
    set_.aim_for(set_.recorded());
    count();
    return false;
  }
  ShardRecord record = *read;
  // Outside a swap, the seats differ only if an older program rewrote the record without incarnations.
  if (set_.in_doubt() ? record.revision != swapped_revision_ || !swap_may_land_
                      : record.sync_seats() != set_.recorded()) {
    return settle(record, stop);
  }

  set_.aim_for(choose(record));
  count();
  if (set_.steady()) return false;
  if (!set_.in_doubt() && !std::ranges::all_of(set_.wanted(), is_absent) &&
      !sender_.wait_for_flush(stream_seats(record, set_.wanted()), storage_.log().saved().get(),
                              now() + kTick, stop)) {
    return false;
  }
  return swap(std::move(record), stop);
}

void SyncKeeper::hold_off(const Error& why) {
  if (why.message != obstacle_) report_warning("sync_set.held", "it stays as it is: {}", why.message);
  obstacle_ = why.message;
  next_try_ = now() + kRetryGap;
  const std::scoped_lock lock(mutex_);
  doubt_ = why.message;
}

bool SyncKeeper::swap(ShardRecord record, const std::stop_token& stop) {
  const ShardRecord before = record;
  if (!record_leadership(record, timeline_, standing_.self(), set_.wanted())) return false;
  // Only a removal empties the set. In one swap, so that no failure leaves it saving alone beside a member.
  if (set_.wanted().empty() && !record.remove_member(before.sync_set.front())) return false;
  const auto prepare = [&]() -> Result<> {
    TRY(record_keeper_.check(leaving(), stop));
    return give_notice(links_, before, record, stop);
  };
  if (const Result<> prepared = set_.in_doubt() ? Result<>() : prepare(); !prepared) {
    set_.aim_for(set_.recorded());
    count();
    if (!stop.stop_requested()) hold_off(prepared.error());
    return false;
  }
  set_.begin_swap();
  swapped_revision_ = record.revision;
  const bool earlier_may_land = std::exchange(swap_may_land_, true);
  if (!fault_point("sync_set.before_swap")) return false;
  const auto swapped = links_.records.swap(record, stop);
  if (!swapped && Etcd::is_refusal(swapped.error()) && !earlier_may_land) {
    swap_may_land_ = false;
    hold_off(swapped.error());
    return true;
  }
  if (!swapped || !fault_point("sync_set.after_swap")) return false;
  return settle(*swapped, stop);
}

Seats SyncKeeper::choose(const ShardRecord& record) {
  const Names leaving = this->leaving();
  const Seats& recorded = set_.recorded();
  const Lsn timeline_start = storage_.log().history().entries().back().start;
  std::vector<StandbyFitness> standbys;
  bool starved = !recorded.empty();
  bool any_leaver_present = false;
  for (const StandbyProgress& standby : standbys_of(record, sender_)) {
    // With an empty set no commit waits, and this node's pages may be the only ones yet.
    if (!recorded.empty() || !rebuilding(standby))
      standbys.push_back({standby.name, fitness_of(standby, timeline_start), standby.incarnation});
    const bool counted = std::ranges::count(recorded, Seat{standby.name, standby.incarnation}) > 0;
    if (counted && standby.present) starved = false;
    if (contains(leaving, standby.name) && standby.present) any_leaver_present = true;
  }
  if (starved_.exchange(starved) != starved) {
    const std::scoped_lock lock(mutex_);
    doubt_.clear();
  }

  ShardRecord remaining = record;
  std::erase_if(remaining.members, [&](const Member& member) { return contains(leaving, member.name); });
  Seats chosen = choose_sync_set(remaining, config_.name, recorded, standbys);
  const auto leaves = [&](const Seat& seat) { return contains(leaving, seat.name); };
  if (std::ranges::none_of(chosen, leaves) || any_leaver_present || !starved) return chosen;
  const Seats absent = absent_sync_set(remaining, config_.name, recorded);
  return absent.empty() ? chosen : absent;
}

Names SyncKeeper::leaving() {
  const std::scoped_lock lock(mutex_);
  return leaving_;
}

void SyncKeeper::count() {
  if (set_.alone()) return save_alone();
  const ShardRecord record = *links_.records.known();
  sender_.count(stream_seats(record, set_.counted()));
  lacks_mark_ = saves_unmarked_ = false;
  if (set_.recorded().empty() || !mark_) return;
  mark_.reset();  // A standby has all that it stood for.
  (void)storage_.log().set_witness(nullptr);
  SavedMark::remove(record, config_);
}

Result<SavedMark> SyncKeeper::begin_mark() {
  SavedMark mark = TRY(SavedMark::begin(*links_.records.known(), config_, timeline_));
  TRY(storage_.log().set_witness(std::bind_front(&SavedMark::store, mark)));
  const auto note_mark = [this](ShardRecord& record) -> Result<> {
    if (record.claimed != timeline_) return fail(ErrorCode::kConflict, "a newer timeline was claimed");
    record.marked = true;
    return {};
  };
  const Result<ShardRecord> noted = links_.records.update(note_mark, standing_.stopping());
  if (noted) return mark;
  (void)storage_.log().set_witness(nullptr);
  return fail(noted.error());
}

void SyncKeeper::save_alone() {
  if (!mark_) {
    Result<SavedMark> begun = begin_mark();
    lacks_mark_ = false;
    if (!begun) return go_without_mark(begun.error());
    mark_ = *std::move(begun);
  }
  sender_.count_only_self(std::bind_front(&SavedMark::raise, *mark_));
  saves_unmarked_ = false;
}

void SyncKeeper::go_without_mark(const Error& why) {
  saves_unmarked_ = true;  // Before the record is read, since filled() reads them the other way round.
  if (!links_.records.known()->saves_alone()) return sender_.count_only_self([](Lsn) {});
  sender_.count({});
  lacks_mark_ = true;
  saves_unmarked_ = false;
  hold_off(why);
}

bool SyncKeeper::settle(const ShardRecord& record, const std::stop_token& stop) {
  const Seats recorded = record.sync_seats();
  if (recorded != set_.recorded()) {
    if (const Result<> checked = record_keeper_.check(leaving(), stop); !checked) {
      if (!stop.stop_requested()) hold_off(checked.error());
      return false;
    }
    record_keeper_.set_proven(record);
    if (recorded.empty()) store_members_mark(links_, record);  // Before it saves a write alone.
    report_info("sync_set.changed", "[{}] -> [{}]", fmt::join(names_of(set_.recorded()), " "),
                fmt::join(names_of(recorded), " "));
  }
  set_.settle(recorded);
  swap_may_land_ = false;
  count();
  const std::scoped_lock lock(mutex_);
  recorded_ = names_of(recorded);
  changed_.notify_all();
  return true;
}

bool SyncKeeper::filled() {
  const std::scoped_lock lock(mutex_);
  return !recorded_.empty() || (links_.records.known()->saves_alone() && !saves_unmarked_);
}

std::string SyncKeeper::doubt() {
  const std::scoped_lock lock(mutex_);
  return starved_ || lacks_mark_ ? doubt_ : "";
}

bool SyncKeeper::could_save(const StandbyProgress& standby) {
  const std::scoped_lock lock(mutex_);
  return recorded_.empty() || contains(recorded_, standby.name);
}

Result<> SyncKeeper::without(const std::string& name, const std::function<Result<>()>& then,
                             const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  leaving_.push_back(name);
  bell_.ring();
  const bool left =
      changed_.wait_for(lock, stop, kLeavingPatience, [&] { return !contains(recorded_, name); });
  lock.unlock();
  const Result<> outcome = left ? then()
                                : fail(ErrorCode::kUnavailable,
                                       "no other standby can take the place of {} in the sync set; start "
                                       "one, or first remove those that are lost",
                                       name);
  lock.lock();
  leaving_.erase(std::ranges::find(leaving_, name));
  return outcome;
}

}  // namespace tideline
