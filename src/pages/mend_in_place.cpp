// PageCache::mend_in_place(), of pages/pages.h.
#include "base/memory.h"
#include "pages/parts.h"

namespace tideline {
namespace {

// Nobody changes a page without a sound frame, and the pin keeps that. So while the frame is not sound, a
// standby that has replayed this log up to now has the very page that the files and pending edits stand for.
Result<> fetch(PageCache::Parts& parts, const PagePin& pin, PageSource& standby) {
  const PageId page = pin.id();
  // An edit through a stub needs no frame. One that began before the pin is in the log once this is free.
  (void)PendingEdits::Slot(parts.pending, page);
  const Lsn applied = parts.position.applied();
  const AlignedBuffer copy(kPageBytes, AlignedBuffer::Pages::kSmall);
  const History before = TRY(standby.begin(applied)).history;
  TRY(standby.read({&page, 1}, copy.span()));
  const bool follows = before == parts.log.history() && TRY(standby.begin(applied)).history == before;
  PageVersion version;
  TRY(parts.base.read_versions(page, {&version, 1}));
  const Lsn position = page_position(copy.data());
  if (!follows || !page_is_intact(page, copy.data()) || position < version.position || position > applied)
    return fail(ErrorCode::kConflict, "the standby has another version of page {}", number_of(page));
  parts.loader.adopt(pin, copy.data());
  return {};
}

}  // namespace

Result<> PageCache::mend_in_place(PageId page, PageSource& standby, const std::stop_token& stop) {
  Parts& parts = *parts_;
  const PagePin pin = TRY(parts.table.find_or_add(page));
  if (!parts.loader.is_sound(pin)) TRY(fetch(parts, pin, standby));
  if (!parts.loader.is_sound(pin)) return fail(Loader::damaged_page(page));
  {
    const WriteLatch latch(pin);
    parts.table.begin_edit(pin.frame(), parts.position.settled().get()).add_all();
  }
  parts.loader.note_mended(page);
  return parts.merger.write({&page, 1}, Lsn::max(), Merger::Frames::kAsFound, stop);
}

}  // namespace tideline
