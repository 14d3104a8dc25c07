// What a rollback gives up, as the archived log past its target shows it.
#pragma once

#include "changes/slot_table.h"
#include "node/roles/open_migrations.h"
#include "repair/rewind.h"
#include "repo/store/repository.h"
#include "shard/losses.h"
#include "sql/catalog/given_numbers.h"

namespace tideline {

// `kept` up to the target, and from there a timeline that is newer than `newest` and than all in the archive.
// Only a skipped number tells 0.6.0 that a rollback may have left log unread, so one that `may_lose` log
// skips one while the shard's `level` admits that release.
[[nodiscard]] Result<History> history_after_rollback(repo::Repository& repository, Timeline newest,
                                                     const History& kept, Lsn target, bool may_lose,
                                                     FeatureLevel level, const std::stop_token& stop);

struct GivenUp {
  sql::GivenNumbers numbers;
  changes::CreatedSlots slots;
  Discarded discarded;          // Of the shard's history until now.
  std::optional<Error> unread;  // Why part of that history is missing from both.
  std::uint64_t leaps = 0;      // Of sequences, past the numbers that could not be read.

  [[nodiscard]] Result<> require_all_read() const;
  // Once all is read. `record` is the one that the rollback replaces.
  void count_leaps(const ShardRecord& record, const ArchivedLog& archive);
  // After that, for the rollback that makes the history `kept`.
  [[nodiscard]] Break as_break(Break::Kind kind, const ShardRecord& record, const History& kept) const;
};

class GivenUpReader {
 public:
  using Progress = std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)>;

  // `kept` is the history that the rollback makes.
  GivenUpReader(std::shared_ptr<repo::Repository> repository, History kept, Progress progress)
      : repository_(std::move(repository)), kept_(std::move(kept)), progress_(std::move(progress)) {}

  // Numbers also count from histories that an earlier rollback gave up past the target, since its node may
  // never have led.
  [[nodiscard]] Result<> read(const ArchivedLog& present, const std::stop_token& stop);
  // Adds what the shard has archived since.
  [[nodiscard]] Result<> read_on(const ArchivedLog& present, const std::stop_token& stop);

  GivenUp found;

 private:
  [[nodiscard]] Result<> take(const Record& record);

  const std::shared_ptr<repo::Repository> repository_;
  const History kept_;
  const Progress progress_;
  OpenMigrations migrations_;
  Lsn at_;  // In the history that is being read; zero before its first record.
};

}  // namespace tideline
