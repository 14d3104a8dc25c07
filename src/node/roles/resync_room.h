// During a resync a node replays nothing, so it can delete none of the log past its redo pointer. A sound
// node that is short of room therefore catches up first, and lets that log go.
#pragma once

#include "log/log.h"
#include "pages/pages.h"

namespace tideline {

// `missed_bytes` is the log that the node has yet to fetch.
[[nodiscard]] bool lacks_room_to_resync(const Path& data_dir, std::uint64_t missed_bytes);

// Moves the redo pointer. Returns once the disk has room, or the log before that pointer is gone.
// `on_wait` hears who still needs it.
[[nodiscard]] Result<> shed_replayed_log(const Control& control, Log& log, PageCache& cache,
                                         const std::function<void(const std::string& owner)>& on_wait,
                                         const std::stop_token& stop);

}  // namespace tideline
