#include "log/keeper.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/logging.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::uint64_t kRateSeconds = 2;  // Under a steady load, recent_bytes_ is this many seconds' worth.
constexpr double kPeakSeconds = 30;
constexpr std::uint64_t kMostSpareBytes = 3 * kGiB;
constexpr Duration kBusyTick = 50ms;
constexpr Duration kIdleTick = 500ms;
constexpr Duration kBinTick = 20ms;
constexpr std::uint64_t kBinSliceBytes = 4 * kMiB;
constexpr std::uint64_t kBinSliceBytesInMemory = 16 * kMiB;
constexpr std::uint64_t kLeastReusableBytes = 64 * kMiB;
constexpr Duration kBinPatience = 10min;
constexpr Duration kLull = 3s;
// Larger segments mean a fast log, where writing every byte twice costs more than it saves.
constexpr std::uint64_t kLargestZeroedBytes = 8 * kMiB;
// Where segments are kept, new ones may be needed for good, and not just until recycling sets in.
constexpr std::uint64_t kLargestZeroedBytesIfKept = 2 * kMiB;
// These bound what opening has to scan, and how much lost log can pass for a torn tail.
constexpr std::uint64_t kReachBytes = 32 * kMiB;
constexpr Duration kReachTime = 1s;

Result<> nearly_full(const Control& control) {
  return fail(ErrorCode::kDiskFull, "the disk of {} is nearly full", control.data_dir().string());
}

}  // namespace

void ReceivingLimit::observe(Lsn flushed, std::uint64_t free_bytes, std::uint64_t reserve_bytes) {
  const bool is_short = free_bytes < reserve_bytes / 2;
  if (is_short && free_bytes < free_when_short_) return;
  free_when_short_ = is_short ? free_bytes : 0;
  until_ = is_short ? flushed + reserve_bytes / 16 : Lsn::max();
}

LogKeeper::LogKeeper(Control& control, Segments& segments, const Watermark& flushed,
                     const LogOptions& options)
    : control_(control),
      segments_(segments),
      flushed_(flushed),
      options_(options),
      start_(control.state().log_start),
      retention_(start()),
      measured_(flushed.get()),
      reach_recorded_(control.state().log_reached) {
  if (const auto found = space()) update_admission(flushed.get(), *found);
  thread_ = start_task("log-keeper", [this](const std::stop_token& stop) { run(stop); });
}

Result<> LogKeeper::admit(Lsn end, Lsn LogRoom::* kind) const {
  if (end < std::min(disk_room().*kind, limit_at_.load())) [[likely]] {
    return {};
  }
  const char* const cause = end >= own_room_.load(growth_.total()).*kind ? "the disk is nearly full"
                            : end >= limit_at_.load()                    ? "the log has reached log_limit"
                                                      : "the disk of every connected standby is nearly full";
  const Retention::Need oldest = retention_.needs().front();
  const std::uint64_t held = end.bytes_since(std::max(oldest.from, start()));
  if (held < kMiB && end < limit_at_.load()) {
    return fail(
        ErrorCode::kDiskFull,
        "writes are refused because {}; no log is held back, so data or other files take the room. Writes "
        "resume by themselves once there is more: delete data, or enlarge the disk",
        cause);
  }
  return fail(ErrorCode::kDiskFull,
              "writes are refused because {}; the oldest {} MiB of log are kept for: {}. Writes resume by "
              "themselves once that catches up or there is more room",
              cause, held / kMiB, oldest.owner);
}

// Clean-up may be the only way to make room in the pages. So on any disk it may go a little past the oldest
// log that is needed, and further as that is freed.
Result<> LogKeeper::admit_clean_up(Lsn end) const {
  const std::uint64_t reserve = reserve_bytes_;
  if (end < std::min(needed_from_.load() + reserve / 16, limit_at_.load())) return {};
  if (end + reserve / 8 < disk_room().for_deletions && end < limit_at_.load()) return {};
  return admit(end, &LogRoom::for_writes);
}

Result<> LogKeeper::admit_received(Lsn end) const {
  return end <= receiving_.until() ? Result<>() : nearly_full(control_);
}

LogRoom LogKeeper::disk_room() const {
  const LogRoom own = own_room_.load(growth_.total());
  const LogRoom standbys = standbys_room_.load(growth_.total());
  return {std::min(own.for_writes, standbys.for_writes), std::min(own.for_deletions, standbys.for_deletions)};
}

std::uint64_t LogKeeper::bytes_per_second() const { return recent_bytes_ / kRateSeconds; }

Result<LogKeeper::Space> LogKeeper::space() const {
  Space disk = TRY(tightest_disk(control_.data_dir(), options_.reserve_bytes));
  if (!fault_point("log.disk_space")) disk.free_bytes = 0;
  return disk;
}

std::uint64_t LogKeeper::segment_bytes_near(std::uint64_t wanted) const {
  std::uint64_t size = std::min(wanted, options_.largest_segment_bytes);
  if (options_.limit_bytes != 0) size = std::min(size, options_.limit_bytes / 16);
  // On a nearly full disk, a kept segment's survivors must fit into what is left of the reserve.
  if (const std::uint64_t reserve = reserve_bytes_; reserve != 0) size = std::min(size, reserve / 8);
  return std::bit_floor(std::max({size, options_.smallest_segment_bytes, kDirectAlignment}));
}

// Segments may be kept for good, so a slow log must not leave a million small ones.
std::uint64_t LogKeeper::segment_bytes() const {
  return std::max(segment_bytes_for_rate(), segment_bytes_near(control_.kept().files().bytes() / 512));
}

std::uint64_t LogKeeper::wanted_ahead() const {
  const std::uint64_t size = segment_bytes();
  return std::clamp(planned_bytes() / 4, size / 2, 4 * size);
}

std::uint64_t LogKeeper::slack_bytes(Space space) const {
  if (space.free_bytes < 2 * space.reserve_bytes) return 0;
  const std::uint64_t by_disk = space.free_bytes / 8;
  return options_.limit_bytes == 0 ? by_disk : std::min(by_disk, options_.limit_bytes / 4);
}

// Retention gives log up in bursts and load comes back after a lull, so recycling keeps more than is
// wanted at once.
std::uint64_t LogKeeper::most_ahead(Space space) const {
  return wanted_ahead() + std::min({4 * peak_bytes_.load(), kMostSpareBytes, slack_bytes(space)});
}

Result<> LogKeeper::cover(Lsn until, bool may_use_reserve) {
  raise_to(covered_until_, until);
  while (segments_.extent().end < until) {
    const Space found = TRY(space());
    const bool roomy = found.free_bytes >= found.reserve_bytes / 2 + segment_bytes();
    if (!roomy && !may_use_reserve) return nearly_full(control_);
    const std::uint64_t size = roomy ? segment_bytes() : std::min(segment_bytes(), 256 * kKiB);
    TRY(segments_.extend(until, size, false));
    // Making segments has held the log up, so its rate understates what is wanted.
    raise_to(demanded_bytes_, 8 * std::min(2 * size, options_.largest_segment_bytes));
  }
  return {};
}

void LogKeeper::note_flushed(Lsn flushed) {
  if (flushed < wake_at_.load()) return;
  const std::lock_guard lock(wake_mutex_);
  wake_at_ = Lsn::max();
  wake_.notify_one();
}

void LogKeeper::restart_at(Lsn start) {
  collector_.reset();
  start_ = start;
  retention_.restart_at(start);
  measured_ = start;
  covered_until_ = start;
  receiving_.forget();
  if (const auto found = space()) update_admission(start, *found);
}

void LogKeeper::run(const std::stop_token& stop) {
  std::string last_trouble;
  while (!stop.stop_requested()) {
    const Result<bool> worked = step();
    const std::string trouble = worked ? "" : worked.error().message;
    if (!worked && trouble != last_trouble) report_warning("log.upkeep_failed", "{}", trouble);
    last_trouble = trouble;
    if (worked.value_or(false)) continue;

    const Lsn flushed = flushed_.get();
    const bool watchful = busy() || room_bytes(flushed) == 0;
    const Duration tick = segments_.bin().bytes() > 0 ? kBinTick : watchful ? kBusyTick : kIdleTick;
    std::unique_lock lock(wake_mutex_);
    wake_at_ = flushed + wanted_ahead() / 2;
    wake_.wait_for(lock, stop, tick, [&] { return wake_at_.load() == Lsn::max(); });
  }
}

Result<bool> LogKeeper::step() {
  const std::lock_guard lock(step_mutex_);
  const Lsn flushed = flushed_.get();
  measure_rate(flushed);
  const Space found = TRY(space());
  update_admission(flushed, found);
  if (!collector_ && start() > Lsn()) {
    collector_.emplace(control_.kept(), segments_.bin(), options_,
                       Collector::Load{.bytes_per_second = [this] { return peak_bytes_ / kRateSeconds; },
                                       .segment_bytes = [this] { return segment_bytes(); },
                                       .flushed = [this] { return flushed_.get(); }});
  }
  TRY(empty_bin(found));
  TRY(record_reach());
  // Retiring comes first, as it may yield the very segment that is wanted.
  const bool retired = TRY(retire(flushed, found));
  return TRY(prepare(flushed, found)) || retired;
}

// Freeing even a slice can hold up every write to the disk for 30 ms. So under load, space that nobody
// is about to reuse trickles back over minutes. It goes faster as the bin fills, and all at once when it is
// wanted.
Result<> LogKeeper::empty_bin(Space space) {
  Bin& bin = segments_.bin();
  if (space.free_bytes < 4 * space.reserve_bytes) return bin.empty(bin.bytes());
  const std::uint64_t held = bin.bytes();
  if (held == 0) return {};
  // Freeing memory holds nobody up, and programs need it too. So only what the log may soon reuse stays.
  if (const std::uint64_t reusable = peak_bytes_ + kLeastReusableBytes; bin.in_memory() && held > reusable)
    return bin.empty(kBinSliceBytesInMemory);
  const bool patient = now() < busy_at_ + kLull && held <= slack_bytes(space);
  // The collector frees files in bursts, and the log and the next packs take them again.
  if (patient && held <= peak_bytes_ + control_.kept().files().bytes() / 64) return {};
  const Duration trickle = kBinPatience / static_cast<std::int64_t>(held / kBinSliceBytes + 1);
  if (now() < bin_emptied_at_ + (patient ? std::max(trickle, kBinTick) : kBinTick)) return {};
  const Result<> emptied = bin.empty(std::max(kBinSliceBytes, held / 1000));
  bin_emptied_at_ = now();
  return emptied;
}

void LogKeeper::measure_rate(Lsn flushed) {
  const Instant time = now();
  const auto decayed = [&](std::uint64_t bytes, double seconds) {
    return static_cast<std::uint64_t>(static_cast<double>(bytes) *
                                      std::exp(-to_seconds(time - measured_at_) / seconds));
  };
  recent_bytes_ = decayed(recent_bytes_, kRateSeconds) + flushed.bytes_since(measured_);
  demanded_bytes_ = decayed(demanded_bytes_, kPeakSeconds);
  peak_bytes_ = std::max(decayed(peak_bytes_, kPeakSeconds), recent_bytes_.load());
  measured_ = flushed;
  measured_at_ = time;
  if (busy()) busy_at_ = time;
}

void LogKeeper::update_admission(Lsn flushed, Space space) {
  const auto sparing = [&](std::uint64_t bytes) {
    return space.free_bytes < bytes ? Lsn()
                                    : std::max(flushed, segments_.extent().end) + (space.free_bytes - bytes);
  };
  own_room_.store({sparing(space.reserve_bytes), sparing(space.reserve_bytes / 4 * 3)}, growth_.total());
  const Lsn needed_from = retention_.deletable(control_.state().redo);
  needed_from_ = needed_from;
  reserve_bytes_ = space.reserve_bytes;
  limit_at_ = options_.limit_bytes == 0 ? Lsn::max() : needed_from + options_.limit_bytes;
  receiving_.observe(flushed, space.free_bytes, space.reserve_bytes);
}

Result<> LogKeeper::record_reach() {
  const std::lock_guard lock(positions_mutex_);
  const Lsn flushed = flushed_.get();
  if (flushed == reach_recorded_) return {};
  if (flushed < reach_recorded_ + kReachBytes && now() < reach_recorded_at_ + kReachTime) return {};
  TRY(control_.update(
      [&](ControlState& state) { state.log_reached = std::max(state.log_reached, flushed); }));
  reach_recorded_ = flushed;
  reach_recorded_at_ = now();
  return {};
}

Result<bool> LogKeeper::prepare(Lsn flushed, Space space) {
  const std::uint64_t size = segment_bytes();
  const Lsn until = flushed + wanted_ahead();
  if (segments_.extent().end >= until)
    return segments_.drop_spare(std::max(covered_until_.load(), flushed + most_ahead(space) * 5 / 4 + size));
  if (space.free_bytes < space.reserve_bytes / 2 + size) return false;
  const bool keeps = control_.kept().files().bytes() > 0;
  // A node that catches up has better uses for its disk than to write each byte of log twice.
  const bool zeroed = segment_bytes_for_rate() <= (keeps ? kLargestZeroedBytesIfKept : kLargestZeroedBytes) &&
                      !control_.kept().owner().is_catching_up();
  // Where taking space means clearing it, one thread is slower than a standby that catches up.
  const bool hurried =
      !zeroed && demanded_bytes_ >= 4 * size && slack_bytes(space) >= Segments::kMostAtOnce * size;
  TRY(segments_.extend(until, size, zeroed, hurried ? Segments::kMostAtOnce : 1));
  return true;
}

Result<bool> LogKeeper::retire(Lsn flushed, Space space) {
  const std::optional<Segments::Extent> oldest = segments_.oldest();
  if (!oldest) return false;
  if (start() < oldest->end) {
    const std::lock_guard lock(positions_mutex_);
    // A restore's redo pointer runs ahead of the log until restart_at().
    const Lsn redo = std::min(control_.state().redo, flushed_.get());
    if (retention_.deletable(redo) < oldest->end) return false;
    const Lsn floor = retention_.raise_floor(redo);
    TRY(control_.update([&](ControlState& state) { state.log_start = floor; }));
    start_ = floor;
    if (floor < oldest->end) return false;
  }
  TRY(fault_point("log.before_retire"));
  const bool recycle = oldest->size() >= segment_bytes() / 2 && oldest->size() <= most_ahead(space) * 2 &&
                       segments_.extent().end < flushed + most_ahead(space);
  TRY(segments_.retire_oldest(recycle));
  return true;
}

}  // namespace tideline
