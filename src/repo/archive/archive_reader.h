#pragma once

#include <memory>

#include "log/history.h"
#include "log/source.h"
#include "repo/store/repository.h"

namespace tideline::repo {

// The archived log of `history`, as far as it reaches at the time of each read. It fetches up to
// `chunks_ahead` chunks in parallel past the last read, so give each sequential reader its own. Opening
// does no I/O. Reads fail with kStopped after `stop`, and with kNotFound in a gap or expired log.
[[nodiscard]] std::unique_ptr<LogSource> read_archive(std::shared_ptr<Repository> repository, History history,
                                                      const std::stop_token& stop,
                                                      std::size_t chunks_ahead = 6);

}  // namespace tideline::repo
