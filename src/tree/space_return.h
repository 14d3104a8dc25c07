#pragma once

#include <deque>
#include <vector>

#include "runtime/clock.h"
#include "tree/space.h"

namespace tideline {

// Decides how fast free pages give their disk space back. A disk that frees blocks can hold up commits for
// tens of milliseconds (journal/stalls.md), so under load it is a trickle, unless the room is needed. An idle
// shard goes as fast as its slices are saved and stored (journal/returning-space.md).
class SpaceReturn {
 public:
  enum class Standbys : bool { kKeepUp, kLag };

  explicit SpaceReturn(Space& space, Instant time = now())
      : space_(space), judged_at_(time), log_end_(space.cache().log().end()) {}

  // One task calls these two in turn, a few times a second or more, and at once while either gives true.
  // This logs a slice of pages as vacant. Not together with Space::release_all().
  [[nodiscard]] Result<bool> step(Instant time, Standbys standbys = Standbys::kKeepUp);
  // This makes holes of the slices that are saved.
  [[nodiscard]] Result<bool> store_saved();

 private:
  struct Slice {
    std::vector<PageId> pages;
    Lsn log_end;
  };

  void judge(Instant time);
  Result<> log_slice();
  [[nodiscard]] std::uint64_t surplus_pages() const;
  [[nodiscard]] std::uint64_t room_bytes() const;

  Space& space_;
  Instant judged_at_;
  Lsn log_end_;                     // After the last step.
  std::uint64_t others_bytes_ = 0;  // Logged between steps, since it last judged.
  bool idle_ = false;
  double credit_ = 0;  // In pages.
  std::deque<Slice> unstored_;
};

}  // namespace tideline
