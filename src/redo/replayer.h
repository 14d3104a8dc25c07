#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "pages/pages.h"

namespace tideline {

// Applies log to a cache, in parallel by page: the one replay behind crash recovery, standbys,
// rewind and restore. It starts at the redo pointer and follows `limit`, in the background, until
// it is destroyed. A node passes its log and the saved mark (I8); a restore passes the archive.
class Replayer {
 public:
  // `threads` of 0 suits the machine. Damage ends replay, unless `goes_on` says otherwise, from any thread.
  // It is a failure() all the same, until it is mended.
  static std::unique_ptr<Replayer> start(PageCache& cache, LogSource& source, const Watermark& limit,
                                         std::size_t threads = 0, std::function<bool()> goes_on = {});
  virtual ~Replayer() = default;

  // The contiguous prefix that is applied. Closed when replay fails.
  [[nodiscard]] virtual const Watermark& replayed() const = 0;
  // Whether replay has passed the ceiling and the consistency point, and mended every torn page.
  // Before that, the pages are a mixed state that nobody may read.
  [[nodiscard]] virtual bool consistent() const = 0;
  // kCorrupt means that the node needs a resync. A full disk is no failure: replay waits.
  [[nodiscard]] virtual std::optional<Error> failure() const = 0;
};

}  // namespace tideline
