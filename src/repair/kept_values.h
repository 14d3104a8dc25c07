// A large value may take a quarter of a page as a kept record, or less. So a resync that copied every page
// might not fit on a disk like its source's.
#pragma once

#include "log/kept/transfer.h"
#include "pages/files.h"
#include "repair/rewind.h"

namespace tideline {

// If `page_count` pages would crowd the disk, fetches the source's kept records, and makes their pages
// logged. A sound node's pages must stay as they are, so it only gets back records that its versions name.
// For a resync, before it compares its pages: that mends whatever has changed since.
[[nodiscard]] Result<> take_kept_values(Control& control, PageFiles& files, std::uint64_t page_count,
                                        const AskAboutKept& ask, CopyProgress& progress,
                                        const std::stop_token& stop);

}  // namespace tideline
