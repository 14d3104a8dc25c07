// A vacant page is a free page whose disk space may go back to the file system. It is an ordinary page with
// one particular body, which the files store as a hole. So it is logged, copied and compared like any other.
#pragma once

#include <span>

#include "base/result.h"
#include "pages/edit.h"

namespace tideline {

class PageCache;

// Logs that this free page is vacant, unless it is stored as a hole already. Gives whether it did.
[[nodiscard]] Result<bool> vacate_page(PageCache& cache, PageId id);
// Stores those of these sorted pages that are saved, and frees their frames. Left to the evictor, they would
// first push other pages out of the cache.
[[nodiscard]] Result<> store_vacated(PageCache& cache, std::span<const PageId> pages);

// Judges by the checksum alone.
[[nodiscard]] bool vacates(const Edit& edit);
// For a sealed page.
[[nodiscard]] bool is_vacant(PageId id, const char* page);
// Builds and seals the page that a hole stands for.
void make_vacant(PageId id, char* page, Lsn position);

// An empty page is vacant, or was never written and so is at position zero. Its position says all about it.
[[nodiscard]] bool is_empty_page(PageId id, const char* page);
void make_empty_page(PageId id, char* page, Lsn position);

}  // namespace tideline
