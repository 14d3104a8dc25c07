// The pages that a rollback's leader will put back, kept in its data folder until the shard has decided.
//
//   rollback/pages = the pages as they were at the target, in the order of their numbers
//   rollback/plan  = the new history, and those numbers. It is written last.
//   pages/rollback-room = disk space that is given up just before those pages take it
#pragma once

#include <optional>

#include "pages/room.h"
#include "repair/data_folder.h"
#include "repair/rewind.h"

namespace tideline {

struct StagedRollback {
  History history;  // Its last timeline is the rollback's, and begins at the target.
  std::vector<PageId> pages;
  std::vector<PageId> blank;  // Some of those.
  // The backup may have left out the blank pages below this as free, while other nodes have their contents.
  std::uint64_t backed_up_pages = 0;

  using ReadPages = std::function<Result<>(std::span<const PageId>, ByteSpan)>;
  // Stores what `read` gives for `pages`, in batches of `memory_bytes`, and notes which are blank.
  [[nodiscard]] Result<> store_pages(const Path& data_dir, const ReadPages& read, std::uint64_t memory_bytes,
                                     CopyProgress& progress);
  // Refuses unless the pages fit twice: staged, and in their places. It holds the room for the latter.
  [[nodiscard]] Result<> take_room(Control& control) const;
  // The same refusal, for a dry run.
  [[nodiscard]] static Result<> require_room_for(const Path& data_dir, PagesToPlace pages);
  // From here on, find() gives it.
  [[nodiscard]] Result<> store_plan(const Path& data_dir, const Discarded& discarded) const;

  [[nodiscard]] static Result<std::optional<StagedRollback>> find(const Path& data_dir);
  [[nodiscard]] static Result<> remove(const Path& data_dir);

  // Takes the folder to the target and begins the timeline, with the cache closed. The folder is unusable
  // meanwhile, so once this has begun, it must be repeated until it succeeds.
  [[nodiscard]] Result<> apply(DataFolder& folder, CopyProgress& progress, const std::stop_token& stop) const;
  [[nodiscard]] bool has_begun(const ControlState& state) const;
  [[nodiscard]] static bool is_half_applied(const ControlState& state);
};

}  // namespace tideline
