#include "repo/archive/presence.h"

#include <algorithm>

#include "base/logging.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/claim.h"
#include "repo/archive/fence.h"
#include "runtime/backoff.h"
#include "runtime/either_stop.h"

namespace tideline::repo {
namespace {

// A loss that was accepted without the repository uses timelines' numbers again. So only the history tells an
// earlier primary from one whose log was given up, and whose slots must show as lost.
SlotNames slots_left_for(const History& history, std::uint64_t last_loss, const std::vector<Pulse>& pulses) {
  std::vector<Pulse> ancestors;
  std::set<std::string> given_up;
  for (const Pulse& pulse : pulses) {
    if (!pulse.admitted || descends(pulse.history, history.newest())) continue;
    if (descends(history, pulse.timeline())) {
      ancestors.push_back(pulse);
    } else {
      given_up.insert(pulse.slots.present.begin(), pulse.slots.present.end());
      given_up.insert(pulse.slots.before_loss.begin(), pulse.slots.before_loss.end());
    }
  }
  SlotNames names = inherited_slots(ancestors, history.newest().number, last_loss);
  // A primary since the loss has taken those names over already.
  if (ancestors.empty() || ancestors.back().timeline().number < last_loss) names.before_loss.merge(given_up);
  return names;
}

}  // namespace

Presence::Presence(std::shared_ptr<Repository> repository, Primary primary)
    : repository_(std::move(repository)),
      primary_(std::move(primary)),
      pulse_{.history = primary_.history, .interval = primary_.interval, .place = primary_.place},
      clock_(primary_.history, primary_.log_end ? primary_.log_end : primary_.saved, primary_.wall_clock),
      second_look_(primary_.seen_before
                       ? std::make_unique<SecondLook>(
                             repository_, primary_.history, *primary_.seen_before,
                             [this] { return pulse_trouble_.lasting() ? Lsn() : primary_.archived(); },
                             primary_.oldest_log)
                       : nullptr),
      tally_task_(start_task("tally", [this](const std::stop_token& stop) { keep_tally(stop); })),
      task_(start_task("presence", [this](const std::stop_token& stop) { run(stop); })) {}

std::optional<Error> Presence::failure(Duration at_least) const {
  if (auto error = pulse_trouble_.lasting(at_least)) return error;
  if (auto error = count_trouble_.lasting(at_least)) return error;
  return second_look_ ? second_look_->trouble().lasting(at_least) : std::nullopt;
}

// It is the archiver that creates a new repository.
void Presence::run(const std::stop_token& stop) {
  Backoff retry(std::min<Duration>(50ms, primary_.interval), primary_.interval);
  bool reported = false;
  for (bool connected = false; !stop.stop_requested();) {
    const Instant began = now();
    const auto beaten = [&]() -> Result<bool> {
      // First, since a promoted shard may have paired the repository with another.
      const Result<bool> fenced = is_fenced(*repository_, pulse_.timeline(), stop);
      fenced_ = fenced.value_or(false);
      if (fenced_) return false;
      if (!connected) TRY(repository_->connect_to_write(stop));
      // The trial comes first, since a pile that an earlier release left could make every listing time out.
      if (!connected) TRY(repository_->try_removal(stop));
      TRY(fenced);
      return beat(stop);
    }();
    if (stop.stop_requested() || fenced_) return;
    pulse_trouble_.note(beaten ? Result<>() : fail(beaten.error()));
    const std::optional<Error> error = failure();
    if (!std::exchange(reported, error.has_value()) && error)
      report_warning("archive.unguarded", "archived log is kept until this works: {}", error->message);
    connected = beaten.value_or(false);
    if (connected) {
      retry.reset();
      rest_until(began + primary_.interval, stop);
    } else {
      sleep_for(retry.next(), stop);
    }
  }
}

// A new slot waits for the next pulse, and so does a promotion.
void Presence::rest_until(Instant due, const std::stop_token& stop) const {
  constexpr Duration kLookGap = 2s;
  const EitherStop woken(stop, hurry_.get_token());
  while (due > now() + kLookGap && sleep_for(kLookGap, woken.token())) {
    if (is_fenced(*repository_, pulse_.timeline(), stop).value_or(false)) return;
    const std::optional<Lsn> need = primary_.slots_need ? primary_.slots_need() : std::nullopt;
    if (!need) continue;
    const bool has_slots = *need != Lsn::max() || !pulse_.slots.before_loss.empty();
    if (*need < pulse_.slots_need || (has_slots && !knows_slots_)) return;
  }
  sleep_for(due - now(), woken.token());
}

Result<bool> Presence::beat(const std::stop_token& stop) {
  const History& history = primary_.history;
  pulse_.time = primary_.wall_clock();
  pulse_.saved = primary_.saved();
  // Until its first record is saved, a timeline may yet be abandoned.
  if (pulse_.saved <= history.entries().back().start) return false;
  pulse_.heeds_fence = primary_.heeds_fence && primary_.heeds_fence();
  pulse_.members_need = primary_.members_need();
  pulse_.archived = primary_.archived ? primary_.archived() : Lsn();
  pulse_.rival = TRY(look_at_others(stop));
  hurry_ = {};
  if (auto names = primary_.name_slots ? primary_.name_slots(pulse_.slots, hurry_) : SlotNames()) {
    pulse_.slots = *std::move(names);
    knows_slots_ = true;
  }
  if (primary_.slots_need) pulse_.slots_need = primary_.slots_need().value_or(pulse_.slots_need);
  if (!pulse_.admitted && primary_.takes_over) TRY(take_over(*repository_, history, stop));
  if (!pulse_.admitted || pulse_.in_conflict()) pulse_.admitted = TRY(admits(*repository_, history, stop));
  // The original may be down, and so unable to speak for itself. Nor may a forced failover claim then.
  const Timeline original = pulse_.rival == Timeline() ? TRY(possible_original(stop)) : Timeline();
  pulse_.moved = original != Timeline();
  if (pulse_.moved) pulse_.rival = original;
  // What it has seen is no successor if its own shard still follows it afterwards.
  if (!primary_.confirm_role(stop)) return false;

  if (!pulse_.admitted && pulse_.rival == Timeline()) {
    ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(*repository_, {}, stop));
    if (TRY(may_claim(archive, stop))) {
      // A forced failover is also how a copy of one machine is brought up, so the old primary must be gone.
      if (!TRY(has_fallen_silent(archive))) return true;
      TRY(claim(*repository_, history, stop));
      pulse_.admitted = true;
    }
  }

  if (pulse_.admitted) TRY(clock_.store_steps(*repository_, stop));
  if (pulse_.admitted && primary_.protect_original) TRY(primary_.protect_original(stop));
  ++pulse_.count;
  TRY(store_pulse(*repository_, pulse_, stop));
  if (primary_.slots_are_spared && knows_slots_) primary_.slots_are_spared(pulse_.slots_need);
  // A copy that is refused must not take the word of an original that is only late.
  if (pulse_.admitted) {
    for (const Timeline timeline : silent_) TRY(remove_pulses(*repository_, timeline, stop));
  }
  if (std::exchange(in_conflict_, pulse_.in_conflict()) != pulse_.in_conflict() && in_conflict_) {
    report_error("archive.conflict", "another history of this shard uses {}; see `tideline status`",
                 repository_->url());
  }
  const std::lock_guard lock(mutex_);
  tally_due_ = pulse_.admitted;
  pulsed_.notify_one();
  return true;
}

// A forced failover fetches what the archive has. So it lacks archived log only if the operator called the
// repository lost, or if the old primary went on. If every machine has booted as well, this may be a copy of
// the shard's disks beside a silent original, and only `backup claim` may give that log up.
Result<bool> Presence::may_claim(ArchiveIndex& archive, const std::stop_token& stop) const {
  const std::uint64_t archived = archive.history().newest().number;
  if (archived >= primary_.lossy_timeline) return false;
  if (archived < primary_.last_rollback) return true;
  if (primary_.history.fork_from(archive.history()) >= TRY(archive.end())) return true;
  return !primary_.all_have_booted || !primary_.all_have_booted(stop);
}

// One look may miss a pulse, as when that is damaged. And a shard may archive while its pulses fail.
Result<bool> Presence::has_fallen_silent(ArchiveIndex& archive) {
  const Lsn end = TRY(archive.end());
  if (std::exchange(others_end_, end).value_or(end) != end) last_heard_ = watched_for_;
  return !others_run_ && watched_for_ >= last_heard_ + pulse_.silence();
}

// Beside the pulses, which must not come late: finding the count takes many requests.
void Presence::keep_tally(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); pulsed_.wait(lock, stop, [&] { return tally_due_; }); lock.lock()) {
    tally_due_ = false;
    lock.unlock();
    count_trouble_.note(repository_->advance_tally(stop));
  }
}

Result<Timeline> Presence::possible_original(const std::stop_token& stop) {
  if (!primary_.all_have_moved || !primary_.all_have_moved(stop)) return Timeline();
  const ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(*repository_, 0, stop));
  const auto other = std::ranges::find_if(archive.streams(), [&](const ArchiveIndex::Stream& stream) {
    return stream.name.timeline != pulse_.timeline();
  });
  if (other != archive.streams().end() && archive.claim().history != primary_.history)
    return other->name.timeline;
  primary_.settle();
  return Timeline();
}

bool Presence::may_be_predecessor(const Pulse& pulse) const {
  const History& history = primary_.history;
  if (pulse.timeline().number < primary_.lossy_timeline && !pulse.in_conflict()) return true;
  const bool outlived_us = pulse.rival > pulse.timeline() && descends(history, pulse.rival);
  return descends(history, pulse.timeline()) && history.fork_from(pulse.history) >= pulse.saved &&
         !outlived_us;
}

// Its last pulse may have arrived after the claim.
Result<bool> Presence::was_dismissed(Timeline timeline, const std::stop_token& stop) const {
  const Claim last = TRY(ArchiveIndex::open_timeline(*repository_, 0, stop)).claim();
  return std::ranges::find(last.dismissed, timeline) != last.dismissed.end();
}

Result<Timeline> Presence::look_at_others(const std::stop_token& stop) {
  Timeline rival;
  silent_.clear();
  std::map<Timeline, Watched> watching;
  const std::vector<Pulse> pulses = TRY(read_pulses(*repository_, stop));
  if (!knows_slots_ && pulse_.count == 0)
    pulse_.slots = slots_left_for(primary_.history, primary_.last_loss, pulses);
  // What held this look up, such as an outage of the repository, may have held up the others' pulses too.
  const Instant looked_at = now();
  watched_for_ += std::min(looked_at - std::exchange(last_look_, looked_at), primary_.interval);
  for (const Pulse& pulse : pulses) {
    const Timeline timeline = pulse.timeline();
    if (timeline == pulse_.timeline()) continue;
    pulse_.slots_need = std::min(pulse_.slots_need, pulse.slots_need);
    if (term_of(timeline) < term_of(pulse_.timeline())) continue;
    if (!watched_.contains(timeline) && descends(primary_.history, timeline)) clock_.follow(pulse.time);
    Watched seen = watched_.try_emplace(timeline, pulse.count, pulse.count, watched_for_).first->second;
    if (std::exchange(seen.count, pulse.count) != pulse.count) seen.changed_at = watched_for_;
    last_heard_ = std::max(last_heard_, seen.changed_at);
    // A deposed primary may have had one pulse under way, but cannot have begun another.
    const bool is_rival = !may_be_predecessor(pulse) || seen.count > seen.first_count + 1;
    if (watched_for_ > seen.changed_at + pulse.silence() &&
        (!is_rival || TRY(was_dismissed(timeline, stop)))) {
      // Until this primary's own is stored, that pulse says what the replicas need.
      silent_.push_back(timeline);
      continue;
    }
    if (is_rival) rival = timeline;
    watching.emplace(timeline, seen);
  }
  others_run_ = !watching.empty();
  for (const Timeline timeline : silent_) watching.emplace(timeline, watched_.at(timeline));
  watched_ = std::move(watching);
  return rival;
}

}  // namespace tideline::repo
