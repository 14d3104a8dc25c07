// A clean stop that etcd did not hear of, noted in the data folder. Every later start records a new timeline
// before it takes a write, so the note of an older copy never has the recorded one.
#pragma once

#include "runtime/file.h"
#include "shard/record.h"

namespace tideline {

[[nodiscard]] Result<> leave_stop_note(const Path& data_dir, LogTip stopped_at);

// Whether a log that ends at `end` has all that the primary of `record` acknowledged.
[[nodiscard]] bool stop_note_vouches(const Path& data_dir, const ShardRecord& record, Lsn end);

}  // namespace tideline
