#include "pages/pages.h"

#include "pages/parts.h"
#include "runtime/either_stop.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::uint64_t kMinCacheBytes = kMiB;
constexpr Duration kInterruptGap = 20ms;

Result<> check_page_number(PageId id) {
  if (number_of(id) < kMaxPageCount) return {};
  return fail(ErrorCode::kCorrupt, "a link names page {}, which cannot exist", number_of(id));
}

// A copy from another node may be ahead of replay, and nobody may read it before the other pages have come as
// far.
Result<> await_replay_of(const PagePin& pin, const Gap& gap, const Watermark& replayed) {
  if (gap.newest_copy() <= replayed.get()) return {};
  for (const Lsn position = ReadLatch(pin).position(); !replayed.wait(position, now() + kInterruptGap);) {
    if (replayed.closed()) return fail(ErrorCode::kStopped, "replay has stopped");
    if (const auto check_interrupt = Reading::of_this_task().check_interrupt.lock())
      TRY((*check_interrupt)());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PageCache>> PageCache::open(Control& control, Log& log, const PageOptions& options) {
  if (options.cache_bytes < kMinCacheBytes)
    return fail(ErrorCode::kInvalid, "the page cache needs 1MiB or more");
  auto files = TRY(PageFiles::open(control, control.state().page_count));
  return std::unique_ptr<PageCache>(
      new PageCache(std::make_unique<Parts>(control, log, std::move(files), options)));
}

PageCache::PageCache(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

PageCache::~PageCache() { interrupt(); }

Result<PagePin> PageCache::pin(PageId id) {
  count_step();
  if (const CachePosition& position = parts_->position; !position.writable) {
    const Lsn seen =
        std::min(std::exchange(Reading::of_this_task().newest_position, Lsn()), position.dispatched.load());
    if (!position.replayed.wait(seen)) return fail(ErrorCode::kStopped, "replay has stopped");
  }
  TRY(check_page_number(id));
  parts_->base.note_use(id);
  PagePin pinned = TRY(parts_->table.find_or_add(id));
  if (!pinned.frame().ready()) [[unlikely]] {
    TRY(parts_->loader.load({&pinned, 1}));
    if (!pinned.frame().ready()) return fail(Loader::damaged_page(id));
  }
  if (const Gap* gap = parts_->base.gap()) [[unlikely]]
    TRY(await_replay_of(pinned, *gap, parts_->position.replayed));
  return pinned;
}

Result<PagePin> PageCache::pin_written(PageId id) {
  PagePin pinned = TRY(pin(id));
  if (ReadLatch(pinned).position() != Lsn()) return pinned;
  parts_->loader.note_lost(id);
  return fail(Loader::damaged_page(id));
}

Result<PagePin> PageCache::pin_new(PageId id) {
  TRY(parts_->take_room(id, false));
  return parts_->table.find_or_add(id);
}

Result<PagePin> PageCache::pin_new_value(PageId id) {
  TRY(parts_->take_room(id, logs_values()));
  return parts_->table.find_or_add(id);
}

bool PageCache::logs_values() const { return parts_->logged.in_use(); }

Result<std::vector<bool>> PageCache::logged_among(PageRange range) {
  const std::uint64_t end =
      std::clamp(parts_->files->page_count(), number_of(range.first), number_of(range.first) + range.count);
  std::vector<bool> logged =
      TRY(parts_->files->positions().durably_logged(range.first, end - number_of(range.first)));
  logged.resize(range.count);
  return logged;
}

bool PageCache::holds(PageId id) {
  const PagePin pinned = parts_->table.find(id);
  return pinned && pinned.frame().ready();
}

Stubs& PageCache::stubs() const { return parts_->stubs; }
Lsn PageCache::applied() const { return parts_->position.applied(); }
bool PageCache::writable() const { return parts_->position.writable; }
Log& PageCache::log() const { return parts_->log; }
std::size_t PageCache::capacity_pages() const { return parts_->table.capacity(); }
std::size_t PageCache::usable_pages() const { return parts_->table.usable(); }
Duration PageCache::deadlocked_for() const { return parts_->table.deadlocked_for(); }
PageSource& PageCache::source() { return parts_->source; }
std::optional<Error> PageCache::damage() const { return parts_->loader.damage(); }
std::optional<Error> PageCache::damage_beyond_pages() const { return parts_->loader.damage_beyond_pages(); }
std::optional<PageId> PageCache::first_damaged() const { return parts_->loader.first_damaged(); }
std::optional<PageId> PageCache::take_suspect() { return parts_->loader.take_suspect(); }

void PageCache::start_writing() {
  CHECK(parts_->position.consistent() && parts_->base.gap() == nullptr);
  parts_->position.writable = true;
  parts_->note_caught_up(EditBudget::Role::kPrimary);
}

void PageCache::interrupt() {
  parts_->interruption.request_stop();
  parts_->position.replayed.close();
  parts_->table.interrupt();
  parts_->merger.interrupt();
  parts_->checkpointer.interrupt();
}

Result<> PageCache::move_redo_pointer(const std::stop_token& stop) {
  return parts_->checkpointer.move_redo_pointer(EitherStop(stop, parts_->interruption.get_token()).token());
}

Result<> PageCache::checkpoint(Duration spread, const std::stop_token& stop) {
  return parts_->checkpointer.checkpoint(spread, EitherStop(stop, parts_->interruption.get_token()).token());
}

PageStatistics PageCache::statistics() const {
  const std::span<const Frame> frames = parts_->table.frames();
  const AbsentPages* const absent = parts_->files->absent();
  std::uint64_t absent_pages = absent != nullptr ? std::max<std::uint64_t>(absent->count(), 1) : 0;
  if (const Gap* gap = parts_->base.gap()) absent_pages = std::max<std::uint64_t>(gap->pages_left(), 1);
  return {.cached_pages = frames.size(),
          .dirty_pages = static_cast<std::uint64_t>(std::ranges::count_if(frames, &Frame::dirty)),
          .pages_read = parts_->base.disk_reads() + parts_->base.pages_unpacked(),
          .pages_written = parts_->writer.pages_written(),
          .checkpoints = parts_->checkpointer.completed(),
          .page_count = parts_->files->page_count(),
          .disk_bytes = parts_->files->occupied_bytes(),
          .pending_bytes = parts_->pending.memory(),
          .packed_bytes = parts_->base.packed_bytes(),
          .disk_reads = parts_->base.disk_reads(),
          .pages_unpacked = parts_->base.pages_unpacked(),
          .pages_logged = parts_->logged.count(),
          .pages_merged = parts_->merger.pages_merged(),
          .merge_backlog_bytes = parts_->pending.backlog(),
          .absent_bytes = absent_pages * kPageBytes,
          .stubs = parts_->stubs.statistics()};
}

}  // namespace tideline
