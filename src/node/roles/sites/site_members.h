// The members and the record of a shard that follows. It has no primary and saves no write, so no change
// needs a proof or a witness.
#pragma once

#include "node/parts/links.h"

namespace tideline {

[[nodiscard]] Result<> add_to_followers(Links& links, const Member& member, bool barred,
                                        const std::stop_token& stop);
[[nodiscard]] Result<> remove_from_followers(Links& links, const std::string& name,
                                             const std::stop_token& stop);

}  // namespace tideline
