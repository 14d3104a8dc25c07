#pragma once

#include "repo/restore/restore.h"

namespace tideline::repo {

// What a node must keep of a plan in order to fetch its pages later.
struct PastMoment {
  std::vector<std::string> backups;  // A full one, then its incrementals.
  History archive_history;
  Lsn needs_from;
  Lsn replay_start;
  Lsn target;

  static PastMoment of(const RestorePlan& plan);
  [[nodiscard]] Bytes encode() const;
  static Result<PastMoment> decode(ByteView bytes);
  // kConflict if one of its backups has expired. Ask after taking a lease or a pin.
  [[nodiscard]] Result<> require_backups(Repository& repository, const std::stop_token& stop) const;
  bool operator==(const PastMoment&) const = default;
};

}  // namespace tideline::repo
