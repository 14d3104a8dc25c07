// Whether a standby takes its log over several connections. Internal to this folder. It decides only speed.
//
// Several carry more than one. But the log must then be put in order, and a commit waits for the slowest of
// all their threads. So one serves for as long as it has time to spare.
#pragma once

#include <utility>

#include "runtime/clock.h"

namespace tideline {

class Striping {
 public:
  // A subscription took this long over a chunk, from its first byte until the log had it.
  void note_chunk(Duration taken) { occupied_ += taken; }

  // `lag` is for how long the first missing byte has been written. On a slow link one chunk outlasts a calm,
  // and each change of conduits makes it carry log twice.
  void review(Duration elapsed, Duration lag) {
    if (lag > kLongestLag) {
      wanted_ = true;
      calm_ = {};
    }
    if ((watched_ += elapsed) < kReviewGap) return;
    const Duration watched = std::exchange(watched_, {});
    const Duration occupied = std::exchange(occupied_, {});
    calm_ = occupied < watched / 3 ? calm_ + watched : Duration();
    wanted_ = occupied > watched * 2 / 3 || (wanted_ && calm_ < kCalmToEnd);
  }

  [[nodiscard]] bool wanted() const { return wanted_; }

 private:
  static constexpr Duration kReviewGap = 200ms;  // Well before a primary gives the tree up for a mesh.
  static constexpr Duration kLongestLag = 100ms;
  static constexpr Duration kCalmToEnd = 2s;

  Duration watched_{};
  Duration occupied_{};
  Duration calm_{};
  bool wanted_ = false;
};

}  // namespace tideline
