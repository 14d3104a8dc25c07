// Whether a node limps, judged against its peers. Pure. It decides when to try something, never what is safe.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "runtime/clock.h"

namespace tideline {

// A slow processor delays all the others, and a slow disk is rarely the network's doing: the first is blamed.
enum class Resource : std::uint8_t { kProcessor, kLogDisk, kPageDisk, kNetwork };
inline constexpr std::array kResources = {Resource::kProcessor, Resource::kLogDisk, Resource::kPageDisk,
                                          Resource::kNetwork};
[[nodiscard]] std::string_view name_of(Resource resource);

template <class T>
struct ByResource : std::array<T, kResources.size()> {
  T& of(Resource resource) { return (*this)[std::to_underlying(resource)]; }
  [[nodiscard]] const T& of(Resource resource) const { return (*this)[std::to_underlying(resource)]; }
};

// Done in a second. A processor's operations are cores.
struct Work {
  double operations = 0;
  double bytes = 0;
  bool operator==(const Work&) const = default;
};

// One resource over one slice of time, a quarter of the failover timeout.
struct Sample {
  Duration delay{};
  Work work;
  bool stuck = false;  // Work waited throughout, and none got done.
};
struct Slice : ByResource<Sample> {
  bool held_back = false;  // Writers were made to wait, so it did less than it could.
};

inline constexpr int kTimesPeers = 4;

// A resource that has been that many times slower than on the other nodes, for more than a moment.
struct Symptom {
  Resource resource{};
  Duration delay{};
  Duration peers_delay{};
  Work work;
  bool hung = false;
  bool overloaded = false;  // It does about as much as it ever did, or as it may, so load explains the delay.
  bool operator==(const Symptom&) const = default;

  [[nodiscard]] std::string describe() const;
};

// What a node's machine does for it, in a second.
struct Load {
  double cores = 0;
  double transfers = 0;  // Of its page disk.
  bool operator==(const Load&) const = default;
};

// What a node tells its peers.
struct Vitals {
  ByResource<Duration> delays{};
  std::optional<Symptom> symptom;
  bool convalescent = false;  // It limped lately.
  bool gave_way = false;      // As primary, a moment ago.
  bool too_weak = false;      // Its machine could not carry its primary's load.
  Load load;
  bool operator==(const Vitals&) const = default;

  [[nodiscard]] bool limping() const { return symptom && !symptom->overloaded; }
  [[nodiscard]] bool hung() const { return symptom && symptom->hung; }
};

// A node's recent slices, and the most that each resource has done.
class Chart {
 public:
  static constexpr int kSlicesInTimeout = 4;
  static constexpr std::size_t kWindow = 6;

  explicit Chart(Duration failover_timeout) : slice_(failover_timeout / kSlicesInTimeout) {}

  void add(const Slice& slice);
  [[nodiscard]] ByResource<Duration> delays() const;
  [[nodiscard]] Load load() const;
  // Without peers there is nothing to judge by.
  [[nodiscard]] std::optional<Symptom> judge(std::span<const Vitals> peers) const;

 private:
  [[nodiscard]] Duration least_delay(Resource resource) const;
  [[nodiscard]] int slices_stuck(Resource resource) const { return stuck_.of(resource); }

  Duration slice_;
  std::deque<Slice> window_;
  ByResource<int> stuck_{};
  ByResource<Work> best_{};
};

// Whether a node with these vitals is well clear of the symptom.
[[nodiscard]] bool spared_by(const Symptom& symptom, const Vitals& vitals);

// Whether a successor that got `trial_cores` in a trial would do much better than a primary that gets
// `cores`.
[[nodiscard]] bool has_processor_to_spare(double trial_cores, double cores);

// What a successor's disk must get done in that time to be much better than one with the symptom. It is far
// more than the burst that a capped disk allows.
inline constexpr Duration kTrialTime = 500ms;
[[nodiscard]] Work trial_for(const Symptom& symptom);

}  // namespace tideline
