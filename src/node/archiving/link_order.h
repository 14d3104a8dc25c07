// The order on a node's links: commits, the archive, a rejoin, a backup. Commits and rejoins show as queueing
// on the links themselves. The archive shares the repository's link with backups, so its primary speaks for
// it.
#pragma once

#include "node/parts/standing.h"
#include "node/peers/peer_watch.h"
#include "repo/archive/archiver.h"
#include "shard/flow.h"

namespace tideline {

// What an archiver uploads at once. A distant repository is this far behind with room to spare.
inline constexpr std::uint64_t kArchiveWindowBytes =
    repo::ArchiveOptions().threads * repo::ArchiveOptions().chunk_bytes;

// Writes wait for the archive only to put off their refusal: once it lacks more log than there is room left
// for.
[[nodiscard]] Consumer archive_as_consumer(const repo::ArchiveStatus& archive, std::uint64_t room_bytes);

// See repo::Crowding.
[[nodiscard]] double strain_of(const repo::ArchiveStatus& archive, Lsn saved, const Config& config);

// The arguments must outlive these.
[[nodiscard]] std::shared_ptr<repo::Leftover> leftover_for_archive(const Log& log, const PeerWatch& others);
[[nodiscard]] std::shared_ptr<repo::Leftover> leftover_for_backups(const Standing& standing,
                                                                   const PeerWatch& others);

// For backups on their way to the other repository.
[[nodiscard]] std::shared_ptr<repo::Leftover> leftover_for_copies(const PeerWatch& others);

// The strain is that of this node's own archiver.
[[nodiscard]] std::shared_ptr<repo::Leftover> leftover_for_runs(const std::atomic<double>& strain,
                                                                const PeerWatch& others);

}  // namespace tideline
