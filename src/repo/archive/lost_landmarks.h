#pragma once

#include "repo/archive/archive_index.h"
#include "repo/archive/landmarks.h"

namespace tideline::repo {

// The keys of the landmarks that the chunks up to `end` call for, and that `known` may lack. A name flags a
// restore point, and shows a step by a time before the last. `starts` are ArchiveIndex::batch_starts().
[[nodiscard]] Result<std::vector<std::string>> lost_landmarks(Repository& repository,
                                                              const ArchiveIndex& archive,
                                                              const std::vector<Lsn>& starts, Lsn end,
                                                              const Landmarks& known,
                                                              const std::stop_token& stop);

}  // namespace tideline::repo
