#include "pages/gap_copies.h"

#include "base/memory.h"
#include "log/data_folder.h"
#include "pages/room.h"
#include "pages/vacant.h"

namespace tideline {
namespace {

// Unmapping a buffer after each miss would interrupt every thread of the node.
struct Arrivals {
  AlignedBuffer buffer;
};

}  // namespace

GapCopies::Supply::Supply(GapCopies& owner, PageSource& source) : owner_(owner) {
  const MutexLock lock(owner_.mutex_);
  CHECK(owner_.source_ == nullptr);
  owner_.source_ = &source;
  owner_.changed_.notify_all();
}

GapCopies::Supply::~Supply() {
  MutexLock lock(owner_.mutex_);
  owner_.source_ = nullptr;
  while (owner_.reads_ > 0) owner_.changed_.wait(lock);
}

GapCopies::GapCopies(Gap& gap, const Control& control, PageFiles& files, FrameTable& table, Loader& loader,
                     const CachePosition& position, std::stop_token interruption)
    : gap_(gap),
      control_(control),
      files_(files),
      table_(table),
      loader_(loader),
      position_(position),
      fetcher_({"changed while this node was away", "the primary has not answered in time"},
               std::bind_front(&GapCopies::serve, this), std::move(interruption)) {
  gap_.fetch_with(std::bind_front(&Fetcher::fetch, &fetcher_));
}

// A dirty frame that cannot be written would hold the redo pointer, and with it the log that fills the disk.
Result<> GapCopies::read(PageSource& source, std::span<const PageId> pages, ByteSpan buffer) {
  TRY(require_room(control_.data_dir() / data_folder::kPages, TRY(bytes_to_place(files_, pages))));
  gap_.note_copy(TRY(source.read(pages, buffer.first(pages.size() * kPageBytes))));
  return {};
}

void GapCopies::take(const PagePin& pin, const char* copy) {
  // No node has ever written it, so this one's files give the same zeros.
  if (page_position(copy) == Lsn()) return gap_.note_filled(pin.id());
  const WriteLatch latch(pin);
  if (!gap_.lacks(pin.id()) || !loader_.load_copy(pin.frame(), copy)) return;
  table_.begin_edit(pin.frame(), position_.settled().get()).add_all();
  gap_.note_filled(pin.id());
  if (!is_vacant(pin.id(), copy)) bytes_copied_ += kPageBytes;
}

Result<> GapCopies::serve(const std::vector<PageId>& pages, const std::stop_token& stop) {
  const auto is_wanted = [this](PageId page) { return gap_.lacks(page); };
  // A source fails when its stream ends, and the next primary's then takes its place.
  for (const Instant deadline = now() + Fetcher::kPatience; std::ranges::any_of(pages, is_wanted);) {
    MutexLock lock(mutex_);
    if (!changed_.wait_until(lock, stop, deadline, [this]() REQUIRES(mutex_) { return source_ != nullptr; }))
      return fail(ErrorCode::kUnavailable, "this node follows no primary");
    PageSource& source = *source_;
    ++reads_;
    lock.unlock();
    Result<> served = serve_from(source, pages);
    lock.lock();
    if (--reads_ == 0) changed_.notify_all();
    lock.unlock();
    if (served || served.error().code == ErrorCode::kDiskFull || now() > deadline || !sleep_for(20ms, stop))
      return served;
  }
  return {};
}

Result<> GapCopies::serve_from(PageSource& source, const std::vector<PageId>& pages) {
  AlignedBuffer& buffer = task_local<Arrivals>().buffer;
  if (buffer.size() < pages.size() * kPageBytes)
    buffer = AlignedBuffer(pages.size() * kPageBytes, AlignedBuffer::Pages::kSmall);
  TRY(read(source, pages, buffer.span()));
  for (std::size_t i = 0; i < pages.size(); ++i) {
    // Its reader may have given up.
    if (const PagePin pin = table_.find(pages[i])) take(pin, buffer.data() + i * kPageBytes);
  }
  return {};
}

}  // namespace tideline
