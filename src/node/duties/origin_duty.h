#pragma once

#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "runtime/task.h"

namespace tideline {

// After a restore on demand: releases the pin once every member is whole, and then forgets the origin.
[[nodiscard]] Task start_origin_duty(Storage& storage, Links& links);

}  // namespace tideline
