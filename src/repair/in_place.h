#pragma once

#include "pages/pages.h"

namespace tideline {

// Writes a primary's page anew while it serves: from its frame, or else from `standby`.
[[nodiscard]] Result<> mend_in_place(PageCache& cache, PageId page, PageSource& standby,
                                     const std::stop_token& stop);

}  // namespace tideline
