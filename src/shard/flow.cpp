#include "shard/flow.h"

#include <algorithm>
#include <vector>

namespace tideline {
namespace {

// In lag limits. Half of it outlasts the time that a node needs to find that it limps.
constexpr int kLongAllowance = 4;
// In allowances.
constexpr int kStuck = 2;
constexpr int kHopeless = 4;
// What share of its speed is held back for each allowance that a consumer is too far behind. Gently, one that
// has stalled and now gains on the log costs the clients nothing.
constexpr double kBrisk = 0.5;
constexpr double kGentle = 0.05;

}  // namespace

std::string FlowLimit::describe() const {
  if (kind == Consumer::Kind::kArchive) return "the archive";
  if (kind == Consumer::Kind::kRejoin) return "the rejoin of " + node;
  return (kind == Consumer::Kind::kReplay ? "replay on " : "checkpoints on ") + node;
}

void Flow::Track::note(Instant at, Lsn position, Duration memory) {
  if (!moves_.empty() && position < moves_.back().second) moves_.clear();
  if (moves_.empty() || position > moves_.back().second) moves_.emplace_back(at, position);
  while (moves_.size() > 1 && moves_[1].first < moved_at() - memory) moves_.pop_front();
}

Lsn Flow::Track::position_at(Instant at) const {
  const auto later = std::ranges::upper_bound(moves_, at, {}, &std::pair<Instant, Lsn>::first);
  return later == moves_.begin() ? Lsn() : std::prev(later)->second;
}

double Flow::Track::speed(Instant at, Duration window) const {
  // From a move, so that long steps do not bias it, but not from one before a rest.
  auto first = std::ranges::lower_bound(moves_, std::min(at - window, moved_at()), {},
                                        &std::pair<Instant, Lsn>::first);
  if (first != moves_.begin() &&
      (std::next(first) == moves_.end() || std::prev(first)->first > at - 2 * window))
    --first;
  const auto steps = std::prev(moves_.end()) - first;
  const Duration span = moved_at() - first->first;
  if (span <= Duration()) return 0;
  const Duration overdue = std::max(at - moved_at() - span / steps, Duration());
  return static_cast<double>(moves_.back().second.bytes_since(first->second)) / to_seconds(span + overdue);
}

Flow::Flow(Duration lag_limit) : lag_limit_(lag_limit) {}

Duration Flow::allowance(Consumer::Kind kind) const {
  return kind == Consumer::Kind::kArchive ? lag_limit_ : lag_limit_ * kLongAllowance;
}

double Flow::excess(const Consumer& consumer) const {
  return static_cast<double>(log_.position_at(at_).bytes_since(consumer.position + consumer.usual_bytes));
}

std::optional<double> Flow::follow(const Consumer& consumer, const Track& track, Duration allowance,
                                   double haste, std::optional<Spell>& spell) const {
  // One that is this far behind has been busy for that long, so its speed is all that it can do.
  const Duration window = allowance / 2;
  const Duration tolerated = spell ? window / 4 : window;  // Some move in long steps.
  if (consumer.position + consumer.usual_bytes >= log_.position_at(at_ - tolerated)) {
    spell.reset();
    return std::nullopt;
  }
  const double speed = track.speed(at_, window);
  // The log may have stalled with it, and it may have stalled only for a moment.
  const double demand = std::max(log_.speed(at_, window), log_.speed(at_, lag_limit_ * kLongAllowance / 2));
  if (!spell) spell = {.speed = std::max(speed, demand / 4), .demand = demand};
  spell->speed += (speed - spell->speed) * std::min(1.0, to_seconds(step_) / to_seconds(allowance));
  if (spell->speed < 1 || at_ - track.moved_at() > allowance * kStuck) return std::nullopt;
  const double share_used = excess(consumer) / spell->speed / to_seconds(allowance);
  return spell->speed * std::max(0.5, 1 + (1 - share_used) * (share_used > 1 ? haste : kBrisk));
}

std::optional<double> Flow::judge_one(const Consumer& consumer, Account& account) const {
  const Duration allowed = allowance(consumer.kind);
  if (consumer.kind == Consumer::Kind::kCheckpoints)
    return follow(consumer, account.track, allowed, kBrisk, account.spell);
  const std::optional<double> rate = follow(consumer, account.track, allowed, kGentle, account.spell);

  const double pace = std::max(log_.speed(at_, allowed / 2), account.track.speed(at_, allowed / 2));
  const bool hopeless = excess(consumer) > pace * to_seconds(allowed * kHopeless);
  // The deadline of a rejoin lets go of a standby once it is current. If it were still excused then, nothing
  // would hold writes back, and it would fall behind again.
  const bool stays_excused = account.excused && !consumer.current;
  account.excused =
      !consumer.sound || !consumer.may_lead || hopeless || (account.spell && (stays_excused || !rate));
  if (account.excused || !rate) return std::nullopt;
  // One that would cost the clients more than half of their rate is too slow to wait for. If it had only
  // stalled, its smoothed speed takes a while to show that.
  if (account.spell->speed < account.spell->demand / 2)
    account.spell->too_slow_until = at_ + allowed * kStuck;
  return at_ < account.spell->too_slow_until ? std::nullopt : rate;
}

bool Flow::excuses_replay_on(const std::string& node) const {
  const auto account = accounts_.find({Consumer::Kind::kReplay, node});
  return account != accounts_.end() && account->second.excused;
}

std::optional<FlowLimit> Flow::judge(Instant at, Lsn saved, std::span<const Consumer> consumers) {
  step_ = at - std::exchange(at_, at);
  const Duration memory = lag_limit_ * kLongAllowance;
  log_.note(at, saved, memory);

  std::optional<FlowLimit> limit;
  const auto obey = [&](const Consumer& consumer, std::optional<double> rate) {
    if (rate && (!limit || *rate < limit->bytes_per_second)) limit = {*rate, consumer.kind, consumer.node};
  };
  std::vector<const Consumer*> standbys;
  for (const Consumer& consumer : consumers) {
    Account& account = accounts_[{consumer.kind, consumer.node}];
    account.track.note(at, consumer.position, memory);
    obey(consumer, judge_one(consumer, account));
    if (consumer.kind == Consumer::Kind::kReplay && !account.excused) standbys.push_back(&consumer);
  }
  std::ranges::stable_sort(standbys, std::greater(), &Consumer::position);
  const auto keep_close = [&](std::size_t rank, std::size_t of_at_least, Duration allowed,
                              std::optional<Spell>& spell) {
    if (standbys.size() < of_at_least) return spell.reset();
    const Consumer& standby = *standbys[rank];
    obey(standby, follow(standby, accounts_.at({standby.kind, standby.node}).track, allowed, kBrisk, spell));
  };
  // However slow they are: a failover waits for all that the successor has not replayed, and for a partner.
  // If the second best of three lags, that is no single node's fault, but more load than the shard carries.
  keep_close(0, 1, lag_limit_ / 2, successor_);
  keep_close(1, 3, lag_limit_, partner_);
  return limit;
}

}  // namespace tideline
