#include "pages/vacant.h"

#include <array>

#include "base/memory.h"
#include "pages/parts.h"

namespace tideline {
namespace {

// Nodes that are freed one by one are all zeros, and are not worth a hole each. The mark comes last, so that
// the page is just as blank to whoever follows a stale link.
constexpr ByteView kMark = "(vacant)";
constexpr std::size_t kMarkOffset = kPageBodyBytes - kMark.size();

const std::array<char, kPageBytes>& model() {
  static const auto built = [] {
    std::array<char, kPageBytes> page{};
    patch_body(page.data(), kMarkOffset, kMark);
    return page;
  }();
  return built;
}

Result<> store_batch(PageCache::Parts& parts, std::span<const PageId> pages, ByteSpan staging) {
  std::vector<PagePin> pins;
  std::vector<Frame*> frames;
  for (const PageId id : pages) {
    PagePin pin = parts.table.find(id);
    if (!pin || !pin.frame().dirty()) continue;
    frames.push_back(&pin.frame());
    pins.push_back(std::move(pin));
  }
  TRY(parts.writer.write(pins, PageWriter::Unsaved::kSkip, staging, parts.interruption.get_token()));
  pins.clear();
  for (Frame* frame : frames) {
    if (!frame->referenced) parts.table.evict(*frame);
  }
  return {};
}

}  // namespace

Result<bool> vacate_page(PageCache& cache, PageId id) {
  PageCache::Parts& parts = cache.parts();
  TRY(parts.pending.await_inherited(id));
  const auto dirty = [](const PagePin& pin) { return pin && pin.frame().dirty(); };
  if (!dirty(parts.table.find(id)) && !parts.pending.holds(id) && TRY(parts.files->version_of(id)).hole)
    return false;
  const PagePin pin = TRY(parts.table.find_or_add(id));
  const WriteLatch page(pin);
  Change change(cache);
  change.clear(page);
  change.write(page, kMarkOffset, kMark);
  change.commit();
  pin.frame().referenced = false;
  return true;
}

Result<> store_vacated(PageCache& cache, std::span<const PageId> pages) {
  PageCache::Parts& parts = cache.parts();
  const std::size_t batch_pages = std::min(PageWriter::kMaxBatchPages, parts.table.usable() / 32);
  const AlignedBuffer staging(batch_pages * kPageBytes);
  for (std::size_t first = 0; first < pages.size(); first += batch_pages)
    TRY(store_batch(parts, pages.subspan(first, std::min(batch_pages, pages.size() - first)),
                    staging.span()));
  return {};
}

bool vacates(const Edit& edit) { return edit.clears && edit.body_crc == stated_body_crc(model().data()); }

bool is_vacant(PageId id, const char* page) {
  return stated_body_crc(page) == stated_body_crc(model().data()) &&
         std::memcmp(page + sizeof(PageHeader), &model()[sizeof(PageHeader)], kPageBodyBytes) == 0 &&
         page_is_intact(id, page);
}

void make_vacant(PageId id, char* page, Lsn position) {
  std::memcpy(page, model().data(), kPageBytes);
  store(page, position);
  seal_page(id, page);
}

bool is_empty_page(PageId id, const char* page) {
  return page_position(page) == Lsn() ? page_is_intact(id, page) : is_vacant(id, page);
}

void make_empty_page(PageId id, char* page, Lsn position) {
  position == Lsn() ? clear_page(page) : make_vacant(id, page, position);
}

}  // namespace tideline
