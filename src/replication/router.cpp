#include "replication/router.h"

#include <algorithm>
#include <bit>

#include "base/logging.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr double kLeastRateToFillALink = 40e6;
constexpr Duration kLongQueue = 8ms;  // More than a flush takes.
constexpr Duration kSpanOfRate = 500ms;
// New connections take a second or so to show what they carry.
constexpr Duration kTimeToBeFull = 2s;
constexpr Duration kTimeToDoubtTheMesh = 3s;
constexpr Duration kMemoryOfLimit = 30s;
constexpr Duration kTimeToBeFree = 10s;
// For a standby that fell behind, before commits depend on it again.
constexpr Duration kRelayProbation = 2s;

// About a millisecond of log, so that all relays are at work all the time.
std::uint64_t stripe_bytes_for(double rate) {
  return std::bit_ceil(
      std::clamp<std::uint64_t>(static_cast<std::uint64_t>(rate / 1000), 4 * kKiB, 256 * kKiB));
}

}  // namespace

void LinkGauge::note(const Reading& reading, Instant at) {
  written_.note(at, reading.written);
  rate_ = static_cast<double>(reading.written.bytes_since(written_.since(at - kSpanOfRate))) /
          to_seconds(kSpanOfRate);
  const auto on_its_way = static_cast<double>(reading.written.bytes_since(reading.flushed));
  const bool queued =
      rate_ >= kLeastRateToFillALink && on_its_way > rate_ * to_seconds(kLongQueue + 2 * reading.round_trip);
  if (!queued) unqueued_at_ = at;
  limit_ = queued ? std::max(limit_, rate_) : 0;
  if (!full_ || rate_ > other_limit_ * 2 / 3) busy_at_ = at;
  const bool idle = at - busy_at_ >= kTimeToBeFree;
  const bool overloaded = at - unqueued_at_ >= (full_ ? kTimeToDoubtTheMesh : kTimeToBeFull);
  // The mesh has the benefit of the doubt, since in a tree a standby may fall behind unnoticed.
  const bool other_is_worse = at < other_known_until_ && other_limit_ < limit_ * (full_ ? 1.1 : 0.9);
  if (!idle && (!overloaded || other_is_worse)) return;
  full_ = !full_;
  other_limit_ = std::exchange(limit_, 0);
  other_known_until_ = idle ? at : at + kMemoryOfLimit;
  unqueued_at_ = at;
}

bool Hunger::judge(Backlog backlog, Instant at, Duration patience) {
  if (backlog.to_flush < kOldBytes) {
    *this = {};
  } else if (!mark_ || at - mark_->first >= patience) {
    starved_ = starved_ || (mark_ && backlog.to_flush >= mark_->second.to_flush &&
                            backlog.to_replay >= mark_->second.to_replay);
    mark_ = {at, backlog};
  }
  return starved_;
}

std::map<std::string, Route> Router::plan(std::vector<Place> places,
                                          std::span<const StandbyProgress> progress, Lsn written) {
  const std::lock_guard lock(mutex_);
  const Instant at = now();
  LinkGauge::Reading reading{written, Lsn(), 0s};
  for (Place& place : places) {
    const auto standby = std::ranges::find(progress, place.name, &StandbyProgress::name);
    if (standby == progress.end()) continue;
    place.fit = standby->keeps_up;
    place.sound = standby->sound();
    place.flushed = standby->flushed;
    const std::uint64_t backlog = written.bytes_since(standby->flushed);
    place.has_old_log = place.fit && backlog < kOldBytes;
    // More sources are of no use to one that hangs or limps.
    const bool could_take_more = standby->present && !standby->limps;
    const Hunger::Backlog both{backlog, written.bytes_since(standby->replayed)};
    place.starved =
        hunger_[place.name].judge(could_take_more ? both : Hunger::Backlog(), at, options_.lag_limit);
    const bool close = place.has_old_log && !standby->limps;
    if (close) may_relay_from_.try_emplace(place.name, at);
    const auto from = may_relay_from_.find(place.name);
    if (!close && from != may_relay_from_.end() && stripe_bytes_ > 0) from->second = at + kRelayProbation;
    place.may_relay = close && at >= from->second && std::ranges::count(spared_, place.name) == 0;
    if (place.awaited && standby->flushed > reading.flushed)
      reading = {written, standby->flushed, place.round_trip};
  }
  links_.note(reading, at);
  routes_ = plan_routes(options_.zone, places);

  const bool full = links_.full() || !fault_point("routes.links_have_room");
  if (full != (stripe_bytes_ > 0))
    report_info("stream.routes", "{} at {:.0f} MB/s of log",
                full ? "the links are full" : "the links have room", links_.rate() / 1e6);
  stripe_bytes_ = full ? std::max(stripe_bytes_, stripe_bytes_for(links_.rate())) : 0;
  if (full) weave_mesh(routes_, places, stripe_bytes_);
  return routes_;
}

void Router::spare(std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  spared_ = std::move(names);
}

void Router::describe(StandbyProgress& standby) const {
  const std::lock_guard lock(mutex_);
  const auto own = routes_.find(standby.name);
  if (own == routes_.end()) return;
  if (own->second.shares.empty()) standby.feeder = own->second.feeder;
  standby.feeds = std::ranges::count_if(routes_, [&](const auto& named) {
    const Route& route = named.second;
    return route.shares.empty() ? route.feeder == standby.name
                                : std::ranges::count(route.shares, standby.name) > 0;
  });
}

}  // namespace tideline
