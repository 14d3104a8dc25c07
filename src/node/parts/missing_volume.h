#pragma once

#include "log/control.h"

namespace tideline {

// Fails if `log/` or `pages/` should hold files and has none. That is no proof of damage: its volume may be
// mounted later.
[[nodiscard]] Result<> require_volumes(const Control& control);

}  // namespace tideline
