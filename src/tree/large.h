// Values too large for a leaf. One is written once, to pages of its own, and is known by a short
// reference: its size and its pages. A list of pages that is too long for that is itself stored
// as a large value.
#pragma once

#include <functional>
#include <vector>

#include "tree/space.h"

namespace tideline {

// `record` must log each claim, together with whatever lets a crash give the page back.
[[nodiscard]] Result<> write_large_value(Space& space, Owner owner, ByteView value, Bytes& reference,
                                         const std::function<Result<>(Space::Claim&)>& record);

// Pages that were reused give kCorrupt or wrong bytes; the caller must know that they were not.
[[nodiscard]] Result<> read_large_value(PageCache& cache, ByteView reference, Bytes& value);

// Every page that the value takes. Reads none of them unless it is over half a megabyte.
[[nodiscard]] Result<> list_large_value(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages);

}  // namespace tideline
