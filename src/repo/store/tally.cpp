#include "repo/store/tally.h"

#include <algorithm>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr ByteView kBlank = "\n";            // What each object here holds.
constexpr std::uint64_t kEnd = 1ULL << 34U;  // Five centuries of seconds.
// Puts an adopted place ahead of the one that it replaces, even if the primary had missed the last counts
// there.
constexpr std::uint64_t kLeap = 1U << 16U;
constexpr std::uint64_t kCountsInRemoval = 1024;
constexpr Duration kLongestTurn = 1min;  // A request that hangs must not hold up all later counts.

std::string key_of(std::uint64_t count) { return "tally/" + numbered_name<1>({count}); }

// A count of 0.4.0 has these contents, and holds only beside its herald.
constexpr ByteView kHeralded = "heralded\n";
std::string herald_of(std::uint64_t count) { return "tally/herald-" + numbered_name<1>({count}); }

// The blank object which shows that the place has reached the count.
Result<std::optional<std::string>> proof_of(Store& store, std::uint64_t count, const std::stop_token& stop) {
  const std::optional<std::uint64_t> size = TRY(store.size_of(key_of(count), stop));
  if (!size) return std::nullopt;
  if (*size != kHeralded.size()) return key_of(count);
  return TRY(store.has(herald_of(count), stop)) ? std::optional(herald_of(count)) : std::nullopt;
}

// An operator's word. One that cannot be removed is marked as used, and the next has another name.
struct Adoption {
  std::uint64_t number = 0;
  [[nodiscard]] std::string key() const {
    return number == 0 ? "tally/adopted" : fmt::format("tally/adopted-{}", number);
  }
  [[nodiscard]] std::string used_key() const { return fmt::format("tally/adoption-used-{}", number); }

  static Result<Adoption> next_in(Store& store, const std::stop_token& stop) {
    Adoption next;
    while (TRY(store.has(next.used_key(), stop))) ++next.number;
    return next;
  }
  static Result<std::optional<Adoption>> pending_in(Store& store, const std::stop_token& stop) {
    const Adoption next = TRY(next_in(store, stop));
    return TRY(store.has(next.key(), stop)) ? std::optional(next) : std::nullopt;
  }
};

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

// With an empty `witness`, into any place.
Result<> note(Store& store, const std::string& key, const std::string& witness, const std::stop_token& stop) {
  const Blob blank(kBlank);
  const Result<> stored =
      witness.empty() ? store.put(key, blank, stop) : store.put_beside(witness, key, blank, stop);
  return !stored && stored.error().code == ErrorCode::kExists ? Result<>() : stored;
}

Result<> use_up(Store& store, const Adoption& adoption, const std::stop_token& stop) {
  if (TRY(store.tidy(std::array{adoption.key()}, stop)) != Removal::kDenied) return {};
  return note(store, adoption.used_key(), adoption.key(), stop);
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
Result<std::optional<std::string>> Tally::find_witness(Store& store, const std::stop_token& stop) {
  const std::uint64_t wanted = known_;
  if (wanted == 0 && !lost_) return "";
  if (auto proof = wanted != 0 ? TRY(proof_of(store, wanted, stop)) : std::nullopt) return proof;
  if (const auto adoption = TRY(Adoption::pending_in(store, stop))) return adoption->key();
  // A stranger's answers could make 0.4.0 leap to the end.
  for (std::uint64_t count = wanted; count != 0 && count <= 2 * kEnd; count += lowest_bit(count)) {
    auto proof = TRY(proof_of(store, count, stop));
    if (!proof) continue;
    learn(count);
    return proof;
  }
  return std::nullopt;
}

Result<bool> Tally::is_current(Store& store, const std::stop_token& stop) {
  return TRY(find_witness(store, stop)).has_value();
}

// Two at once would store the same count, and the later one would then outdate nothing.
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
  const std::optional<Adoption> adoption = TRY(Adoption::pending_in(store, stop));
  if (adoption || stored == 0 || stored != known_ || !TRY(store.has(key_of(stored), stop)))
    inherited_ = stored = TRY(count_in(store, stop));
  const std::optional<std::string> witness = TRY(find_witness(store, stop));
  if (!witness) return false;

  // A count that failed may be in a copy that was current then, and so would not outdate it.
  const std::uint64_t next = std::max(std::max(stored, known()) + (adoption ? kLeap : 1), attempted_ + 1);
  attempted_ = next;
  const std::vector<std::uint64_t> before = prefixes_of(stored);
  const std::vector<std::uint64_t> after = prefixes_of(next);
  const auto [outdated, fresh] = std::ranges::mismatch(before, after);
  for (const std::uint64_t count : std::span(fresh, after.end())) {
    const Result<> noted = note(store, key_of(count), *witness, stop);
    if (!noted && noted.error().code == ErrorCode::kNotFound && !TRY(is_current(store, stop))) return false;
    TRY(noted);
  }
  // Such a copy may have been in place for only that put.
  if (!TRY(proof_of(store, next, stop))) return false;
  learn(next);
  if (adoption) TRY(use_up(store, *adoption, stop));
  std::vector<std::string> keys;
  for (const std::uint64_t count : std::span(outdated, before.end())) {
    keys.push_back(key_of(count));
    if (count <= inherited_) keys.push_back(herald_of(count));
  }
  // The count holds whether or not these go.
  if (store.tidy(keys, stop)) written_ = next;
  return true;
}

// An odd count is outdated by the next, so one that is still there shows a pile around it. The oldest go
// first, so that a sweep which was cut short leaves no hole.
Result<> Tally::sweep(Store& store, const std::stop_token& stop) {
  const std::uint64_t count = TRY(count_in(store, stop));
  const std::uint64_t end = count - count % kCountsInRemoval;
  std::uint64_t from = end;
  while (from != 0 && TRY(store.has(key_of(from - kCountsInRemoval / 2 - 1), stop))) from -= kCountsInRemoval;
  const std::vector<std::uint64_t> needed = prefixes_of(count);
  for (; from < end; from += kCountsInRemoval) {
    std::vector<std::string> keys;
    for (std::uint64_t each = from + 1; each <= from + kCountsInRemoval; ++each) {
      if (!std::ranges::binary_search(needed, each)) keys.push_back(key_of(each));
    }
    if (TRY(store.tidy(keys, stop)) == Removal::kDenied) break;
  }
  return {};
}

Result<bool> Tally::was_begun(Store& store, const std::stop_token& stop) {
  return TRY(count_in(store, stop)) != 0;
}

Result<> Tally::adopt(Store& store, const std::stop_token& stop) {
  return note(store, TRY(Adoption::next_in(store, stop)).key(), "", stop);
}

}  // namespace tideline::repo
