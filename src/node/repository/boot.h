// A copy of a shard's whole disks may have all that Home looks at. But every one of its machines has booted,
// and none has heard from a node of the original since.
#pragma once

#include "node/config/config.h"
#include "runtime/run_file.h"

namespace tideline {

// Kept in the machine's memory. Thread-safe.
class Boot {
 public:
  // A new node, or one that 0.5.0 ran since the boot, knows nothing yet, and so vouches for nobody.
  enum class State : std::uint8_t { kUnknown, kInDoubt, kSettled };

  Boot(const Config& config, const std::string& shard_id, bool ran_before_boot);

  [[nodiscard]] State state() const;
  // Takes another member's, if that says more.
  void hear(State theirs) const;

 private:
  const std::shared_ptr<RunFile> file_;
};

}  // namespace tideline
