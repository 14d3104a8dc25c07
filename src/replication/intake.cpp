#include "replication/intake.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Parts of the patience with a feeder, after which what it owes is fetched elsewhere too.
constexpr int kHasteIfAwaited = 25;
constexpr int kHasteOtherwise = 4;
// Until then one conduit serves, so that no election waits behind the others' handshakes.
constexpr std::uint64_t kBusyBytesASecond = kMiB;
constexpr int kLagsToBeLate = 3;
constexpr int kForgiveness = 10;  // A relay may hold commits up for one part in so many of the time.
constexpr Duration kMemoryOfLag = 1s;
constexpr Duration kLongestCommit = 500ms;  // Beyond that, commits are taken to lack a standby.
constexpr Duration kGoodConduct = 1min;     // After which a source's earlier failures are forgotten.

}  // namespace

Intake::Intake(Assembler& assembler, Origin origin, const ReceiverOptions& options,
               const std::stop_token& stop, std::function<void(const Error&)> on_failure,
               std::function<Lsn()> horizon)
    : assembler_(assembler),
      origin_(std::move(origin)),
      options_(options),
      on_failure_(std::move(on_failure)),
      horizon_(std::move(horizon)),
      stripes_by_need_(fault_point("stream.stripes_by_need").has_value()),
      primary_(source_named({})),
      written_(origin_.written),
      forward_stop_(stop, [this] { closing_.request_stop(); }) {}

Intake::~Intake() {
  closing_.request_stop();
  mutex_.lock();  // No conduit is added or removed after this.
  mutex_.unlock();
  for (Conduit& conduit : conduits_) conduit.task.join();
}

void Intake::follow(Route route, Lsn verified_until) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(route_, std::move(route))) verified_until_ = verified_until;
  written_ = std::max(written_, verified_until_);
  for (const std::string& name : route_->helpers) source_named(name);
  steer();
}

void Intake::note(const stream::Tip& tip) {
  const std::lock_guard lock(mutex_);
  const Instant at = now();
  // A pause of this process is nobody else's fault.
  const Duration elapsed =
      std::min<Duration>(at - std::exchange(judged_at_, at), options_.feeder_patience / 2);
  clock_ += elapsed;
  for (auto& [name, source] : sources_)
    source.hindrance -= std::min(source.hindrance, elapsed / kForgiveness);
  const Duration lag = median_lag();
  usual_lag_ += std::chrono::duration_cast<Duration>(
      (lag - usual_lag_) * std::min(to_seconds(elapsed) / to_seconds(kMemoryOfLag), 1.0));
  for (Conduit& conduit : conduits_) {
    if (conduit.active()) judge(conduit, elapsed, lag);
  }
  if (tip.written > written_ || announced_.empty()) announced_.emplace_back(tip.written, clock_);
  const Lsn needed_from = subscribed_from_ == Lsn::max() ? tip.written : assembler_.next();
  while (!announced_.empty() && announced_.front().first <= needed_from) announced_.pop_front();
  striping_.review(elapsed, announced_.empty() ? Duration() : clock_ - announced_.front().second);
  written_ = std::max(written_, tip.written);
  if (tip.saved > saved_ || tip.saved >= tip.written) saving_at_ = clock_;
  saved_ = tip.saved;
  writing_.note(at, written_);
  busy_ = busy_ || written_.bytes_since(writing_.since({})) >= kBusyBytesASecond;
  steer();
}

Intake::Source& Intake::source_named(const std::string& name) {
  const auto [found, added] = sources_.try_emplace(name);
  if (added) found->second.name = name;
  return found->second;
}

// For how long the log that it is to bring next has been known to be written.
Duration Intake::lag_of(const Conduit& conduit) const {
  const auto first =
      std::ranges::upper_bound(announced_, conduit.owed.from, {}, &std::pair<Lsn, Duration>::first);
  return first != announced_.end() ? clock_ - first->second : Duration();
}

Duration Intake::median_lag() const {
  std::vector<Duration> lags;
  for (const Conduit& conduit : conduits_) {
    if (conduit.subscription && conduit.active()) lags.push_back(lag_of(conduit));
  }
  std::ranges::sort(lags);
  return lags.empty() ? Duration() : lags[(lags.size() - 1) / 2];
}

// To be slow is no fault. When links are full all subscriptions lag, and to fetch log twice would make that
// worse. So one is late only if it lags far more than is usual, and is silent or far behind the others.
void Intake::judge(Conduit& conduit, Duration elapsed, Duration median_lag) {
  Source& source = conduit.source;
  if (conduit.owed.empty() || conduit.owed.from >= written_ || conduit.delivering) {
    conduit.silence = conduit.lateness = {};
    return;
  }
  // On a slow link one piece can outlast any patience, and to give it up only makes the link carry it again.
  if (conduit.receiving != nullptr && conduit.receiving->stirred()) conduit.note_news();
  conduit.silence += elapsed;
  const bool holds_commits_up = route_->awaited && conduit.subscription && assembler_.next() >= saved_;
  const bool hasty = holds_commits_up || !conduit.subscription;
  const Duration leeway =
      options_.feeder_patience / (hasty ? kHasteIfAwaited : kHasteOtherwise) + 2 * source.round_trip;
  const bool silent = conduit.silence > leeway + 2 * source.usual_silence;
  const bool lags =
      lag_of(conduit) > leeway + kLagsToBeLate * std::max(usual_lag_, silent ? Duration() : median_lag);
  const bool late = conduit.subscription
                        ? lags || (silent && conduit.silence > options_.feeder_patience)
                        : silent && (conduit.asked_at < newest_answered_ || &source != &primary_);
  conduit.lateness = late ? conduit.lateness + elapsed : Duration();
  if (late && holds_commits_up && &source != &primary_) source.hindrance += elapsed;
  // Better than fetching its share twice again and again. With one at a time, the primary sends two copies at
  // most.
  const auto rests = [](const auto& other) { return other.second.resting(); };
  if (source.hindrance > options_.feeder_patience && std::ranges::none_of(sources_, rests))
    return put_to_rest(source, {ErrorCode::kTimeout, "commits keep waiting for it"});
  if (conduit.lateness < options_.feeder_patience) return;

  // The primary is never blamed: it is the last resort, and the control connection knows whether it lives.
  if (&source != &primary_ && judged_at_ - source.last_heard >= options_.feeder_patience) {
    put_to_rest(source,
                {ErrorCode::kTimeout, fmt::format("it has not sent the log at {}", conduit.owed.from)});
  } else if (conduit.connected && (conduit.subscription || &source != &primary_)) {
    conduit.dismissal.request_stop();  // The next one skips what has come meanwhile.
  }
}

void Intake::put_to_rest(Source& source, const Error& why) {
  if (source.resting()) return;
  if (now() > source.rests_until + kGoodConduct) source.rests.reset();
  const Duration rest = source.rests.next();
  source.rests_until = now() + rest;
  source.hindrance = {};
  report_info("stream.passed_over", "taking no log from {} for {:.0f} s: {}", source.name, to_seconds(rest),
              why.message);
  for (Conduit& conduit : conduits_) {
    if (&conduit.source == &source) conduit.dismissal.request_stop();
  }
}

void Intake::steer() {
  if (!route_ || closing_.stop_requested()) return;
  conduits_.remove_if([](const Conduit& conduit) { return conduit.ended; });
  const Lsn next = assembler_.next();
  const std::uint64_t backlog = written_.bytes_since(keeps_horizon_ ? assembler_.appended() : next);
  if (next < verified_until_ || backlog >= Assembler::kWindowBytes) {
    subscribed_from_ = Lsn::max();
  } else if (subscribed_from_ == Lsn::max() && backlog < kOldBytes) {
    subscribed_from_ = backlog < kSmallestClaimBytes ? next : written_;
  }
  keeps_horizon_ = may_keep_horizon();
  steer_subscriptions();
  steer_fetchers(primary_);
  for (const std::string& name : route_->helpers) steer_fetchers(source_named(name));
}

std::vector<Intake::Subscription> Intake::wanted_subscriptions() {
  std::vector<Subscription> wanted;
  if (subscribed_from_ == Lsn::max()) return wanted;
  const bool meshed = !route_->shares.empty();
  const bool striped = busy_ && (striping_.wanted() || !stripes_by_need_);
  const auto count = static_cast<std::uint32_t>(meshed    ? route_->shares.size()
                                                : striped ? options_.conduits
                                                          : 1);
  for (std::uint32_t index = 0; index < count; ++index) {
    Source* source = &source_named(meshed ? route_->shares[index] : route_->feeder);
    if (source->resting()) source = &primary_;
    // What the primary sends may be on its way to a member that commits wait for.
    wanted.push_back({source,
                      {meshed ? route_->stripe_bytes : stream::kChunkBytes, index, count},
                      route_->awaited || source == &primary_});
  }
  return wanted;
}

// The old ones go on until the new ones are there.
void Intake::steer_subscriptions() {
  const std::vector<Subscription> wanted = wanted_subscriptions();
  bool complete = true;
  for (const Subscription& subscription : wanted) {
    const auto found = std::ranges::find_if(conduits_, [&](const Conduit& conduit) {
      return conduit.active() && conduit.subscription == subscription;
    });
    complete = complete && found != conduits_.end() && found->connected;
    if (found == conduits_.end() && !subscription.source->resting()) open(*subscription.source, subscription);
  }
  for (Conduit& conduit : conduits_) {
    if (conduit.subscription && (complete || !conduit.connected) &&
        std::ranges::count(wanted, *conduit.subscription) == 0)
      conduit.dismissal.request_stop();
  }
}

void Intake::steer_fetchers(Source& source) {
  if (source.resting()) return;
  std::size_t count = 0;
  std::size_t idle = 0;
  for (const Conduit& conduit : conduits_) {
    if (&conduit.source != &source || conduit.subscription || !conduit.active()) continue;
    ++count;
    idle += conduit.owed.empty() ? 1 : 0;
  }
  const bool has_work = !next_claim(source).empty();
  if (has_work && idle > 0) work_for_fetchers_.notify_all();
  const std::size_t most = most_fetchers();
  const bool far_behind = subscribed_from_ == Lsn::max();
  const std::size_t needed = has_work && far_behind  ? most
                             : has_work && idle == 0 ? count + 1
                             : keeps_spares(source)  ? 2
                                                     : 0;
  for (; count < std::min(needed, most); ++count) open(source, {});
}

void Intake::open(Source& source, std::optional<Subscription> subscription) {
  Conduit& conduit = conduits_.emplace_back(source, subscription);
  if (subscription) conduit.owed = {first_missing(subscription->share), Lsn::max()};
  conduit.task = start_task("stream-conduit", [this, &conduit](const std::stop_token&) { run(conduit); });
}

bool Intake::is_connected(const Source& source) const {
  return std::ranges::any_of(conduits_, [&](const Conduit& conduit) {
    return &conduit.source == &source && conduit.active() && conduit.connected;
  });
}

// A commit cannot wait for a handshake when its log is late.
bool Intake::keeps_spares(const Source& source) const {
  return &source == &primary_ && route_->awaited && busy_;
}

Lsn Intake::first_missing(const stream::Share& share) const {
  for (Lsn position = subscribed_from_;;) {
    const Lsn missing = assembler_.gap_from(position).from;
    position = share.first_from(missing);
    if (position == missing) return position;
  }
}

std::size_t Intake::most_fetchers() const {
  return route_->helpers.empty() ? options_.conduits : (options_.conduits + 1) / 2;
}

// Saved log is on some standby. So the primary is asked only for what commits wait for, unless a mesh leaves
// it room to help catch up, or the standbys do not suffice.
LogRange Intake::offer_of(const Source& source) const {
  if (&source != &primary_) {
    const bool fails = std::ranges::any_of(conduits_, [&](const Conduit& conduit) {
      return &conduit.source == &source && conduit.subscription && conduit.active() && !conduit.reliable();
    });
    if (fails || std::ranges::count(route_->helpers, source.name) == 0) return {};
    // Commits may be waiting for this standby to catch up and join the sync set.
    return {{}, std::max(saved_, std::min(written_, subscribed_from_))};
  }
  const bool helps = (route_->starved() || !route_->shares.empty()) && assembler_.next() < subscribed_from_;
  const auto can_help = [&](const std::string& name) {
    return !name.empty() && !sources_.at(name).resting();
  };
  if (helps || std::ranges::none_of(route_->helpers, can_help)) return {{}, written_};
  return route_->awaited ? LogRange{saved_, written_} : LogRange{};
}

// The horizon only saves this node work. So it gives way as soon as the shard may need the log here: when
// fewer than a sync set of other standbys keep up, when those save nothing, as barred ones do not, or when
// this one has stopped gaining.
bool Intake::may_keep_horizon() const {
  const auto keeps_up = [&](const std::string& name) { return !sources_.at(name).resting(); };
  return horizon_ && subscribed_from_ == Lsn::max() && !route_->awaited && !route_->starved() &&
         clock_ - saving_at_ < kLongestCommit &&
         std::cmp_greater_equal(std::ranges::count_if(route_->helpers, keeps_up), kDirectCopies);
}

LogRange Intake::next_claim(const Source& source) const {
  const auto claims =
      static_cast<std::uint64_t>(std::ranges::count_if(conduits_, [&](const Conduit& conduit) {
        return &conduit.source == &source && !conduit.subscription && conduit.active() &&
               !conduit.owed.empty();
      }));
  if (const Lsn next = assembler_.next(); next < verified_until_)
    return &source == &primary_ && claims == 0 ? LogRange{next, verified_until_} : LogRange{};
  const auto allowance = static_cast<std::uint64_t>(source.allowance);
  if (claims * kSmallestClaimBytes >= allowance + (route_->awaited ? kSmallestClaimBytes : 0)) return {};
  const LogRange offer = offer_of(source);
  const LogRange gap = first_unpromised({offer.from, std::min(offer.until, assembler_.window_end())});
  return {gap.from,
          std::min(gap.until, gap.from + std::max(allowance / most_fetchers(), kSmallestClaimBytes))};
}

LogRange Intake::first_unpromised(LogRange within) const {
  for (LogRange gap = assembler_.gap_from(within.from); gap.from < within.until;) {
    Lsn promised_until = gap.from;
    for (const Conduit& conduit : conduits_) {
      if (!conduit.reliable() || conduit.owed.until <= gap.from) continue;
      LogRange promised = conduit.owed;
      if (conduit.subscription) {
        const stream::Share& share = conduit.subscription->share;
        promised.from = share.first_from(std::max(promised.from, gap.from));
        promised.until = share.stripe_end(promised.from);
      }
      if (promised.empty()) continue;
      if (promised.from <= gap.from) promised_until = std::max(promised_until, promised.until);
      gap.until = std::min(gap.until, promised.from);
    }
    if (promised_until == gap.from) return {gap.from, std::min(gap.until, within.until)};
    gap = assembler_.gap_from(promised_until);
  }
  return {};
}

}  // namespace tideline
