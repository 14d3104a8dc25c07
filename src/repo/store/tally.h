// Tells the repository from an old copy of it, which has the same identity.
//
// The primary counts up in tally/, and every node remembers how far. A place that has not got that far is
// stale. Of a count n only the binary prefixes stay: 13 is kept as 8, 12 and 13. So any lower count, rounded
// up to some power of two, is there, and nothing is ever listed. A count is stored only beside an earlier
// one, in one step, so none can stray into an old copy.
#pragma once

#include <atomic>
#include <functional>

#include "repo/store/store.h"
#include "runtime/sync.h"

namespace tideline::repo {

// One for each node. Thread-safe.
class Tally {
 public:
  // `ask_shard` learns what other nodes know.
  explicit Tally(std::function<void(const std::stop_token&)> ask_shard = {})
      : ask_shard_(std::move(ask_shard)) {}

  // The repository has got at least this far. Zero if nothing is known.
  [[nodiscard]] std::uint64_t known() const { return known_; }
  void learn(std::uint64_t count);
  // The node knew a count, and cannot read it. No place passes until it learns one, or an operator adopts
  // one.
  void lose() { lost_ = true; }
  [[nodiscard]] bool is_lost() const { return lost_ && known_ == 0; }
  void catch_up(const std::stop_token& stop);

  [[nodiscard]] Result<bool> is_current(Store& store, const std::stop_token& stop);
  // For the primary. False if the place is stale.
  [[nodiscard]] Result<bool> advance(Store& store, const std::stop_token& stop);
  // Whether a primary has ever counted there. It has then left a pulse too.
  [[nodiscard]] static Result<bool> was_begun(Store& store, const std::stop_token& stop);
  // An operator's word that this place is the repository, whatever it lacks. The next advance() uses it up.
  [[nodiscard]] static Result<> adopt(Store& store, const std::stop_token& stop);

  // Removes the counts that a primary without the right to delete has left behind.
  [[nodiscard]] static Result<> sweep(Store& store, const std::stop_token& stop);

 private:
  // The key of an object that no old copy has, and that holds the same as a count. Empty if any place will
  // do, and nothing if this one is stale.
  Result<std::optional<std::string>> find_witness(Store& store, const std::stop_token& stop);
  Result<bool> advance_alone(Store& store, const std::stop_token& stop);

  const std::function<void(const std::stop_token&)> ask_shard_;
  std::atomic<std::uint64_t> known_ = 0;
  std::atomic<std::uint64_t> written_ = 0;    // By the last advance(), if that succeeded.
  std::atomic<std::uint64_t> attempted_ = 0;  // The highest count that it has tried to store.
  std::atomic<std::uint64_t> inherited_ = 0;  // Counts up to here may be another primary's, and have heralds.
  std::atomic<bool> lost_ = false;
  Mutex mutex_;
  CondVar turn_ended_;
  Instant turn_until_;  // Of the advance() under way. Guarded by mutex_.
};

}  // namespace tideline::repo
