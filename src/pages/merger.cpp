#include "pages/merger.h"

#include "base/logging.h"
#include "runtime/device.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Small enough that a commit's flush never queues behind more than about half a millisecond of writes.
constexpr std::size_t kBatchPages = 128;
constexpr std::size_t kMostFilledBatchPages = 192;
constexpr int kThreads = 3;  // One works on a batch while the others wait for the disk.
constexpr Duration kLongestWait = 1s;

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
    TRY(write_batch(pages.first(count), goal, frames, Gaps::kLeft, stop));
    pages = pages.subspan(count);
  }
  return {};
}

Result<> Merger::merge(std::span<const PageId> pages, const std::stop_token& stop) {
  TRY(write_batch(pages, Lsn(), Frames::kAsFound, Gaps::kFilled, stop));
  pages_merged_.fetch_add(pages.size(), std::memory_order_relaxed);
  return {};
}

// A hole, a logged page or one that is absent would only lose by a write.
bool Merger::is_in_place(PageId page) {
  PageVersion version;
  return loader_.base().read_versions(page, {&version, 1}) && version.exact && version.position != Lsn() &&
         !version.hole && !version.logged;
}

std::vector<PageId> Merger::gaps_between(std::span<const PageId> pages) {
  if (loader_.base().gap() != nullptr) return {};  // They might have to come from another node.
  const std::size_t most = std::min(kMostFilledBatchPages, table_.usable() / 32);
  std::vector<PageId> gaps;
  for (std::size_t i = 1; i < pages.size(); ++i) {
    const std::uint64_t width = number_of(pages[i]) - number_of(pages[i - 1]) - 1;
    if (width > EditBudget::kMostFilledPages || pages.size() + gaps.size() + width > most) continue;
    const std::size_t had = gaps.size();
    for (PageId page = pages[i - 1] + 1; page < pages[i] && is_in_place(page); page = page + 1)
      gaps.push_back(page);
    if (gaps.size() != had + width) gaps.resize(had);
  }
  return gaps;
}

// Through frames, so that nobody reads a page from the files while it is written.
Result<> Merger::write_batch(std::span<const PageId> pages, Lsn goal, Frames frames, Gaps gaps,
                             const std::stop_token& stop) {
  std::vector<PageId> wanted;
  std::ranges::copy_if(pages, std::back_inserter(wanted), [&](PageId id) {
    const PagePin pin = table_.find(id);
    return (pin && pin.frame().dirty_since.load() < goal) || pending_.holds(id);
  });
  const std::vector<PageId> fillers = gaps == Gaps::kFilled ? gaps_between(wanted) : std::vector<PageId>();
  wanted.insert(wanted.end(), fillers.begin(), fillers.end());
  std::ranges::sort(wanted);

  std::vector<PagePin> batch;
  std::vector<Frame*> borrowed;
  for (const PageId id : wanted) {
    PagePin pin = table_.find(id);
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
    // Replay may have logged it before it had a frame.
    const bool fills = std::ranges::binary_search(fillers, pin.id()) && is_in_place(pin.id());
    const WriteLatch latch(pin);
    if (pin.frame().dirty() || (fills && pin.frame().ready()) || pending_.holds(pin.id()))
      table_.begin_edit(pin.frame(), position_.settled().get()).add_all();  // So that nobody shelves it.
  }
  AlignedBuffer& staging = task_local<Staging>().buffer;
  if (staging.size() < batch.size() * kPageBytes) staging = AlignedBuffer(kMostFilledBatchPages * kPageBytes);
  TRY(writer_.write(batch, PageWriter::Unsaved::kWait, staging.span(), stop));
  batch.clear();
  for (Frame* frame : borrowed) {
    if (!frame->referenced) table_.evict(*frame);
  }
  return {};
}

void Merger::request(std::span<const PageId> pages) {
  const MutexLock lock(requests_mutex_);
  requested_.insert(requested_.end(), pages.begin(), pages.end());
  pending_.call_merger();
}

std::vector<PageId> Merger::Queue::take(std::size_t most) {
  const std::span<const PageId> left = std::span(pages).subspan(taken);
  std::size_t count = std::min(left.size(), most);
  std::size_t whole_groups = count;
  while (whole_groups > 0 && whole_groups < left.size() &&
         group_of(left[whole_groups]) == group_of(left[whole_groups - 1]))
    --whole_groups;
  if (whole_groups > 0) count = whole_groups;
  taken += count;
  return {left.begin(), left.begin() + static_cast<std::ptrdiff_t>(count)};
}

// Ripe groups are merged only as fast as edits come. All at once, they would take the disk in bursts.
std::pair<std::vector<PageId>, Merger::Frames> Merger::next_batch() {
  const MutexLock lock(mutex_);
  if (asked_.empty()) {
    const MutexLock requests(requests_mutex_);
    asked_ = {std::exchange(requested_, {})};
    sort_and_deduplicate(asked_.pages);
  }
  if (overdue_.empty()) overdue_ = {pending_.take_overdue()};
  const bool crowded = pending_.crowded();
  // Groups have every other turn, or requests could starve them.
  groups_have_the_turn_ = asked_.empty() || (crowded && !groups_have_the_turn_);
  if (groups_have_the_turn_ && crowded && ripe_.empty()) ripe_ = {pending_.choose_for_merge()};
  Queue& queue = groups_have_the_turn_ && crowded && !ripe_.empty() ? ripe_
                 : asked_.empty()                                   ? overdue_
                                                                    : asked_;
  std::vector<PageId> pages = queue.take(batch_pages());
  if (!asked_.empty() || !overdue_.empty()) pending_.call_merger();
  return {std::move(pages), &queue == &asked_ ? Frames::kKept : Frames::kAsFound};
}

Result<bool> Merger::merge_some(const std::stop_token& stop) {
  TRY(pending_.await_inherited());
  const auto [pages, frames] = next_batch();
  if (pages.empty()) return false;
  TRY(fault_point("pages.merge"));
  TRY(frames == Frames::kAsFound ? merge(pages, stop) : write(pages, Lsn(), frames, stop));
  return true;
}

void Merger::rebalance() {
  PackedShare& share = loader_.base().share();
  const MutexLock lock(mutex_);
  if (pending_.has_inflow() || share.misses_memory())
    pending_.budget().rebalance(pending_.take_inflow(), share.take_reads_a_byte(), pending_.memory());
}

void Merger::run(const std::stop_token& stop) {
  set_firm_share(true);
  for (bool more = false; more ? !stop.stop_requested() : pending_.wait_until_merge_is_due(stop);) {
    rebalance();
    loader_.base().fit_share();
    std::vector<PageId> in_the_way = table_.retire_surplus();
    sort_and_deduplicate(in_the_way);
    (void)write(in_the_way, Lsn::max(), Frames::kFreed, stop);  // Or else the evictor will.
    // The frames must go on making way for the edits, and for versions and stubs, which grow without a word.
    const auto may_wait = [&, reserved = pending_.reserved().load(), until = now() + kLongestWait] {
      return pending_.crowded() && pending_.budget().may_wait(pending_.memory()) &&
             pending_.reserved() == reserved && now() < until && !stop.stop_requested();
    };
    std::optional<Device::SpareTime> spare_time;
    if (writer_.files().page_count() > 0) spare_time.emplace(writer_.files().device(), may_wait);
    set_disk_urgency(pending_.budget().urgency(pending_.memory()));
    // While patch files are read, it only makes room for their edits.
    const Result<bool> merged = pending_.inheritance().is_complete() ? merge_some(stop) : false;
    spare_time.reset();
    more = merged.value_or(false);
    if (!merged && merged.error().code == ErrorCode::kStopped) return;
    if (!merged) report_warning("pages.merge_failed", "{}", merged.error().message);
    // Groups without edits take memory until the next spill.
    if (!merged || (!*merged && pending_.crowded())) sleep_for(merged ? 10ms : 1s, stop);
  }
}

}  // namespace tideline
