#include "sql/memory.h"

#include <algorithm>

#include "base/memory.h"
#include "runtime/task.h"
#include "sql/error.h"

namespace tideline::sql {
namespace {

// So much is a session's own, and `max_connections` bounds the sum. A payment needs no more.
constexpr std::int64_t kUnaskedBytes = 128 * kKiB;
// The budget hears of a session's memory in steps, so that sessions seldom write to one counter.
constexpr std::int64_t kStepBytes = 32 * kKiB;
constexpr std::int64_t kSmallSessionBytes = 2 * kMiB;
// Whoever asks for so much at once is about to fill it, perhaps in one call that cannot take turns.
constexpr std::int64_t kLongWorkBytes = kMiB;
constexpr std::int64_t kBytesPerTrim = 256 * kMiB;

std::int64_t share_of(std::int64_t held) {
  return std::max<std::int64_t>(held - kUnaskedBytes, 0) / kStepBytes * kStepBytes;
}

}  // namespace

void MemoryBudget::change(std::int64_t bytes) {
  const std::int64_t used = used_ += bytes;
  if (bytes > 0) return raise_to(peak_, used);
  // Each thread's heap would otherwise keep the most that it ever held.
  if (std::int64_t peak = peak_; peak - used >= kBytesPerTrim && peak_.compare_exchange_strong(peak, used))
    run_aside(trim_heap);
}

MemoryAccount::~MemoryAccount() {
  if (keeper_ != nullptr) leave_with(*keeper_);
}

void MemoryAccount::leave_with(MemoryAccount& keeper) noexcept {
  if (const std::int64_t growth = held() - kept_; growth != 0) {
    kept_ += growth;
    payer_->change(-growth);
    keeper.change(growth);
  }
  payer_ = keeper_ = &keeper;
}

bool MemoryAccount::change(std::int64_t bytes) {
  const std::int64_t before = held_.fetch_add(bytes, std::memory_order_relaxed);
  if (payer_ != nullptr) return payer_->change(bytes);
  if (const std::int64_t step = share_of(before + bytes) - share_of(before); step != 0) budget_.change(step);
  return before + bytes > kUnaskedBytes;
}

void MemoryAccount::take(std::int64_t bytes) {
  if (!change(bytes)) return;
  if (bytes >= kLongWorkBytes) step_aside();
  const std::int64_t wanted = payer().held();
  if (budget_.used() <= (wanted <= kSmallSessionBytes ? budget_.limit() : budget_.large_session_mark()))
    return;
  change(-bytes);
  throw SqlError(sqlstate::kOutOfMemory, "out of memory for queries")
      .with_detail(
          fmt::format("This session asked for {} KiB in all. Sessions hold {} MiB of the node's {} MiB.",
                      wanted / kKiB, budget_.used() / kMiB, budget_.limit() / kMiB))
      .with_hint(
          "Try again, close cursors and prepared statements, use smaller statements, or raise query_memory.");
}

bool MemoryAccount::try_take(std::int64_t bytes) {
  if (budget_.used() + bytes > budget_.spilling_mark()) return false;
  change(bytes);
  return true;
}

void MemoryCharge::resize(std::size_t bytes) {
  if (bytes <= bytes_ || account_ == nullptr) return force(bytes);
  account_->take(static_cast<std::int64_t>(bytes - bytes_));
  bytes_ = bytes;
}

bool MemoryCharge::try_add(std::size_t bytes) {
  if (account_ != nullptr && !account_->try_take(static_cast<std::int64_t>(bytes))) return false;
  bytes_ += bytes;
  return true;
}

void MemoryCharge::move_to(MemoryAccount* account) noexcept {
  const std::size_t bytes = bytes_;
  release();
  account_ = account;
  force(bytes);
}

void MemoryCharge::force(std::size_t bytes) noexcept {
  if (account_ != nullptr && bytes != bytes_)
    account_->change(static_cast<std::int64_t>(bytes) - static_cast<std::int64_t>(bytes_));
  bytes_ = bytes;
}

}  // namespace tideline::sql
