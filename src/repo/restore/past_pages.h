// The pages of a past moment, straight from the repository: a few quickly, or all at the link's speed.
#pragma once

#include <functional>

#include "pages/page.h"
#include "repo/restore/past_moment.h"

namespace tideline::repo {

struct PastOptions {
  Path scratch;  // A folder that it makes and removes, for the changes of log that has no runs.
  std::uint64_t memory_bytes = 256 * kMiB;  // For what it has fetched.
};

// Gives pages as a plain restore would leave them: sealed, and checked against the log's checksums. It writes
// nothing to the repository. Thread-safe. A call that failed or was stopped may be made again.
class PastPages {
 public:
  struct Fill {
    // Both are called by many threads at once. `take` gets sorted pages, blank ones too.
    std::function<bool(PageId)> is_wanted;
    std::function<Result<>(std::span<const PageBuffer>)> take;
    // Optional. Called once, when only large values are left.
    std::function<Result<>()> on_trees_done;
    std::size_t threads = 32;  // Each takes up to 24 MiB.
  };

  // It reads the log that has no runs, which in a repository of 0.4.0 is all since the backup.
  static Result<std::unique_ptr<PastPages>> open(std::shared_ptr<Repository> repository, PastMoment moment,
                                                 const PastOptions& options, const std::stop_token& stop);
  virtual ~PastPages() = default;

  // Every page from here on is blank.
  [[nodiscard]] virtual std::uint64_t page_count() const = 0;
  // A blank page below this may be one that the backup left out as free. Any other was never written.
  [[nodiscard]] virtual std::uint64_t backed_up_pages() const = 0;

  // For sorted pages, kPageBytes each.
  [[nodiscard]] virtual Result<> read(std::span<const PageId> pages, ByteSpan into,
                                      const std::stop_token& stop) = 0;
  // Gives each wanted page below page_count() once: the trees first, and then the large values.
  [[nodiscard]] virtual Result<> fill(const Fill& fill, const std::stop_token& stop) = 0;
};

}  // namespace tideline::repo
