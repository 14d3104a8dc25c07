#include "node/duties/housekeeping.h"

#include <deque>

#include "base/logging.h"
#include "node/common/waiting.h"
#include "node/config/units.h"
#include "runtime/held_folder.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kRecordGap = 1s;
constexpr int kRoundsBetweenStandbyReads = 3;
constexpr int kRoundsBetweenGreetings = 5;
constexpr Duration kEtcdGap = 10s;
constexpr Duration kTroubledEtcdGap = 2s;
constexpr Duration kSpaceGap = 500ms;
constexpr Duration kGrowthWindow = 60s;  // Longer than a checkpoint cycle, which frees log in bursts.
constexpr Duration kStuckAfter = 3s;
constexpr double kLongestForecastSeconds = 365.0 * 24 * 3600;

struct SpaceSample {
  Instant at;
  double room_bytes;
  double kept_log_bytes;
};

std::optional<Duration> forecast(const SpaceSample& first, const SpaceSample& last) {
  double shrunk = first.room_bytes - last.room_bytes;
  // Other programs use the disk in bursts, so a short look counts only this node's log.
  if (last.at - first.at < kGrowthWindow)
    shrunk = std::min(shrunk, last.kept_log_bytes - first.kept_log_bytes);
  if (shrunk <= 0) return std::nullopt;
  const double seconds = last.room_bytes / shrunk * to_seconds(last.at - first.at);
  if (seconds >= kLongestForecastSeconds) return std::nullopt;
  return std::chrono::seconds(static_cast<std::int64_t>(seconds));
}

// Only a new start can lock and read the folder that has the name now.
void end_if_replaced(const Path& data_dir) {
  if (!was_replaced(data_dir)) return;
  panic(fmt::format(
      "{}, or its log or pages, was mounted over, unmounted or moved while this node ran; start it again",
      data_dir.string()));
}

// While one holder keeps the log and does not move, says how long the disk lasts: once at each of a few
// stages.
class FillingAlarm {
 public:
  void observe(const std::vector<Retention::Need>& needs, std::optional<Duration> left) {
    if (needs.empty() || needs.front().owner == "checkpoint" || needs.front().from != held_from_) {
      *this = {};
      if (!needs.empty()) held_from_ = needs.front().from;
      return;
    }
    constexpr std::array<Duration, 4> kStages = {48h, 4h, 1h, 10min};
    const auto stage = std::ranges::count_if(kStages, [&](Duration limit) { return left && *left < limit; });
    if (now() < since_ + kStuckAfter || stage <= warned_) return;
    warned_ = stage;
    report_warning("space.filling",
                   "writes will be refused in {} at the present rate; the log is kept for {}",
                   format_duration(*left), needs.front().owner);
  }

 private:
  Lsn held_from_;
  Instant since_ = now();
  std::ptrdiff_t warned_ = 0;
};

}  // namespace

Housekeeping::Housekeeping(Storage& storage, Standing& standing, Links& links, Service& service)
    : storage_(storage),
      standing_(standing),
      links_(links),
      service_(service),
      etcd_thread_(start_task("etcd-watch", [this](const std::stop_token& stop) { watch_etcd(stop); })),
      record_thread_(start_task("record-watch", [this](const std::stop_token& stop) { watch_record(stop); })),
      space_thread_(start_task("space-watch", [this](const std::stop_token& stop) { watch_space(stop); })) {}

std::optional<Duration> Housekeeping::time_until_full() const {
  const std::scoped_lock lock(mutex_);
  return time_until_full_;
}

std::vector<std::string> Housekeeping::etcd_troubles() const {
  const std::scoped_lock lock(mutex_);
  return etcd_troubles_;
}

void Housekeeping::watch_etcd(const std::stop_token& stop) {
  for (std::vector<std::string> found; sleep_for(found.empty() ? kEtcdGap : kTroubledEtcdGap, stop);) {
    found = links_.records.etcd_troubles(stop);
    if (stop.stop_requested() || found == etcd_troubles()) continue;
    if (found.empty()) report_info("etcd.sound", "etcd is whole again");
    for (const std::string& trouble : found) report_warning("etcd.degraded", "{}", trouble);
    const std::scoped_lock lock(mutex_);
    etcd_troubles_ = found;
  }
}

void Housekeeping::watch_record(const std::stop_token& stop) {
  for (int round = 0; sleep_for(kRecordGap, stop); ++round) {
    // A standby hears what is urgent from its primary, and reads afresh if it loses that.
    const bool following = standing_.view().activity == Standing::Activity::kFollowing;
    if (!following || round % kRoundsBetweenStandbyReads == 0) (void)links_.records.refresh(stop);
    if (round % kRoundsBetweenGreetings == 0 && links_.joined)
      links_.peers->keep_warm(links_.records.known()->members);
  }
}

void Housekeeping::watch_space(const std::stop_token& stop) {
  std::deque<SpaceSample> samples;
  FillingAlarm alarm;
  for (bool refusing = false; sleep_for(kSpaceGap, stop);) {
    end_if_replaced(storage_.control().data_dir());
    storage_.store_members_need();
    Result<> admitted;
    std::vector<Retention::Need> needs;
    if (const auto log = storage_.borrow_log()) {
      samples.push_back({now(), static_cast<double>(log->statistics().room_bytes),
                         static_cast<double>(log->end().bytes_since(log->start()))});
      admitted = log->admit();
      needs = log->retention().needs();
      std::erase_if(needs, [&](const Retention::Need& need) { return need.from >= log->flushed().get(); });
    } else {
      continue;
    }
    while (samples.size() > 1 && samples[1].at < samples.back().at - kGrowthWindow) samples.pop_front();
    {
      const std::scoped_lock lock(mutex_);
      time_until_full_ = forecast(samples.front(), samples.back());
    }

    alarm.observe(needs, time_until_full());
    if (!admitted && !refusing) report_warning("space.short", "{}", admitted.error().message);
    if (admitted && refusing) report_info("space.back", "there is room for writes again");
    refusing = !admitted;
    if (refusing) free_log(stop);
  }
}

// The checkpointer paces itself by the log that is written, and now none is.
void Housekeeping::free_log(const std::stop_token& stop) {
  const auto instance = service_.serving.borrow();
  if (!instance || storage_.control().state().redo >= instance->cache().log().saved().get()) return;
  (void)instance->cache().move_redo_pointer(EitherStop(stop, instance.recalled()).token());
}

}  // namespace tideline
