// A patch is what a checkpoint stores in place of writing a whole page: the changed blocks of a page in
// memory, or the deferred edits of one that is not. Either is edits, so opening the cache just replays them.
//
//   file  = entries, in a `TLPATCHS` envelope
//   entry = the position that the page reaches (8), edit
//
// The files are `patches/NUMBER.patches`. The control file says which of them count.
#pragma once

#include <functional>
#include <vector>

#include "log/control.h"
#include "pages/deferred.h"
#include "pages/frame_table.h"

namespace tideline {

// The patches of one step of the sweep.
class PatchBatch {
 public:
  // How many rounds ago the log was at a position.
  using Age = std::function<std::size_t(Lsn)>;

  // The pages must hold all changes up to `goal`. A crash tore no page by a change past `consistent_at`.
  PatchBatch(FrameTable& table, DeferredEdits& deferred, Lsn goal, Lsn consistent_at, Age age);

  // Patches the least changed of these pages while their cost fits `room`, and gives the others.
  [[nodiscard]] std::vector<OwedPage> add_cheapest(std::span<const OwedPage> owed, std::uint64_t room);

  [[nodiscard]] bool empty() const { return pages_.empty(); }
  [[nodiscard]] Lsn reach() const { return reach_; }

  // Writes and syncs a file that the control state does not name. One caller at a time.
  [[nodiscard]] Result<PatchFile> store(const Control& control) const;
  // Once the control state names that file: the pages are owed only from the goal on.
  void note_recorded() const;

 private:
  // Gives the page's cost, and adds its patch if that is at most `limit`.
  std::uint64_t offer(PageId page, std::uint64_t limit);
  [[nodiscard]] std::uint64_t cost_of(std::size_t bytes, Lsn last_change) const;
  void add(const Edit& edit, Lsn position);

  FrameTable& table_;
  DeferredEdits& deferred_;
  const Lsn goal_;
  const Lsn consistent_at_;
  const Age age_;
  Lsn reach_;
  std::vector<PageId> pages_;
  std::uint64_t cost_ = 0;
  Bytes patches_;
  Bytes runs_;
};

// Files are read side by side, since each builds on the page files and not on another.
// kCorrupt if a file is missing, damaged, or not the one that the control state names.
[[nodiscard]] Result<> for_each_patch(const Control& control,
                                      const std::function<Result<>(const Edit&, Lsn position)>& visit);

// Adds every page that has a patch to `pages`, and leaves those sorted and distinct.
[[nodiscard]] Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages);

}  // namespace tideline
