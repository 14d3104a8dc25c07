// Writing the patch files, and what is asked of them. patch_format.h has their layout.
#pragma once

#include <vector>

#include "log/control.h"
#include "pages/frame_table.h"
#include "pages/pending.h"
#include "runtime/task.h"

namespace tideline {

// A spill holds what is new, and repeats some classes of groups in full. A file counts until every class has
// been repeated after it. One caller at a time, but for interrupt().
class PatchFiles {
 public:
  static constexpr std::size_t kUsualFiles = 32;

  // Reads the files that count into `pending`, in the background.
  PatchFiles(const Control& control, PendingEdits& pending, FrameTable& table);

  // Writes and syncs what is new, past all that the control state names. Gives the files that count from then
  // on.
  [[nodiscard]] Result<std::vector<PatchFile>> spill(Lsn goal);
  // Once the control state names those.
  void note_recorded();
  // Once it names none.
  void note_dropped();
  // Stops the reading, and fails those who wait for it.
  void interrupt() { reader_.request_stop(); }

 private:
  Result<> inherit(std::vector<PatchFile> files, FrameTable& table, const std::stop_token& stop);
  Result<> append(PatchFile& written, std::uint64_t classes);
  void remove_unused();

  const Control& control_;
  PendingEdits& pending_;
  bool start_over_ = false;  // The files lack something that `pending_` takes for spilled.
  bool folder_synced_ = false;
  std::size_t most_files_ = SIZE_MAX;
  AlignedBuffer staging_;
  Task reader_;
};

// Calls `visit` with the stored edits of these pages, each page's in order. Fails like the next.
[[nodiscard]] Result<> for_each_patch(const Control& control, std::span<const PageId> pages,
                                      const std::function<void(const Edit&, Lsn position)>& visit);

// Reads one file that the control state named, beside an open cache. Fails like the next.
[[nodiscard]] Result<> check_patch_file(const Control& control, const PatchFile& file);

// Adds every page that has a patch to `pages`, and leaves those sorted and distinct.
// kCorrupt if a file is missing, damaged, or not the one that the control state names.
[[nodiscard]] Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages);

}  // namespace tideline
