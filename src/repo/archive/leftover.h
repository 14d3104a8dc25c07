// Paces uploads to what more urgent work leaves of the links. Nobody knows in advance how much that is, so
// they speed up while that work has slack, and slow down when it has none.
#pragma once

#include <cstdint>
#include <functional>

#include "runtime/sync.h"

namespace tideline::repo {

struct Crowding {
  double strain = 0;  // How much of its slack the more urgent work has used: 1 is all.
  double least_bytes_per_second = 0;
};

class LeftoverRate {
 public:
  explicit LeftoverRate(double first_bytes_per_second) : usual_(first_bytes_per_second) {}

  // Gives the rate, which has been in full use for `seconds` since the last call.
  [[nodiscard]] double use(const Crowding& crowding, double seconds);

 private:
  double usual_;  // The rate at a strain of 1.
};

// Thread-safe.
class Leftover {
 public:
  Leftover(double first_bytes_per_second, std::function<Crowding()> read)
      : read_(std::move(read)), rate_(first_bytes_per_second) {}

  // Returns early on a stop.
  void wait_to_send(std::uint64_t bytes, const std::stop_token& stop);

 private:
  const std::function<Crowding()> read_;

  Mutex mutex_;  // Guards the rest, and is held by whoever is next.
  LeftoverRate rate_;
  Instant reckoned_at_;
  double owed_bytes_ = 0;
};

}  // namespace tideline::repo
