#pragma once

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "runtime/task.h"

namespace tideline {

// Hands over if this primary's disk stays nearly full while two standbys have room to carry on.
[[nodiscard]] Task start_room_watch(Storage& storage, Standing& standing, Links& links, Service& service,
                                    std::function<Result<std::string>(const std::string& to)> switchover);

}  // namespace tideline
