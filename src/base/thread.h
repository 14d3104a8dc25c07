#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <stop_token>
#include <string>
#include <thread>

#include "base/result.h"

namespace tideline {

// A named thread that is asked to stop, and joined, on destruction.
[[nodiscard]] std::jthread start_thread(std::string name, std::function<void(std::stop_token)> body);

// Calls `task` for each index below `count`, on up to `threads` threads. Stops at the first error.
[[nodiscard]] Result<> parallel_for(const std::string& name, std::size_t threads, std::size_t count,
                                    const std::function<Result<>(std::size_t)>& task);

// Raises a shared value to at least `wanted`.
template <class T>
void raise_to(std::atomic<T>& value, T wanted) {
  for (T known = value.load(); known < wanted && !value.compare_exchange_weak(known, wanted);) {
  }
}

// The processors that this process may use.
std::size_t cpu_count();

}  // namespace tideline
