#pragma once

#include "pages/fetcher.h"
#include "pages/loader.h"

namespace tideline {

// Brings the pages of a Gap from another node into their frames. Thread-safe.
class GapCopies {
 public:
  // While it lasts, readers that miss a page get it from `source`. They wait for one meanwhile.
  class Supply {
   public:
    Supply(GapCopies& owner, PageSource& source);
    Supply(const Supply&) = delete;
    Supply& operator=(const Supply&) = delete;
    ~Supply();  // Waits for the reads that are under way.

   private:
    GapCopies& owner_;
  };

  GapCopies(Gap& gap, const Control& control, PageFiles& files, FrameTable& table, Loader& loader,
            const CachePosition& position, std::stop_token interruption);

  // Reads sorted pages into `buffer`, for take(). kDiskFull if there would be no room to store them.
  [[nodiscard]] Result<> read(PageSource& source, std::span<const PageId> pages, ByteSpan buffer);
  // Leaves the frame dirty, unless the page has left the gap meanwhile.
  void take(const PagePin& pin, const char* copy);
  void count_copied(std::uint64_t bytes) { bytes_copied_ += bytes; }
  [[nodiscard]] std::uint64_t bytes_copied() const { return bytes_copied_; }

 private:
  Result<> serve(const std::vector<PageId>& pages, const std::stop_token& stop);
  Result<> serve_from(PageSource& source, const std::vector<PageId>& pages);

  Gap& gap_;
  const Control& control_;
  PageFiles& files_;
  FrameTable& table_;
  Loader& loader_;
  const CachePosition& position_;
  std::atomic<std::uint64_t> bytes_copied_ = 0;

  Mutex mutex_;
  CondVar changed_;
  PageSource* source_ GUARDED_BY(mutex_) = nullptr;
  std::size_t reads_ GUARDED_BY(mutex_) = 0;
  Fetcher fetcher_;
};

}  // namespace tideline
