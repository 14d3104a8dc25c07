#include "pages/applier.h"

#include <boost/container/static_vector.hpp>

#include "pages/parts.h"
#include "pages/vacant.h"

namespace tideline {
namespace {

constexpr std::size_t kGroupEdits = 32;

void warm_runs(char* page, const Edit& edit) {
  __builtin_prefetch(page, 1);
  for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    __builtin_prefetch(page_body(page) + offset, 1);
    __builtin_prefetch(page_body(page) + offset + bytes.size(), 1);
  });
}

}  // namespace

// An edit mostly waits for memory, so those of a group do that together.
Result<> Applier::apply(std::span<const LoggedEdit> edits) {
  bool has_room = true;
  while (!edits.empty()) {
    const std::span<const LoggedEdit> group = edits.first(std::min(edits.size(), kGroupEdits));
    edits = edits.subspan(group.size());
    boost::container::static_vector<PageId, kGroupEdits> absent;
    for (const LoggedEdit& logged : group) {
      parts_.table.warm_bucket(logged.edit.page);
      __builtin_prefetch(logged.edit.runs.data());
    }
    for (const LoggedEdit& logged : group) parts_.table.warm_frame(logged.edit.page);
    for (const LoggedEdit& logged : group) {
      if (logged.edit.clears) continue;
      parts_.stubs.note_replayed(logged.edit);
      const Frame* frame = parts_.table.guess(logged.edit.page);
      frame != nullptr ? warm_runs(frame->page, logged.edit) : absent.push_back(logged.edit.page);
    }
    parts_.pending.warm({absent.data(), absent.size()});
    parts_.stubs.warm({absent.data(), absent.size()});
    for (const LoggedEdit& logged : group) {
      if (logged.edit.clears) {
        TRY(start_page(logged, has_room));
      } else if (const PagePin pin = TRY(frame_for(logged))) {
        apply_to_frame(pin, logged, false);
      }
    }
    TRY(make_room());
  }
  if (!cold_.empty()) parts_.warmer.add(cold_);
  if (!busy_.empty()) parts_.merger.request(busy_);
  cold_.clear();
  busy_.clear();
  return {};
}

// New pages take their disk space at once, as on the primary, or the log would take it and no checkpoint
// could then free that log. Replay goes on without: the pages' writer tries again.
Result<> Applier::start_page(const LoggedEdit& logged, bool& has_room) {
  const PageId id = logged.edit.page;
  parts_.stubs.drop(id);
  const bool is_value = logged.omitted || parts_.logged.suits(logged);
  if (has_room && !vacates(logged.edit)) has_room = parts_.take_room(id, is_value).has_value();
  // Only in a frame does a page cease to count as torn.
  if (is_value && parts_.logged.replay_without_frame(logged) && !parts_.loader.torn(id)) return {};
  LoggedEdit whole = logged;
  Bytes runs;
  if (logged.omitted) whole.edit.runs = runs = TRY(parts_.logged.read_runs(logged));
  apply_to_frame(TRY(parts_.table.find_or_add(id)), whole, is_value);
  return {};
}

Result<PagePin> Applier::frame_for(const LoggedEdit& logged) {
  const PageId id = logged.edit.page;
  if (PagePin pin = parts_.table.search(id); pin && pin.frame().loaded()) return pin;
  std::optional<PendingEdits::Slot> slot(std::in_place, parts_.pending, id);
  // Loading ends under the slot's latch, so it either has ended or will find this edit.
  if (PagePin pin = parts_.table.find(id); pin && pin.frame().loaded()) return pin;
  // Under that latch too, or a load might find the page torn meanwhile, and nobody would see this edit mend
  // it.
  if (parts_.loader.torn(id)) [[unlikely]] {
    slot.reset();
    PagePin pin = TRY(parts_.table.find_or_add(id));
    TRY(parts_.loader.load({&pin, 1}));
    return pin;
  }
  const std::size_t had = slot->bytes();
  if (had == 0) parts_.table.note_changed(id);
  slot->append(logged.edit, logged.record_end);
  if (parts_.stubs.follow(logged.edit, logged.record_end)) slot->count_stubbed();
  const std::size_t busy_bytes = parts_.pending.busy_bytes();
  if (slot->bytes() / busy_bytes > had / busy_bytes) busy_.push_back(id);
  if (parts_.warmer.wants_pages()) cold_.push_back(id);
  return PagePin();
}

void Applier::apply_to_frame(const PagePin& pin, const LoggedEdit& logged, bool is_value) {
  Frame& frame = pin.frame();
  frame.touch();
  const WriteLatch latch(pin);
  if (!frame.loaded()) parts_.loader.clear(frame);
  const bool torn = !frame.ready();
  // A page is rebuilt even if it seems to be ahead. An earlier replay may have taken it back, and its stored
  // edits then lack their base, which their checksums do not always show.
  const bool takes_any = torn || logged.edit.clears;
  if (!takes_any && latch.position() >= logged.record_end) return;
  parts_.table.begin_edit(frame, logged.record_start).add(logged.edit);
  const bool whole =
      apply_edit(frame.page, takes_any, logged.edit, logged.record_end) &&
      (!torn || PendingEdits::may_mend(logged.edit, logged.record_end, parts_.position.consistent_at));
  if (!whole && !torn) parts_.loader.note_disputed();
  if (whole == torn) parts_.loader.set_torn(frame, !whole);
  if (Gap* const gap = parts_.base.gap(); gap != nullptr && logged.edit.clears) gap->note_filled(pin.id());
  if (is_value) frame.value_at = logged.record_end;
  // Like a large value, a vacant page leaves the cache first.
  if (logged.edit.clears)
    parts_.table.note_started(frame, vacates(logged.edit) ? kPageBytes : logged.edit.runs.size());
}

Result<> Applier::make_room() {
  while (parts_.pending.full()) {
    const std::stop_token stop = parts_.interruption.get_token();
    set_disk_urgency(Urgency::kCatchingUp);
    const Result<bool> merged = parts_.merger.merge_some(stop);
    if (merged && !*merged) break;  // What is left goes with the next spill.
    if (merged) continue;
    // While it waits for room, its origin or a copy, the node still saves writes.
    const ErrorCode code = merged.error().code;
    const bool fetches = parts_.files->absent() != nullptr || parts_.base.gap() != nullptr;
    const bool passes = code == ErrorCode::kDiskFull || (code == ErrorCode::kIo && fetches);
    if (!passes || !sleep_for(100ms, stop)) return fail(merged.error());
  }
  return {};
}

}  // namespace tideline
