// A copy of a whole shard has all that the original has, but none of its nodes is where it was.
#pragma once

#include <atomic>

#include "runtime/folder_identity.h"

namespace tideline {

// Remembers which folder on which machine the node's data is in. Thread-safe.
class Home {
 public:
  explicit Home(const Path& data_dir);

  // Whether the data has been copied or moved to here.
  [[nodiscard]] bool is_new() const { return is_new_; }
  // Once a member that has not moved, or an operator, has shown that this is the shard itself.
  void settle();

 private:
  const Path file_;
  const std::optional<FolderIdentity> present_;
  std::atomic<bool> is_new_ = false;
};

}  // namespace tideline
