#include "pages/base_pages.h"

namespace tideline {

BasePages::BasePages(PageFiles& files, std::optional<Lsn> gap_from, std::size_t cache_bytes,
                     std::optional<Duration> read_time, std::function<std::size_t()> taken,
                     const std::function<void()>& rebalance)
    : files_(files),
      gap_(gap_from),
      read_time_(read_time),
      share_(cache_bytes, std::move(taken), rebalance),
      packed_(share_.most(), rebalance) {}

// The checks are those of a read, so a copy that is stale or spoilt is only a miss.
bool BasePages::unpack(PageId id, char* page) {
  if (!packed_.unpack(id, page)) return false;
  PageVersion version;
  if (!read_versions(id, {&version, 1}) || !version.exact || version.position != page_position(page) ||
      !page_is_intact(id, page)) {
    packed_.forget(id);
    return false;
  }
  pages_unpacked_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

Result<> BasePages::read(std::span<const PageBuffer> pages) {
  for (std::size_t i = 0; gap_.is_open() && i < pages.size(); ++i) {
    if (gap_.lacks(pages[i].id))
      return fail(ErrorCode::kIo, "page {} may have changed while this node was away",
                  number_of(pages[i].id));
  }
  return files_.read(pages);
}

Result<> BasePages::read_and_pack(std::span<const PageBuffer> pages) {
  if (pages.empty()) return {};
  const Instant began = now();
  TRY(read(pages));
  const Duration each = read_time_.value_or((now() - began) / std::ssize(pages));
  disk_reads_.fetch_add(pages.size(), std::memory_order_relaxed);
  for (const auto [id, page] : pages) {
    if (page_position(page) == Lsn()) continue;
    if (share_.samples(id)) share_.note_read(id, each, PackedPages::bytes_for(page));
    packed_.offer(id, page);
  }
  return {};
}

void BasePages::note_written(std::span<const PageBuffer> pages) {
  for (const auto [id, page] : pages) packed_.refresh(id, page);
}

}  // namespace tideline
