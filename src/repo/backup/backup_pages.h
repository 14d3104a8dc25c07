#pragma once

#include <functional>
#include <string>
#include <vector>

#include "redo/bulk_replay.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

// Reads the pages of a full backup and its incrementals: the newest first, and an older piece only if the
// newer ones lack a page of its slice.
class BackupPages {
 public:
  BackupPages(Repository& repository, std::stop_token stop)
      : repository_(repository), stop_(std::move(stop)) {}

  // Oldest first.
  [[nodiscard]] Result<> add(const std::string& id);
  [[nodiscard]] std::uint64_t slice_pages() const { return slice_pages_; }
  // Valid while this object lives.
  [[nodiscard]] BulkReplay::Base base(Lsn position) const;

 private:
  using Take = std::function<void(const PageBuffer&)>;
  struct Link {
    BackupFolder folder;
    std::vector<Piece> pieces;
  };

  [[nodiscard]] Result<> read(PageRange range, const Take& take) const;
  [[nodiscard]] Result<> read_slice(std::uint64_t slice, const Take& take) const;
  [[nodiscard]] bool unpack(const Blob& contents, const Piece& piece, std::vector<bool>& taken,
                            const Take& take) const;

  Repository& repository_;
  const std::stop_token stop_;
  std::uint64_t slice_pages_ = 128;  // Without a backup.
  std::uint64_t page_count_ = 0;
  std::vector<Link> links_;
};

}  // namespace tideline::repo
