#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "base/result.h"

namespace tideline {

// Work that runs beside its owner. It is asked to stop, and joined, on destruction.
class Task {
 public:
  struct State;

  Task() = default;
  explicit Task(std::shared_ptr<State> state) : state_(std::move(state)) {}
  Task(Task&&) noexcept = default;
  Task& operator=(Task&& other) noexcept;
  ~Task();

  [[nodiscard]] bool joinable() const { return state_ != nullptr; }
  [[nodiscard]] std::stop_source get_stop_source() const;
  void request_stop() const;
  void join();
  // Lets it run on alone, so it must own all that it uses.
  void detach();

 private:
  void end();

  std::shared_ptr<State> state_;
};

[[nodiscard]] Task start_task(std::string name, std::function<void(std::stop_token)> body);

// For work that comes in thousands and mostly waits: sessions. Light tasks share a thread for each
// processor, and give it up only when they wait or call one of the functions below. Where the kernel has no
// io_uring, each gets a thread. Nobody joins it. Fails when the process is short of memory or threads.
[[nodiscard]] Result<> start_light_task(std::function<void()> body);

// Tells tasks apart.
[[nodiscard]] const void* current_task();

// Lets others use this processor first.
void yield_task();

// These do nothing for a task that has a thread. They may move a light task to another thread, so no
// caller may hold the address of errno or of a thread_local.

// Call it before each request. Unless the task `holds_locks`, requests that are under way go first.
void begin_request(bool holds_locks);
// Call it often in long work. It takes turns with other tasks, and a request that has proved long moves to
// a thread of low priority until the next request.
void share_processor();
// The same once in many calls, for what all long work passes through, such as pinning a page.
void count_step();
// Makes that move at once, before long work that cannot take turns.
void step_aside();
// Runs work that keeps its thread for long, such as a system call that blocks, where it holds no others up.
void run_aside(const std::function<void()>& work);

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
