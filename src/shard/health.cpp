#include "shard/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace tideline {
namespace {

// journal/limping.md has the reasons for these.
constexpr std::size_t kSlowSlicesNeeded = 5;
constexpr Duration kLeastDiskDelay = 10ms;
constexpr Duration kLeastNetworkDelay = 100ms;  // A lost packet costs twice that, and a full link much less.
constexpr Duration kBestHalfLife = 10min;
constexpr double kLeastBusyCores = 0.5;

template <class T>
T lower_median(std::vector<T> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

template <class Slices>
Work mean_work(const Slices& slices, Resource resource) {
  Work mean;
  for (const Slice& slice : slices) {
    mean.operations += slice.of(resource).work.operations / static_cast<double>(slices.size());
    mean.bytes += slice.of(resource).work.bytes / static_cast<double>(slices.size());
  }
  return mean;
}

bool near_its_best(Resource resource, const Work& work, const Work& best) {
  if (resource == Resource::kProcessor && work.operations < kLeastBusyCores) return false;
  const double share = resource == Resource::kNetwork ? 0.75 : 0.5;  // A lossy link still carries half.
  return work.operations > share * best.operations || work.bytes > share * best.bytes;
}

}  // namespace

std::string_view name_of(Resource resource) {
  return ByResource<std::string_view>{{"processor", "log disk", "page disk", "network"}}.of(resource);
}

std::string Symptom::describe() const {
  return fmt::format("its {} {} {:.0f} ms, against {:.1f} ms on the other nodes", name_of(resource),
                     hung ? "has hung for" : "delays work by", to_seconds(delay) * 1000,
                     to_seconds(peers_delay) * 1000);
}

void Chart::add(const Slice& slice) {
  window_.push_back(slice);
  if (window_.size() > kWindow) window_.pop_front();
  const double kept = std::exp2(-to_seconds(slice_) / to_seconds(kBestHalfLife));
  for (const Resource resource : kResources) {
    stuck_.of(resource) = slice.of(resource).stuck ? stuck_.of(resource) + 1 : 0;
    if (window_.size() < kWindow) continue;
    const Work work = mean_work(window_, resource);
    Work& best = best_.of(resource);
    best = {std::max(best.operations * kept, work.operations), std::max(best.bytes * kept, work.bytes)};
  }
}

Duration Chart::least_delay(Resource resource) const {
  if (resource == Resource::kProcessor) return slice_ / 4;
  return resource == Resource::kNetwork ? kLeastNetworkDelay : kLeastDiskDelay;
}

ByResource<Duration> Chart::delays() const {
  ByResource<Duration> delays{};
  for (const Resource resource : kResources) {
    std::vector<Duration> recent;
    for (const Slice& slice : window_) recent.push_back(slice.of(resource).delay);
    recent.push_back(Duration::max());  // The upper median, so that a shared fault shows on the peers first.
    if (!window_.empty())
      delays.of(resource) = std::max(lower_median(recent), slice_ * slices_stuck(resource));
  }
  return delays;
}

std::optional<Symptom> Chart::judge(std::span<const Vitals> peers) const {
  if (peers.empty()) return std::nullopt;
  std::optional<Symptom> explained;
  for (const Resource resource : kResources) {
    std::vector<Duration> theirs;
    for (const Vitals& peer : peers) theirs.push_back(peer.delays.of(resource));
    Symptom symptom{
        .resource = resource, .delay = delays().of(resource), .peers_delay = lower_median(theirs)};
    const Duration slow = std::max(least_delay(resource), symptom.peers_delay * kTimesPeers);
    std::vector<Slice> slow_slices;
    for (const Slice& slice : window_) {
      // A wait for a disk or a peer ends only once the task runs again.
      const Duration late =
          resource == Resource::kProcessor ? Duration() : slice.of(Resource::kProcessor).delay;
      if (slice.of(resource).delay >= slow + late) slow_slices.push_back(slice);
    }
    symptom.hung = slices_stuck(resource) >= kSlicesInTimeout && symptom.delay >= slow;
    if (symptom.hung) return symptom;
    if (slow_slices.size() < kSlowSlicesNeeded) continue;
    symptom.work = mean_work(slow_slices, resource);
    symptom.overloaded = near_its_best(resource, symptom.work, best_.of(resource)) ||
                         std::ranges::all_of(slow_slices, &Slice::held_back);
    if (!symptom.overloaded || resource == Resource::kProcessor) return symptom;
    if (!explained) explained = symptom;
  }
  return explained;
}

Load Chart::load() const {
  return {mean_work(window_, Resource::kProcessor).operations,
          mean_work(window_, Resource::kPageDisk).operations};
}

bool spared_by(const Symptom& symptom, const Vitals& vitals) {
  return !vitals.limping() && vitals.delays.of(symptom.resource) * kTimesPeers <= symptom.delay;
}

bool has_processor_to_spare(double trial_cores, double cores) {
  constexpr double kUncontendedCores = 0.5;  // The trial has one thread.
  return trial_cores >= std::min(kUncontendedCores, cores * kTimesPeers);
}

Work trial_for(const Symptom& symptom) {
  const double seconds = kTimesPeers * to_seconds(kTrialTime);
  return {symptom.work.operations * seconds, symptom.work.bytes * seconds};
}

}  // namespace tideline
