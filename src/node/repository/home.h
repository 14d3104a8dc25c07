// A copy of a whole shard has all that the original has, but none of its nodes is where it was.
#pragma once

#include <atomic>

#include "repo/archive/pulse.h"
#include "runtime/folder_identity.h"
#include "runtime/sync.h"

namespace tideline {

// Remembers which folder on which machine the node's data is in. Thread-safe.
class Home {
 public:
  // A node in a new folder knows nothing yet, and so vouches for nobody.
  enum class State : std::uint8_t { kSettled, kMoved, kUnknown };

  explicit Home(const Path& data_dir);

  [[nodiscard]] State state() const { return state_; }
  // Takes another member's.
  void hear(State theirs);
  // For a restored folder with no member to ask: takes the word of the primaries that came before.
  void hear(const std::vector<repo::Pulse>& pulses);
  // Once it has been shown that this is the shard itself.
  void settle();

 private:
  const Path file_;
  const std::optional<FolderIdentity> present_;
  Mutex writing_;
  std::atomic<State> state_ = State::kSettled;
};

}  // namespace tideline
