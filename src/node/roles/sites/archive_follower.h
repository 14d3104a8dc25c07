// The role of every node in a shard that follows another's repository. See README.md.
#pragma once

#include "node/parts/service.h"

namespace tideline {

[[nodiscard]] const std::shared_ptr<repo::Repository>& followed_repository(const Links& links);

// Until the turn ends, the shard no longer follows, or something fails, which the node's state then tells.
void follow_archive(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                    const Turn& turn);

}  // namespace tideline
