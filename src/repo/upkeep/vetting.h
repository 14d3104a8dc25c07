// Mends or marks what bugs of 0.5.0 and earlier may have left in a repository. It is done once.
#pragma once

#include "pages/source.h"
#include "repo/store/repository.h"

namespace tideline::repo {

// For the primary, once no member runs an earlier release. `live` are its pages. After a failure, call it
// again. Only a shard that `was_rolled_back` can have spoiled backups, and looking for them reads every
// backup.
[[nodiscard]] Result<> vet_repository(Repository& repository, PageSource& live, bool was_rolled_back,
                                      const std::stop_token& stop);

}  // namespace tideline::repo
