#include "pages/warmer.h"

#include "base/logging.h"

namespace tideline {

Warmer::Warmer(FrameTable& table, PendingEdits& pending, Loader& loader)
    : table_(table),
      pending_(pending),
      loader_(loader),
      thread_(start_task("page-reader", [this](const std::stop_token& stop) { run(stop); })) {}

void Warmer::start() {
  const std::lock_guard lock(mutex_);
  started_ = true;
  changed_.notify_one();
}

void Warmer::add(std::span<const PageId> pages) {
  const std::lock_guard lock(mutex_);
  if (wanted_.size() < table_.capacity()) wanted_.insert(wanted_.end(), pages.begin(), pages.end());
  changed_.notify_one();
}

// The further this falls behind, the more neighbours each pass finds, and the faster it reads.
void Warmer::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop, [&] { return started_.load(); })) return;
  lock.unlock();
  if (!pending_.await_inherited()) return;
  if (table_.has_room()) read(pending_.pages_past(Lsn()), stop);
  while (table_.has_room() && !stop.stop_requested()) {
    lock.lock();
    if (!changed_.wait(lock, stop, [&] { return !wanted_.empty(); })) return;
    std::vector<PageId> pages = std::exchange(wanted_, {});
    lock.unlock();
    read(std::move(pages), stop);
  }
}

void Warmer::read(std::vector<PageId> pages, const std::stop_token& stop) {
  constexpr std::size_t kBatchPages = 128;
  const std::size_t batch_pages = std::min(kBatchPages, table_.usable() / 32);
  sort_and_deduplicate(pages);
  for (std::size_t next = 0; next < pages.size() && table_.has_room() && !stop.stop_requested();) {
    std::vector<PagePin> batch;
    for (; next < pages.size() && batch.size() < batch_pages; ++next) {
      // The fill brings those, at its own pace.
      if (const Gap* gap = loader_.base().gap(); gap != nullptr && gap->lacks(pages[next])) continue;
      auto pin = table_.find_or_add(pages[next]);
      if (!pin) return;
      batch.push_back(*std::move(pin));
    }
    // Whoever needs these pages tries again, and gets the error.
    if (auto loaded = loader_.load(batch); !loaded)
      return report_warning("pages.read_failed", "{}", loaded.error().message);
  }
}

}  // namespace tideline
