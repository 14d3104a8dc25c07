#include "pages/checkpointer.h"

#include "base/fault.h"
#include "base/logging.h"
#include "base/thread.h"

namespace tideline {
namespace {

// Small enough that a commit's flush never queues behind more than about half a millisecond of writes.
constexpr std::size_t kBatchPages = 128;
constexpr std::size_t kStepsPerRound = 8;

Duration share_of(Duration whole, double share) {
  return std::chrono::duration_cast<Duration>(whole * share);
}

}  // namespace

Checkpointer::Checkpointer(Control& control, FrameTable& table, PageFiles& files, PageWriter& writer,
                           const Loader& loader, const CachePosition& position, const PageOptions& options)
    : control_(control),
      table_(table),
      files_(files),
      writer_(writer),
      loader_(loader),
      position_(position),
      options_(options),
      redo_(position.opened_at),
      thread_(start_thread("checkpointer", [this](const std::stop_token& stop) { run_continuously(stop); })) {
}

Result<> Checkpointer::checkpoint(Duration spread, const std::stop_token& stop) {
  const Instant began = now();
  const Pace pace = [&](double share) { return sleep_for(began + share_of(spread, share) - now(), stop); };
  const Lsn goal = position_.settled().get();
  TRY(write(owed_before(goal), goal, pace, stop));
  return record(goal);
}

Result<> Checkpointer::checkpoint_in_parallel(std::size_t threads, const std::stop_token& stop) {
  // Together they must not pin the whole cache.
  threads = std::min(threads, std::max<std::size_t>(4, table_.capacity() / (4 * kBatchPages)));
  const Lsn goal = position_.settled().get();
  const std::vector<OwedPage> owed = owed_before(goal);
  const auto boundary = [&](std::size_t share) { return owed.data() + owed.size() * share / threads; };
  TRY(parallel_for("checkpoint", threads, threads, [&](std::size_t share) {
    return write(
        {boundary(share), boundary(share + 1)}, goal, [&](double) { return !stop.stop_requested(); }, stop);
  }));
  return record(goal);
}

std::vector<OwedPage> Checkpointer::owed_before(Lsn goal) const {
  std::vector<OwedPage> owed = loader_.deferred().owed_before(goal);
  for (const Frame& frame : table_.frames()) {
    if (const Lsn since = frame.dirty_since.load(); since < goal) owed.push_back({frame.id, since});
  }
  std::ranges::sort(owed, {}, &OwedPage::page);
  return owed;
}

Result<> Checkpointer::write(std::span<const OwedPage> owed, Lsn goal, const Pace& pace,
                             const std::stop_token& stop) {
  TRY(fault_point("checkpoint.planned"));
  const std::size_t batch_pages = std::min(kBatchPages, table_.capacity() / 16);
  const AlignedBuffer staging(owed.empty() ? 0
                                           : std::max(batch_pages * kPageBytes, 2 * kMiB));  // One huge page.
  for (std::size_t next = 0; next < owed.size();) {
    std::vector<PagePin> batch;
    for (; next < owed.size() && batch.size() < batch_pages; ++next) {
      const PageId id = owed[next].page;
      if (!batch.empty() && batch.back().id() == id) continue;
      if (loader_.deferred().holds(id)) {
        batch.push_back(TRY(table_.find_or_add(id)));
        batch.back().frame().referenced = false;  // Nobody asked for it, so it should be the first to leave.
      } else if (PagePin pin = table_.find(id); pin && pin.frame().dirty_since.load() < goal) {
        batch.push_back(std::move(pin));
      }
    }
    TRY(writer_.write(batch, PageWriter::Unsaved::kWait, staging.span(), stop));
    batch.clear();
    if (!pace(static_cast<double>(next) / static_cast<double>(owed.size()))) {
      return fail(ErrorCode::kStopped, "the checkpoint was stopped");
    }
  }
  return {};
}

Result<> Checkpointer::record(Lsn redo) {
  TRY(fault_point("checkpoint.before_sync"));
  const auto page_count = files_.sync();
  if (!page_count) panic(page_count.error().message);
  if (auto damage = loader_.damage()) return fail(*damage);
  TRY(fault_point("checkpoint.before_record"));
  auto recorded = control_.update([&](ControlState& state) {
    state.redo = std::max(state.redo, redo);
    state.page_count = std::max(state.page_count, *page_count);
  });
  if (!recorded) panic(recorded.error().message);
  raise_to(redo_, redo);
  ++completed_;
  return fault_point("checkpoint.recorded");
}

// Writes an even share of what is dirty from `from` on, and gives the page to go on from.
Result<PageId> Checkpointer::sweep_on(PageId from, std::size_t steps_left, const Pace& pace,
                                      const std::stop_token& stop) {
  const Lsn goal = position_.settled().get();
  if (goal <= redo_) return from;
  const std::vector<OwedPage> owed = owed_before(goal);
  const auto first = std::ranges::lower_bound(owed, from, {}, &OwedPage::page);
  const auto steps = static_cast<std::ptrdiff_t>(steps_left);
  const auto last = first + (owed.end() - first + steps - 1) / steps;
  TRY(write({first, last}, goal, pace, stop));

  Lsn redo = goal;
  for (auto page = owed.begin(); page != owed.end(); ++page) {
    if (page < first || page >= last) redo = std::min(redo, page->since);
  }
  if (redo > redo_) TRY(record(redo));
  return first == last ? from : std::prev(last)->page + 1;
}

// The redo pointer trails by one round and one step, so a page is written about once in that distance.
void Checkpointer::run_continuously(const std::stop_token& stop) {
  const Duration step_time = options_.redo_time / (kStepsPerRound + 1);
  const double step_bytes = static_cast<double>(options_.redo_bytes) / (kStepsPerRound + 1);
  Instant began = now();
  Lsn began_at = redo_;
  const Pace pace = [&](double share) {
    const Instant due = began + share_of(step_time, share);
    const Lsn due_at = began_at + static_cast<std::uint64_t>(step_bytes * share);
    // In slices, because a promotion changes which mark moves.
    while (now() < due && !position_.settled().wait(due_at, std::min(due, now() + 500ms), stop)) {
      if (position_.settled().closed() ? !sleep_for(100ms, stop) : stop.stop_requested()) break;
    }
    return !stop.stop_requested();
  };
  PageId from{};
  for (std::size_t step = 0; pace(1); step = (step + 1) % kStepsPerRound) {
    began = now();
    began_at = position_.settled().get();
    const Result<PageId> swept = sweep_on(step == 0 ? PageId{} : from, kStepsPerRound - step, pace, stop);
    from = swept.value_or(PageId{});
    if (swept || stop.stop_requested()) continue;
    report_warning("checkpoint.failed", "{}", swept.error().message);
    sleep_for(1s, stop);
  }
}

}  // namespace tideline
