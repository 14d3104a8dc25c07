// A sector that cannot be read is damage, and writing it again heals it. A disk that is away for a moment
// gives the same error and is not damaged. So a block counts as bad only if it keeps failing while others can
// be read.
#pragma once

#include "runtime/file.h"

namespace tideline {

// The first bad block of this aligned stretch, or its end if there is none.
[[nodiscard]] Result<std::uint64_t> find_bad_block(const File& file, std::uint64_t offset,
                                                   std::uint64_t length);

// File::read_at() of an aligned stretch, for a caller that verifies it. Bad blocks read as `filler`.
[[nodiscard]] Result<std::size_t> read_past_bad_blocks(const File& file, std::uint64_t offset, ByteSpan into,
                                                       char filler = '\xFF');

}  // namespace tideline
