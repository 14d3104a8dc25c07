#pragma once

#include "repo/runs/run.h"
#include "repo/store/fetch_cache.h"

namespace tideline::repo {

// Consecutive, oldest first.
using Runs = std::vector<std::shared_ptr<const Run>>;

// The list of what all of them did to some sorted pages. If one is lost or damaged, it says which.
[[nodiscard]] Result<Bytes> read_changes(const Runs& runs, std::span<const PageRange> pages,
                                         FetchCache& cache, const std::stop_token& stop,
                                         std::shared_ptr<const Run>* spoiled = nullptr,
                                         std::size_t requests_at_once = 32);

// About how much the runs hold from the first of these sorted pages to the last.
[[nodiscard]] std::uint64_t bytes_across(const Runs& runs, std::span<const PageRange> pages);

// Cuts sorted pages into portions, in order, of which the runs hold at most about `bytes`. Many runs may hold
// the same pages, and read_changes() has all their lists in memory at once.
[[nodiscard]] std::vector<std::vector<PageRange>> portions_of(const Runs& runs,
                                                              std::span<const PageRange> pages,
                                                              std::uint64_t bytes);

// Past the last page that they change.
[[nodiscard]] std::uint64_t page_count_of(const Runs& runs);

// Cuts the pages below `page_count` into zones, of which the runs hold about `zone_bytes` each. It cuts at
// multiples of `unit`.
[[nodiscard]] std::vector<PageRange> zones_of(const Runs& runs, std::uint64_t page_count,
                                              std::uint64_t zone_bytes, std::uint64_t unit = 1);

}  // namespace tideline::repo
