#pragma once

#include "log/control.h"

namespace tideline {

// Fails if `log/` or `pages/` should hold files and has none. That is no proof of damage: its volume may be
// mounted later.
[[nodiscard]] Result<> require_volumes(const Control& control);
// The same for `log/` alone. Opening the log would put files there.
[[nodiscard]] Result<> require_log_volume(const Control& control);

}  // namespace tideline
