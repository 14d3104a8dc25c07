#include "repo/store/tally.h"

#include <algorithm>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kAdoptedKey = "tally/adopted";
constexpr ByteView kBlank = "\n";  // Also what a count from before heralds holds.
constexpr ByteView kHeralded = "heralded\n";
constexpr std::uint64_t kEnd = 1ULL << 34U;  // Five centuries of seconds.
// Puts an adopted place ahead of the one that it replaces, even if the primary had missed the last counts
// there.
constexpr std::uint64_t kLeap = 1U << 16U;
constexpr Duration kLongestTurn = 1min;  // A request that hangs must not hold up all later counts.

std::string key_of(std::uint64_t count) { return "tally/" + numbered_name<1>({count}); }

// The place may be swapped just before a put, and a count alone would then make an old copy current. So its
// herald is stored first, and the place is checked in between.
std::string herald_of(std::uint64_t count) { return "tally/herald-" + numbered_name<1>({count}); }

Result<bool> was_reached(Store& store, std::uint64_t count, const std::stop_token& stop) {
  if (!TRY(store.has(key_of(count), stop))) return false;
  if (TRY(store.has(herald_of(count), stop))) return true;
  Blob contents;
  const Result<> found = store.get(key_of(count), contents, stop);
  if (!found && found.error().code != ErrorCode::kNotFound) return fail(found.error());
  return found && contents.view() == kBlank;
}

std::uint64_t lowest_bit(std::uint64_t count) { return count & -count; }

// Shortest first.
std::vector<std::uint64_t> prefixes_of(std::uint64_t count) {
  std::vector<std::uint64_t> prefixes;
  for (; count != 0; count -= lowest_bit(count)) prefixes.insert(prefixes.begin(), count);
  return prefixes;
}

Result<std::uint64_t> count_in(Store& store, const std::stop_token& stop) {
  std::uint64_t count = 0;
  for (std::uint64_t bit = kEnd / 2; bit != 0; bit /= 2) {
    if (TRY(store.has(key_of(count + bit), stop))) count += bit;
  }
  return count;
}

Result<> note(Store& store, const std::string& key, ByteView contents, const std::stop_token& stop) {
  const Result<> stored = store.put(key, Blob(contents), stop);
  return !stored && stored.error().code == ErrorCode::kExists ? Result<>() : stored;
}

}  // namespace

void Tally::learn(std::uint64_t count) {
  for (std::uint64_t seen = known_; seen < count && !known_.compare_exchange_weak(seen, count);) {
  }
}

void Tally::catch_up(const std::stop_token& stop) {
  if (ask_shard_) ask_shard_(stop);
}

// A count is removed only after a rounder one is stored, and the word of adoption only after a leap. So this
// order of looks misses nothing.
Result<bool> Tally::is_current(Store& store, const std::stop_token& stop) {
  const std::uint64_t wanted = known_;
  if (wanted == 0 || TRY(was_reached(store, wanted, stop))) return true;
  if (TRY(store.has(kAdoptedKey, stop))) return true;
  for (std::uint64_t count = wanted; count < kEnd; count += lowest_bit(count)) {
    if (!TRY(was_reached(store, count, stop))) continue;
    learn(count);
    return true;
  }
  return false;
}

// Two at once would store the same count, and one swap could catch the herald of one and the count of the
// other.
Result<bool> Tally::advance(Store& store, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (now() < turn_until_) {
    const Instant awaited = turn_until_;
    turn_ended_.wait_until(lock, stop, awaited, [&] { return turn_until_ != awaited; });
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
  }
  const Instant own = turn_until_ = now() + kLongestTurn;
  lock.unlock();
  Result<bool> advanced = advance_alone(store, stop);
  lock.lock();
  if (turn_until_ == own) turn_until_ = {};
  turn_ended_.notify_all();
  return advanced;
}

Result<bool> Tally::advance_alone(Store& store, const std::stop_token& stop) {
  std::uint64_t stored = written_.exchange(0);
  const bool adopted = TRY(store.has(kAdoptedKey, stop));
  const bool is_news = adopted || stored == 0 || stored != known_ || !TRY(store.has(key_of(stored), stop));
  if (is_news) stored = TRY(count_in(store, stop));
  if (!TRY(is_current(store, stop))) return false;

  const std::uint64_t next = std::max(stored, known()) + (adopted ? kLeap : 1);
  const std::vector<std::uint64_t> before = prefixes_of(stored);
  const std::vector<std::uint64_t> after = prefixes_of(next);
  const auto [outdated, fresh] = std::ranges::mismatch(before, after);
  for (const std::uint64_t count : std::span(is_news ? after.begin() : fresh, after.end()))
    TRY(note(store, herald_of(count), kBlank, stop));
  if (!TRY(is_current(store, stop))) return false;
  for (const std::uint64_t count : std::span(fresh, after.end()))
    TRY(note(store, key_of(count), kHeralded, stop));
  // The place may have been swapped for the time of a put, so the count is believed only once it is seen
  // beside the last.
  if (!TRY(is_current(store, stop)) || !TRY(was_reached(store, next, stop))) return false;
  learn(next);
  // The count holds even in a bucket that denies removals.
  const auto remove = [&](std::uint64_t count) {
    return store.remove(key_of(count), stop) && store.remove(herald_of(count), stop);
  };
  if (std::all_of(outdated, before.end(), remove) && (!adopted || store.remove(kAdoptedKey, stop)))
    written_ = next;
  return true;
}

Result<bool> Tally::was_begun(Store& store, const std::stop_token& stop) {
  return TRY(count_in(store, stop)) != 0;
}

Result<> Tally::adopt(Store& store, const std::stop_token& stop) {
  return note(store, kAdoptedKey, kBlank, stop);
}

}  // namespace tideline::repo
