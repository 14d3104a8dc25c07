#pragma once

#include <array>
#include <span>
#include <vector>

#include "pages/page.h"
#include "runtime/file.h"

namespace tideline {

// Takes disk space for the file's first `wanted` bytes.
[[nodiscard]] Result<> extend_to(const File& file, std::uint64_t wanted);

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
  static constexpr std::uint64_t kLeastFileBytes = 32 * kKiB;

  struct Change {
    PageId page;
    Lsn version;
  };

  // Appends what the journal holds to `changes`, oldest first.
  static Result<PositionJournal> open(const Path& data_dir, std::vector<Change>& changes);

  // Takes the disk space with which it gets by, in small batches, when the disk is full.
  [[nodiscard]] Result<> take_least_space();
  // Takes disk space for the next batch, and gives how many of these changes there is space for.
  [[nodiscard]] Result<std::size_t> take_space(std::size_t changes);

  // All that follows is durable on return. A crash keeps or loses a batch whole.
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
