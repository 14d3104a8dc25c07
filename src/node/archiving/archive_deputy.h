// A standby's side of the duty to archive, which lasts as long as the primary's connection.
//
//   primary: Offer ->, <- an empty answer or an error, then Ask -> and <- ArchiveReport in turn
//
// The first Ask starts the work. The duty for the second repository has an offer of its own.
#pragma once

#include "node/archiving/copy_work.h"
#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "replication/peer_server.h"
#include "repo/archive/archiver.h"
#include "runtime/task.h"

namespace tideline {

inline constexpr MessageType kArchiveOffer =
    1;                                         // The timeline, how far it is archived, the repository's URL.
inline constexpr MessageType kArchiveAsk = 2;  // The position to drain to.
inline constexpr MessageType kSecondArchiveOffer = 3;

struct ArchiveReport {
  Lsn archived;
  Lsn drained;
  std::string failure;  // Empty while all is well.
  CopyReport copies;    // Only for the second repository.

  [[nodiscard]] Bytes encode() const;
  static Result<ArchiveReport> decode(ByteView bytes);
};

// An archiver that is asked without waiting, so that it can be asked from afar.
class ArchiveWork {
 public:
  ArchiveWork(Storage& storage, Links& links, RepositoryLink& link, WhichRepo which,
              repo::Archiver::IfAbsent if_absent);
  [[nodiscard]] ArchiveReport ask(Lsn drain_to);

 private:
  const Config& config_;
  const Watermark& saved_;
  std::atomic<double> strain_ = 0;  // As of the last ask().
  std::unique_ptr<repo::Archiver> archiver_;
  std::optional<CopyWork> copies_;
  Watermark wanted_;
  Watermark drained_;
  Task drainer_;
};

// Null without a repository. The log must be neither cut nor closed while the service lives.
[[nodiscard]] std::unique_ptr<PeerService> offer_to_archive(Storage& storage, Links& links,
                                                            RepositoryLink& link);

}  // namespace tideline
