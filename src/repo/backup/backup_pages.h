#pragma once

#include <functional>
#include <string>
#include <vector>

#include "redo/bulk_replay.h"
#include "repo/backup/manifest.h"
#include "repo/store/fetch_cache.h"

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
  [[nodiscard]] std::uint64_t page_count() const { return page_count_; }
  // Valid while this object lives.
  [[nodiscard]] BulkReplay::Base base(Lsn position) const;

  struct Choice {
    std::function<bool(PageId)> skips_value;  // Asked for each that is known to be a large value.
    std::function<char*(PageId)> place_of;
  };
  // For pages of one slice, by ranged reads. One that no backup has is blank. Thread-safe.
  [[nodiscard]] Result<> read_some(std::vector<PageId> pages, const Choice& choice, FetchCache& cache,
                                   const std::stop_token& stop) const;

 private:
  using Take = std::function<void(const PageBuffer&)>;
  struct Link {
    BackupFolder folder;
    std::vector<Piece> pieces;

    [[nodiscard]] const Piece* piece_of(std::uint64_t slice) const;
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
