#pragma once

#include "runtime/file.h"
#include "shard/health.h"

namespace tideline {

// Whether the disk under `folder` can do `work` within `time`: first its operations, in small writes and
// reads of a scratch file, and then its bytes, in large ones. A standby asks little of its disk, so only this
// tells.
[[nodiscard]] Result<> try_disk(const Path& folder, const Work& work, Duration time);

// The folder of a data folder that lives on this disk.
[[nodiscard]] Path folder_on(Resource disk, const Path& data_dir);

}  // namespace tideline
