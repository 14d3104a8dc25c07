#include "pages/writer.h"

#include "runtime/fault.h"

namespace tideline {

PageWriter::PageWriter(Control& control, Log& log, PageFiles& files, Loader& loader, LoggedPages& logged,
                       const CachePosition& position)
    : control_(control),
      log_(log),
      files_(files),
      loader_(loader),
      logged_(logged),
      position_(position),
      covered_(position.consistent_at) {}

Result<> PageWriter::write(std::span<const PagePin> pins, Unsaved unsaved, ByteSpan staging,
                           const std::stop_token& stop) {
  CHECK(pins.size() * kPageBytes <= staging.size());
  TRY(loader_.load(pins));
  const Lsn settled = position_.settled().get();  // Every copy holds all changes up to here.
  std::vector<std::unique_lock<Latch>> turns;
  std::vector<std::pair<const PagePin*, bool>> copied;  // And whether it was whole.
  std::vector<PageBuffer> copies;
  Lsn newest;
  Result<> outcome;
  for (const PagePin& pin : pins) {
    Frame& frame = pin.frame();
    std::unique_lock turn(frame.write_latch, std::try_to_lock);
    if (!turn && unsaved != Unsaved::kWait) continue;
    // The other writer may be waiting for a standby that never comes, and a latch would not hear the stop.
    while (!turn && !turn.try_lock()) {
      if (!sleep_for(1ms, stop)) return fail(ErrorCode::kStopped, "the checkpoint was stopped");
    }
    if (frame.is_unwritten_value()) {
      const bool saved = !position_.writable ||
                         log_.saved().wait(frame.value_at, unsaved == Unsaved::kWait ? kNever : now(), stop);
      if (!saved && unsaved == Unsaved::kWait) return fail(ErrorCode::kStopped, "the page cache is closing");
      if (saved ? logged_.clean_in_turn(pin) : unsaved == Unsaved::kSkip) continue;
    }
    ReadLatch latch(pin);
    if (!frame.dirty()) continue;
    if (unsaved == Unsaved::kSkip && position_.writable && latch.position() > log_.saved().get()) continue;
    char* const copy = staging.data() + copies.size() * kPageBytes;
    std::memcpy(copy, frame.page, kPageBytes);
    const bool whole = frame.ready();
    latch.release();
    if (!whole && rests_on_kept_file(pin.id())) {
      outcome = fail(Loader::damaged_page(pin.id()));
      continue;
    }
    // A torn page goes back as it is, and replay carries on mending it later.
    if (whole) {
      if (compute_body_crc(copy) != stated_body_crc(copy)) {
        panic(fmt::format("page {} changed in memory without a log record", number_of(pin.id())));
      }
      seal_page(pin.id(), copy);
    }
    newest = std::max(newest, page_position(copy));
    turns.push_back(std::move(turn));
    copied.emplace_back(&pin, whole);
    copies.push_back({pin.id(), copy});
  }

  TRY(cover(newest, unsaved, stop));
  if (auto written = files_.write(copies); !written) {
    if (written.error().code != ErrorCode::kDiskFull) panic(written.error().message);
    // The files may hold any mixture of these pages now, so each must be written again.
    for (const auto& [pin, whole] : copied) WriteLatch(*pin).frame().changed.add_all();
    return written;
  }
  pages_written_ += copies.size();
  loader_.base().note_written(copies);

  for (std::size_t i = 0; i < copies.size(); ++i) {
    const Lsn written = page_position(copies[i].page);
    loader_.pending().forget(copies[i].id);
    const auto [pin, whole] = copied[i];
    const ReadLatch latch(*pin);
    Frame& frame = latch.frame();
    if (whole && written > position_.consistent_at) {
      frame.dirty_since = latch.position() == written ? Lsn::max() : std::max(written, settled);
    } else {  // Replay may have mended or rebuilt it, so its position does not tell which edits it has.
      const bool same = frame.ready() == whole && latch.position() == written &&
                        std::memcmp(page_body(copies[i].page), latch.body(), kPageBodyBytes) == 0;
      frame.dirty_since = same ? Lsn::max() : settled;
    }
  }
  return outcome;
}

// Replay cannot mend such a page, but putting that file back can, as long as its version names the record.
bool PageWriter::rests_on_kept_file(PageId page) const {
  const PageVersion version = files_.version_of(page).value_or(PageVersion());
  return version.logged && version.position <= log_.start();
}

Result<> PageWriter::cover(Lsn position, Unsaved unsaved, const std::stop_token& stop) {
  if (position_.writable) {
    const Watermark& needed = unsaved == Unsaved::kWrite ? log_.flushed() : log_.saved();
    if (!needed.wait(position, kNever, stop)) return fail(ErrorCode::kStopped, "the page cache is closing");
  }
  if (position <= covered_) return {};
  const std::lock_guard lock(cover_mutex_);
  if (position <= covered_) return {};
  // As far as is free of cost to a rewind, so that the next batches need no update.
  const Lsn saved = std::min(log_.saved().get(), log_.flushed().get());
  const Lsn goal = std::max({position, position_.settled().get(), saved});
  const bool in_local_log = goal <= log_.flushed().get();  // Not so if replay reads another source.
  auto raised = control_.update([&](ControlState& state) {
    Lsn& bound = in_local_log ? state.ceiling : state.consistency_point;
    bound = std::max(bound, goal);
  });
  if (!raised) panic(raised.error().message);
  covered_ = goal;
  return fault_point("pages.ceiling_raised");
}

}  // namespace tideline
