#include "pages/merger.h"

#include "base/logging.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Small enough that a commit's flush never queues behind more than about half a millisecond of writes.
constexpr std::size_t kBatchPages = 128;
constexpr int kThreads = 3;  // One works on a batch while the others wait for the disk.

struct Staging {
  AlignedBuffer buffer;
};

}  // namespace

Merger::Merger(FrameTable& table, PendingEdits& pending, Loader& loader, PageWriter& writer,
               const CachePosition& position)
    : table_(table), pending_(pending), loader_(loader), writer_(writer), position_(position) {
  for (int i = 0; i < kThreads; ++i)
    threads_.push_back(start_task("merger", [this](const std::stop_token& stop) { run(stop); }));
}

std::size_t Merger::batch_pages() const { return std::min(kBatchPages, table_.usable() / 32); }

void Merger::interrupt() {
  for (const Task& thread : threads_) thread.request_stop();
}

Result<> Merger::write(std::span<const PageId> pages, Lsn goal, Frames frames, const std::stop_token& stop) {
  while (!pages.empty()) {
    const std::size_t count = std::min(pages.size(), batch_pages());
    TRY(write_batch(pages.first(count), goal, frames, stop));
    pages = pages.subspan(count);
  }
  return {};
}

// Through frames, so that nobody reads a page from the files while it is written.
Result<> Merger::write_batch(std::span<const PageId> pages, Lsn goal, Frames frames,
                             const std::stop_token& stop) {
  std::vector<PagePin> batch;
  std::vector<Frame*> borrowed;
  for (const PageId id : pages) {
    PagePin pin = table_.find(id);
    if (!(pin && pin.frame().dirty_since.load() < goal) && !pending_.holds(id)) continue;
    const bool frees = frames == Frames::kFreed || (frames == Frames::kAsFound && !pin);
    if (!pin) pin = TRY(table_.find_or_add(id));
    if (frees) {
      pin.frame().referenced = false;
      borrowed.push_back(&pin.frame());
    }
    batch.push_back(std::move(pin));
  }
  TRY(loader_.load(batch));
  for (const PagePin& pin : batch) {
    const WriteLatch latch(pin);
    if (pin.frame().dirty() || pending_.holds(pin.id()))
      table_.begin_edit(pin.frame(), position_.settled().get()).add_all();  // So that nobody shelves it.
  }
  AlignedBuffer& staging = task_local<Staging>().buffer;
  if (staging.size() < batch.size() * kPageBytes) staging = AlignedBuffer(kBatchPages * kPageBytes);
  TRY(writer_.write(batch, PageWriter::Unsaved::kWait, staging.span(), stop));
  batch.clear();
  for (Frame* frame : borrowed) {
    if (!frame->referenced) table_.evict(*frame);
  }
  return {};
}

void Merger::request(std::span<const PageId> pages) {
  const std::lock_guard lock(requests_mutex_);
  requested_.insert(requested_.end(), pages.begin(), pages.end());
  pending_.call_merger();
}

std::pair<std::vector<PageId>, Merger::Frames> Merger::next_batch() {
  const std::lock_guard lock(mutex_);
  if (taken_ == chosen_.size()) {
    std::unique_lock requests(requests_mutex_);
    // Groups have every other turn, or requests could starve them.
    const bool takes_requests = !requested_.empty() && (frames_ != Frames::kKept || !pending_.crowded());
    chosen_ = takes_requests ? std::exchange(requested_, {}) : std::vector<PageId>();
    requests.unlock();
    sort_and_deduplicate(chosen_);
    frames_ = takes_requests ? Frames::kKept : Frames::kAsFound;
    if (!takes_requests) chosen_ = pending_.choose_for_merge();
    taken_ = 0;
  }
  const std::span<const PageId> left = std::span(chosen_).subspan(taken_);
  std::size_t count = std::min(left.size(), batch_pages());
  std::size_t whole_groups = count;
  while (whole_groups > 0 && whole_groups < left.size() &&
         group_of(left[whole_groups]) == group_of(left[whole_groups - 1]))
    --whole_groups;
  if (whole_groups > 0) count = whole_groups;
  taken_ += count;
  more_ = count > 0;
  if (taken_ < chosen_.size()) pending_.call_merger();
  return {{left.begin(), left.begin() + static_cast<std::ptrdiff_t>(count)}, frames_};
}

Result<bool> Merger::merge_some(const std::stop_token& stop) {
  TRY(pending_.await_inherited());
  const auto [pages, frames] = next_batch();
  if (pages.empty()) return false;
  TRY(fault_point("pages.merge"));
  TRY(write(pages, Lsn(), frames, stop));
  return true;
}

void Merger::run(const std::stop_token& stop) {
  while (more_ ? !stop.stop_requested() : pending_.wait_until_merge_is_due(stop)) {
    loader_.base().fit_share();
    std::vector<PageId> in_the_way = table_.retire_surplus();
    sort_and_deduplicate(in_the_way);
    (void)write(in_the_way, Lsn::max(), Frames::kFreed, stop);  // Or else the evictor will.
    // Replay waits for room among the edits. A primary's sessions do not, and need the disk themselves.
    set_disk_urgency(pending_.crowded() && !position_.writable ? Urgency::kCatchingUp : Urgency::kBulk);
    const Result<bool> merged = merge_some(stop);
    if (!merged && merged.error().code == ErrorCode::kStopped) return;
    if (!merged) report_warning("pages.merge_failed", "{}", merged.error().message);
    // Groups without edits take memory until the next spill.
    if (!merged || (!*merged && pending_.crowded())) sleep_for(merged ? 10ms : 1s, stop);
  }
}

}  // namespace tideline
