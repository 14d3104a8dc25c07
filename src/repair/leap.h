// Leaping: a node that is far behind skips the log that it missed, and takes the pages that changed from
// the primary while it serves. See README.md.
#pragma once

#include "repair/data_folder.h"
#include "repair/plan.h"

namespace tideline {

// What a leap would take from the node. An open cache goes, and so do its clients. One that is *stuck* has a
// gap already, and no room for the log that lies before the writes which wait for it alone.
enum class Leaper : std::uint8_t { kStarting, kRunning, kStuck };

// Where the log would start anew, if the node has missed so much that replay would keep readers waiting, and
// needs no other repair. Every other member has the log before `members_have`.
[[nodiscard]] std::optional<Lsn> leap_target(const RepairFacts& facts, Lsn members_have,
                                             Leaper leaper = Leaper::kStarting);

// kDiskFull if the pages that changed may not fit. `primarys_pages` is asked only after a long absence.
[[nodiscard]] Result<> require_room_to_leap(const Control& control, Lsn target, std::uint64_t free_bytes,
                                            const std::function<Result<std::uint64_t>()>& primarys_pages);

// With the cache closed, and nothing received. After an error or a crash the folder is as before, or has a
// gap.
[[nodiscard]] Result<> leap(DataFolder& folder, Lsn target);

}  // namespace tideline
