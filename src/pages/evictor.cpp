#include "pages/evictor.h"

#include "runtime/device.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr int kThreads = 3;
constexpr std::uint64_t kRunPages = 64;
// Unsaved pages are written only when users have waited this long for the standbys.
constexpr Duration kPatience = 20ms;

}  // namespace

Evictor::Evictor(FrameTable& table, PageWriter& writer, const CachePosition& position)
    : table_(table), writer_(writer), position_(position) {
  for (int i = 0; i < kThreads; ++i) {
    threads_.push_back(start_task("evictor", [this](const std::stop_token& stop) { run(stop); }));
  }
}

// Frames are reused in no order, but one transfer costs about the same for a page as for a run of them.
// So a victim takes along the pages beside it that would soon be victims too.
void Evictor::write_with_neighbours(std::span<Frame* const> leaving, PageWriter::Unsaved unsaved,
                                    ByteSpan staging, const std::stop_token& stop) {
  std::vector<PagePin> victims;
  for (Frame* frame : leaving) {
    if (PagePin pin = FrameTable::pin(*frame); pin && frame->dirty() && !frame->referenced)
      victims.push_back(std::move(pin));
  }
  std::ranges::sort(victims, {}, &PagePin::id);
  const auto cold_and_dirty = [&](std::uint64_t page) {
    PagePin pin = table_.search(PageId{page});
    return pin && pin.frame().dirty() && pin.frame().cold() ? std::move(pin) : PagePin();
  };
  std::vector<PagePin> batch;
  const auto write = [&] {
    // After a failure, such as a full disk, the pages are still dirty and come round again.
    (void)writer_.write(batch, unsaved, staging, stop);
    batch.clear();
  };
  std::uint64_t next = 0;
  for (const PagePin& victim : victims) {
    const std::uint64_t page = number_of(victim.id());
    if (page < next) continue;
    const std::uint64_t group = page / kRunPages * kRunPages;
    std::uint64_t first = page;
    while (first > std::max(next, group) && cold_and_dirty(first - 1)) --first;
    for (next = first; next < group + kRunPages; ++next) {
      PagePin pin = next == page ? FrameTable::pin(victim.frame()) : cold_and_dirty(next);
      if (!pin && next > page) break;
      if (pin) batch.push_back(std::move(pin));
      if (batch.size() * kPageBytes == staging.size()) write();
    }
  }
  write();
}

void Evictor::run(const std::stop_token& stop) {
  set_disk_urgency(Urgency::kMiss);
  const AlignedBuffer staging(2 * table_.clock_step() * kPageBytes);
  std::optional<Lsn> stuck_at;  // The saved position at which patience ran out.
  std::size_t looked_in_vain = 0;
  Instant last_freed = now();

  while (const std::optional<std::vector<Frame*>> leaving = table_.await_leaving(stop)) {
    const std::size_t frames = table_.frames().size();
    const Lsn saved = position_.settled().get();
    std::size_t freed = 0;
    if (leaving->empty()) {
      freed = table_.make_room(looked_in_vain >= frames);
    } else {
      const auto unsaved = stuck_at == saved ? PageWriter::Unsaved::kWrite : PageWriter::Unsaved::kSkip;
      set_writes_pressing(table_.writes_are_behind());
      write_with_neighbours(*leaving, unsaved, staging.span(), stop);
      freed = table_.finish_leaving(*leaving);
    }

    if (freed > 0 || looked_in_vain == 0) last_freed = now();
    looked_in_vain = freed > 0 ? 0 : looked_in_vain + table_.clock_step();
    if (looked_in_vain < 4 * frames || !table_.starving()) continue;
    if (now() - last_freed > kPatience) stuck_at = saved;
    table_.look_for_deadlock();
    sleep_for(1ms, stop);
  }
}

}  // namespace tideline
