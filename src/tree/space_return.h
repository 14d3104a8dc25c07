#pragma once

#include "runtime/clock.h"
#include "tree/space.h"

namespace tideline {

// Decides how fast free pages give their disk space back. A disk that frees blocks can hold up commits for
// tens of milliseconds (journal/stalls.md), so under load it is a trickle, unless the room is needed.
class SpaceReturn {
 public:
  explicit SpaceReturn(Space& space, Instant time = now())
      : space_(space), stepped_at_(time), log_end_(space.cache().log().end()) {}

  // Call it a few times a second or more, and not together with Space::release_all().
  [[nodiscard]] Result<> step(Instant time);

 private:
  Space& space_;
  Instant stepped_at_;
  Lsn log_end_;        // After the last step.
  double credit_ = 0;  // In pages.
};

}  // namespace tideline
