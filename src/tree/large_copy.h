// A large value, read from copies of its pages.
#pragma once

#include <functional>
#include <optional>

#include "pages/page.h"

namespace tideline {

// `page_of` gives a whole page, or null. Empty if one is missing, or if the value is over half a megabyte.
[[nodiscard]] std::optional<Bytes> read_copied_value(ByteView reference,
                                                     const std::function<const char*(PageId)>& page_of);

}  // namespace tideline
