#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace tideline::repo {

// How bulk work shares the machine. A commit that wakes on a busy processor would wait out that thread's
// turn, some milliseconds. A lower priority does not help against other programs, and can stall whoever
// needs a lock that the thread holds. So work that gives way goes in short steps, and yields between them.
enum class Pace : std::uint8_t { kFlatOut, kGiveWay };

// Call it with no lock held.
inline void end_step(Pace pace) {
  if (pace == Pace::kGiveWay) yield_task();
}

// Reads or writes `size` bytes, in whole pages at a time. A commit's flush waits for what the disk was sent
// before it, so giving way also makes the transfers short.
[[nodiscard]] Result<> transfer_in_steps(
    std::size_t size, Pace pace,
    const std::function<Result<>(std::size_t offset, std::size_t bytes)>& transfer);

}  // namespace tideline::repo
