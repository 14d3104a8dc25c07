#pragma once

#include <mutex>
#include <stop_token>

#include "pages/loader.h"
#include "pages/logged_pages.h"
#include "runtime/sync.h"

namespace tideline {

// The one way from a frame to the page files, and so the keeper of I3. Thread-safe.
class PageWriter {
 public:
  static constexpr std::size_t kMaxBatchPages = 256;

  // What to do with a page whose last change is not saved yet.
  enum class Unsaved : std::uint8_t {
    kWait,
    kSkip,
    kWrite,  // A rewind may have to copy it back.
  };

  PageWriter(Control& control, Log& log, PageFiles& files, Loader& loader, LoggedPages& logged,
             const CachePosition& position);

  // Writes the dirty ones of these pages, which are sorted, without syncing. Only with kWait does it
  // wait for another writer of a page. `staging` holds a copy of each, so no latch is held for long.
  [[nodiscard]] Result<> write(std::span<const PagePin> pins, Unsaved unsaved, ByteSpan staging,
                               const std::stop_token& stop);

  // Returns once pages at this position may go to disk.
  [[nodiscard]] Result<> cover(Lsn position, Unsaved unsaved, const std::stop_token& stop);

  [[nodiscard]] const PageFiles& files() const { return files_; }
  [[nodiscard]] std::uint64_t pages_written() const { return pages_written_; }

 private:
  [[nodiscard]] bool rests_on_kept_file(PageId page) const;

  Control& control_;
  Log& log_;
  PageFiles& files_;
  Loader& loader_;
  LoggedPages& logged_;
  const CachePosition& position_;
  Mutex cover_mutex_;
  std::atomic<Lsn> covered_;  // The control file admits pages up to here.
  std::atomic<std::uint64_t> pages_written_ = 0;
};

}  // namespace tideline
