#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/clock.h"
#include "runtime/sync.h"

namespace tideline {

// A process that goes by a member's name, but is not the one at that member's address.
struct Stray {
  std::string name;
  std::string host;  // That it connects from.
  auto operator<=>(const Stray&) const = default;
};

// Those that this node has met lately. Thread-safe.
class Strays {
 public:
  void note(const std::string& name, const std::string& host);
  [[nodiscard]] std::vector<Stray> recent() const;

 private:
  mutable Mutex mutex_;
  std::map<Stray, Instant> met_;  // Guarded by mutex_.
};

}  // namespace tideline
