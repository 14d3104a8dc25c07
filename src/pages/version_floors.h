#pragma once

#include <vector>

#include "log/control.h"

namespace tideline {

// Notices versions of pages that were lost in all their copies. Versions rise, so the control file keeps the
// sum that each group of them has durably reached: its floor. A crash can only leave more than that. Before a
// version that fell is stored, as when the files are cut, its floor is taken away.
//
// Thread-safe, but the calls that give a Result are for one task at a time.
class VersionFloors {
 public:
  // Without a control file there are none.
  explicit VersionFloors(Control* control);

  // When a group has been read. False if it is below its floor.
  [[nodiscard]] bool admit(std::size_t group, PositionSum sum);
  // For a group that was admitted.
  void change(std::size_t group, Lsn from, Lsn to);

  // A sync takes the sums first, and makes them the floors once it has stored all that they count.
  void take_sums();
  [[nodiscard]] Result<> raise_to_sums();
  // Between picking versions and storing them.
  [[nodiscard]] Result<> give_way();
  // For files that cannot take every version.
  void forgo();

 private:
  struct Group {
    PositionSum floor = 0;
    PositionSum sum = 0;
    PositionSum taken = 0;  // Zero again if a version has fallen since.
    bool must_give_way = false;
  };

  // Releases the lock first.
  Result<> record(std::unique_lock<Mutex> lock);

  Control* const control_;
  Mutex mutex_;  // Guards the rest.
  std::vector<Group> groups_;
  bool any_must_give_way_ = false;
  bool forgone_ = false;
  bool unrecorded_ = false;
};

}  // namespace tideline
