#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "pages/source.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// The pages that may lack changes, because the node has leapt over log. Their files and patches say nothing,
// and they come from other nodes. It is kept in memory only, so every opening of the cache starts with all
// pages in doubt. A page only ever leaves it. Thread-safe.
class Gap {
 public:
  // Returns once these sorted pages, which the caller has pinned, may have left the gap.
  using Fetch = std::function<Result<>(std::vector<PageId>)>;

  // `from` is ControlState::gap_from.
  explicit Gap(std::optional<Lsn> from) : from_(from.value_or(Lsn())), open_(from.has_value()) {}

  [[nodiscard]] bool is_open() const { return open_.load(std::memory_order_acquire); }
  [[nodiscard]] Lsn from() const { return from_; }
  [[nodiscard]] bool lacks(PageId page) const;
  // Zero while that is not known.
  [[nodiscard]] std::uint64_t pages_left() const;

  // Once a frame that is dirty as a whole, or a logged version, stands for the page.
  void note_filled(PageId page);
  // Only these pages have changed since from().
  void narrow_to(std::span<const PageRange> changed);
  // How many of the listed pages are no large values.
  void note_tree_pages(std::uint64_t count) { tree_pages_ = count; }
  [[nodiscard]] std::uint64_t tree_pages() const { return tree_pages_; }
  // Whether every page is copied, and the log that was skipped is yet to be archived.
  void set_awaits_archive(bool awaits) { awaits_archive_ = awaits; }
  [[nodiscard]] bool awaits_archive() const { return awaits_archive_; }
  // Once every page is stored, and the control file says so.
  void close();
  [[nodiscard]] bool await_close(Instant deadline, const std::stop_token& stop) const;

  // No copy is past this. It may be ahead of replay, and rises before a copy enters its frame.
  [[nodiscard]] Lsn newest_copy() const { return newest_copy_; }
  void note_copy(Lsn position) { raise_to(newest_copy_, position); }

  // Before any read.
  void fetch_with(Fetch fetch) { fetch_ = std::move(fetch); }
  [[nodiscard]] Result<> fetch(std::vector<PageId> pages) const { return fetch_(std::move(pages)); }

 private:
  using Bits = boost::unordered_flat_map<std::uint64_t, std::uint64_t>;  // A word for each 64 pages.

  [[nodiscard]] std::uint64_t lacking_in(std::uint64_t word) const REQUIRES(mutex_);

  const Lsn from_;
  std::atomic<bool> open_;
  std::atomic<bool> awaits_archive_ = false;
  std::atomic<std::uint64_t> tree_pages_ = 0;
  std::atomic<Lsn> newest_copy_;
  Fetch fetch_;

  mutable Mutex mutex_;
  mutable CondVar closed_;
  Bits filled_ GUARDED_BY(mutex_);                  // Until it is narrowed.
  std::optional<Bits> lacking_ GUARDED_BY(mutex_);  // From then on.
  std::uint64_t left_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tideline
