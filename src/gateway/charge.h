#pragma once

#include "pgwire/inbox.h"

namespace tideline::gateway {

// A buffer of this size is never refused, so that ordinary sessions go on whatever others hold.
inline constexpr std::size_t kFreeBufferBytes = 256 * kKiB;

// One buffer's share of the gateway's memory.
class Charge {
 public:
  explicit Charge(pgwire::MemoryBudget& budget) : budget_(budget) {}
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() { budget_ += taken_; }

  // After a failure nothing has changed.
  [[nodiscard]] Result<> resize(std::uint64_t bytes) {
    const auto wanted =
        static_cast<std::int64_t>(bytes > kFreeBufferBytes ? std::min(bytes, 1024 * kGiB) : 0);
    if (wanted == taken_) return {};
    const std::int64_t more = wanted - taken_;
    if (budget_.fetch_sub(more) < more && more > 0) {
      budget_ += more;
      return fail(ErrorCode::kTooLarge, "the gateway is out of memory for large messages; raise its memory");
    }
    taken_ = wanted;
    return {};
  }

 private:
  pgwire::MemoryBudget& budget_;
  std::int64_t taken_ = 0;
};

}  // namespace tideline::gateway
