// How the layers above read and change pages.
//
// The recipe: pin every page (may read the disk, wait or fail), latch, check, edit, commit. Never
// pin while holding a latch (I5). Nothing can fail after the first edit.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/ids.h"
#include "log/record.h"
#include "pages/frame.h"

namespace tideline {

class PageCache;
struct Edit;
struct Reservation;

// Keeps a page in memory.
class PagePin {
 public:
  PagePin() = default;
  explicit PagePin(Frame* pinned) : frame_(pinned) {}
  PagePin(PagePin&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  PagePin& operator=(PagePin&& other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~PagePin() {
    if (frame_ != nullptr) frame_->pins.fetch_sub(1, std::memory_order_release);
  }

  explicit operator bool() const { return frame_ != nullptr; }
  [[nodiscard]] PageId id() const { return frame_->id.load(std::memory_order_relaxed); }
  [[nodiscard]] Frame& frame() const { return *frame_; }

 private:
  Frame* frame_ = nullptr;
};

// A latch on a pinned page. The pin must outlive it.
template <bool kExclusive>
class PageLatch {
 public:
  PageLatch() = default;
  explicit PageLatch(const PagePin& pin) : frame_(&pin.frame()) {
    kExclusive ? frame_->latch.lock() : frame_->latch.lock_shared();
  }
  PageLatch(PageLatch&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  PageLatch& operator=(PageLatch&& other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~PageLatch() { release(); }

  void release() {
    if (frame_ == nullptr) return;
    if constexpr (kExclusive) {
      frame_->latch.unlock();
    } else {
      Lsn& newest = Reading::of_this_task().newest_position;
      if (frame_->loaded()) newest = std::max(newest, position());  // A page is read in under no latch.
      frame_->latch.unlock_shared();
    }
    frame_ = nullptr;
  }

  explicit operator bool() const { return frame_ != nullptr; }
  [[nodiscard]] PageId id() const { return frame_->id.load(std::memory_order_relaxed); }
  [[nodiscard]] const char* body() const { return frame_->page + sizeof(PageHeader); }
  [[nodiscard]] Lsn position() const { return page_position(frame_->page); }
  [[nodiscard]] Frame& frame() const { return *frame_; }

 private:
  Frame* frame_ = nullptr;
};

using ReadLatch = PageLatch<false>;
using WriteLatch = PageLatch<true>;

// Edits to a few latched pages that become one log record, so they are atomic. Edits show in the
// pages at once. Commit before releasing any of the latches. After commit() it can be used again.
class Change {
 public:
  // A fence of the tallest tree lies in two nodes of each level, and moves in one Change.
  static constexpr std::size_t kMaxPages = 72;

  explicit Change(PageCache& cache);
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;
  ~Change();

  // Only bytes that differ are logged, so rewriting a whole row or page costs what changed.
  // `bytes` may overlap the page.
  void write(const WriteLatch& page, std::size_t offset, ByteView bytes);
  template <Plain T>
  void set(const WriteLatch& page, std::size_t offset, const T& value) {
    write(page, offset, bytes_of(value));
  }
  // Zeroes the body. Replay then has no need to read the page.
  void clear(const WriteLatch& page);
  // Writes this record's own position, as an Lsn, at `offset`. Once a Change.
  void stamp_position(const WriteLatch& page, std::size_t offset);
  // Logs an edit of a page that has no frame. Once a Change, and only for Stubs, which leaves it pending.
  void include(const Edit& edit) { included_ = &edit; }

  // Gives the record's position.
  Lsn commit(RecordKind kind = RecordKind::kPages, ByteView note = {});
  // As a transaction's commit. The encoded CommitPayload gets the time at which it takes its place in the
  // log.
  Lsn commit_transaction(Bytes& payload);

 private:
  struct Page {
    Frame* frame;
    bool cleared;
    std::uint16_t run_count;  // These two are set by commit().
    std::uint16_t run_bytes;
  };
  struct Run {
    std::uint16_t page;  // Its index in `pages_`.
    std::uint16_t begin;
    std::uint16_t end;
  };

  std::uint16_t index_of(const WriteLatch& page);
  [[nodiscard]] std::span<Page> touched() { return std::span(pages_).first(page_count_); }
  void find_differences(std::uint16_t page, std::size_t offset, ByteView wanted);
  void merge_runs();
  [[nodiscard]] std::size_t prepare_edits();  // Gives their size.
  Lsn fill(const Reservation& place, RecordKind kind, ByteView note, std::size_t edit_bytes);
  template <bool kWithRuns, class Out>
  void encode(Out& out);

  PageCache& cache_;
  std::size_t page_count_ = 0;
  const Edit* included_ = nullptr;
  Frame* stamped_ = nullptr;
  std::size_t stamp_offset_ = 0;
  boost::container::small_vector<Run, 24> runs_;
  std::array<Page, kMaxPages> pages_;
};

// Clears a page without reading it and writes `contents` at its start, as a Change of its own.
[[nodiscard]] Result<> start_page(PageCache& cache, PageId id, ByteView contents);

}  // namespace tideline
