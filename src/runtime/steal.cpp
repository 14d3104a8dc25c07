#include "runtime/steal.h"

#include <fstream>
#include <string>

#include "runtime/stand_in.h"

namespace tideline {

double StealGauge::share() {
  constexpr double kKept = 0.95;
  if (stand_in != nullptr) return 0;
  std::string all;
  struct {
    std::uint64_t user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen;
  } ticks{};
  if (!(std::ifstream("/proc/stat") >> all >> ticks.user >> ticks.nice >> ticks.system >> ticks.idle >>
        ticks.disk_wait >> ticks.interrupts >> ticks.soft_interrupts >> ticks.stolen))
    return 0;
  const std::uint64_t used =
      ticks.user + ticks.nice + ticks.system + ticks.interrupts + ticks.soft_interrupts;
  if (used_ticks_ != 0 && used >= used_ticks_ && ticks.stolen >= stolen_ticks_) {
    used_lately_ = used_lately_ * kKept + static_cast<double>(used - used_ticks_);
    stolen_lately_ = stolen_lately_ * kKept + static_cast<double>(ticks.stolen - stolen_ticks_);
  }
  used_ticks_ = used;
  stolen_ticks_ = ticks.stolen;
  return stolen_lately_ / (used_lately_ + stolen_lately_ + 1);
}

}  // namespace tideline
