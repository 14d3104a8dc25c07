#pragma once

#include <functional>

#include "pages/files.h"
#include "repair/rewind.h"
#include "runtime/clock.h"

namespace tideline {

// Damage or a gap at the source says nothing about this node, so it must not read as kCorrupt or kNotFound.
template <class T>
Result<T> from_source(Result<T> result) {
  if (result || result.error().code == ErrorCode::kStopped) return result;
  return fail(ErrorCode::kUnavailable, "reading from the source: {}", result.error().message);
}

// Copies a source's pages into a node's files, many batches at a time.
class PageCopier {
 public:
  static constexpr std::size_t kBatchPages =
      1024;  // Each may have to wait for an update of the control file.

  // Called with a batch's newest position, before the batch is written.
  using BeforeWrite = std::function<Result<>(Lsn)>;

  PageCopier(PageFiles& files, Sources sources, CopyProgress& progress, std::stop_token stop,
             BeforeWrite before_write = {});

  [[nodiscard]] Result<> copy(std::span<const PageId> pages);
  // The same, for pages that may hold an abandoned version.
  [[nodiscard]] Result<> take_back(std::span<const PageId> pages);
  // Compares the pages from `first` to `end` with the source's, and copies those that differ. It begins no
  // batch but the first after `until`, and gives the page that it came to.
  [[nodiscard]] Result<std::uint64_t> copy_differing(std::uint64_t first, std::uint64_t end, Instant until);

  struct Outcome {
    Lsn consistency_point;
    History history;  // It reaches the consistency point, even if the source changed timeline meanwhile.
    std::uint64_t page_count;
  };
  // Syncs the files. Copying may go on afterwards.
  [[nodiscard]] Result<Outcome> finish();

 private:
  using BatchJob = std::function<Result<>(PageRange slice, ByteSpan buffer)>;
  Result<std::uint64_t> in_batches(std::uint64_t from, std::uint64_t end, Instant until, const BatchJob& job);
  // Blank pages from `blank_from` on are left out, since the files end there.
  Result<> copy_batch(std::span<const PageId> pages, std::uint64_t blank_from, ByteSpan buffer);
  Result<> copy_differing_batch(PageRange range, ByteSpan buffer);

  PageFiles& files_;
  const Sources sources_;
  CopyProgress& progress_;
  const std::stop_token stop_;
  const BeforeWrite before_write_;
  const std::uint64_t own_page_count_;  // Before the copy; everything after is zeros.
  std::atomic<Lsn> newest_;
};

// For a node that stays sound: its consistency point covers each page before that is written, so after
// a crash replay mends it.
[[nodiscard]] PageCopier::BeforeWrite raising_consistency_point(Control& control, PageSource& source);

}  // namespace tideline
