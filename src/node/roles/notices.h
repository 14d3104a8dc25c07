// Gives the notices of shard/notice.h.
#pragma once

#include "node/parts/links.h"

namespace tideline {

// Before `next` replaces `record`, which etcd has just given. After a failure, read the record again.
[[nodiscard]] Result<> give_notice(Links& links, const ShardRecord& record, const ShardRecord& next,
                                   const std::stop_token& stop);

}  // namespace tideline
