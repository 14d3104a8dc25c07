#pragma once

#include <optional>
#include <span>

#include "pages/files.h"
#include "pages/gap.h"
#include "pages/packed_pages.h"
#include "pages/packed_share.h"

namespace tideline {

// The pages beneath a cache's frames and pending edits. Every read of an open cache comes through here, so
// this is the one place that knows where such a page is found: in the files, or as a *packed* copy of what
// they hold. Thread-safe.
class BasePages {
 public:
  // The copies take their memory from `cache_bytes`, of which others have `taken` some. After `rebalance`,
  // somebody must call fit_share(), and give up frames for packed_bytes().
  BasePages(PageFiles& files, std::optional<Lsn> gap_from, std::size_t cache_bytes,
            std::optional<Duration> read_time, std::function<std::size_t()> taken,
            const std::function<void()>& rebalance);

  // For a frame: the page, whole and as the files should hold it. False if it must be read.
  [[nodiscard]] bool unpack(PageId id, char* page);
  // Starts loading, into the processor's cache, what that needs.
  void warm(PageId id) { packed_.warm(id); }
  // For frames: as read(), and it may keep copies.
  [[nodiscard]] Result<> read_and_pack(std::span<const PageBuffer> pages);
  void note_written(std::span<const PageBuffer> pages);
  // Hears of each page that a user of the cache asks for, be it in a frame or not.
  void note_use(PageId id) {
    if (share_.samples(id)) [[unlikely]]
      share_.note_use(id);
  }
  [[nodiscard]] PackedShare& share() { return share_; }
  void fit_share() { packed_.set_limit(share_.bytes()); }
  [[nodiscard]] std::size_t packed_bytes() const { return packed_.memory(); }
  [[nodiscard]] std::uint64_t pages_unpacked() const { return pages_unpacked_; }
  [[nodiscard]] std::uint64_t disk_reads() const { return disk_reads_; }

  // As PageFiles::read(): callers check each page. It always reads the disk, and so refuses a page of the
  // gap.
  [[nodiscard]] Result<> read(std::span<const PageBuffer> pages);
  // What the pages from `first` on should be.
  [[nodiscard]] Result<> read_versions(PageId first, std::span<PageVersion> versions) {
    return files_.read_versions(first, versions);
  }
  [[nodiscard]] const AbsentPages* absent() const { return files_.absent(); }
  // Null unless the node has leapt over log, and is not whole yet.
  [[nodiscard]] Gap* gap() { return gap_.is_open() ? &gap_ : nullptr; }
  // Later pages were never written.
  [[nodiscard]] std::uint64_t page_count() const { return files_.page_count(); }
  // Set once pages may be out of date unnoticed.
  [[nodiscard]] std::optional<Error> loss() const { return files_.positions().loss(); }

 private:
  PageFiles& files_;
  Gap gap_;
  const std::optional<Duration> read_time_;
  PackedShare share_;
  PackedPages packed_;
  alignas(64) std::atomic<std::uint64_t> pages_unpacked_ = 0;
  std::atomic<std::uint64_t> disk_reads_ = 0;
};

}  // namespace tideline
