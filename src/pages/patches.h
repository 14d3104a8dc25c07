// A patch is the changed blocks of a page, which a checkpoint stores in place of writing the whole page.
// It is an edit like those in the log, so opening the cache just replays it.
//
//   file  = patches, in a `TLPATCHS` envelope
//   patch = the page's position (8), edit
//
// The files are `patches/NUMBER.patches`. The control file says which of them count.
#pragma once

#include <functional>
#include <vector>

#include "log/control.h"
#include "pages/deferred.h"
#include "pages/frame_table.h"

namespace tideline {

// The patches of one checkpoint.
class PatchBatch {
 public:
  // The pages must hold all changes up to `goal`.
  explicit PatchBatch(Lsn goal) : goal_(goal), reach_(goal) {}

  // Patches the least changed of these pages while their cost fits `room`, and gives the others. It
  // passes over those whose last change is before `idle_before`.
  [[nodiscard]] std::vector<OwedPage> add_cheapest(const FrameTable& table, std::span<const OwedPage> owed,
                                                   std::uint64_t room, Lsn idle_before);

  [[nodiscard]] const std::vector<PageId>& pages() const { return pages_; }
  [[nodiscard]] Lsn reach() const { return reach_; }

  // Writes and syncs a file that the control state does not name. One caller at a time.
  [[nodiscard]] Result<PatchFile> store(const Control& control) const;

 private:
  void add(const ReadLatch& page);

  const Lsn goal_;
  Lsn reach_;
  std::vector<PageId> pages_;
  std::uint64_t cost_ = 0;
  Bytes patches_;
  Bytes runs_;
};

// From several threads, in no order: each patch builds on the page files, not on another.
// kCorrupt if a file is missing, damaged, or not the one that the control state names.
[[nodiscard]] Result<> for_each_patch(const Control& control,
                                      const std::function<Result<>(const Edit&, Lsn position)>& visit);

// Adds every page that has a patch to `pages`, and leaves those sorted and distinct.
[[nodiscard]] Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages);

}  // namespace tideline
