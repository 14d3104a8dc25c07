#include "runtime/suspension.h"

#include <ctime>

#include "runtime/stand_in.h"

namespace tideline {

Duration time_suspended() {
  if (stand_in != nullptr) return {};
  const Duration awake = now().time_since_epoch();
  timespec booted{};
  if (clock_gettime(CLOCK_BOOTTIME, &booted) != 0) return {};
  return std::chrono::floor<std::chrono::seconds>(std::chrono::seconds(booted.tv_sec) +
                                                  std::chrono::nanoseconds(booted.tv_nsec) - awake);
}

}  // namespace tideline
