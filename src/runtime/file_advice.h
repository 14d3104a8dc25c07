// Requests to the kernel that only some file systems need, and that others ignore.
#pragma once

#include "runtime/file.h"

namespace tideline {

// Makes new files in the folder keep their blocks when they are overwritten. On btrfs that would otherwise
// take free space.
void overwrite_in_place(const File& folder);

// Syncs a cached file, and makes later reads come from the disk. After a write has failed, Linux keeps its
// blocks in the cache as if they were stored, even for the next process.
[[nodiscard]] Result<> sync_and_forget(const File& file);

}  // namespace tideline
