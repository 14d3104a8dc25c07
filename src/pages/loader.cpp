#include "pages/loader.h"

#include "base/logging.h"
#include "base/thread.h"

namespace tideline {
namespace {

constexpr std::size_t kMaxDeferredBytes = 256 * kMiB;
constexpr std::size_t kReadBatchPages = 256;

bool claim(Frame& frame) {
  std::uint32_t empty = Frame::kEmpty;
  return frame.state.load() == empty && frame.state.compare_exchange_strong(empty, Frame::kLoading);
}

}  // namespace

Loader::Loader(FrameTable& table, PageFiles& files, ChangeMap& changes, const CachePosition& position)
    : table_(table),
      files_(files),
      changes_(changes),
      position_(position),
      max_deferred_bytes_(std::min(kMaxDeferredBytes, table.capacity() * kPageBytes / 4)),
      reader_(
          start_thread("page-reader", [this](const std::stop_token& stop) { read_in_background(stop); })) {}

Result<> Loader::load(std::span<const PagePin> pins) {
  std::vector<PageBuffer> reads;
  std::vector<Frame*> claimed;
  while (!std::ranges::all_of(pins, [](const PagePin& pin) { return pin.frame().loaded(); })) {
    reads.clear();
    claimed.clear();
    for (const PagePin& pin : pins) {
      if (!claim(pin.frame())) continue;
      reads.push_back({pin.id(), pin.frame().page});
      claimed.push_back(&pin.frame());
    }
    auto read = files_.read(reads);
    for (Frame* frame : claimed) read ? finish_loading(*frame) : abandon_loading(*frame);
    if (!read) return read;
    pages_read_.fetch_add(reads.size(), std::memory_order_relaxed);
    // Others are waited for only now, with no claim held.
    for (const PagePin& pin : pins) pin.frame().state.wait(Frame::kLoading);
  }
  return {};
}

void Loader::finish_loading(Frame& frame) {
  bool whole = page_is_intact(frame.id, frame.page);
  whole ? changes_.note(frame.id, page_position(frame.page)) : store(frame.page, Lsn());
  {
    const std::lock_guard lock(frame.deferred_latch);
    for (Decoder in(frame.deferred ? ByteView(*frame.deferred) : ByteView()); !in.finished();) {
      const auto position = in.get<Lsn>();
      const std::optional<Edit> edit = Edit::decode(in);
      CHECK(edit.has_value());
      whole = apply_edit(frame.page, !whole, *edit, position);
    }
    drop_deferred(frame);
    set_torn(frame, !whole);
  }
  frame.state.notify_all();
}

void Loader::abandon_loading(Frame& frame) {
  frame.state.store(Frame::kEmpty);
  frame.state.notify_all();
}

void Loader::drop_deferred(Frame& frame) {
  if (frame.deferred) deferred_bytes_ -= frame.deferred->size();
  frame.deferred.reset();
}

void Loader::set_torn(Frame& frame, bool torn) {
  if (torn || any_torn_) {
    const std::lock_guard lock(mutex_);
    torn ? void(torn_.insert(frame.id)) : void(torn_.erase(frame.id));
    any_torn_ = !torn_.empty();
  }
  frame.state.store(torn ? Frame::kTorn : Frame::kReady);
}

void Loader::clear(Frame& frame) {
  while (!frame.loaded() && !claim(frame)) frame.state.wait(Frame::kLoading);
  clear_page(frame.page);
  if (frame.ready()) return;
  {
    const std::lock_guard lock(frame.deferred_latch);
    drop_deferred(frame);
    set_torn(frame, false);
  }
  frame.state.notify_all();
}

bool Loader::defer(Frame& frame, const Edit& edit, Lsn record_start, Lsn record_end) {
  const std::lock_guard lock(frame.deferred_latch);
  if (frame.loaded()) return false;
  if (!frame.deferred) {
    frame.deferred = std::make_unique<Bytes>();
    table_.mark_dirty(frame, record_start);
    const std::lock_guard wanted_lock(mutex_);
    wanted_.push_back(edit.page);
    torn_.erase(edit.page);  // This edit may mend it; reading it will tell.
  }
  const std::size_t had = frame.deferred->size();
  Encoder(*frame.deferred).put(record_end);
  edit.encode(*frame.deferred);
  deferred_bytes_ += frame.deferred->size() - had;
  return true;
}

Result<> Loader::replay(const Edit& edit, Lsn record_start, Lsn record_end) {
  const PagePin pin = TRY(table_.find_or_add(edit.page));
  Frame& frame = pin.frame();
  if (!frame.loaded() && !edit.clears && defer(frame, edit, record_start, record_end)) {
    return deferred_bytes_ > max_deferred_bytes_ ? load({&pin, 1}) : Result<>();
  }
  const WriteLatch latch(pin);
  if (!frame.loaded()) clear(frame);
  const bool torn = !frame.ready();
  if (!torn && latch.position() >= record_end) return {};
  if (!frame.dirty()) table_.mark_dirty(frame, record_start);
  const bool whole = apply_edit(frame.page, torn, edit, record_end);
  if (whole == torn) set_torn(frame, !whole);
  return {};
}

void Loader::read_deferred_pages() {
  const std::lock_guard lock(mutex_);
  if (!wanted_.empty()) pages_wanted_.notify_one();
}

// The further this falls behind, the more neighbours each pass finds, and the faster it reads.
void Loader::read_in_background(const std::stop_token& stop) {
  const std::size_t batch_pages = std::min(kReadBatchPages, table_.capacity() / 16);
  while (true) {
    std::vector<PageId> pages;
    {
      std::unique_lock lock(mutex_);
      if (!pages_wanted_.wait(lock, stop, [&] { return !wanted_.empty(); })) return;
      pages.swap(wanted_);
    }
    std::ranges::sort(pages);
    std::vector<PagePin> batch;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (PagePin pin = table_.find(pages[i]); pin && !pin.frame().loaded()) batch.push_back(std::move(pin));
      if (batch.size() < batch_pages && i + 1 < pages.size()) continue;
      if (stop.stop_requested()) return;
      // Whoever needs these pages tries again, and gets the error.
      if (auto loaded = load(batch); !loaded)
        report_warning("pages.read_failed", "{}", loaded.error().message);
      batch.clear();
    }
  }
}

Error Loader::damaged_page(PageId id) {
  return {ErrorCode::kCorrupt,
          fmt::format("page {} is damaged; repair this node with `tideline resync`", number_of(id))};
}

std::optional<Error> Loader::damage() const {
  if (!position_.consistent() || !any_torn_) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (torn_.empty()) return std::nullopt;
  return damaged_page(*torn_.begin());
}

}  // namespace tideline
