#include "pages/local_source.h"

#include "log/kept/pack.h"
#include "pages/parts.h"

namespace tideline {
namespace {

// Past this, the reader is better off asking another node.
constexpr Duration kSavedTimeout = 10s;
// The more large values are read at once, the more of them are neighbours in the log.
constexpr std::uint64_t kDigestBatchPages = 1024;
constexpr std::uint64_t kVersionBatchPages = 8192;

// For a whole page that was read from the files after its `edits` were copied. This spares it a frame.
bool bring_up_to_date(PageId id, char* page, ByteView edits) {
  if (edits.empty()) return true;
  if (!PendingEdits::apply(edits, page, false, Lsn())) return false;
  seal_page(id, page);
  return true;
}

void add_in_order(std::vector<PageRange>& ranges, PageId page) {
  if (ranges.empty() || ranges.back().first + ranges.back().count != page) ranges.push_back({page, 0});
  ++ranges.back().count;
}

}  // namespace

PageSource::Digest PageSource::Digest::of(const char* page) {
  return {page_position(page), compute_body_digest(page)};
}

std::uint64_t LocalSource::page_count() const {
  return std::max(parts_.table.dirtied_page_count(), parts_.base.page_count());
}

Result<> LocalSource::wait_until_settled(Lsn position) {
  const std::stop_token stop = parts_.interruption.get_token();
  // In slices, because a promotion changes which mark moves.
  for (const Instant deadline = now() + kSavedTimeout; now() < deadline;) {
    const Watermark& settled = parts_.position.settled();
    if (settled.wait(position, now() + 50ms, stop)) return {};
    if (settled.closed() || stop.stop_requested())
      return fail(ErrorCode::kStopped, "the page cache is closing");
  }
  return fail(ErrorCode::kUnavailable, "this node has not saved and applied the log up to {}", position);
}

// Nothing leaves a node with a gap: its versions do not tell what changed.
Result<> LocalSource::await_whole() {
  const Gap* const gap = parts_.base.gap();
  if (gap != nullptr && !gap->await_close(now() + kSavedTimeout, parts_.interruption.get_token()))
    return fail(ErrorCode::kUnavailable, "this node still copies the pages that changed while it was away");
  return parts_.pending.await_inherited();
}

Result<CopyStart> LocalSource::begin(Lsn at_least) {
  TRY(await_whole());
  TRY(wait_until_settled(std::max(at_least, parts_.position.consistent_at)));
  while (true) {
    // A timeline is recorded once its first record is saved. Nobody may learn of one before that.
    const History history = parts_.log.history();
    if (!history.entries().empty()) TRY(wait_until_settled(history.entries().back().start + 1));
    const Lsn replay_start = parts_.position.settled().get();
    if (history == parts_.log.history()) return CopyStart{replay_start, page_count(), history};
  }
}

Result<std::vector<PageRange>> LocalSource::changed_since(Lsn since) {
  TRY(await_whole());
  const std::uint64_t count = page_count();
  std::vector<PageId> changed;
  std::vector<PageId> unchanged;  // By a frame's word.
  // In the order in which a change moves: frames, pending edits, files.
  for (Frame& frame : parts_.table.frames()) {
    if (!frame.dirty()) continue;
    // By its page, since the frame cannot be pinned while somebody tries to evict it, even in vain.
    const PagePin pin = parts_.table.find(frame.id);
    if (!pin || !pin.frame().loaded()) continue;
    const ReadLatch latch(pin);
    if (latch.position() > since) changed.push_back(pin.id());
    if (latch.position() <= since && pin.frame().ready()) unchanged.push_back(pin.id());
  }
  std::ranges::copy(parts_.pending.pages_past(since), std::back_inserter(changed));
  sort_and_deduplicate(changed);
  sort_and_deduplicate(unchanged);

  // Then no page was on disk past `since` when the cache opened, so only versions in memory can matter.
  const bool was_open = parts_.position.consistent_at <= since;
  const std::uint64_t batch = was_open ? VersionSummary::kBlockVersions : kVersionBatchPages;
  std::vector<PageRange> ranges;
  std::vector<PageVersion> versions;
  auto next_changed = changed.begin();
  for (PageId first{0}; number_of(first) < count; first = first + batch) {
    const PageId end{std::min(count, number_of(first) + batch)};
    if (was_open && !parts_.files->positions().has_recorded_past(first, since)) {
      while (next_changed != changed.end() && *next_changed < end) add_in_order(ranges, *next_changed++);
      continue;
    }
    versions.resize(number_of(end) - number_of(first));
    TRY(parts_.base.read_versions(first, versions));
    for (PageId page = first; page < end; page = page + 1) {
      const PageVersion version = versions[number_of(page) - number_of(first)];
      const bool is_in_memory = next_changed != changed.end() && *next_changed == page;
      if (is_in_memory) ++next_changed;
      // Without an exact version, all that is known is that the page was on disk when the cache opened.
      const bool old =
          version.exact ? version.position <= since : was_open || std::ranges::binary_search(unchanged, page);
      if (is_in_memory || !old) add_in_order(ranges, page);
    }
  }
  return ranges;
}

Result<> LocalSource::copy_from_cache(const PagePin& pin, char* into) {
  TRY(parts_.loader.load({&pin, 1}));
  const ReadLatch latch(pin);
  if (!pin.frame().ready()) return fail(Loader::damaged_page(pin.id()));
  std::memcpy(into, pin.frame().page, kPageBytes);
  seal_page(pin.id(), into);
  return {};
}

Result<Lsn> LocalSource::read(std::span<const PageId> pages, ByteSpan into) {
  CHECK(pages.size() * kPageBytes <= into.size());
  TRY(await_whole());
  std::vector<PageBuffer> uncached;
  std::vector<Bytes> edits;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    char* const page = into.data() + i * kPageBytes;
    if (const PagePin pin = parts_.table.find(pages[i])) {
      TRY(copy_from_cache(pin, page));
    } else {
      uncached.push_back({pages[i], page});
      edits.push_back(PendingEdits::Slot(parts_.pending, pages[i]).copy());
    }
  }
  TRY(parts_.base.read(uncached));
  for (std::size_t i = 0; i < uncached.size(); ++i) {
    const auto [id, page] = uncached[i];
    if (page_is_intact(id, page) && bring_up_to_date(id, page, edits[i])) continue;
    // It may have come into the cache and been written meanwhile.
    TRY(copy_from_cache(TRY(parts_.table.find_or_add(id)), page));
  }
  Lsn newest;
  for (std::size_t i = 0; i < pages.size(); ++i)
    newest = std::max(newest, page_position(&into[i * kPageBytes]));
  TRY(wait_until_settled(newest));
  return newest;
}

// In the order in which a change moves: frames, pending edits, files.
Result<std::vector<Lsn>> LocalSource::logged_at(std::span<const PageId> pages) {
  TRY(await_whole());
  std::vector<Lsn> ends(pages.size());
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (const PagePin pin = parts_.table.find(pages[i]); pin && pin.frame().dirty()) continue;
    if (parts_.pending.holds(pages[i])) continue;
    const PageVersion version = TRY(parts_.files->version_of(pages[i]));
    if (version.logged && version.exact) ends[i] = version.position;
  }
  return ends;
}

Result<std::vector<ByteView>> LocalSource::read_records(std::span<const Lsn> ends, ByteSpan into) {
  std::vector<ByteView> records(ends.size());
  const Lsn settled = parts_.position.settled().get();
  TRY(parts_.logged.kept().read(ends, Urgency::kCatchingUp, [&](std::size_t index, const Record& record) {
    const ByteView stored = stored_bytes(record);
    if (record.end > settled || stored.size() > into.size()) return;
    records[index] = {into.data(), stored.copy(into.data(), stored.size())};
    into = into.subspan(stored.size());
  }));
  return records;
}

// Reads the page again with its writers held off, to tell damage from a write in progress.
Result<> LocalSource::check_on_disk(PageId id, char* page) {
  const PagePin pin = TRY(parts_.table.find_or_add(id));
  const std::lock_guard turn(pin.frame().write_latch);
  const PageBuffer again{id, page};
  TRY(parts_.base.read({&again, 1}));
  if (page_is_intact(id, page)) return {};
  // Its frame will replace it whole.
  if (const ReadLatch latch(pin); pin.frame().dirty() && pin.frame().changed.bytes() == kPageBytes) return {};
  // A crash tore it, if its pending edits mend it, or if replay did so in its frame.
  if (pin.frame().dirty() && parts_.checkpointer.redo().get() <= parts_.position.consistent_at) return {};
  const bool stale = parts_.loader.has_stale_sector(id, page);
  store(page, Lsn());
  if (!stale && PendingEdits::apply(PendingEdits::Slot(parts_.pending, id).copy(), page, true,
                                    parts_.position.consistent_at))
    return {};
  parts_.loader.note_suspect(id);
  return fail(Loader::damaged_page(id));
}

// Reads the files even where the cache has the page, since they are what a restart would find.
Result<std::vector<PageSource::Digest>> LocalSource::digest(PageRange range) {
  TRY(await_whole());
  TRY(parts_.checkpointer.mend_patches(range, parts_.interruption.get_token()));
  std::vector<Digest> digests;
  const AlignedBuffer buffer(std::clamp<std::uint64_t>(range.count, 1, kDigestBatchPages) * kPageBytes);
  Lsn newest;
  while (digests.size() < range.count) {
    std::vector<PageBuffer> reads;
    std::vector<Bytes> edits;
    std::vector<bool> was_dirty;
    for (std::uint64_t i = 0; i < std::min(kDigestBatchPages, range.count - digests.size()); ++i) {
      reads.push_back({range.first + (digests.size() + i), buffer.data() + i * kPageBytes});
      const PagePin pin = parts_.table.find(reads.back().id);
      was_dirty.push_back(pin && pin.frame().dirty());
      edits.push_back(PendingEdits::Slot(parts_.pending, reads.back().id).copy());
    }
    TRY(parts_.base.read(reads));
    for (std::size_t i = 0; i < reads.size(); ++i) {
      const auto [id, page] = reads[i];
      const bool intact = page_is_intact(id, page);
      if (!intact) TRY(check_on_disk(id, page));
      if (!intact || was_dirty[i] || !bring_up_to_date(id, page, edits[i]))
        TRY(copy_from_cache(TRY(parts_.table.find_or_add(id)), page));
      digests.push_back(Digest::of(page));
      newest = std::max(newest, page_position(page));
    }
  }
  TRY(wait_until_settled(newest));
  return digests;
}

}  // namespace tideline
