#include "pages/edit_budget.h"

#include <algorithm>
#include <cmath>

#include "runtime/task.h"

namespace tideline {
namespace {

// Limits on pins go by the frames. So a primary's edits pass a third of their most only while this is left.
constexpr std::size_t kPrimaryFrameBytes = 64 * kMiB;
constexpr std::size_t kSingleWriteCost = 2;
// Groups whose merge costs more for each page than this are *sparse*.
constexpr std::size_t kMostPageCost = 3;
// A page that is in memory is written alone if that frees so many times what a merge would.
constexpr std::size_t kSingleWriteFactor = 2;
// Memory moves only to where it is worth so much more.
constexpr double kLeastGain = 1.25;
constexpr double kClearGain = 3;
// A standby's stubs spare nothing until it leads, but cost it merges all along. So they must promise so many
// times what they cost.
constexpr double kLeastGainAfterFailover = 6;

}  // namespace

EditBudget::EditBudget(std::size_t cache_bytes, std::size_t most, StubMemory stubs)
    : most_(most),
      most_on_primary_(std::clamp(cache_bytes - std::min(cache_bytes, kPrimaryFrameBytes), most / 3, most)),
      step_(most / 64 + 1),
      stubs_(std::move(stubs)),
      share_(most),
      stub_limit_(most / 2) {}

// A new primary keeps what it has, since a failover is no time for a burst of merges.
void EditBudget::assume(Role role, std::size_t memory) {
  if (role <= role_) return;
  role_ = role;
  share_ = std::max(memory + step_, role == Role::kPrimary ? most_ / 3 : most_ / 12);
}

void EditBudget::accept(std::size_t memory) { raise_to(share_, memory + step_); }

std::size_t EditBudget::most() const { return most_ - std::min(stubs_.held(), most_ / 4 * 3); }

// What lies above the usual mark takes a burst of edits, or a bad spell of the disk.
EditBudget::Marks EditBudget::marks() const {
  const std::size_t most = role_ == Role::kPrimary ? std::min(this->most(), most_on_primary_) : this->most();
  const std::size_t usual = std::min(share_.load(std::memory_order_relaxed), most - most / 16);
  const std::size_t top = std::min(usual + usual / 4, most);
  return {usual, top - (top - usual) / 4, top};
}

std::size_t EditBudget::merge_above() const {
  return groups_are_sparse_.load(std::memory_order_relaxed) ? marks().forced : marks().usual;
}

// Replay waits for room among the edits. A primary's merger gives way at first. But it would rather slow the
// commits than let the room run out, since single writes then cost the disk many times as much.
Urgency EditBudget::urgency(std::size_t memory) const {
  const Marks at = marks();
  if (memory <= at.usual) return Urgency::kBulk;
  if (role_ != Role::kPrimary) return Urgency::kCatchingUp;
  const std::size_t third = (at.forced - at.usual) / 3;
  if (memory <= at.usual + third) return Urgency::kBulk;
  return memory <= at.usual + 2 * third ? Urgency::kCatchingUp : Urgency::kMiss;
}

bool EditBudget::may_wait(std::size_t memory) const {
  const Marks at = marks();
  return role_ == Role::kPrimary && memory <= at.usual + (at.forced - at.usual) / 8 * 5;
}

// Where groups are sparse, ever shorter chains end in a write as the room runs out, until they leave as fast
// as they come. Such a write needs no read, and a merge does.
std::size_t EditBudget::shelving_limit(std::size_t memory) const {
  if (role_ != Role::kPrimary) return memory < most() ? busy_bytes() : 0;
  const Marks at = marks();
  if (memory >= at.forced) return 0;
  const std::size_t yield = yield_.load(std::memory_order_relaxed);
  if (yield != 0 && memory + step_ > at.usual) return std::min(kSingleWriteFactor * yield, kMostPageBytes);
  if (memory <= at.usual) return kMostPageBytes;
  constexpr double kHalvings = 7;
  const double pressure = static_cast<double>(memory - at.usual) / static_cast<double>(at.forced - at.usual);
  return static_cast<std::size_t>(kMostPageBytes * std::exp2(-kHalvings * pressure));
}

// Four times the usual, or twice where that is much. See journal/taking-log-in.md.
void EditBudget::note_yield(std::size_t page_bytes) {
  const std::size_t busy = std::max(std::min(4 * page_bytes, kMostPageBytes / 2), 2 * page_bytes);
  busy_bytes_ = std::clamp(busy, kMostEvictedBytes / 2, kMostPageBytes);
}

bool EditBudget::approve(const Merge& merge, std::size_t memory) {
  if (role_ == Role::kCatchingUp) return true;
  const std::size_t page_bytes = merge.bytes / (merge.pages + 1);
  note_yield(page_bytes);
  const Marks at = marks();
  if (role_ == Role::kPrimary) {
    const bool sparse = merge.cost > kMostPageCost * merge.pages;
    groups_are_sparse_ = sparse;
    yield_ = sparse ? 0 : kSingleWriteCost * merge.bytes / (merge.cost + 1);
    return !sparse || memory > at.forced;
  }
  if (page_bytes > 2 * kMostEvictedBytes) share_ = std::max(at.usual - std::min(at.usual, step_), most_ / 12);
  if (page_bytes >= kMostEvictedBytes || memory + step_ > most() - most() / 16) return true;
  share_ = memory + step_;
  return false;
}

// With M bytes, an edit begins a chain with a chance of about 1 / (1 + kM). So one more byte spares the
// chains, times the share of the edits that joined one, over M. A write of one page and a read cost alike.
// A page of a merge is both.
void EditBudget::rebalance(const Inflow& inflow, double reads_a_byte, std::size_t memory) {
  constexpr double kRemembered = 0.75;
  edits_lately_ = edits_lately_ * kRemembered + static_cast<double>(inflow.edits);
  chains_lately_ = chains_lately_ * kRemembered + static_cast<double>(inflow.chains);
  reads_lately_ = reads_lately_ * kRemembered + reads_a_byte;
  stubbed_lately_ = stubbed_lately_ * kRemembered + static_cast<double>(inflow.stubbed);
  groups_are_sparse_ = false;  // The merger looks again.
  const std::size_t usual = marks().usual;
  if (role_ == Role::kCatchingUp || memory + step_ < usual) return;  // The mark decides nothing yet.
  const double writes_a_byte =
      chains_lately_ * (1 - chains_lately_ / (edits_lately_ + 1)) / static_cast<double>(memory + step_);
  // Each of a standby's chains ends in a read and a write.
  if (role_ == Role::kStandby) return limit_stubs(kLeastGainAfterFailover * 2 * writes_a_byte);
  limit_stubs(std::max(writes_a_byte, reads_lately_));
  const double worth = (yield_ != 0 ? 2 : 1) * writes_a_byte;
  // A whole step stops the merges or doubles them. Chains begin where merges end, so the mark would swing.
  const bool is_far = worth > kClearGain * reads_lately_ || reads_lately_ > kClearGain * worth;
  const std::size_t move = is_far ? step_ : step_ / 4 + 1;
  if (worth > kLeastGain * reads_lately_) {
    share_ = usual + move;
  } else if (reads_lately_ > kLeastGain * worth && (is_far || memory <= usual + step_)) {
    share_ = std::max(usual - std::min(usual, move), most_ / 6);
  }
}

// Some always stay, to show what more would be worth. Stubs that take hardly any edits say nothing of that,
// as during a load in the order of the keys, and leave by their own clock.
void EditBudget::limit_stubs(double price) {
  const std::size_t held = stubs_.held();
  if (held < step_ || stubbed_lately_ < edits_lately_ / 256) return;
  // A chain that a stub begins needs a read after all, though one that neighbours share.
  const double spared =
      stubbed_lately_ * (1 - chains_lately_ / (edits_lately_ + 1) / 2) / static_cast<double>(held);
  if (price > kLeastGain * spared) {
    stub_limit_ = std::max(std::min(stub_limit_, held) - step_, most_ / 16);
  } else if (spared > kLeastGain * price) {
    stub_limit_ = std::min(stub_limit_ + step_, most_ / 2);
  }
  stubs_.set_limit(stub_limit_);
}

}  // namespace tideline
