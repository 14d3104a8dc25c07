#pragma once

#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "runtime/task.h"

namespace tideline {

// While the first repository is late, lets go of the log that this node itself has read back from the second.
[[nodiscard]] Task start_second_watch(Storage& storage, Links& links);

}  // namespace tideline
