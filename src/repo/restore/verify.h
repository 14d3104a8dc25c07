#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "repo/backup/verify_record.h"
#include "repo/restore/restore.h"

namespace tideline::repo {

struct VerifyRequest {
  std::string shard;  // Its name, for the report, if it is known.
  RestoreTarget target;
  RestoreOptions restore;
  Path work_dir;  // Must not exist; holds the restored copy, and is removed afterwards.
  // As a node does by itself: it reads only what the restore needs, and leaves a tenth of the disk free.
  bool scheduled = false;
  // The user's checks on the restored data folder. Optional.
  std::function<Result<>(const Path& data_dir)> check;
  std::uint32_t check_checksum = 0;  // Of their text: only the same checks clear their failure.
};

struct VerifyReport {
  WallTime time;
  std::uint64_t objects_checked = 0;
  std::uint64_t bytes_checked = 0;
  std::optional<RestorePlan> restored;
  std::vector<std::string> problems;  // Each names its object. Empty: all is well.
  bool has_gap = false;               // One of them is a gap in the archive.
  std::string stored_as;              // The report's key in the repository; empty if that failed.
  std::string unstored_because;
};

// Reads every object, checks that each complete backup has its pieces and its log, really restores
// one, and leaves a dated report. An error means that it could not look, not that it found damage.
[[nodiscard]] Result<VerifyReport> verify(const std::shared_ptr<Repository>& repository,
                                          const VerifyRequest& request, Progress& progress,
                                          const std::stop_token& stop);

}  // namespace tideline::repo
