// The values of tideline.as_of.
#pragma once

#include <string_view>

#include "txn/moment.h"

namespace tideline::sql {

// What follows "name ", or is neither a position nor a time, is a name. Throws 22023 for a time without its
// zone.
[[nodiscard]] txn::Moment parse_moment(std::string_view text);

}  // namespace tideline::sql
