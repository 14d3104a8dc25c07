#include "node/archiving/archive_rota.h"

#include <algorithm>
#include <ranges>

namespace tideline {
namespace {

// How long a better holder must have been there.
constexpr Duration kSettlingForPrimary = 1s;
constexpr Duration kSettling = 5s;
constexpr Duration kUploadTime = 2s;

auto cost_of(const ArchiveRota::Candidate& standby) { return std::pair(standby.last_resort, standby.burden); }

}  // namespace

std::string ArchiveRota::choose(std::span<const Candidate> standbys, Instant at) {
  if (!behind_ && at >= forgiven_at_ && !failed_.empty()) {
    failed_.pop_front();
    forgiven_at_ = at + grudges_.next();
  }
  if (!holder_.empty() && holder_ != primary_ && std::ranges::count(standbys, holder_, &Candidate::name) == 0)
    fail(holder_, at);
  const Candidate* best = nullptr;
  const Candidate* holder = nullptr;
  last_resorts_.clear();
  // From the end, since backups take the first.
  for (const Candidate& standby : std::views::reverse(standbys)) {
    if (std::ranges::count(failed_, standby.name) > 0) continue;
    if (standby.last_resort) last_resorts_.insert(standby.name);
    if (standby.last_resort && !outage_) continue;
    if (standby.name == holder_) holder = &standby;
    if (best == nullptr || cost_of(standby) < cost_of(*best)) best = &standby;
  }
  if (best == nullptr) {
    better_since_.reset();
    return primary_;
  }
  if (holder == nullptr && holder_ != primary_) return best->name;
  if (holder != nullptr && (behind_ || cost_of(*holder) == cost_of(*best))) {
    better_since_.reset();
    return holder_;
  }
  if (!better_since_) better_since_ = at;
  return at - *better_since_ >= (holder == nullptr ? kSettlingForPrimary : kSettling) ? best->name : holder_;
}

void ArchiveRota::appoint(std::string name, Instant at) {
  holder_ = std::move(name);
  least_delay_.reset();
  better_since_.reset();
  well_at_ = at;
}

void ArchiveRota::observe(const Reading& reading, Instant at) {
  behind_ = reading.failing || reading.delay > interval_ + kUploadTime;
  if (!reading.failing) well_at_ = at;
  if (reading.progressed && !last_resorts_.contains(holder_) && std::exchange(outage_, false))
    failed_.clear();
  if (reading.progressed && !behind_) {
    patiences_.reset();
    patience_ = patiences_.next();
  }
  // The primary has nobody to make way for, so any progress will do.
  const bool resets = !least_delay_ || (reading.progressed && holder_ == primary_);
  least_delay_ = resets ? reading.delay : std::min(*least_delay_, reading.delay);
  if (reading.delay <= *least_delay_ + interval_ + patience_ && at - well_at_ <= patience_ / 2) return;

  patience_ = patiences_.next();
  if (holder_ != primary_) return fail(holder_, at);
  outage_ = true;
  failed_.clear();
  least_delay_.reset();
  well_at_ = at;
}

void ArchiveRota::fail(const std::string& name, Instant at) {
  if (at > forgiven_at_ + 1h) grudges_.reset();
  if (failed_.empty()) forgiven_at_ = at + grudges_.next();
  failed_.push_back(name);
  if (name == holder_) holder_.clear();
}

}  // namespace tideline
