// The one page that describes the store as a whole, and where the other well-known pages are.
#pragma once

#include "pages/pages.h"
#include "tree/page_kind.h"
#include "tree/space.h"
#include "txn/row.h"

namespace tideline::txn {

inline constexpr PageId kMetaPage{1};
inline constexpr PageId kFirstLanePage{2};
inline constexpr Owner kVersionPageOwner = 1;
inline constexpr Owner kReceiptPageOwner = 2;
inline constexpr Owner kFatesPageOwner = 3;

struct Meta {
  static constexpr std::uint16_t kFormat = 1;  // Of every page that src/tree and src/txn write.

  PageKind kind = PageKind::kMeta;
  std::uint8_t unused = 0;
  std::uint16_t format = kFormat;
  std::uint32_t next_tree_serial = 64;
  std::uint64_t catalog_version = 1;
  std::uint64_t transaction_count = 1;  // No transaction's number has reached this.
  TransactionId settled{1};             // Earlier ones committed behind the horizon, or left no row behind.
  Lsn horizon;                          // Raised before anything that an older snapshot needs is removed.
  // Earlier ones committed and are saved, or left no row behind. No snapshot holds it back. It is below
  // `settled` only in older data, which lacks it.
  TransactionId decided{};
  // For these three, see fates.h. Older data has zeros there.
  std::uint64_t leapt_for = 0;
  PageNumber fates_directory = 0;
  std::uint32_t shard_mark = 0;

  [[nodiscard]] TransactionId first_undecided() const { return std::max(settled, decided); }
};
static_assert(sizeof(Meta) == 64);

// What else the meta page holds: the number of the newest receipt page or zero, and UntidyTrees.
inline constexpr std::size_t kNewestReceiptPageOffset = 1016;
inline constexpr std::size_t kUntidyTreesOffset = 1024;
static_assert(sizeof(Meta) <= kNewestReceiptPageOffset);

struct MetaReading {
  Meta meta;
  Lsn position;
};

// kUnavailable while the pages are blank.
[[nodiscard]] Result<MetaReading> read_meta(PageCache& cache);

// Writes the well-known pages, the meta page last. May be repeated until that has happened.
[[nodiscard]] Result<> format_store(PageCache& cache);

// Logs `edit(Meta&)` and gives its position.
template <class Edit>
[[nodiscard]] Result<Lsn> update_meta(PageCache& cache, Edit edit) {
  const PagePin pin = TRY(cache.pin(kMetaPage));
  const WriteLatch page(pin);
  auto meta = load<Meta>(page.body());
  edit(meta);
  Change change(cache);
  change.set(page, 0, meta);
  return change.commit();
}

}  // namespace tideline::txn
