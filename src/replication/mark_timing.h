// Whether commits are quicker if flush marks come late. Internal to this folder. It decides only speed.
//
// Two copies of a write need their marks, which take one more sync. Three need none. So marks may wait while
// the third copy usually comes sooner after the second than a mark would.
#pragma once

#include <algorithm>

#include "log/flush_mark.h"

namespace tideline {

class MarkTiming {
 public:
  // How far two nodes have flushed, how far three have, and how long a mark takes.
  void note(Lsn on_two, Lsn on_three, Duration mark_time, Instant time) {
    if (sampled_ == Lsn()) {
      if (on_two <= judged_) return;
      sampled_ = on_two;
      sampled_at_ = time;
    }
    const Duration without_third = longest_mark_delay(mark_time) + mark_time;
    if (on_three < sampled_ && time - sampled_at_ < without_third) return;
    usual_gap_ += (std::min(time - sampled_at_, without_third) - usual_gap_) / kSamples;
    judged_ = std::exchange(sampled_, Lsn());
    late_ = usual_gap_ < (late_ ? mark_time * 3 / 2 : mark_time);
  }

  [[nodiscard]] bool late() const { return late_; }

 private:
  static constexpr int kSamples = 16;

  Lsn sampled_;  // Two have it, and the third is awaited.
  Instant sampled_at_;
  Lsn judged_;
  Duration usual_gap_{};
  bool late_ = false;
};

}  // namespace tideline
