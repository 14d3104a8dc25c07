#include "runtime/holds.h"

#include <atomic>
#include <ctime>

#include "base/logging.h"
#include "runtime/worker.h"

namespace tideline {
namespace {

constexpr Duration kReadingInterval = 20ms;

std::atomic<std::uint64_t> holds = 0;

void report_hold(std::string_view how) {
  ++holds;
  report_warning("worker.held", "a session {}, and others that share its thread had to wait", how);
}

}  // namespace

std::uint64_t worker_holds() { return holds; }

void note_blocking_call() {
  const LightStrand* const light = Strand::current().light();
  if (light != nullptr && !light->aside()) report_hold("made a call that may wait for the disk");
}

void HoldMeter::read(Duration turn, Instant time) {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration before = std::exchange(used_, std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec));
  next_reading_ = time + kReadingInterval;
  // The other turns since the last reading all ended within one interval of it.
  const Duration at_least = std::min(turn, used_ - before - kReadingInterval);
  if (at_least >= kLongHold) report_hold(fmt::format("computed for {} ms without a pause", at_least / 1ms));
}

}  // namespace tideline
