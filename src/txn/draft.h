#pragma once

#include <optional>

#include "txn/lanes.h"
#include "txn/summary.h"
#include "txn/waypoints.h"

namespace tideline::txn {

inline constexpr std::size_t kMaxInlineValueBytes = kMaxInlineBytes - sizeof(RowHeader);
static_assert(kMaxKeyBytes <= kMaxInlineValueBytes, "a moved row's value is its new key");

struct NewVersion {
  std::optional<Operation> operation;  // Empty for a lock.
  std::uint8_t flags = 0;
  std::optional<ByteView> value;  // Empty keeps the present one, which logs nothing.
  const LargeValue* replaces = nullptr;
};

// The bytes of a row's next version, for its leaf and for its lane.
class VersionDraft {
 public:
  struct Place {
    TreeId tree;
    ByteView key;
    ByteView present;  // The stored row; empty if there is none.
    std::uint64_t write_number;
    std::size_t records_before = 0;  // Bytes that will be appended to the lane first.
  };

  // Holds until the lane's next make_room().
  void compose(const LaneWriter& lane, Waypoints& waypoints, const Place& place, const NewVersion& version);
  // Call once the version is in its leaf, and before that is logged.
  void add_waypoint(Waypoints& waypoints, const PageCache& cache) const {
    if (rank_ > 0) waypoints.add(row_.tree, row_.key, rank_, stored, cache.applied());
  }

  Bytes stored;
  Bytes record;                    // With its shortcut, if it has one.
  std::size_t leaf_room = 0;       // What the leaf must have to spare.
  std::uint64_t chores = 0;        // Counts the versions that clean-up will have to visit. See Backlog.
  std::uint64_t record_bytes = 0;  // Counts likewise what it will have to read and free.

 private:
  RowRecord row_;
  unsigned rank_ = 0;
};

}  // namespace tideline::txn
