// The two ways to a run: from the archive, and from shorter runs. `leftover` paces either.
#pragma once

#include "repo/archive/chunk_finder.h"
#include "repo/archive/leftover.h"
#include "repo/runs/run_reader.h"

namespace tideline::repo {

// The list of that stretch. Each thread takes the memory of two chunks.
[[nodiscard]] Result<Bytes> changes_in_archive(ChunkFinder& archive, Stretch stretch, std::size_t threads,
                                               const std::stop_token& stop, Leftover* leftover = nullptr);

// Appends them to the empty run `into`, in memory that does not grow with them.
[[nodiscard]] Result<> merge_runs(const Runs& runs, Run& into, const std::stop_token& stop,
                                  Leftover* leftover = nullptr);

}  // namespace tideline::repo
