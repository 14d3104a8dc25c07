#include "repair/page_copier.h"

#include "base/memory.h"
#include "pages/vacant.h"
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

Result<std::uint64_t> PageCopier::in_batches(std::uint64_t from, std::uint64_t end, Instant until,
                                             const BatchJob& job) {
  progress_.bytes_total = end * kPageBytes;
  progress_.bytes_done = from * kPageBytes;
  std::atomic<std::uint64_t> next = from;
  // Every batch that is taken is finished, so those that are done leave no gap.
  const auto take = [&]() -> std::optional<PageRange> {
    for (std::uint64_t first = next; first < end && (first == from || now() < until);) {
      const std::uint64_t count = std::min<std::uint64_t>(kBatchPages, end - first);
      if (next.compare_exchange_weak(first, first + count)) return PageRange{PageId{first}, count};
    }
    return std::nullopt;
  };
  const std::size_t threads = std::min<std::size_t>(kThreads, (end - from + kBatchPages - 1) / kBatchPages);
  TRY(parallel_for("page-copier", threads, threads, [&](std::size_t) -> Result<> {
    const AlignedBuffer buffer(kBatchPages * kPageBytes);
    while (const std::optional<PageRange> slice = take()) {
      if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "copying pages was stopped");
      if (auto done = job(*slice, buffer.span()); !done) {
        next = end;
        return done;
      }
      progress_.bytes_done += slice->count * kPageBytes;
    }
    return {};
  }));
  return next.load();
}

Result<> PageCopier::copy(std::span<const PageId> pages) {
  TRY(in_batches(0, pages.size(), kNever, [&](PageRange slice, ByteSpan buffer) {
    return copy_batch(pages.subspan(number_of(slice.first), slice.count), own_page_count_, buffer);
  }));
  return {};
}

Result<> PageCopier::take_back(std::span<const PageId> pages) {
  TRY(copy(pages));
  for (const PageId page : pages) {
    if (number_of(page) < own_page_count_) TRY(files_.positions().record_rewound(page));
  }
  return {};
}

Result<std::uint64_t> PageCopier::copy_differing(std::uint64_t first, std::uint64_t end, Instant until) {
  return in_batches(first, end, until,
                    [&](PageRange range, ByteSpan buffer) { return copy_differing_batch(range, buffer); });
}

Result<> PageCopier::copy_batch(std::span<const PageId> pages, std::uint64_t blank_from, ByteSpan buffer) {
  if (pages.empty()) return {};
  const Lsn newest = TRY(from_source(sources_.pages.read(pages, buffer.first(pages.size() * kPageBytes))));
  raise_to(newest_, newest);
  if (before_write_) TRY(before_write_(newest));
  std::vector<PageBuffer> writes;
  std::uint64_t filled = 0;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    char* const page = &buffer[i * kPageBytes];
    const bool empty = is_empty_page(pages[i], page);
    if (!empty && !page_is_intact(pages[i], page)) {
      return fail(ErrorCode::kUnavailable, "the source sent a damaged copy of page {}", number_of(pages[i]));
    }
    filled += empty ? 0 : 1;
    if (page_position(page) != Lsn() || number_of(pages[i]) < blank_from) writes.push_back({pages[i], page});
  }
  TRY(files_.write(writes));
  progress_.bytes_copied += filled * kPageBytes;
  return fault_point("rewind.batch_copied");
}

Result<> PageCopier::copy_differing_batch(PageRange range, ByteSpan buffer) {
  TRY(fault_point("resync.before_batch"));
  std::vector<PageId> pages;
  std::vector<PageBuffer> own;
  for (std::uint64_t i = 0; i < range.count; ++i) {
    pages.push_back(range.first + i);
    own.push_back({range.first + i, &buffer[i * kPageBytes]});
  }
  // What cannot be read is copied; writing it may even heal the disk.
  if (number_of(range.first) >= own_page_count_ || !files_.read_as_stored(own))
    return copy_batch(pages, kMaxPageCount, buffer);
  // Such as those that an interrupted clone did not reach. To compare them, the source would read twice.
  const auto is_blank = [](const PageBuffer& each) {
    return page_position(each.page) == Lsn() && page_is_intact(each.id, each.page);
  };
  if (std::ranges::all_of(own, is_blank)) return copy_batch(pages, kMaxPageCount, buffer);
  const auto theirs = TRY(from_source(sources_.pages.digest(range)));
  if (theirs.size() != own.size()) return fail(ErrorCode::kUnavailable, "the source sent too few checksums");
  pages.clear();
  for (std::size_t i = 0; i < own.size(); ++i) {
    raise_to(newest_, theirs[i].position);
    const bool same =
        page_is_intact(own[i].id, own[i].page) && PageSource::Digest::of(own[i].page) == theirs[i];
    if (same) {
      TRY(files_.affirm(own[i].id, theirs[i].position));
    } else {
      pages.push_back(own[i].id);
    }
  }
  return copy_batch(pages, kMaxPageCount, buffer);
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
