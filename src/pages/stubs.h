#pragma once

#include <functional>
#include <optional>

#include "pages/pages.h"
#include "pages/stub.h"
#include "pages/stub_store.h"

namespace tideline {

// The stubs of a cache, and the edits that are made through them. README.md argues why no edit is missed.
// Thread-safe.
class Stubs {
 public:
  Stubs(PageCache::Parts& parts, const PageOptions& options);

  // For a primary's sessions.

  // Asks that the page and its neighbours keep stubs when they leave their frames.
  void want(PageId page) { store_.want(page); }
  [[nodiscard]] bool empty() const { return store_.empty(); }
  // A quick guess that is true wherever find() would be.
  [[nodiscard]] bool may_serve(PageId page) const;
  // The stub of a page that seems to have no frame. It has passed its checksum, but may be out of date.
  [[nodiscard]] bool find(PageId page, Stub& stub);
  // Whether the page has no frame, and is at the stub's position. It can also copy the page's pending edits,
  // for for_each_copied().
  [[nodiscard]] bool is_current(PageId page, const Stub& stub, Bytes* edits = nullptr);
  // Whether the pending edits have room for more.
  [[nodiscard]] bool takes_edits() const;
  // Logs an edit of a page that is not read, in one record with whatever `also` changes. `after` has been
  // advanced by it from the position that it still has, and is kept if it is `useful`. False, with nothing
  // done, unless that position is current. The caller already holds the latches that `also` needs.
  [[nodiscard]] bool commit(PageCache& cache, const Edit& edit, Stub& after, bool useful,
                            const std::function<void(Change&)>& also);
  void count_read() { reads_.fetch_add(1, std::memory_order_relaxed); }
  // Whether it is worth some work that the page can have a stub.
  [[nodiscard]] bool expects(PageId page) const {
    return any_left_.load(std::memory_order_relaxed) && store_.wants(page);
  }
  // Whether a page may be logged whole now, so that its stub can take more edits.
  [[nodiscard]] bool take_turn_to_rewrite();

  // Whether each use of a stub must follow a check().
  [[nodiscard]] bool are_checked() const { return checked_; }
  // Reads the page, ends the process if the stub is wrong about it, and frees its frame again.
  [[nodiscard]] Result<> check(PageCache& cache, PageId page, const Stub& stub);
  // Frees the page's frame if that needs no write, so that checks happen even where everything fits in
  // frames.
  void turn_out(PageId page);

  // For this folder.

  // Hears of a frame that is about to be freed. Hold no latch.
  void note_leaving(const PagePin& pin);
  // The same for a whole page that was read without a frame. It leaves a newer stub as it is.
  void offer(PageId id, const char* page);
  // Hears of each edit that replay applies or leaves pending.
  void note_replayed(const Edit& edit) {
    if (rules_ != nullptr && rules_->calls_for_stub(edit)) want(edit.page);
  }
  // For pages whose edits are about to be followed.
  void warm(std::span<const PageId> pages) const { store_.warm(pages); }
  // Replay has left this edit pending, and still holds the page's slot. Gives whether its stub took it.
  bool follow(const Edit& edit, Lsn position);
  void drop(PageId page);

  [[nodiscard]] bool are_on() const { return rules_ != nullptr; }
  void set_limit(std::size_t bytes) { store_.set_limit(bytes); }
  [[nodiscard]] std::size_t memory() const { return store_.memory(); }
  [[nodiscard]] StubStatistics statistics() const;

 private:
  [[nodiscard]] bool load(PageId page, Stub& stub);
  [[nodiscard]] bool load_or_note_lack(PageId page, Stub& stub);
  void keep(PageId page, const Stub& stub, bool spoil = false);
  void note_wrong(PageId page);
  void renew(PageId id, const char* page, bool spoil);

  PageCache::Parts& parts_;
  const StubRules* const rules_;
  const bool checked_;
  StubStore store_;
  std::atomic<bool> any_left_ = false;  // Whether a page that got insertions has ever lost its frame.
  alignas(64) std::atomic<Lsn> next_rewrite_ = Lsn();
  std::atomic<std::uint64_t> rewrites_ = 0;
  std::atomic<std::uint64_t> wrong_ = 0;
  alignas(64) std::atomic<std::uint64_t> edits_ = 0;
  std::atomic<std::uint64_t> reads_ = 0;
};

}  // namespace tideline
