#pragma once

#include <optional>
#include <span>

#include "pages/files.h"

namespace tideline {

// The pages beneath a cache's frames and pending edits. Every read of an open cache comes through here, so
// this is the one place that knows where such a page is found. Thread-safe.
class BasePages {
 public:
  explicit BasePages(PageFiles& files) : files_(files) {}

  // As PageFiles::read(): callers check each page.
  [[nodiscard]] Result<> read(std::span<const PageBuffer> pages) { return files_.read(pages); }
  // What the pages from `first` on should be.
  [[nodiscard]] Result<> read_versions(PageId first, std::span<PageVersion> versions) {
    return files_.positions().read(first, versions);
  }
  // Later pages were never written.
  [[nodiscard]] std::uint64_t page_count() const { return files_.page_count(); }
  // Set once pages may be out of date unnoticed.
  [[nodiscard]] std::optional<Error> loss() const { return files_.positions().loss(); }

 private:
  PageFiles& files_;
};

}  // namespace tideline
