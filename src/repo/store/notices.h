// The repository as a witness that a generation of the shard record may not be the last. See shard/notice.h.
#pragma once

#include <set>

#include "repo/store/repository.h"

namespace tideline::repo {

// Each site has an etcd of its own, whose generations say nothing of the other's. So each term has its own.
[[nodiscard]] Result<> store_notice(Repository& repository, std::uint64_t term, std::uint64_t generation,
                                    const std::stop_token& stop);
[[nodiscard]] Result<std::set<std::uint64_t>> read_notices(Repository& repository, std::uint64_t term,
                                                           const std::stop_token& stop);

}  // namespace tideline::repo
