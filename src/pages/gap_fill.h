// What other folders do with a cache whose node has leapt over log; see README.md.
#pragma once

#include <stop_token>

#include "pages/pages.h"

namespace tideline {

// All are optional.
struct FillAids {
  // How far the primary has come. The fill gives way while replay is behind that.
  std::function<Lsn()> heard_saved;
  // Where the pages come from that no reader waits for. It is called once, and the source outlasts the fill.
  std::function<PageSource&()> choose_source;
  // Hears which pages have changed, before any but large values are copied. It may take some out of the gap.
  std::function<void(std::span<const PageRange>)> after_listing;
};

// Copies every page of the gap, stores them, and records that the node is whole. Meanwhile readers get the
// pages that they miss from the node's primary. It waits while the disk is full, and until the log that this
// node lacks is `archived`, since a primary must be able to fill the archive. After an error, call it again.
// Gives the bytes that were copied since the cache opened.
[[nodiscard]] Result<std::uint64_t> fill_gap(Control& control, PageCache& cache, PageSource& primary,
                                             const std::function<Lsn()>& archived,
                                             const std::stop_token& stop, const FillAids& aids = {});

// What is left to copy and store. It is a page at least, unless only the archive is awaited.
[[nodiscard]] std::uint64_t bytes_in_gap_of(PageCache& cache);

// The cache may hold a page up to here, though replay has not come so far.
[[nodiscard]] Lsn newest_copy_in(PageCache& cache);

}  // namespace tideline
