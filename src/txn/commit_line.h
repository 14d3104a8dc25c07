// Keeps commits from slipping between a SERIALIZABLE transaction's check and its record (X14).
#pragma once

#include <memory>

#include "txn/lanes.h"
#include "txn/read_set.h"

namespace tideline::txn {

// Every commit takes a ticket after its last write, and waits only for earlier ones. Thread-safe.
class CommitLine {
 public:
  // That of a commit which has found nobody in the line, or has yet to look.
  static constexpr std::uint64_t kFirstTicket = 1;

  // A commit that others may have to wait for though they have met none of its rows: it checks its reads, or
  // changes the catalog. Only `has_left` changes once it is in the line.
  class Place {
   public:
    Place(std::optional<std::vector<Read>> its_reads, bool is_of_catalog);

    [[nodiscard]] bool covers(TreeId tree, ByteView key) const;

    const std::optional<std::vector<Read>> reads;  // As ReadSet::unprotected() gives them.
    const bool changes_catalog;
    std::atomic<bool> has_left = false;

   private:
    std::vector<ByteView> furthest_;  // For each read, the last `until` in its tree so far.
  };
  using Places = std::vector<std::shared_ptr<const Place>>;

  // Sets the lane's ticket, and gives the places before it. `own` may be null.
  [[nodiscard]] Places enter(Lane& lane, const std::shared_ptr<Place>& own);
  void leave(Place& place);

 private:
  alignas(64) std::atomic<std::size_t> length_ = 0;
  Mutex mutex_;
  Places places_ GUARDED_BY(mutex_);
  std::uint64_t last_ticket_ GUARDED_BY(mutex_) = kFirstTicket;
};

}  // namespace tideline::txn
