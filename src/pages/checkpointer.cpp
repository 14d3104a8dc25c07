#include "pages/checkpointer.h"

#include "base/fault.h"
#include "base/logging.h"
#include "base/thread.h"

namespace tideline {
namespace {

// Small enough that a commit's flush never queues behind more than about half a millisecond of writes.
constexpr std::size_t kBatchPages = 128;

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
  return advance(position_.settled().get(), pace, stop);
}

Result<> Checkpointer::advance(Lsn goal, const Pace& pace, const std::stop_token& stop) {
  std::vector<PageId> owed;
  for (const Frame& frame : table_.frames()) {
    if (frame.dirty_since.load() < goal) owed.push_back(frame.id);
  }
  std::ranges::sort(owed);
  owed.erase(std::unique(owed.begin(), owed.end()), owed.end());
  TRY(fault_point("checkpoint.planned"));

  const std::size_t batch_pages = std::min(kBatchPages, table_.capacity() / 16);
  const AlignedBuffer staging(batch_pages * kPageBytes);
  for (std::size_t next = 0; next < owed.size();) {
    std::vector<PagePin> batch;
    for (; next < owed.size() && batch.size() < batch_pages; ++next) {
      PagePin pin = table_.find(owed[next]);
      if (pin && pin.frame().dirty_since.load() < goal) batch.push_back(std::move(pin));
    }
    TRY(writer_.write(batch, PageWriter::Unsaved::kWait, staging.span(), stop));
    batch.clear();
    if (!pace(static_cast<double>(next) / static_cast<double>(owed.size()))) {
      return fail(ErrorCode::kStopped, "the checkpoint was stopped");
    }
  }

  TRY(fault_point("checkpoint.before_sync"));
  const auto page_count = files_.sync();
  if (!page_count) panic(page_count.error().message);
  if (auto damage = loader_.damage()) return fail(*damage);
  TRY(fault_point("checkpoint.before_record"));
  auto recorded = control_.update([&](ControlState& state) {
    state.redo = std::max(state.redo, goal);
    state.page_count = std::max(state.page_count, *page_count);
  });
  if (!recorded) panic(recorded.error().message);
  raise_to(redo_, goal);
  ++completed_;
  return fault_point("checkpoint.recorded");
}

// Each checkpoint is spread over half the allowed distance, and the next follows at once.
void Checkpointer::run_continuously(const std::stop_token& stop) {
  const Duration cycle_time = options_.redo_time / 2;
  const auto cycle_bytes = static_cast<double>(options_.redo_bytes) / 2;
  Instant began = now();
  Lsn from = redo_;
  const Pace pace = [&](double share) {
    const Instant due = began + share_of(cycle_time, share);
    const Lsn due_at = from + static_cast<std::uint64_t>(cycle_bytes * share);
    // In slices, because a promotion changes which mark moves.
    while (now() < due && !position_.settled().wait(due_at, std::min(due, now() + 500ms), stop)) {
      if (position_.settled().closed() ? !sleep_for(100ms, stop) : stop.stop_requested()) break;
    }
    return !stop.stop_requested();
  };
  while (pace(1)) {
    began = now();
    from = position_.settled().get();
    while (from > redo_ && !stop.stop_requested()) {
      const auto advanced = advance(from, pace, stop);
      if (advanced || stop.stop_requested()) break;
      report_warning("checkpoint.failed", "{}", advanced.error().message);
      sleep_for(1s, stop);
    }
  }
}

}  // namespace tideline
