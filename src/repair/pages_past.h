// Which pages of a folder may be past a rollback's target. Unlike a failover's fork, that can lie before the
// redo pointer, and before all the log that the node still has.
#pragma once

#include <stop_token>
#include <vector>

#include "log/log.h"

namespace tideline {

// Adds the pages that the log edits from `from` to `to`, and leaves all sorted and distinct.
[[nodiscard]] Result<> add_edited_pages(LogSource& log, Lsn from, Lsn to, std::vector<PageId>& pages);

// Those that the page files may hold in a version past `fork`, sorted. The cache must be closed.
// A node with a gap may have to read all its pages for this.
[[nodiscard]] Result<std::vector<PageId>> stored_pages_past(Control& control, Log& log, Lsn fork,
                                                            const std::stop_token& stop = {});

// A page's version may fall before the page is synced, so a rewind that went by versions stores its list.
[[nodiscard]] Result<> store_rewind_list(const Control& control, Lsn fork, std::span<const PageId> pages);
// kNotFound unless it is there, and was made for this fork.
[[nodiscard]] Result<> add_rewind_list(const Control& control, Lsn fork, std::vector<PageId>& pages);
void remove_rewind_list(const Control& control);

}  // namespace tideline
