#include "pages/logged_pages.h"

namespace tideline {
namespace {

bool fills_with_value(const Edit& edit) {
  Decoder first_run(edit.runs);
  return edit.clears && first_run.get<std::uint16_t>() == 0 &&
         first_run.get_sized().starts_with(kLargeValueMark);
}

}  // namespace

LoggedPages::LoggedPages(KeptLog& kept, Log& log, PageFiles& files, BasePages& base, FrameTable& table,
                         PendingEdits& pending, const CachePosition& position)
    : kept_(kept),
      log_(log),
      files_(files),
      base_(base),
      table_(table),
      pending_(pending),
      position_(position) {
  kept_.set_owner(this);
}

LoggedPages::~LoggedPages() { kept_.set_owner(nullptr); }

bool LoggedPages::suits(const LoggedEdit& logged) const {
  return fills_with_value(logged.edit) &&
         kept_.can_keep(logged.record_start, logged.record_end, logged.edit.runs);
}

bool LoggedPages::needs_no_bytes_of(const Record& record) const {
  Decoder edits(record.edits);
  const std::optional<Edit> edit = Edit::decode(edits);
  return in_use() && record.kind == RecordKind::kPages && edit && edits.finished() && fills_with_value(*edit);
}

Result<Bytes> LoggedPages::read_runs(const LoggedEdit& omitted) const {
  Bytes runs;
  TRY(kept_.read({&omitted.record_end, 1}, Urgency::kCatchingUp, [&](std::size_t, const Record& record) {
    if (record.start == omitted.record_start)
      runs = record.edits.substr(record.edits.size() - omitted.edit.runs.size());
  }));
  if (runs.empty())
    return fail(ErrorCode::kCorrupt, "the log is damaged at {}; resync this node", omitted.record_start);
  return runs;
}

// Replay may read another log than this node's.
bool LoggedPages::mark(PageId page, Lsn position) {
  if (position <= log_.start() || position > log_.flushed().get() || number_of(page) >= files_.page_count())
    return false;
  kept_.keep(position);
  if (!files_.positions().record_logged(page, position)) return false;
  if (Gap* const gap = base_.gap()) gap->note_filled(page);
  count_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

bool LoggedPages::clean(const PagePin& pin) {
  if (!pin.frame().is_unwritten_value()) return false;
  const std::unique_lock turn(pin.frame().write_latch, std::try_to_lock);
  return turn && clean_in_turn(pin);
}

bool LoggedPages::clean_in_turn(const PagePin& pin) {
  Frame& frame = pin.frame();
  const ReadLatch latch(pin);
  if (!frame.is_unwritten_value() || !frame.ready() || latch.position() != frame.value_at.load())
    return false;
  if (position_.writable && latch.position() > log_.saved().get()) return false;
  if (!mark(pin.id(), latch.position())) return false;
  pending_.forget(pin.id());
  frame.dirty_since = Lsn::max();
  return true;
}

// No load ends while the slot is held. So a frame that appears meanwhile is still there afterwards, and
// nobody has written an older version from it.
bool LoggedPages::replay_without_frame(const LoggedEdit& logged) {
  const PageId page = logged.edit.page;
  PendingEdits::Slot slot(pending_, page);
  if (table_.find(page) || !mark(page, logged.record_end) || table_.find(page)) return false;
  slot.forget();
  return true;
}

// Whatever else takes a page out of the gap holds one of these two latches. A later version is thus never
// replaced. Patches that are yet to be read hold no later edit, since the source has applied all of those.
bool LoggedPages::take_from_gap(const PagePin& pin, Lsn end) {
  const WriteLatch latch(pin);
  PendingEdits::Slot slot(pending_, pin.id());
  Gap& gap = *base_.gap();
  if (pin.frame().loaded() || !gap.lacks(pin.id()) || (slot.bytes() != 0 && slot.newest() > end))
    return false;
  if (!files_.positions().record_logged(pin.id(), end)) return false;
  slot.forget();
  gap.note_filled(pin.id());
  return true;
}

Result<> LoggedPages::list_needed(const Visit& visit, const std::stop_token& stop) {
  return files_.positions().list_logged(visit, stop);
}

bool LoggedPages::is_catching_up() const { return !position_.caught_up || base_.gap() != nullptr; }

}  // namespace tideline
