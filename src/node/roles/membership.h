// Adds and removes members. See Node.
#pragma once

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"

namespace tideline {

[[nodiscard]] Result<> add_to_shard(Standing& standing, Links& links, Service& service, const Member& member,
                                    bool barred, const std::string& replaced);
[[nodiscard]] Result<> remove_from_shard(Standing& standing, Links& links, Service& service,
                                         const std::string& name, bool accept_one_copy);
// Before `name` is removed or barred. See shard/whole_copies.h.
[[nodiscard]] Result<> check_copies_without(Standing& standing, Links& links, const std::string& name,
                                            const std::stop_token& stop);

}  // namespace tideline
