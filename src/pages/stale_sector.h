// Tells a torn page from one with a sector that the disk has lost, where the edits cannot: the page differs
// only in values that end in their own CRC32C, and its edits are of 0.5.0 or earlier, so they have no body
// check.
#pragma once

#include "pages/page.h"

namespace tideline {

// For a page that is not intact: whether its header and its CRC32C are as they should be.
[[nodiscard]] bool fails_only_its_digest(PageId id, const char* page);

// Whether an interrupted write can have left such a page. `edits` are as PendingEdits::Slot::copy() gives
// them, in any order, and hold all since the page's last synced write, up to `consistent_at`.
[[nodiscard]] bool could_be_torn(PageId id, const char* page, ByteView edits, Lsn consistent_at);

}  // namespace tideline
