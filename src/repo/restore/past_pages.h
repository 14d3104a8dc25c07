// A restore of chosen pages only.
#pragma once

#include "repo/backup/backup_pages.h"
#include "repo/restore/restore.h"

namespace tideline::repo {

// Gives pages as a restore by `plan` would leave them. It fetches only the pieces that hold them.
class PastPages {
 public:
  // The plan must outlive it.
  static Result<PastPages> open(std::shared_ptr<Repository> repository, const RestorePlan& plan,
                                const std::stop_token& stop);

  // For sorted pages. They come sealed, kPageBytes each. Each call reads the plan's whole log.
  [[nodiscard]] Result<> read(std::span<const PageId> pages, ByteSpan into) const;
  // A blank page below this may be one that the backup left out as free. Any other was never written.
  [[nodiscard]] std::uint64_t backed_up_pages() const { return backup_.base({}).page_count; }

 private:
  PastPages(std::shared_ptr<Repository> repository, const RestorePlan& plan, std::stop_token stop)
      : repository_(std::move(repository)), plan_(plan), stop_(std::move(stop)) {}

  [[nodiscard]] Result<> read_backup(std::span<const PageId> pages, ByteSpan into) const;
  [[nodiscard]] Result<> replay(std::span<const PageId> pages, ByteSpan into) const;

  std::shared_ptr<Repository> repository_;
  const RestorePlan& plan_;
  std::stop_token stop_;
  BackupPages backup_{*repository_, stop_};
};

}  // namespace tideline::repo
