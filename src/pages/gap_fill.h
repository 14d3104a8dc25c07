// What other folders do with a cache whose node has leapt over log; see README.md.
#pragma once

#include <stop_token>

#include "pages/pages.h"

namespace tideline {

// Hears which pages have changed, before they are copied. It may take some out of the gap.
using AfterListing = std::function<void(std::span<const PageRange>)>;

// Copies every page of the gap from the node's primary, stores them, and records that the node is whole.
// Meanwhile readers get the pages that they miss from there too. It waits while the disk is full, and until
// the log that this node lacks is `archived`, since a primary must be able to fill the archive. After an
// error, call it again. Gives the bytes that were copied since the cache opened.
[[nodiscard]] Result<std::uint64_t> fill_gap(Control& control, PageCache& cache, PageSource& primary,
                                             const std::function<Lsn()>& archived,
                                             const std::stop_token& stop,
                                             const AfterListing& after_listing = {});

// Zero while that is not known.
[[nodiscard]] std::uint64_t bytes_in_gap_of(PageCache& cache);

// The cache may hold a page up to here, though replay has not come so far.
[[nodiscard]] Lsn newest_copy_in(PageCache& cache);

}  // namespace tideline
