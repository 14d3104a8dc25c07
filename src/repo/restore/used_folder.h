#pragma once

#include "log/control.h"
#include "redo/slice_progress.h"
#include "repo/restore/restore.h"

namespace tideline::repo {

// A data folder that holds another state of the shard, and that a restore is to take over.
struct UsedFolder {
  Control& control;
  Repository& repository;
  const RestorePlan& plan;
  std::uint64_t slice_pages;
  std::size_t threads;
  const RestoreOptions& options;

  // Reads every page, and changes none. Gives the slices that the restore can keep. kConflict if the folder
  // may hold commits that the archive lacks.
  [[nodiscard]] Result<SliceProgress> survey(const std::stop_token& stop) const;
  // The folder's log will go, and with it the records that stand for large values. So this writes those of
  // the kept slices as pages. The survey has seen that they fit; a slice that fails all the same is dropped.
  [[nodiscard]] Result<> write_large_values(SliceProgress& kept, const std::stop_token& stop) const;
};

}  // namespace tideline::repo
