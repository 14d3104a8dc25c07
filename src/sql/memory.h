// One budget for all the memory that a node's clients can make it hold: see S6 in README.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/bytes.h"

namespace tideline::sql {

// Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(std::uint64_t limit_bytes) : limit_(static_cast<std::int64_t>(limit_bytes)) {}

  [[nodiscard]] std::int64_t limit() const { return limit_; }
  [[nodiscard]] std::int64_t used() const { return used_.load(std::memory_order_relaxed); }
  // What can spill may fill half. The last quarter is kept for sessions that hold little.
  [[nodiscard]] std::int64_t spilling_mark() const { return limit_ / 2; }
  [[nodiscard]] std::int64_t large_session_mark() const { return limit_ - limit_ / 4; }

 private:
  friend class MemoryAccount;

  void change(std::int64_t bytes);

  const std::int64_t limit_;
  std::atomic<std::int64_t> used_ = 0;
  std::atomic<std::int64_t> peak_ = 0;  // Since the heap was last trimmed.
};

// One session's share. Its helper threads may use it too. It must outlive its charges.
class MemoryAccount {
 public:
  explicit MemoryAccount(MemoryBudget& budget) : budget_(budget) {}
  // That of something which passes from hand to hand. Whatever it gains or loses meanwhile counts for
  // `payer`.
  MemoryAccount(MemoryBudget& budget, MemoryAccount& payer) : budget_(budget), payer_(&payer) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount();

  // From then on `keeper`, which is always the same one, pays for all that this holds.
  void leave_with(MemoryAccount& keeper) noexcept;
  // The keeper goes on paying for what was left with it.
  void lend_to(MemoryAccount& payer) { payer_ = &payer; }
  [[nodiscard]] MemoryAccount& payer() { return payer_ != nullptr ? *payer_ : *this; }

  [[nodiscard]] std::int64_t held() const { return held_.load(std::memory_order_relaxed); }

 private:
  friend class MemoryCharge;
  friend class Turns;

  // Gives whether the session now holds more than it may without asking.
  bool change(std::int64_t bytes);
  void take(std::int64_t bytes);
  bool try_take(std::int64_t bytes);

  MemoryBudget& budget_;
  MemoryAccount* payer_ = nullptr;
  MemoryAccount* keeper_ = nullptr;
  std::int64_t kept_ = 0;
  std::atomic<std::int64_t> held_ = 0;
  std::atomic<int> turn_users_ = 0;
  std::atomic<bool> has_turn_ = false;
};

// Some bytes of an account, until it is destroyed. Without an account, anything is allowed.
class MemoryCharge {
 public:
  MemoryCharge() = default;
  explicit MemoryCharge(MemoryAccount* account) : account_(account) {}
  MemoryCharge(MemoryAccount* account, std::size_t bytes) : account_(account) { resize(bytes); }
  MemoryCharge(MemoryCharge&& other) noexcept
      : account_(other.account_), bytes_(std::exchange(other.bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    std::swap(account_, other.account_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryCharge() { release(); }

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // These two throw 53200, and then change nothing.
  void resize(std::size_t bytes);
  void add(std::size_t bytes) { resize(bytes_ + bytes); }
  // For memory whose holder can spill instead.
  [[nodiscard]] bool try_add(std::size_t bytes);
  // Never refused: for giving back, and for the few bytes that it takes to do so.
  void force(std::size_t bytes) noexcept;
  void move_to(MemoryAccount* account) noexcept;  // Never refused either.
  void release() noexcept {
    if (bytes_ != 0) force(0);
  }

 private:
  MemoryAccount* account_ = nullptr;
  std::size_t bytes_ = 0;
};

}  // namespace tideline::sql
