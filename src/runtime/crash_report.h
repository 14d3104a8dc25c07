#pragma once

#include <array>

#include "base/bytes.h"

namespace tideline {

// From now on, a fatal signal first logs the thread and its return addresses. Call it on the main thread.
void report_crashes();

// Lets its thread make that report even when a stack has overflowed.
class CrashStack {
 public:
  CrashStack();
  ~CrashStack();
  CrashStack(const CrashStack&) = delete;
  CrashStack& operator=(const CrashStack&) = delete;

 private:
  std::array<char, 64 * kKiB> bytes_;  // Untouched, so it takes no memory until then.
};

}  // namespace tideline
