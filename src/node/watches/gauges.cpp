#include "node/watches/gauges.h"

#include "node/watches/disk_trial.h"

namespace tideline {
namespace {

constexpr int kTicksInSlice = 10;
constexpr Duration kOrdinaryLateness = 5ms;
constexpr double kIdleCores = 0.25;  // Well above what watching its peers costs a node.
constexpr int kBusySlices = 8;
constexpr int kLongWaitSlices = 40;  // Then it has hung, even if other work on the device goes on.

Sample disk_reading(const DeviceLoad& before, const DeviceLoad& after, Duration took, Duration slice) {
  const auto rate = [&](std::uint64_t count) { return static_cast<double>(count) / to_seconds(took); };
  Sample reading{
      .work = {rate(after.all_operations - before.all_operations), rate(after.all_bytes - before.all_bytes)}};
  if (after.operations > before.operations)
    reading.delay =
        (after.waited - before.waited) / static_cast<std::int64_t>(after.operations - before.operations);
  reading.stuck =
      after.oldest >= (after.all_operations == before.all_operations ? took : slice * kLongWaitSlices);
  if (reading.stuck) reading.delay = after.oldest;
  return reading;
}

}  // namespace

Gauges::Gauges(Storage& storage, Duration slice) : storage_(storage), slice_(slice), last_(read()) {}

Gauges::Counters Gauges::read() {
  const Path& data_dir = storage_.control().data_dir();
  Counters counters{.at = now(),
                    .processor = processor_time(),
                    .log_disk = device_load(folder_on(Resource::kLogDisk, data_dir)),
                    .page_disk = device_load(folder_on(Resource::kPageDisk, data_dir))};
  if (const auto log = storage_.borrow_log()) {
    const LogStatistics statistics = log->statistics();
    counters.flushed = log->flushed().get();
    counters.end = log->end();
    counters.flushes = statistics.flushes;
    counters.flush_time = statistics.flush_time;
  }
  return counters;
}

// Gives for how long the task was ready to run, and did not.
Duration Gauges::sleep_through_slice(const std::stop_token& stop) {
  due_ = std::max(due_ + slice_, now() + slice_ / 4);
  const Duration tick = busy() ? slice_ / kTicksInSlice : slice_;
  Duration late{};
  while (now() < due_) {
    const Instant wanted = std::min(due_, now() + tick);
    if (!sleep_for(wanted - now(), stop)) break;
    late += std::max<Duration>(0s, now() - wanted - kOrdinaryLateness);
  }
  return late;
}

Slice Gauges::measure(const std::stop_token& stop) {
  const Duration late = sleep_through_slice(stop);
  const Counters before = std::exchange(last_, read());
  const Duration took = std::max<Duration>(last_.at - before.at, 1us);
  Slice slice;
  const double cores = to_seconds(last_.processor - before.processor) / to_seconds(took);
  slice.of(Resource::kProcessor) = {late, {.operations = cores}};
  slice.of(Resource::kNetwork).work.bytes =
      static_cast<double>(last_.end.bytes_since(before.end)) / to_seconds(took);
  slice.of(Resource::kPageDisk) = disk_reading(before.page_disk, last_.page_disk, took, slice_);

  // The log knows better than its device what commits wait for.
  Sample& log = slice.of(Resource::kLogDisk);
  log = disk_reading(before.log_disk, last_.log_disk, took, slice_);
  log.stuck = log.stuck || (before.end > before.flushed && last_.flushed == before.flushed);
  log.delay = log.stuck ? took : Duration();
  if (last_.flushes > before.flushes)
    log.delay =
        (last_.flush_time - before.flush_time) / static_cast<std::int64_t>(last_.flushes - before.flushes);

  const bool waiting = log.stuck || slice.of(Resource::kPageDisk).stuck;
  if (last_.end != before.flushed || waiting || cores > kIdleCores)
    busy_until_ = now() + slice_ * kBusySlices;
  return slice;
}

}  // namespace tideline
