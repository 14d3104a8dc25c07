#include "pages/prefaulter.h"

#include "runtime/backoff.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kPieceBytes = 2 * kMiB;  // One huge page.
constexpr std::size_t kMostAheadBytes = 192 * kMiB;
constexpr std::size_t kThreads = 4;

void keep_ahead(const FrameTable& table, const std::stop_token& stop) {
  const AlignedBuffer& memory = table.page_memory();
  Backoff pause(10ms, 320ms);
  for (std::size_t done = 0; done + kPieceBytes <= memory.size() && sleep_for(pause.next(), stop);) {
    const std::size_t used = table.frames().size() * kPageBytes;
    // In proportion, so that a small node stays small.
    const std::size_t wanted =
        std::min(table.usable() * kPageBytes, used + std::min(used / 2, kMostAheadBytes));
    done = std::max(done, used / kPieceBytes * kPieceBytes);
    const std::size_t pieces = wanted > done ? (wanted - done) / kPieceBytes : 0;
    (void)parallel_for("prefault", kThreads, pieces, [&](std::size_t piece) -> Result<> {
      if (!stop.stop_requested()) memory.populate(done + piece * kPieceBytes, kPieceBytes);
      return {};
    });
    done += pieces * kPieceBytes;
    if (pieces > 0) pause.reset();
  }
}

}  // namespace

Prefaulter::Prefaulter(const FrameTable& table)
    : thread_(start_task("prefault", [&table](const std::stop_token& stop) { keep_ahead(table, stop); })) {}

}  // namespace tideline
