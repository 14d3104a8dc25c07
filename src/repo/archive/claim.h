// Which history a repository belongs to, when copies of one shard have parted ways.
#pragma once

#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"

namespace tideline::repo {

// Whether `history` carries on all that the repository knows of the shard, as after any failover that lost
// nothing. No other history may be archived.
[[nodiscard]] Result<bool> admits(Repository& repository, const History& history,
                                  const std::stop_token& stop);
// The same, as kConflict.
[[nodiscard]] Result<> require_admitted(Repository& repository, const History& history,
                                        const std::stop_token& stop);

// Gives the repository to `history` and those that follow from it. Others stay restorable by their
// timelines until they expire. A rival that still runs raises the conflict anew.
[[nodiscard]] Result<> claim(Repository& repository, const History& history, const std::stop_token& stop);

// What a shard's record and its nodes know of its history.
struct Lineage {
  Timeline recorded;                 // The last.
  History known;                     // It may be older.
  std::uint64_t lossy_timeline = 0;  // See Breaks::last_cut().
};

// The shard's archive, even while a copy uses the repository too. kConflict if it could be either.
[[nodiscard]] Result<ArchiveIndex> own_archive(Repository& repository, const Lineage& shard,
                                               const std::stop_token& stop);

// Waits to see that every primary but the newest has stopped, and gives that one's pulse, if it left any.
// kConflict if two shards use the repository.
[[nodiscard]] Result<std::optional<Pulse>> sole_pulse(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
