// Lets a reader skip most versions of a busy row.
//
// One version in 16 is a waypoint, one waypoint in 16 is of the second rank, and so on. A waypoint's
// record is followed by a Shortcut to the row's last waypoint of at least that rank, so a row's
// versions form a skip list. Only the primary's memory knows where the last waypoints are, and only
// for the busiest rows. What it forgets costs a reader time, and nothing else.
#pragma once

#include <array>

#include "runtime/latch.h"
#include "txn/versions.h"

namespace tideline::txn {

// Thread-safe. Call it under the latch of the row's leaf.
class Waypoints {
 public:
  // Zero for a version that is no waypoint.
  [[nodiscard]] static unsigned rank_of(TransactionId writer, std::uint64_t write_number,
                                        TransactionId previous_writer);

  // Appends the shortcut, if one is known, for a waypoint that is about to be stored so.
  void append_shortcut(TreeId tree, ByteView key, unsigned rank, ByteView stored, Bytes& records);
  // The version is in its leaf, and will be logged after `position`.
  void add(TreeId tree, ByteView key, unsigned rank, ByteView stored, Lsn position);
  // Call when a rollback to a savepoint has given the row up. It needs no latch.
  void forget(TreeId tree, ByteView key);

 private:
  static constexpr unsigned kRanks = 5;
  static constexpr std::size_t kRows = 2048;

  struct Waypoint {
    Lsn position;
    Bytes stored;  // Empty if there is none yet.
  };
  struct BusyRow {
    Latch latch;
    unsigned credit = 0;  // Rises with its own waypoints, and falls with those of rows that want its place.
    TreeId tree{};
    Bytes key;
    std::array<Waypoint, kRanks> last;
  };

  BusyRow& place_of(TreeId tree, ByteView key);

  std::array<BusyRow, kRows> rows_;
};

}  // namespace tideline::txn
