// Sees to it that some node archives the primary's log: a standby if one is fit, or else the primary.
//
// Every archiver begins at the archive's end, in a folder of its own, and takes only saved log. So the duty
// may move at any moment, and be held twice, and leave no gap.
#pragma once

#include <deque>

#include "node/archiving/archive_deputy.h"
#include "node/archiving/archive_rota.h"
#include "node/common/waiting.h"
#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "replication/sender.h"

namespace tideline {

// Thread-safe.
class ArchiveDuty final : public repo::Archiver {
 public:
  // `if_absent` is for the primary alone, and only until something is archived.
  ArchiveDuty(Storage& storage, Links& links, RepositoryLink& link, const LogSender& sender,
              IfAbsent if_absent);
  // For the second repository. It prefers another standby than `first` has.
  ArchiveDuty(const ArchiveDuty& first, WhichRepo which);

  const Watermark& archived() const override { return archived_; }
  bool drain(Instant deadline, const std::stop_token& stop) override;
  repo::ArchiveStatus status() const override;
  // Who was given it last; empty before that.
  [[nodiscard]] std::string holder() const;
  [[nodiscard]] CopyReport copies() const;

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] Lsn known_archived() const;
  [[nodiscard]] std::vector<ArchiveRota::Candidate> candidates() const;
  Result<> appoint(const std::string& name, const std::stop_token& stop);
  Result<> check_on_holder(const std::stop_token& stop);
  Result<Bytes> call(PeerConnection& deputy, MessageType type, ByteView payload,
                     const std::stop_token& stop) const;
  void note_saved();
  void note_inherited(bool archiving_fails);
  // Of the log that this primary has seen saved.
  [[nodiscard]] Duration own_delay() const REQUIRES(mutex_);

  const Config& config_;
  Storage& storage_;
  Links& links_;
  RepositoryLink& link_;
  const LogSender& sender_;
  const IfAbsent if_absent_;
  const WhichRepo which_ = WhichRepo::kFirst;
  const ArchiveDuty* const first_ = nullptr;
  Watermark archived_;
  Watermark wanted_;
  Watermark drained_;
  Doorbell bell_;

  ArchiveRota rota_;  // These five are the task's.
  std::optional<ArchiveWork> own_work_;
  std::unique_ptr<PeerConnection> deputy_;
  Lsn dated_from_;
  Instant progressed_at_ = now();

  mutable Mutex mutex_;
  std::string holder_ GUARDED_BY(mutex_);
  std::string failure_ GUARDED_BY(mutex_);
  CopyReport copies_ GUARDED_BY(mutex_);
  // When each position was first seen saved.
  std::deque<std::pair<Instant, Lsn>> unarchived_ GUARDED_BY(mutex_);
  // When an earlier primary logged the oldest commit that is not archived.
  std::optional<Instant> inherited_since_ GUARDED_BY(mutex_);

  Task task_;
};

}  // namespace tideline
