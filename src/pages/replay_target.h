#pragma once

#include "pages/pages.h"

namespace tideline {

// A cache as the driver of replay sees it. Its edits go through an Applier. Thread-safe.
class ReplayTarget {
 public:
  explicit ReplayTarget(PageCache& cache) : parts_(cache.parts()) {}

  // The pages show all log before this.
  [[nodiscard]] Watermark& replayed() const;
  // Where replay would begin after a crash.
  [[nodiscard]] Lsn redo() const;
  // Whether replay has passed every page that was on disk when the cache opened.
  [[nodiscard]] bool consistent() const;
  [[nodiscard]] std::optional<Error> damage() const;

  // Waits until checkpoints let replay go on from `position`, and gives how far it may go.
  [[nodiscard]] Lsn admit(Lsn position, const std::stop_token& stop) const;
  // For LogSource::skim() of that source.
  [[nodiscard]] bool may_omit(const LogSource& source, const Record& record) const;
  // Before any edit up to `end` is applied.
  void note_dispatched(Lsn end) const;
  void note_caught_up() const;

 private:
  PageCache::Parts& parts_;
};

}  // namespace tideline
