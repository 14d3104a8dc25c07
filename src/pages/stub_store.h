#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "base/memory.h"
#include "pages/group_edits.h"
#include "runtime/latch.h"

namespace tideline {

// Holds a short string for each of many pages, and chooses for which. Thread-safe; its latches come last.
//
// It chooses whole page groups, since the merger writes those. A group is *wanted* while its pages get
// insertions, and loses its strings once it has had none for a whole pass of a slow clock. Short of memory,
// the store closes stripes of groups. The others keep all their strings, where any order of eviction would
// lose each string before its use.
class StubStore {
 public:
  StubStore(std::size_t frames, std::size_t limit_bytes);

  void want(PageId page) {
    const std::uint8_t pass = pass_.load(std::memory_order_relaxed);
    if (stamp_of(group_of(page)).load(std::memory_order_relaxed) != pass)
      stamp_of(group_of(page)).store(pass, std::memory_order_relaxed);
  }
  [[nodiscard]] bool wants(PageId page) const {
    return is_wanted(group_of(page)) && stripe_of(group_of(page)) < open_.load(std::memory_order_relaxed);
  }

  // Copies the string to the start of `into`, and gives its size. Zero if there is none.
  [[nodiscard]] std::size_t get(PageId page, ByteSpan into) const;
  // Starts loading, into the processor's cache, what get() needs for those of these pages that are wanted.
  void warm(std::span<const PageId> pages) const;
  // An empty string erases.
  void put(PageId page, ByteView string);
  // Hears of each page that leaves its frame. It may free many strings, so hold no latch that others need.
  void turn_clock();

  void set_limit(std::size_t bytes) { limit_.store(bytes, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t memory() const { return memory_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool empty() const { return memory() == 0; }
  [[nodiscard]] std::size_t count() const { return count_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::size_t kStripes = 1024;

  // Its strings lie side by side, in the order of their pages.
  struct Group {
    [[nodiscard]] std::size_t memory() const;
    [[nodiscard]] std::size_t count() const;

    std::array<std::uint16_t, kGroupPages + 1> starts{};
    std::vector<char> bytes;
  };
  struct alignas(64) Stripe {
    mutable Latch latch;
    boost::unordered_flat_map<std::uint32_t, Group> groups;
  };

  [[nodiscard]] static std::size_t stripe_of(std::uint64_t group) { return group * 0xD6E8FEB86659FD93 >> 54; }
  static_assert(kStripes == 1U << (64 - 54));
  [[nodiscard]] std::atomic<std::uint8_t>& stamp_of(std::uint64_t group) const {
    return reinterpret_cast<std::atomic<std::uint8_t>*>(stamps_.data())[group & (stamps_.size() - 1)];
  }
  [[nodiscard]] static std::uint8_t pass_after(std::uint8_t pass) { return pass % UINT8_MAX + 1; }
  [[nodiscard]] bool is_wanted(std::uint64_t group) const {
    const std::uint8_t stamp = stamp_of(group).load(std::memory_order_relaxed);
    const std::uint8_t pass = pass_.load(std::memory_order_relaxed);
    return stamp != 0 && (stamp == pass || pass_after(stamp) == pass);
  }
  void drop_unwanted(std::size_t stripe);

  const std::size_t frames_;
  const AlignedBuffer stamps_;  // The pass in which a group was last wanted, or 0. Groups may share one.
  std::atomic<std::uint8_t> pass_ = 1;
  std::atomic<std::size_t> open_ = kStripes;  // Later stripes are closed.
  std::atomic<std::size_t> limit_;
  alignas(64) std::atomic<std::size_t> memory_ = 0;
  alignas(64) std::atomic<std::size_t> count_ = 0;
  std::atomic<std::size_t> ticks_ = 0;
  Latch clock_latch_;
  std::size_t hand_ = 0;  // Guarded by clock_latch_.
  std::array<Stripe, kStripes> stripes_;
};

}  // namespace tideline
