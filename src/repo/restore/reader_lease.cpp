#include "repo/restore/reader_lease.h"

#include <algorithm>
#include <set>

#include "repo/restore/pin.h"
#include "repo/store/names.h"
#include "repo/store/patience.h"

namespace tideline::repo {
namespace {

constexpr const char* kReadersFolder = "readers";
constexpr auto kLease = 15min;
constexpr Duration kReleasePatience = 1min;
constexpr Duration kReleasePatienceAfterStop = 5s;

struct Lease {
  std::string key;
  Lsn from;
  WallTime until;

  // Too far ahead is as suspect as past: one of the two clocks is wrong.
  [[nodiscard]] bool lapsed() const { return until < wall_now() || until > wall_now() + 2 * kLease; }
};

Result<Duration> renewal_in(Repository& repository, const std::stop_token& stop) {
  return TRY(repository.keeps_removed(stop)) ? Duration(1min) : 2s;
}

std::string end_key(std::uint64_t nonce) {
  return fmt::format("{}/{}", kReadersFolder, numbered_name<1>({nonce}));
}

// Without those that have ended. With `tidy`, it removes these.
Result<std::vector<Lease>> list_leases(Repository& repository, bool tidy, const std::stop_token& stop) {
  const Listing listing = TRY(repository.list(kReadersFolder, stop));
  std::set<std::string> ends;
  for (const auto& object : listing.objects) {
    if (const auto nonce = numbers_in<1>(object.name)) ends.insert(end_key(nonce->front()));
  }
  std::vector<Lease> leases;
  std::vector<std::string> ended;
  for (const auto& object : listing.objects) {
    const auto numbers = numbers_in<3>(object.name);
    if (!numbers) continue;
    const auto [from, nonce, until] = *numbers;
    std::string key = fmt::format("{}/{}", kReadersFolder, object.name);
    if (ends.contains(end_key(nonce))) {
      ended.push_back(std::move(key));
    } else {
      leases.push_back({std::move(key), Lsn(from), time_of(until)});
    }
  }
  if (tidy && !ended.empty()) TRY(repository.remove_all(ended, stop));
  if (tidy && !ends.empty()) TRY(repository.remove_all(std::vector(ends.begin(), ends.end()), stop));
  return leases;
}

}  // namespace

Result<std::unique_ptr<ReaderLease>> ReaderLease::take(std::shared_ptr<Repository> repository, Lsn from,
                                                       const std::stop_token& stop) {
  const Duration renewal = TRY(renewal_in(*repository, stop));
  Result<> taken = repository->prepare(stop);
  auto lease = std::make_unique<ReaderLease>(std::move(repository), from, stop);
  if (taken) taken = lease->renew(stop);
  if (!taken) {
    const ErrorCode code = taken.error().code;
    if (code == ErrorCode::kStopped || code == ErrorCode::kUnavailable) return fail(taken.error());
    return nullptr;
  }
  lease->renewer_ = start_task("reader-lease", [&lease = *lease, renewal](const std::stop_token& ended) {
    while (sleep_for(renewal, ended)) (void)lease.renew(lease.impatience_.get_token());
  });
  return lease;
}

ReaderLease::~ReaderLease() {
  const Task timer = stop_after(kReleasePatience, impatience_);
  Task short_timer;
  const OnStop hurry(stop_, [&] { short_timer = stop_after(kReleasePatienceAfterStop, impatience_); });
  // A renewal that was abandoned could land after its removal, and hold expiry for the whole lease.
  renewer_ = {};
  if (keys_.empty()) return;
  const auto removed = repository_->remove_all(keys_, impatience_.get_token());
  if (!removed && removed.error().code == ErrorCode::kDenied)
    (void)repository_->put(end_key(nonce_), {}, impatience_.get_token());
}

Result<> ReaderLease::renew(const std::stop_token& stop) {
  const std::string name = numbered_name<3>({from_.offset(), nonce_, micros_of(wall_now() + kLease)});
  const std::string key = fmt::format("{}/{}", kReadersFolder, name);
  const Result<> stored = repository_->put(key, {}, stop);
  if (stored || stored.error().code == ErrorCode::kStopped) keys_.push_back(key);
  TRY(stored);
  // Two stay, so that a listing which overlaps a renewal sees one.
  for (; keys_.size() > 2; keys_.erase(keys_.begin())) TRY(repository_->remove(keys_.front(), stop));
  return {};
}

Result<bool> is_being_read(Repository& repository, const std::stop_token& stop) {
  const Duration lately = 5 * TRY(renewal_in(repository, stop));
  return std::ranges::any_of(TRY(list_leases(repository, false, stop)), [&](const Lease& lease) {
    return std::chrono::abs(lease.until - kLease - wall_now()) < lately;
  });
}

Result<std::optional<Lsn>> held_by_readers(Repository& repository, bool tidy, const std::stop_token& stop) {
  std::vector<Lease> leases = TRY(list_leases(repository, tidy, stop));
  std::vector<Lease> lapsed;
  std::ranges::copy_if(leases, std::back_inserter(lapsed), &Lease::lapsed);
  if (!lapsed.empty()) {
    // Clocks may differ, so a reader counts as gone only once it has also failed to renew.
    // One look after each, since what holds a look up may hold up the renewals too.
    for (int missed = 0; missed < 3; ++missed) {
      if (!sleep_for(TRY(renewal_in(repository, stop)), stop)) return fail(ErrorCode::kStopped, "stopped");
      leases = TRY(list_leases(repository, false, stop));
    }
  }
  std::optional<Lsn> held;
  for (const Lease& lease : leases) {
    if (std::ranges::find(lapsed, lease.key, &Lease::key) == lapsed.end()) {
      held = std::min(held.value_or(Lsn::max()), lease.from);
    } else if (tidy) {
      TRY(repository.remove(lease.key, stop));
    }
  }
  // After the leases, since a restore places its pin before it drops its lease.
  for (const Pin& pin : TRY(named_pins(repository, stop))) {
    if (!pin.is_for_other() && pin.timeline_in_doubt() == 0)
      held = std::min(held.value_or(Lsn::max()), pin.from);
  }
  return held;
}

}  // namespace tideline::repo
