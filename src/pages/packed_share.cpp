#include "pages/packed_share.h"

#include <limits>

#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::size_t kSampledFrames = 512;  // Of a cache full of pages, so many are in the sample.
constexpr std::size_t kLeastOneIn = 16;
constexpr std::size_t kRememberedCaches = 8;
constexpr double kOutOfReach = std::numeric_limits<double>::infinity();
constexpr double kSamplingMargin = 1.1;
constexpr std::size_t kMarginsInCache = 8;  // The worth of more memory is measured over so wide a margin.

// In µs.
constexpr double kLoadCost = 3;  // Freeing a frame, checking the page and applying its edits.
constexpr double kUnpackCost = 4;
constexpr double kMostReadCost = 40;       // So that a stall of the disk or the thread decides nothing.
constexpr double kAdmissionFactor = 1.05;  // What compressing some of them adds to reads.

constexpr std::size_t kAveragedReads = 64;
constexpr std::size_t kChargesForAChoice = 64;
constexpr double kLeastGain = 0.05;

}  // namespace

// Limits on pins go by the frames, so enough of them stay for as many writers as the cache admits.
std::size_t PackedShare::most_of(std::size_t bytes) {
  const std::size_t frames = std::max(bytes / 8, std::clamp<std::size_t>(bytes / 2, 8 * kMiB, 128 * kMiB));
  return bytes - std::min(bytes, frames);
}

PackedShare::PackedShare(std::size_t bytes, std::function<std::size_t()> taken, std::function<void()> changed)
    : bytes_(bytes),
      wanders_(!fault_point("pages.share_by_cost")),
      most_(wanders_ ? bytes / 2 : most_of(bytes)),
      one_in_(wanders_ ? 1 : std::max(bytes / kPageBytes / kSampledFrames, kLeastOneIn)),
      sampled_below_(most_ == 0 ? 0 : UINT64_MAX / one_in_),
      most_sampled_(kRememberedCaches * bytes / kPageBytes / one_in_),
      taken_(std::move(taken)),
      changed_(std::move(changed)) {}

std::size_t PackedShare::bytes_at(std::size_t share, std::size_t taken) const {
  return std::min(most_ / (kShares - 1) * share, most_ - std::min(most_, taken));
}

void PackedShare::wander() {
  constexpr std::size_t kStride = 7;  // Reaches every share, by steps both up and down.
  const std::size_t share = static_cast<std::size_t>((now() - Instant()) / 500ms) * kStride % kShares;
  if (chosen_.exchange(share) != share) changed_();
}

void PackedShare::note_use(PageId page) {
  if (wanders_) return wander();
  const auto number = static_cast<std::uint32_t>(number_of(page));
  if (std::ranges::any_of(latest_, [&](auto& one) { return one.load(std::memory_order_relaxed) == number; }))
    return;
  {
    const MutexLock lock(mutex_);
    latest_[uses_++ % latest_.size()].store(number, std::memory_order_relaxed);
    if (!charge(move_to_front(number)) || ++charges_ % kChargesForAChoice != 0 || !choose()) return;
  }
  changed_();
}

void PackedShare::note_read(PageId page, Duration time, std::size_t bytes) {
  const MutexLock lock(mutex_);
  const double weight = 1 / static_cast<double>(std::min(++reads_, kAveragedReads));
  read_cost_ += (std::min(to_seconds(time) * 1e6, kMostReadCost) - read_cost_) * weight;
  usual_bytes_ += (static_cast<double>(bytes != 0 ? bytes : kPageBytes) - usual_bytes_) * weight;
  const auto found = std::ranges::find(sampled_, number_of(page), &Sampled::page);
  if (found == sampled_.end()) return;
  *found = {found->page, static_cast<std::uint16_t>(bytes), true};
}

PackedShare::Reach PackedShare::move_to_front(std::uint32_t page) {
  std::size_t packed = 0;
  std::size_t unmeasured = 0;
  for (auto at = sampled_.begin(); at != sampled_.end(); ++at) {
    packed += at->packed_bytes;
    unmeasured += at->measured ? 0 : 1;
    if (at->page != page) continue;
    const bool packs = !at->measured || at->packed_bytes != 0;
    std::rotate(sampled_.begin(), at, at + 1);
    const double all_packed = static_cast<double>(packed) + static_cast<double>(unmeasured) * usual_bytes_;
    return {static_cast<double>((at + 1 - sampled_.begin()) * one_in_ * kPageBytes),
            packs ? all_packed * static_cast<double>(one_in_) * kSamplingMargin : kOutOfReach};
  }
  if (sampled_.size() == most_sampled_) sampled_.pop_back();
  sampled_.insert(sampled_.begin(), {page, 0, false});
  return {kOutOfReach, kOutOfReach};
}

double PackedShare::cost_of(Reach reach, std::size_t share, std::size_t taken) const {
  const std::size_t packed = bytes_at(share, taken);
  if (reach.frame_bytes + static_cast<double>(taken + packed) <= static_cast<double>(bytes_)) return 0;
  if (reach.packed_bytes <= static_cast<double>(packed)) return kLoadCost + kUnpackCost;
  return (kLoadCost + read_cost_) * (share != 0 ? kAdmissionFactor : 1);
}

bool PackedShare::charge(Reach reach) {
  const std::size_t taken = taken_();
  bool charged = false;
  for (std::size_t share = 0; share < kShares; ++share) {
    const double cost = cost_of(reach, share, taken);
    costs_[share] += cost;
    charged = charged || cost != 0;
  }
  const std::size_t margin = bytes_ / kMarginsInCache;
  const std::size_t less = taken - std::min(taken, margin / 2);
  const double spared = cost_of(reach, chosen_, less + margin) - cost_of(reach, chosen_, less);
  spared_ += std::max(spared, 0.0) / (kLoadCost + std::max(read_cost_, kUnpackCost));
  return charged;
}

double PackedShare::take_reads_a_byte() {
  const MutexLock lock(mutex_);
  return std::exchange(spared_, 0) * static_cast<double>(one_in_ * kMarginsInCache) /
         static_cast<double>(bytes_);
}

// That is a few times as many reads as the margin has pages, which pays for the merges that make room.
bool PackedShare::misses_memory() {
  const MutexLock lock(mutex_);
  return spared_ > 8.0 * kSampledFrames / kMarginsInCache;
}

bool PackedShare::choose() {
  for (double& cost : costs_) cost *= 1 - kChargesForAChoice / static_cast<double>(most_sampled_);
  const auto* const best = std::ranges::min_element(costs_);
  // Where all reads miss, none is better by less than the least gain.
  const double gain = best == costs_.begin() ? kLeastGain / 2 : kLeastGain;
  if (*best >= costs_[chosen_] * (1 - gain)) return false;
  chosen_ = best - costs_.begin();
  return true;
}

}  // namespace tideline
