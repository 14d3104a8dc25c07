#include "repo/store/pace.h"

#include <algorithm>

#include "runtime/clock.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kShortBytes = 128 * kKiB;
constexpr std::size_t kLongBytes = kMiB;
// On a disk that is this slow, or this crowded, short transfers spare commits little and starve the work.
constexpr Duration kSlow = 1ms;
constexpr int kLongOnesAfterASlowOne = 3;

}  // namespace

Result<> transfer_in_steps(std::size_t size, Pace pace,
                           const std::function<Result<>(std::size_t offset, std::size_t bytes)>& transfer) {
  int long_ones = 0;
  for (std::size_t offset = 0; offset < size; end_step(pace)) {
    const bool is_short = pace == Pace::kGiveWay && long_ones == 0;
    const std::size_t bytes = std::min(is_short ? kShortBytes : kLongBytes, size - offset);
    const Instant began = now();
    TRY(transfer(offset, bytes));
    offset += bytes;
    long_ones = is_short && now() - began > kSlow ? kLongOnesAfterASlowOne : std::max(long_ones - 1, 0);
  }
  return {};
}

}  // namespace tideline::repo
