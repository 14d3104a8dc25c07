// Whether the transactions that told a client their id have committed. A ring of pages has two bits for each
// number: one is logged before the id leaves, and the other in the commit's own record (X15).
#pragma once

#include "runtime/sync.h"
#include "tree/space.h"
#include "txn/transaction.h"

namespace tideline::txn {

// Only a primary has one. Thread-safe.
class Fates {
 public:
  static constexpr std::uint64_t kNumbersPerPage = 32'000;
  // Neighbouring numbers commit at about the same time, so they take turns on so many pages.
  static constexpr std::uint64_t kStripes = 16;
  static constexpr std::uint64_t kPages = 125 * kStripes;
  static constexpr std::uint64_t kNumbersKept = kPages * kNumbersPerPage;

  explicit Fates(Space& space) : space_(space) {}

  // Gives the page for store_commit().
  [[nodiscard]] Result<PagePin> store_told(std::uint64_t number);
  static void store_commit(Change& change, const WriteLatch& page, std::uint64_t number);

 private:
  [[nodiscard]] Result<PageNumber> add_page(PageId parent, std::size_t offset);

  Space& space_;
  Mutex adding_;
};

// Numbers of lost or undone log must not be given again, or a client would hear another transaction's fate.
// For a new primary, before it opens its lanes. `loss` is the newest such break, if there was any.
// Data with another shard's mark was restored, and lacks that shard's later log.
[[nodiscard]] Result<> leap_past_lost_ids(PageCache& cache, Timeline loss, std::uint32_t shard_mark);

}  // namespace tideline::txn
