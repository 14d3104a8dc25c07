#pragma once

#include "pages/files.h"
#include "pages/page_origin.h"
#include "runtime/task.h"

namespace tideline {

// Fetches all absent pages, however many tries that takes, and then records that the node is whole. For a
// read-only copy it only counts them. `files` must have absent pages.
[[nodiscard]] Task start_filling(Control& control, PageFiles& files, PageOrigin& origin);

}  // namespace tideline
