// Verifies a long stretch of log on several threads. Internal to this folder.
#pragma once

#include <functional>

#include "log/record.h"

namespace tideline {

// As intact_prefix(). `take` gets that prefix in pieces, in any order and on any thread, while each is still
// in the processor's cache. It may also get records that lie beyond damage.
std::size_t intact_prefix_in_parallel(ByteView bytes, Lsn start, const History& history,
                                      const std::function<void(Lsn, ByteView)>& take);

}  // namespace tideline
