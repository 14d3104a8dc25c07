#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "pages/source.h"
#include "runtime/sync.h"

namespace tideline {

// Draws pages from several standbys at once, so that a repair leaves the primary's link to commits. One that
// fails, or has another history, is dropped; the primary serves when none is left. A standby's page may be
// wrong and yet pass its checksums, so it counts only if the primary has the same, or a damaged one.
class SpreadPages final : public PageSource {
 public:
  // The sources must outlive this.
  SpreadPages(std::span<PageSource* const> standbys, PageSource& primary, History history);

  Result<CopyStart> begin(Lsn at_least) override;
  Result<std::vector<PageRange>> changed_since(Lsn since) override;
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override;
  Result<std::vector<Lsn>> logged_at(std::span<const PageId> pages) override;
  Result<std::vector<ByteView>> read_records(std::span<const Lsn> ends, ByteSpan into) override;
  Result<std::vector<Digest>> digest(PageRange range) override;

  // Before the first call. The standbys then serve only what the primary has damaged.
  void prefer_primary() { prefers_primary_ = true; }
  // Before the first call, if all standbys serve and the reader's pages are merely old. Any of those could be
  // elected at any moment, so its page then counts as it is.
  void trust_standbys() { trusts_standbys_ = true; }
  // No standby had a page, and the primary gave kCorrupt.
  [[nodiscard]] bool primary_is_damaged() const { return primary_is_damaged_; }

 private:
  struct Standby {
    PageSource* pages = nullptr;
    std::atomic<bool> dropped = false;
    std::atomic<int> busy = 0;
  };

  template <class Ask>
  using Answer = std::invoke_result_t<Ask, PageSource&>;

  template <class Ask>
  std::optional<Answer<Ask>> from_standby(const Ask& ask);
  template <class Ask>
  Answer<Ask> from_primary_unless_damaged(const Ask& ask);
  template <class Ask>
  Answer<Ask> from_any_of_this_history(const Ask& ask);
  // Gives a saved position that no replacement is past.
  [[nodiscard]] Result<Lsn> replace_differing(PageRange range, std::span<const PageId> pages,
                                              ByteSpan copies);
  [[nodiscard]] Result<> begin_primary();

  std::deque<Standby> standbys_;
  PageSource& primary_;
  const History history_;
  bool prefers_primary_ = false;
  bool trusts_standbys_ = false;
  std::atomic<Lsn> promised_;  // The latest replay start that begin() gave.
  std::atomic<bool> primary_begun_ = false;
  std::atomic<bool> primary_is_damaged_ = false;
  Mutex begin_mutex_;
  std::optional<CopyStart> start_;  // Guarded by begin_mutex_.
};

}  // namespace tideline
