// What the primary's wall clock shows, as a standby can tell even after it has fallen silent.
#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace tideline {

class PrimaryClock {
 public:
  // The message that was quickest to arrive shows best how the steady clocks differ.
  void hear(WallTime its_wall, Instant its_steady) {
    steady_lead_ = std::max<Duration>(steady_lead_, its_steady - now());
    wall_ = its_wall;
    read_at_ = its_steady - steady_lead_;
  }
  // Zero if it was never heard.
  [[nodiscard]] WallTime shows() const {
    return wall_ == WallTime() ? wall_ : wall_ + std::chrono::floor<WallTime::duration>(now() - read_at_);
  }

 private:
  Duration steady_lead_ = Duration::min();
  WallTime wall_;
  Instant read_at_;
};

}  // namespace tideline
