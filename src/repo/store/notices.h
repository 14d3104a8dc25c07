// The repository as a witness that a generation of the shard record may not be the last. See shard/notice.h.
#pragma once

#include <set>

#include "repo/store/repository.h"

namespace tideline::repo {

[[nodiscard]] Result<> store_notice(Repository& repository, std::uint64_t generation,
                                    const std::stop_token& stop);
[[nodiscard]] Result<std::set<std::uint64_t>> read_notices(Repository& repository,
                                                           const std::stop_token& stop);

}  // namespace tideline::repo
