#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/result.h"
#include "pages/group_edits.h"
#include "runtime/sync.h"

namespace tideline {

// Which of the edits that were stored before the cache opened are back in memory, and which to read next.
// They are read in *parts* of neighbouring classes, and a part that somebody waits for comes first. So a node
// serves long before it has read them all. Thread-safe.
class InheritedEdits {
 public:
  [[nodiscard]] bool has(std::size_t group_class) const { return has_.at(group_class).load(); }
  [[nodiscard]] bool is_complete() const { return complete_.load(); }
  // Why some will never come, unless the cache is just closing.
  [[nodiscard]] std::optional<Error> failure() const;

  // Has the class read soon.
  void want(std::size_t group_class);
  [[nodiscard]] Result<> await(std::size_t group_class);
  [[nodiscard]] Result<> await_all();
  // Until the files are known to be there, and which format they have.
  [[nodiscard]] Result<> await_division();

  // For those who read the files.

  struct Claim {
    std::size_t part;
    bool awaited;
  };
  enum class Takes : bool { kAny, kAwaited };
  void divide(std::size_t parts);
  // A part that nobody reads yet. With kAwaited it waits for one that is wanted. Nothing once none is left.
  [[nodiscard]] std::optional<Claim> claim(Takes takes);
  // Call it under the latch of that class's edits.
  void add(std::size_t group_class) { has_.at(group_class) = true; }
  // After add(), without that latch.
  void announce();
  // The first call counts.
  void finish(const Result<>& outcome);

 private:
  template <class Holds>
  Result<> await_until(Holds holds);

  std::array<std::atomic<bool>, kGroupClasses> has_{};
  std::atomic<bool> complete_ = false;
  std::atomic<bool> failed_ = false;
  mutable Mutex mutex_;
  CondVar progressed_;
  CondVar demanded_;
  std::optional<Error> failure_ GUARDED_BY(mutex_);
  std::array<bool, kGroupClasses> is_wanted_ GUARDED_BY(mutex_){};
  std::deque<std::size_t> wanted_ GUARDED_BY(mutex_);  // Classes.
  std::vector<bool> claimed_ GUARDED_BY(mutex_);       // By part.
  std::size_t next_ GUARDED_BY(mutex_) = 0;            // All parts before it are claimed.
};

}  // namespace tideline
