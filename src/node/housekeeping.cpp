#include "node/housekeeping.h"

#include <deque>

#include "base/logging.h"
#include "base/thread.h"
#include "node/waiting.h"

namespace tideline {
namespace {

constexpr Duration kRecordGap = 1s;
constexpr Duration kSpaceGap = 500ms;
constexpr Duration kGrowthWindow = 60s;  // Longer than a checkpoint cycle, which frees log in bursts.
constexpr double kLongestForecastSeconds = 365.0 * 24 * 3600;

}  // namespace

Housekeeping::Housekeeping(Context& node)
    : node_(node),
      record_thread_(
          start_thread("record-watch", [this](const std::stop_token& stop) { watch_record(stop); })),
      space_thread_(start_thread("space-watch", [this](const std::stop_token& stop) { watch_space(stop); })) {
}

std::optional<Duration> Housekeeping::time_until_full() const {
  const std::scoped_lock lock(mutex_);
  return time_until_full_;
}

void Housekeeping::watch_record(const std::stop_token& stop) {
  while (sleep_for(kRecordGap, stop)) {
    (void)node_.records.refresh(stop);
    if (node_.joined) node_.records.keep_copy();
  }
}

void Housekeeping::watch_space(const std::stop_token& stop) {
  std::deque<std::pair<Instant, std::uint64_t>> rooms;
  for (bool refusing = false; sleep_for(kSpaceGap, stop);) {
    Result<> admitted;
    if (const auto log = node_.storage.borrow_log()) {
      rooms.emplace_back(now(), log->statistics().room_bytes);
      admitted = log->admit();
    } else {
      continue;
    }
    while (rooms.front().first < rooms.back().first - kGrowthWindow) rooms.pop_front();
    const auto room = static_cast<double>(rooms.back().second);
    const double shrunk = static_cast<double>(rooms.front().second) - room;
    const double seconds = shrunk > 0 ? room / shrunk * to_seconds(rooms.back().first - rooms.front().first)
                                      : kLongestForecastSeconds;
    {
      const std::scoped_lock lock(mutex_);
      time_until_full_.reset();
      if (seconds < kLongestForecastSeconds)
        time_until_full_ = std::chrono::seconds(static_cast<std::int64_t>(seconds));
    }

    if (!admitted && !refusing) report_warning("space.short", "{}", admitted.error().message);
    if (admitted && refusing) report_info("space.back", "there is room for writes again");
    refusing = !admitted;
    if (refusing) free_log(stop);
  }
}

// The checkpointer paces itself by the log that is written, and now none is.
void Housekeeping::free_log(const std::stop_token& stop) {
  const auto runtime = node_.serving.borrow();
  if (!runtime || node_.storage.control().state().redo >= runtime->cache().log().saved().get()) return;
  (void)runtime->cache().checkpoint({}, EitherStop(stop, runtime.recalled()).token());
}

}  // namespace tideline
