#include "repair/in_place.h"

#include "base/memory.h"
#include "pages/parts.h"

namespace tideline {
namespace {

// Nobody changes a page without loading its frame, and the pin keeps that loaded. So while the frame is not,
// a standby that has replayed this log up to now has the very page that the files and pending edits stand
// for.
Result<> fetch(PageCache::Parts& parts, const PagePin& pin, PageSource& standby) {
  const PageId page = pin.id();
  const Lsn applied = parts.position.applied();
  const AlignedBuffer copy(kPageBytes, AlignedBuffer::Pages::kSmall);
  const History before = TRY(standby.begin(applied)).history;
  TRY(standby.read({&page, 1}, copy.span()));
  const bool follows = before == parts.log.history() && TRY(standby.begin(applied)).history == before;
  PageVersion version;
  TRY(parts.files->positions().read(page, {&version, 1}));
  const Lsn position = page_position(copy.data());
  if (!follows || !page_is_intact(page, copy.data()) || position < version.position || position > applied)
    return fail(ErrorCode::kConflict, "the standby has another version of page {}", number_of(page));
  parts.loader.adopt(pin, copy.data());
  return {};
}

}  // namespace

Result<> mend_in_place(PageCache& cache, PageId page, PageSource& standby, const std::stop_token& stop) {
  PageCache::Parts& parts = cache.parts();
  const PagePin pin = TRY(parts.table.find_or_add(page));
  if (!pin.frame().loaded()) TRY(fetch(parts, pin, standby));
  {
    const WriteLatch latch(pin);
    if (!pin.frame().ready()) return fail(Loader::damaged_page(page));
    parts.table.begin_edit(pin.frame(), parts.position.settled().get()).add_all();
  }
  return parts.merger.write({&page, 1}, Lsn::max(), Merger::Frames::kAsFound, stop);
}

}  // namespace tideline
