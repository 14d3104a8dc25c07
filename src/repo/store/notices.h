// The repository as a witness that a generation of the shard record may not be the last. See shard/notice.h.
#pragma once

#include "repo/store/repository.h"

namespace tideline::repo {

// Each term (archive/fence.h) has another record, and so its own notices.
[[nodiscard]] Result<> store_notice(Repository& repository, std::uint64_t term, std::uint64_t generation,
                                    const std::stop_token& stop);
// Zero if there is none.
[[nodiscard]] Result<std::uint64_t> newest_notice(Repository& repository, std::uint64_t term,
                                                  const std::stop_token& stop);

}  // namespace tideline::repo
