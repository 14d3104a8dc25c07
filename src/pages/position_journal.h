#pragma once

#include <array>
#include <span>
#include <vector>

#include "pages/page.h"
#include "runtime/file.h"

namespace tideline {

// The latest changes to the versions of a PositionFile, in the order in which they were made. Scattered
// changes would each cost a block of that file; here they are appended, and go there many at a time.
//
// The journal is two generations, an even and an odd one, and a new one takes the place of the one before
// last. Each is kept twice, and the copy that goes further counts, so any one file may go back in time.
//
//   position-changes.{even,odd}[.twin] = batches, each from the start of a sector. The first is empty
//   a batch = sealed: its generation (8), its offset (8), and for each change the page (8) and its version
//   (8)
//
// For one task at a time.
class PositionJournal {
 public:
  struct Change {
    PageId page;
    Lsn version;
  };

  // Appends what the journal holds to `changes`, oldest first.
  static Result<PositionJournal> open(const Path& data_dir, std::vector<Change>& changes);

  // All that follows is durable on return, and only append() needs free space, unless the journal is empty.
  [[nodiscard]] Result<> append(std::span<const Change> changes);
  // Forgets the older generation.
  [[nodiscard]] Result<> turn_over() { return begin(generation_ + 1); }
  // Forgets both.
  [[nodiscard]] Result<> clear();

  // Of the newer generation.
  [[nodiscard]] std::uint64_t bytes() const { return end_; }
  // No change is to this page or a later one.
  [[nodiscard]] std::uint64_t page_limit() const { return page_limit_; }

 private:
  Result<> begin(std::uint64_t generation);
  Result<> write(std::uint64_t generation, std::uint64_t offset, std::span<const Change> changes);

  std::array<std::array<File, 2>, 2> files_;  // By the generation's parity.
  std::uint64_t generation_ = 0;              // Zero before the first.
  std::uint64_t end_ = 0;
  std::uint64_t page_limit_ = 0;
};

}  // namespace tideline
