// Leaping: a node that is far behind skips the log that it missed, and takes the pages that changed from
// the primary while it serves. See README.md.
#pragma once

#include "repair/data_folder.h"
#include "repair/plan.h"

namespace tideline {

struct LeapFacts {
  RepairFacts repair;
  // Bytes of log for each page that it changes, by a sample of this node's own. The less, the more to copy.
  std::uint64_t log_for_each_page = 0;
  std::uint64_t free_bytes = 0;  // Beyond the disk's reserve.
  Duration deadline{};           // For being whole.
};

// Where the log would start anew, if the node has missed so much that replay would keep readers waiting, and
// needs no other repair. Every other member has the log before `members_have`.
[[nodiscard]] std::optional<Lsn> leap_target(const RepairFacts& facts, Lsn members_have);
// Why the pages would be too many to copy, if so. A pure function.
[[nodiscard]] Result<> weigh_leap(const LeapFacts& facts, Lsn target);

// With the cache closed, and nothing received. After an error or a crash the folder is as before, or has a
// gap.
[[nodiscard]] Result<> leap(DataFolder& folder, Lsn target);

// See LeapFacts.
[[nodiscard]] std::uint64_t sample_log_for_each_page(Log& log);

}  // namespace tideline
