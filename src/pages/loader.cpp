#include "pages/loader.h"

#include "log/each_record.h"
#include "pages/stale_sector.h"

namespace tideline {
namespace {

constexpr std::string_view kDisputed = " (it does not come out as the primary's log says)";

bool claim(Frame& frame) {
  std::uint32_t empty = Frame::kEmpty;
  return frame.state.load() == empty && frame.state.compare_exchange_strong(empty, Frame::kLoading);
}

void abandon_loading(Frame& frame) {
  frame.state.store(Frame::kEmpty);
  futex_wake(&frame.state);
}

// Before any frame is claimed, since whoever waits for that one hears no cancel, and may hold a latch.
Result<> fetch_unloaded(const AbsentPages& absent, std::span<const PagePin> pins) {
  std::vector<PageBuffer> pages;
  for (const PagePin& pin : pins) {
    if (!pin.frame().loaded()) pages.push_back({pin.id(), nullptr});
  }
  return absent.fetch(pages);
}

// The same. Gives whether every frame is loaded now.
Result<bool> fetch_lacking(const Gap& gap, std::span<const PagePin> pins) {
  while (true) {
    std::vector<PageId> lacking;
    bool all_loaded = true;
    for (const PagePin& pin : pins) {
      if (pin.frame().loaded()) continue;
      all_loaded = false;
      if (gap.lacks(pin.id())) lacking.push_back(pin.id());
    }
    if (lacking.empty()) return all_loaded;
    TRY(gap.fetch(std::move(lacking)));
  }
}

}  // namespace

Loader::Few<Frame*> Loader::unpack(const Few<Frame*>& claimed) {
  Few<Frame*> unpacked;
  Few<Frame*> others;
  for (std::size_t i = 0; i < claimed.size(); ++i) {
    if (i + 1 < claimed.size()) base_.warm(claimed[i + 1]->id);
    (base_.unpack(claimed[i]->id, claimed[i]->page) ? unpacked : others).push_back(claimed[i]);
  }
  pending_.warm_for_loading({unpacked.data(), unpacked.size()});
  for (Frame* frame : unpacked) finish_loading(*frame, true);
  return others;
}

Result<> Loader::read(const Few<Frame*>& claimed) {
  Few<PageBuffer> pages;
  for (Frame* frame : claimed) pages.push_back({frame->id, frame->page});
  if (auto done = base_.read_and_pack({pages.data(), pages.size()}); !done) {
    for (Frame* frame : claimed) abandon_loading(*frame);
    return done;
  }
  pending_.warm_for_loading({claimed.data(), claimed.size()});
  for (Frame* frame : claimed) finish_loading(*frame, page_is_intact(frame->id, frame->page));
  return {};
}

Result<> Loader::load(std::span<const PagePin> pins) {
  while (!std::ranges::all_of(pins, [](const PagePin& pin) { return pin.frame().loaded(); })) {
    if (const Gap* gap = base_.gap()) [[unlikely]] {
      if (TRY(fetch_lacking(*gap, pins))) break;
    }
    TRY(pending_.await_inherited(pins));
    if (const AbsentPages* absent = base_.absent()) [[unlikely]]
      TRY(fetch_unloaded(*absent, pins));
    Few<Frame*> claimed;
    for (const PagePin& pin : pins) {
      if (claim(pin.frame())) claimed.push_back(&pin.frame());
    }
    if (base_.packed_bytes() != 0) claimed = unpack(claimed);
    TRY(read(claimed));
    Reading::of_this_task().last_miss = now();
    // Others are waited for only now, with no claim held.
    for (const PagePin& pin : pins) pin.frame().await_loading();
  }
  return {};
}

std::optional<Lsn> Loader::missing_write(const Frame& frame) {
  PageVersion version;
  // The page's read has brought its version into memory.
  if (!base_.read_versions(frame.id, {&version, 1}) || !version.exact) return std::nullopt;
  const bool may_be_replayed =
      position_.opened_at < version.position && version.position <= position_.consistent_at;
  if (may_be_replayed || page_position(frame.page) >= version.position) return std::nullopt;
  return version.position;
}

bool Loader::has_stale_sector(PageId id, const char* page) {
  if (!fails_only_its_digest(id, page)) return false;
  // The edits that replay has passed are pending, and the others are still in the log.
  const Lsn replayed = position_.replayed.get();
  if (position_.consistent_at > std::max(replayed, log_.flushed().get())) return false;
  Bytes edits = PendingEdits::Slot(pending_, id).copy();
  const Result<> listed = for_each_record(log_, replayed, position_.consistent_at, [&](const Record& record) {
    return for_each_edit(record.edits, [&](const Edit& edit) {
      if (edit.page == id) append_copied(edits, edit, record.end);
    });
  });
  return listed && !could_be_torn(id, page, edits, position_.consistent_at);
}

void Loader::finish_loading(Frame& frame, bool whole) {
  const bool stale = !whole && has_stale_sector(frame.id, frame.page);
  const std::optional<Lsn> missing = whole ? std::nullopt : missing_write(frame);
  if (!whole) store(frame.page, Lsn());
  {
    // Under the slot's latch, so replay either finds the frame loaded, or has left its edit in time.
    PendingEdits::Slot slot(pending_, frame.id);
    // Later edits might make its CRC32C come out right, though it lacks a change. So none of it is kept.
    if (stale || (missing && slot.oldest() > *missing))
      std::fill_n(page_body(frame.page), kPageBodyBytes, '\xFF');
    const bool torn = !slot.apply(frame.page, !whole, position_.consistent_at);
    if (whole && torn) note_disputed();
    set_torn(frame, torn);
  }
  futex_wake(&frame.state);
}

void Loader::set_torn(Frame& frame, bool torn) {
  if (torn || (any_torn_ && ever_torn_[number_of(frame.id) % ever_torn_.size()])) {
    const std::lock_guard lock(mutex_);
    torn ? void(torn_.insert(frame.id)) : void(torn_.erase(frame.id));
    if (torn) ever_torn_[number_of(frame.id) % ever_torn_.size()] = true;
    any_torn_ = !torn_.empty();
  }
  frame.state.store(torn ? Frame::kTorn : Frame::kReady);
}

bool Loader::torn(PageId id) const {
  if (!any_torn_ || !ever_torn_[number_of(id) % ever_torn_.size()]) return false;
  const std::lock_guard lock(mutex_);
  return torn_.contains(id);
}

bool Loader::is_sound(const PagePin& pin) const {
  const ReadLatch latch(pin);
  return holds_sound_page(pin.frame());
}

bool Loader::holds_sound_page(const Frame& frame) const {
  return frame.ready() && (lost_ != frame.id || page_position(frame.page) != Lsn());
}

void Loader::adopt(const PagePin& pin, const char* copy) {
  Frame& frame = pin.frame();
  const WriteLatch latch(pin);
  while (!frame.loaded() && !claim(frame)) frame.await_loading();
  if (holds_sound_page(frame)) return;
  std::memcpy(frame.page, copy, kPageBytes);
  set_torn(frame, false);
  futex_wake(&frame.state);
}

// The copy has every edit that the patches hold, so this need not wait for them. No edit is forgotten before
// the page is written: it may prove unchanged, and after a crash its files and patches then count again.
bool Loader::load_copy(Frame& frame, const char* copy) {
  if (!claim(frame)) return false;
  std::memcpy(frame.page, copy, kPageBytes);
  {
    const PendingEdits::Slot slot(pending_, frame.id);
    const bool whole = PendingEdits::apply(slot.copy(), frame.page, false, position_.consistent_at);
    if (!whole) note_disputed();
    set_torn(frame, !whole);
  }
  futex_wake(&frame.state);
  return true;
}

void Loader::note_mended(PageId id) { lost_.compare_exchange_strong(id, PageId{kMaxPageCount}); }

// Its pending edits stay until it is written, since the record that clears it may yet be lost.
void Loader::clear(Frame& frame) {
  while (!frame.loaded() && !claim(frame)) frame.await_loading();
  clear_page(frame.page);
  if (frame.ready()) return;
  set_torn(frame, false);
  futex_wake(&frame.state);
}

Error Loader::damaged_page(PageId id) {
  return {ErrorCode::kCorrupt,
          fmt::format("page {} is damaged; repair this node with `tideline resync`", number_of(id))};
}

std::optional<Error> Loader::damage() const {
  if (auto failure = damage_beyond_pages()) return failure;
  const std::optional<PageId> page = first_damaged();
  if (!page) return std::nullopt;
  Error damage = damaged_page(*page);
  if (disputed_) damage.message += kDisputed;
  return damage;
}

std::optional<Error> Loader::damage_beyond_pages() const {
  if (auto failure = pending_.failure()) return failure;
  return base_.loss();
}

bool Loader::is_disputed(std::string_view reason) { return reason.contains(kDisputed); }

std::optional<PageId> Loader::take_suspect() {
  const PageId suspect = suspect_.exchange(PageId{kMaxPageCount});
  return number_of(suspect) < kMaxPageCount ? std::optional(suspect) : std::nullopt;
}

std::optional<PageId> Loader::first_damaged() const {
  if (const PageId lost = lost_; number_of(lost) < kMaxPageCount) return lost;
  if (!position_.consistent() || !any_torn_) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (torn_.empty()) return std::nullopt;
  return *torn_.begin();
}

}  // namespace tideline
