#include "repair/page_copier.h"

#include "base/memory.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {
constexpr std::size_t kThreads = 8;
}

PageCopier::PageCopier(PageFiles& files, Sources sources, CopyProgress& progress, std::stop_token stop,
                       BeforeWrite before_write)
    : files_(files),
      sources_(sources),
      progress_(progress),
      stop_(std::move(stop)),
      before_write_(std::move(before_write)),
      own_page_count_(files.page_count()) {}

Result<> PageCopier::in_batches(std::uint64_t count, const BatchJob& job) {
  progress_.bytes_total = count * kPageBytes;
  progress_.bytes_done = 0;
  std::atomic<std::uint64_t> next = 0;
  const std::size_t threads = std::min<std::size_t>(kThreads, (count + kBatchPages - 1) / kBatchPages);
  return parallel_for("page-copier", threads, threads, [&](std::size_t) -> Result<> {
    const AlignedBuffer buffer(kBatchPages * kPageBytes);
    for (std::uint64_t first = next.fetch_add(kBatchPages); first < count;
         first = next.fetch_add(kBatchPages)) {
      if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "copying pages was stopped");
      const PageRange slice{PageId{first}, std::min<std::uint64_t>(kBatchPages, count - first)};
      if (auto done = job(slice, buffer.span()); !done) {
        next = count;
        return done;
      }
      progress_.bytes_done += slice.count * kPageBytes;
    }
    return {};
  });
}

Result<> PageCopier::copy(std::span<const PageId> pages) {
  return in_batches(pages.size(), [&](PageRange slice, ByteSpan buffer) {
    return copy_batch(pages.subspan(number_of(slice.first), slice.count), buffer);
  });
}

Result<> PageCopier::take_back(std::span<const PageId> pages) {
  TRY(copy(pages));
  for (const PageId page : pages) {
    if (number_of(page) < own_page_count_) TRY(files_.positions().record_rewound(page));
  }
  return {};
}

Result<> PageCopier::copy_differing(std::uint64_t page_count) {
  return in_batches(page_count, [&](PageRange range, ByteSpan buffer) -> Result<> {
    return copy_batch(TRY(differing_pages(range, buffer)), buffer);
  });
}

Result<> PageCopier::copy_batch(std::span<const PageId> pages, ByteSpan buffer) {
  if (pages.empty()) return {};
  const Lsn newest = TRY(from_source(sources_.pages.read(pages, buffer.first(pages.size() * kPageBytes))));
  raise_to(newest_, newest);
  if (before_write_) TRY(before_write_(newest));
  std::vector<PageBuffer> writes;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    char* const page = &buffer[i * kPageBytes];
    if (!page_is_intact(pages[i], page)) {
      return fail(ErrorCode::kUnavailable, "the source sent a damaged copy of page {}", number_of(pages[i]));
    }
    if (page_position(page) != Lsn() || number_of(pages[i]) < own_page_count_)
      writes.push_back({pages[i], page});
  }
  TRY(files_.write(writes));
  progress_.bytes_copied += writes.size() * kPageBytes;
  return fault_point("rewind.batch_copied");
}

Result<std::vector<PageId>> PageCopier::differing_pages(PageRange range, ByteSpan buffer) {
  std::vector<PageId> pages;
  std::vector<PageBuffer> own;
  for (std::uint64_t i = 0; i < range.count; ++i) {
    pages.push_back(range.first + i);
    own.push_back({range.first + i, &buffer[i * kPageBytes]});
  }
  // What cannot be read is copied; writing it may even heal the disk.
  if (number_of(range.first) >= own_page_count_ || !files_.read_as_stored(own)) return pages;
  const auto theirs = TRY(from_source(sources_.pages.digest(range)));
  if (theirs.size() != own.size()) return fail(ErrorCode::kUnavailable, "the source sent too few checksums");
  pages.clear();
  for (std::size_t i = 0; i < own.size(); ++i) {
    raise_to(newest_, theirs[i].position);
    const bool same =
        page_is_intact(own[i].id, own[i].page) && PageSource::Digest::of(own[i].page) == theirs[i];
    if (same) {
      TRY(files_.positions().record(own[i].id, theirs[i].position));
    } else {
      pages.push_back(own[i].id);
    }
  }
  return pages;
}

Result<PageCopier::Outcome> PageCopier::finish() {
  TRY(fault_point("rewind.before_sync"));
  const auto page_count = files_.sync();
  if (!page_count && page_count.error().code != ErrorCode::kDiskFull) panic(page_count.error().message);
  if (!page_count) return fail(page_count.error());
  TRY(files_.positions().confirm());
  return Outcome{newest_, TRY(from_source(sources_.witness.begin(newest_))).history, *page_count};
}

PageCopier::BeforeWrite raising_consistency_point(Control& control, PageSource& source) {
  return [&control, &source, mutex = std::make_shared<Mutex>()](Lsn position) -> Result<> {
    const std::lock_guard lock(*mutex);
    const ControlState state = control.state();
    if (position <= state.consistency_point) return {};
    const CopyStart present = TRY(from_source(source.begin(position)));
    if (present.history != state.history) return fail(ErrorCode::kUnavailable, "the source changed timeline");
    return control.update([&](ControlState& next) { next.consistency_point = present.replay_start; });
  };
}

}  // namespace tideline
