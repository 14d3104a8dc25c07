#include "pages/version_digests.h"

namespace tideline {
namespace {

// An entry of the control file with this bit is two digests. Without it, it is a lower bound of a sum, whose
// top bit means nothing.
constexpr PositionSum kPairMark = PositionSum{1} << 126;
constexpr int kDigestBits = 63;
constexpr std::uint64_t kDigestMask = (std::uint64_t{1} << kDigestBits) - 1;

PositionSum pair_of(std::uint64_t one, std::uint64_t other) {
  return kPairMark | PositionSum{one & kDigestMask} << kDigestBits | (other & kDigestMask);
}

bool fits(PositionSum recorded, std::uint64_t digest, PositionSum sum) {
  if ((recorded & kPairMark) == 0) return sum >= recorded % kPairMark;
  digest &= kDigestMask;
  return digest == (recorded & kDigestMask) || digest == (recorded >> kDigestBits & kDigestMask);
}

}  // namespace

// The finaliser of SplitMix64. It is part of the stored format.
std::uint64_t VersionDigests::share_of(PageId page, Lsn stored) {
  if (stored == Lsn()) return 0;
  std::uint64_t mixed = stored.offset() + number_of(page) * 0x9E3779B97F4A7C15;
  mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
  mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
  return mixed ^ mixed >> 31;
}

VersionDigests::VersionDigests(Control* control) : control_(control) {
  if (control == nullptr) return;
  for (const PositionSum recorded : control->state().version_digests) families_.push_back({recorded});
}

bool VersionDigests::admit(std::size_t family, std::uint64_t digest, PositionSum sum) {
  const MutexLock lock(mutex_);
  if (family >= families_.size()) families_.resize(family + 1);
  Family& read = families_[family];
  if (!fits(read.recorded, digest, sum)) return false;
  read.digest = digest;
  read.stage = Stage::kAdmitted;
  return true;
}

bool VersionDigests::admit_unread(std::size_t family, std::uint64_t digest) {
  const MutexLock lock(mutex_);
  if (family >= families_.size() || families_[family].recorded != pair_of(digest, digest)) return false;
  families_[family].digest = digest;
  families_[family].stage = Stage::kAdmitted;
  return true;
}

void VersionDigests::adopt_admitted() {
  const MutexLock lock(mutex_);
  for (Family& family : families_) {
    if (family.stage == Stage::kAdmitted) family.stage = Stage::kAdopted;
  }
}

Result<> VersionDigests::announce(const Steps& steps) {
  if (control_ == nullptr) return {};
  std::vector<PositionSum> entries;
  MutexLock lock(mutex_);
  for (std::size_t index = 0; index < families_.size(); ++index) {
    const Family& family = families_[index];
    const auto step = steps.find(index);
    const std::uint64_t next = family.digest + (step != steps.end() ? step->second : 0);
    entries.push_back(family.stage == Stage::kAdopted ? pair_of(family.digest, next) : family.recorded);
  }
  lock.unlock();
  return control_->update([&](ControlState& state) { state.version_digests = entries; });
}

void VersionDigests::advance(const Steps& steps) {
  const MutexLock lock(mutex_);
  for (const auto& [family, step] : steps) families_[family].digest += step;
}

}  // namespace tideline
