#pragma once

#include "log/log.h"
#include "repo/archive/archive_index.h"

namespace tideline::repo {

// The gaps that expiry did not make, and that are not simply older than the repository.
[[nodiscard]] Result<std::vector<Gap>> lost_between(ArchiveIndex& archive, Lsn from, Lsn to);

// Those that its streams have lost. Without them nobody can tell which log is the newest.
[[nodiscard]] Result<> put_histories_back(Repository& repository, const ArchiveIndex& archive,
                                          const std::stop_token& stop);

// Puts back what the repository has lost of the log from `from` to `archived`, as far as `log` has it saved.
// Gives how many bytes that was. Any node may, beside the archiver: it writes a stream of its own, with
// nothing but what the archive once held.
[[nodiscard]] Result<std::uint64_t> refill_archive(Repository& repository, Log& log, Lsn from, Lsn archived,
                                                   const ArchiveOptions& options,
                                                   const std::stop_token& stop);

// Whether this process could archive, found without storing anything.
[[nodiscard]] Result<> check_writable(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
