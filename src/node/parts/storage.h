// A node's data folder below the cache: its control file and its log.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "log/log.h"
#include "node/common/lender.h"
#include "node/config/config.h"
#include "node/parts/bequest_file.h"
#include "node/parts/log_leases.h"
#include "node/repository/origin_link.h"
#include "repair/data_folder.h"
#include "runtime/sync.h"
#include "shard/election.h"

namespace tideline {

// For the role thread, except where noted.
class Storage final : public DataFolder {
 public:
  Storage(const Config& config, std::unique_ptr<Control> control);
  Storage(const Storage&) = delete;
  Storage& operator=(const Storage&) = delete;
  ~Storage() override { Storage::close_log(); }

  [[nodiscard]] Control& control() const override { return *control_; }
  // From any thread.
  [[nodiscard]] OriginLink& origin() { return origin_; }

  [[nodiscard]] BequestFile& bequest() { return bequest_; }

  [[nodiscard]] Result<> open_log() override;
  void close_log() override;
  [[nodiscard]] bool has_log() const override { return log_ != nullptr; }
  [[nodiscard]] Log& log() const override { return *log_; }

  // Reports give only what is flushed.
  [[nodiscard]] Result<> await_flush(Duration patience) const;

  // Meanwhile describe() gives the log as it was.
  [[nodiscard]] Result<> reshaping(const std::function<Result<>()>& work) override;

  // I12 in every role: this node keeps what the archive or any member lacks, since it may lead next.
  // Until a primary says how much that is, it keeps everything. One caller at a time.
  void keep_for_shard(Lsn needed) { keep_for_shard(needed, leaves_to_archive(needed) ? Lsn::max() : needed); }
  void keep_for_shard(Lsn needed, Lsn held);
  // Frees log that the archive and all members have, if the disk is short. The stream would tell that too,
  // but a cut or a repair comes first, and may need the room.
  void make_room(Lsn unneeded_before);
  // Whether a member that needs log from there is so far behind that the archive alone keeps it.
  [[nodiscard]] bool leaves_to_archive(Lsn needed) const;
  // It is of the history that the log had at the last enter_timeline(). Log is let go only as far as it
  // has also been `seen`; see TallyKeeper::seen_in().
  void set_archived(Lsn archived, Lsn seen);
  // Once the log has a new history. After an accepted loss, that may part from the old before what is
  // archived.
  void enter_timeline();
  // Whether this node has ever heard that log was archived, also before a restart.
  [[nodiscard]] bool knows_of_archive() const;

  // From any thread.
  void describe(NodeReport& report);
  // The oldest log that any member lacks, whether or not this node has it. Zero if that is unknown.
  [[nodiscard]] Lsn needed_by_members() const { return needed_by_members_; }
  // The same for each member, as the last primary told it. A restart forgets it.
  void set_needs(LogNeeds needs);
  // So that a restart does not make it unknown. One caller at a time.
  void store_members_need();
  // The primary said that so much is saved; see NodeReport::owed.
  void heard_saved(Lsn saved) { heard_saved_ = saved; }
  [[nodiscard]] Lsn archived() const { return archived_; }
  // How much of that has been seen.
  [[nodiscard]] Lsn released() const { return released_; }
  // One of the two repositories holds all log of that history up to there, so set_archived() lets it go too.
  void note_in_second(const History& history, Lsn end);
  [[nodiscard]] Lsn in_second() const { return in_second_; }
  [[nodiscard]] Lender<Log>::Loan borrow_log() { return log_lender_.borrow(); }
  // For whoever has borrowed the log.
  [[nodiscard]] LogLeases& leases() { return leases_; }

 private:
  void describe_locked(NodeReport& report);

  const Config& config_;
  const std::unique_ptr<Control> control_;
  OriginLink origin_{config_, *control_};
  BequestFile bequest_{config_};
  std::unique_ptr<Log> log_;
  Retention::Hold shard_hold_;
  LogLeases leases_;
  Lender<Log> log_lender_;
  std::atomic<Lsn> archived_{};
  std::atomic<Lsn> released_{};
  std::atomic<Lsn> in_second_{};  // This and the next change under mutex_.
  History archived_under_;
  std::atomic<Lsn> needed_by_members_{};
  Lsn stored_need_;
  std::atomic<Lsn> heard_saved_{};
  std::atomic<bool> archive_marked_ = false;

  Mutex mutex_;
  std::optional<NodeReport> frozen_;  // Guarded by mutex_.
  LogNeeds needs_;                    // Likewise.
};

}  // namespace tideline
