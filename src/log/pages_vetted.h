// Bugs of 0.5.0 and earlier may have left wrong pages that pass their checksums. So a data folder that an
// earlier release has used is vetted once; see node/duties/page_vetting.h. This file says how far that has
// got.
#pragma once

#include <limits>

#include "runtime/file.h"

namespace tideline {

inline constexpr std::uint64_t kAllPages = std::numeric_limits<std::uint64_t>::max();

// The pages below this number are vetted. Zero if the file is lost or damaged, which only repeats the work.
[[nodiscard]] std::uint64_t pages_vetted(const Path& data_dir);
// Whether the comparison stopped there because the next pages differ from the primary's.
[[nodiscard]] bool next_pages_differ(const Path& data_dir);
[[nodiscard]] Result<> note_pages_vetted(const Path& data_dir, std::uint64_t count = kAllPages,
                                         bool next_differ = false);

}  // namespace tideline
