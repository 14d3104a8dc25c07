#pragma once

#include "runtime/clock.h"

namespace tideline {

// For how long this machine has been suspended since its boot, in whole seconds. now() leaves that out.
[[nodiscard]] Duration time_suspended();

}  // namespace tideline
