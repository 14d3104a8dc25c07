#pragma once

#include <cstdint>

namespace tideline {

// What a virtual machine's host withholds of the processor time that it wants. For one task.
class StealGauge {
 public:
  // Mostly over the last twenty calls or so. Zero on a real machine.
  [[nodiscard]] double share();

 private:
  std::uint64_t used_ticks_ = 0;
  std::uint64_t stolen_ticks_ = 0;
  double used_lately_ = 0;
  double stolen_lately_ = 0;
};

}  // namespace tideline
