// What a command that works on one of a shard's two repositories does about the other.
#pragma once

#include "cli/restore.h"
#include "node/config/config.h"
#include "repo/restore/restore.h"

namespace tideline::cli {

// repo::claim(), if the shard has a second repository.
[[nodiscard]] Result<> claim_second(const Config& config, const std::string& shard_id, const History& history,
                                    const std::stop_token& stop);

// repo::plan_restore(), unless the other repository shows that this one has missed what the target depends
// on, or cannot be asked. Without settings for that one, it is the one that this one's pin names, with the
// key and credentials of `own`.
[[nodiscard]] Result<repo::RestorePlan> plan_beside(const Config& own, const std::optional<Config>& other,
                                                    repo::Repository& repository, const TargetFlags& flags,
                                                    repo::Planning planning);

}  // namespace tideline::cli
