#include "pages/note_floors.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace tideline {
namespace {

constexpr PositionSum kExactBit = PositionSum{1} << 127;

}  // namespace

NoteFloors::NoteFloors(Control* control) : control_(control) {
  if (control == nullptr) return;
  for (const PositionSum floor : control->state().note_floors)
    groups_.push_back({.floor = floor & ~kExactBit, .exact = (floor & kExactBit) != 0});
}

bool NoteFloors::admit(std::size_t group, PositionSum sum, bool copies_differ) {
  const std::lock_guard lock(mutex_);
  if (group >= groups_.size()) groups_.resize(group + 1);
  Group& read = groups_[group];
  if (sum < read.floor || (sum > read.floor && read.exact && !copies_differ)) return false;
  read.sum = sum;
  if (read.exact && copies_differ) read.must_loosen = any_must_give_way_ = true;
  return true;
}

void NoteFloors::change(std::size_t group, Lsn from, Lsn to) {
  const std::lock_guard lock(mutex_);
  Group& changed = groups_[group];
  changed.sum = changed.sum + to.bytes_since(Lsn()) - from.bytes_since(Lsn());
  if (to == from) return;
  changed.changed_since_taken = true;
  if (changed.exact) changed.must_loosen = any_must_give_way_ = true;
  if (to > from) return;
  changed.taken = 0;
  changed.must_give_way = changed.fell = any_must_give_way_ = true;
}

void NoteFloors::take_sums() {
  const std::lock_guard lock(mutex_);
  for (Group& group : groups_) {
    group.taken = forgone_ ? 0 : group.sum;
    group.changed_since_taken = false;
  }
}

Result<> NoteFloors::raise_to_sums() {
  std::unique_lock lock(mutex_);
  for (Group& group : groups_) {
    if (group.fell && !group.changed_since_taken && !group.must_give_way && !forgone_) {
      group.exact = true;
      group.fell = false;
    } else if (group.taken <= group.floor) {
      continue;
    }
    group.floor = group.taken;
    unrecorded_ = true;
  }
  return record(std::move(lock));
}

Result<> NoteFloors::give_way() {
  std::unique_lock lock(mutex_);
  if (std::exchange(any_must_give_way_, false)) {
    for (Group& group : groups_) {
      if (std::exchange(group.must_loosen, false) && std::exchange(group.exact, false)) unrecorded_ = true;
      if (std::exchange(group.must_give_way, false) && std::exchange(group.floor, 0) != 0) unrecorded_ = true;
    }
  }
  return record(std::move(lock));
}

void NoteFloors::forgo() {
  const std::lock_guard lock(mutex_);
  forgone_ = any_must_give_way_ = true;
  for (Group& group : groups_) group.must_give_way = group.must_loosen = true;
}

Result<> NoteFloors::record(std::unique_lock<Mutex> lock) {
  if (!unrecorded_ || control_ == nullptr) return {};
  std::vector<PositionSum> floors(groups_.size());
  std::ranges::transform(groups_, floors.begin(), [](const Group& group) {
    return group.exact ? group.floor | kExactBit : group.floor;
  });
  lock.unlock();
  TRY(control_->update([&](ControlState& state) { state.note_floors = floors; }));
  lock.lock();
  unrecorded_ = false;
  return {};
}

}  // namespace tideline
