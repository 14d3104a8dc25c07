#pragma once

#include <span>

#include "pages/page.h"
#include "runtime/file.h"

namespace tideline {

// Reads sorted pages from the page files and changes nothing, so a cache may have them open. A page may be
// torn or out of date; one that was never written is left as it is.
[[nodiscard]] Result<> peek_at_pages(const Path& data_dir, std::span<const PageBuffer> pages);

}  // namespace tideline
