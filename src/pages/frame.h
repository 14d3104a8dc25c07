#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/result.h"
#include "pages/changed_blocks.h"
#include "runtime/clock.h"
#include "runtime/futex.h"
#include "runtime/latch.h"
#include "runtime/task_local.h"
#include "runtime/wait_times.h"

namespace tideline {

// One slot of the page cache.
struct alignas(64) Frame {
  static constexpr std::uint32_t kUnowned = 1U << 31;  // In `pins`: free, or being evicted.

  // Values of `state`. While it is kLoading, the page's memory belongs to the thread that set it.
  static constexpr std::uint32_t kEmpty = 0;
  static constexpr std::uint32_t kLoading = 1;
  static constexpr std::uint32_t kTorn = 2;  // Failed its checksum; replay may yet mend it.
  static constexpr std::uint32_t kReady = 3;

  [[nodiscard]] bool loaded() const { return state.load(std::memory_order_acquire) >= kTorn; }
  [[nodiscard]] bool ready() const { return state.load(std::memory_order_acquire) == kReady; }
  [[nodiscard]] bool dirty() const { return dirty_since.load() != Lsn::max(); }
  // Whether it has been dirty since the record at `value_at`. The log then still has that.
  [[nodiscard]] bool is_unwritten_value() const { return dirty_since.load() < value_at.load(); }
  void await_loading() const {
    while (state.load() == kLoading) {
      const Waiting waiting(Wait::kRead);
      futex_wait(state, kLoading);
    }
  }
  // Saves the frame from the clock's next pass.
  void touch() {
    if (!referenced.load(std::memory_order_relaxed)) referenced.store(true, std::memory_order_relaxed);
  }
  // Whether the clock's next pass would take it.
  [[nodiscard]] bool cold() const { return !referenced.load() && heat.load() == 0; }
  void chill() {
    referenced.store(false, std::memory_order_relaxed);
    heat.store(0, std::memory_order_relaxed);
  }

  std::atomic<std::uint32_t> pins = kUnowned;
  Latch latch;  // Guards the page once it is loaded.
  std::atomic<PageId> id{};
  char* page = nullptr;
  // At or before the start of the first record that the page files and patches lack; Lsn::max() when clean.
  std::atomic<Lsn> dirty_since = Lsn::max();
  // The end of the last record that filled it with a large value, and could stand for it.
  std::atomic<Lsn> value_at = Lsn();
  Latch write_latch;  // Held from copying the page until that copy is written.
  std::atomic<std::uint32_t> state = kEmpty;
  std::atomic<std::uint32_t> next_in_bucket = 0;
  std::atomic<bool> referenced = false;
  std::atomic<std::uint8_t> heat = 0;  // The passes of the clock that it may outlast unused.
  std::atomic<bool> leaving = false;   // In line to be written and freed.
  alignas(64) ChangedBlocks changed;   // While it is dirty. Guarded like the page.
};
static_assert(sizeof(Frame) == 128);

// What one task has done with the cache.
struct Reading {
  static Reading& of_this_task() { return task_local<Reading>(); }

  Lsn newest_position;  // See PageCache::pin().
  Instant last_miss;
  // Only a client's task has one. See PageCache::pin().
  std::weak_ptr<const std::function<Result<>()>> check_interrupt;
};

}  // namespace tideline
