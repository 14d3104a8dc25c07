// `pages/restored`: how far an unfinished restore has come. It goes with the pages that it speaks of.
#pragma once

#include "pages/files.h"
#include "redo/slice_progress.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

struct ResumePoint {
  Mark target;                   // No page is past it.
  std::uint64_t page_count = 0;  // The files were synced at this length.
  SliceProgress progress;

  // Nothing, if they are absent or damaged.
  static std::optional<ResumePoint> read(const Path& data_dir);
  // These two are durable.
  [[nodiscard]] Result<> write(const Path& data_dir) const;
  static Result<> remove(const Path& data_dir);
};

}  // namespace tideline::repo
