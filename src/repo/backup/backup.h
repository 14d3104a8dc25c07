// Takes backups. All that a backup has done so far is in the repository, so running the same id again,
// on any node and after any failover, carries it on. It needs no node's log: the archive has that.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "pages/source.h"
#include "repo/archive/leftover.h"
#include "repo/backup/backup_list.h"

namespace tideline::repo {

// Such as "20270105T020000Z-3fa9".
[[nodiscard]] std::string new_backup_id();

struct BackupRequest {
  std::string id;
  bool incremental = false;          // Full all the same when there is no complete backup to build on.
  std::uint64_t max_rate = 0;        // Bytes of pages a second; 0 is unlimited.
  Duration checkpoint_spread{};      // Not zero: a checkpoint this slow runs beside it, and is waited for.
  Lsn at_least;                      // A saved position that it must cover, however far its node lags.
  std::vector<std::string> helpers;  // Other nodes that are to read and store a part of it.

  [[nodiscard]] std::string to_json() const;
  static Result<BackupRequest> from_json(std::string_view text);
};

struct BackupProgress {
  enum class Phase : std::uint8_t {
    kStarting,
    kCopying,
    kCheckpointing,
    kAwaitingArchive,
    kComplete,
    kFailed,
    kInterrupted,  // The source went away; another node can carry on.
  };
  // Of a failure or an interruption.
  enum class Cause : std::uint8_t { kOther, kRepositoryAway, kRepositoryFull };

  Phase phase = Phase::kStarting;
  Cause cause = Cause::kOther;
  std::uint64_t bytes_total = 0;
  std::uint64_t bytes_done = 0;
  std::string failure;
  std::string entry;  // Once it is complete: entry_of() it.

  [[nodiscard]] bool finished() const { return phase >= Phase::kComplete; }
  [[nodiscard]] std::string to_json() const;
  static Result<BackupProgress> from_json(std::string_view text);
};

[[nodiscard]] std::string_view name_of(BackupProgress::Phase phase);

// The failure of a backup that an operator has ended. It is stored and compared, so it must not be reworded.
inline constexpr const char* kCancelledFailure = "it was cancelled";

// As `backup list --json` shows it.
[[nodiscard]] std::string entry_of(const BackupInfo& backup);

// What a backup needs of a node.
struct BackupSource {
  PageSource* pages = nullptr;
  // PageCache::checkpoint().
  std::function<Result<>(Duration spread, const std::stop_token&)> checkpoint;
  // Optional: Archiver::drain(), on whichever node archives.
  std::function<void(const std::stop_token&)> hurry_archive;
  // Optional: whether the node is the primary. While it is, the backup gives way to commits.
  std::function<bool()> takes_commits;
  // Optional: paces uploads while the log moves.
  std::shared_ptr<Leftover> leftover;
  // Optional: Space::free_pages(), which a full backup then leaves out.
  std::function<Result<FreePages>(PageSource&, std::uint64_t page_count)> free_pages;
  // Optional: calls BackupRunner::help() on that node.
  std::function<Result<Bytes>(const std::string& node, ByteView share, const std::stop_token&)> ask_helper;
  // Optional: how much is saved, from a primary that has then been confirmed in its role.
  std::function<Result<Lsn>(const std::stop_token&)> confirmed_saved;
  // Optional: the number of the newest timeline that began with a rollback.
  std::function<std::uint64_t()> restored_timeline;
  // Optional: Repository::outdate_copies() on the primary.
  std::function<Result<>(const std::stop_token&)> outdate_copies;
};

// A serving node's backups, each on threads of its own. Thread-safe. Destroy it before the source:
// that is prompt, and leaves running backups for another node to carry on.
class BackupRunner {
 public:
  static std::unique_ptr<BackupRunner> create(std::shared_ptr<Repository> repository, BackupSource source,
                                              const BackupOptions& options);
  virtual ~BackupRunner() = default;

  // Returns at once; succeeds if that id already runs here. kConflict when too many others do.
  [[nodiscard]] virtual Result<> start(const BackupRequest& request) = 0;
  // Copies a share of another node's backup, and says what it stored.
  [[nodiscard]] virtual Result<Bytes> help(ByteView share, const std::stop_token& stop) = 0;
  // kNotFound unless the backup runs here, or lately did.
  [[nodiscard]] virtual Result<BackupProgress> progress(const std::string& id) const = 0;
  // By id.
  [[nodiscard]] virtual std::map<std::string, BackupProgress> running() const = 0;
  // The backup then ends as failed.
  virtual void cancel(const std::string& id) = 0;
  // Until the backup has finished.
  [[nodiscard]] virtual Result<BackupProgress> wait(const std::string& id, const std::stop_token& stop) = 0;
};

}  // namespace tideline::repo
