// The repository as a witness that a generation of the shard record may not be the last. See shard/notice.h.
#pragma once

#include "repo/store/repository.h"

namespace tideline::repo {

[[nodiscard]] Result<> store_notice(Repository& repository, std::uint64_t generation,
                                    const std::stop_token& stop);
// The newest but `except`. Zero if there is none.
[[nodiscard]] Result<std::uint64_t> newest_notice(Repository& repository, std::uint64_t except,
                                                  const std::stop_token& stop);

}  // namespace tideline::repo
