// The repository's half of the rule in shard/losses.h.
#pragma once

#include "node/parts/links.h"
#include "shard/losses.h"

namespace tideline {

// For a command that can give up saved history. Empty if there is no archive, or it is declared lost.
// kUnavailable if it cannot be read, or lacks what one of `reports` knows to be archived. `known` is a
// history of the shard, which may be old.
[[nodiscard]] Result<ArchivedLog> account_for_archive(repo::Repository* repository, const ShardRecord& record,
                                                      const History& known, Reports reports,
                                                      const Losses& losses, const std::stop_token& stop);

// How far the second repository's log takes the first's. Nothing if no further.
[[nodiscard]] std::optional<ArchivedLog> carried_on(const ArchivedLog& first, ArchivedLog second,
                                                    const ShardRecord& record);

struct FurthestArchive {
  ArchivedLog log;
  std::shared_ptr<repo::Repository> repository;
};
// The same for both repositories. Gives the second's if that carries the first's on.
[[nodiscard]] Result<FurthestArchive> account_for_archives(const RepositoryLink& link,
                                                           const ShardRecord& record, const History& known,
                                                           Reports reports, const Losses& losses,
                                                           const std::stop_token& stop);

struct Glance {
  ArchivedLog archive;
  // Why the archive may once have held more. It can then show that the nodes are behind, but not that they
  // are current.
  std::optional<Error> unsure;
  ArchivedLog proven;  // The archive, or more if a pulse shows that it has lost some.
};

struct Glances {
  std::optional<Glance> first;  // Nothing unless it answers in time.
  ArchivedLog proven;           // By either repository.
  // One is there, but too slow to tell what it holds. Never after a brief glance.
  std::optional<Error> unfinished;
};

enum class GlanceTime : bool {
  kBrief,          // For `failover_timeout`. Only where something else proves that no write is passed over.
  kWhileItAnswers  // See WholeLook.
};

// For a step that gives up nothing as far as the members and the record know, and so must not depend on the
// repositories.
[[nodiscard]] Glances glance_at_archives(Links& links, const ShardRecord& record, const History& known,
                                         GlanceTime time, const std::stop_token& stop);

}  // namespace tideline
