#pragma once

#include <cstdint>
#include <thread>

#include "base/bytes.h"

namespace tideline::repo {

// How bulk work shares the machine. A commit that wakes on a busy processor would wait out that thread's
// turn, some milliseconds. A lower priority does not help against other programs, and can stall whoever
// needs a lock that the thread holds. So work that gives way goes in short steps, and yields between them.
enum class Pace : std::uint8_t { kFlatOut, kGiveWay };

// How much to read or write at once. A commit's flush waits for what the disk was sent before it.
constexpr std::size_t transfer_bytes(Pace pace) { return pace == Pace::kGiveWay ? 128 * kKiB : kMiB; }

// Call it with no lock held.
inline void end_step(Pace pace) {
  if (pace == Pace::kGiveWay) std::this_thread::yield();
}

}  // namespace tideline::repo
