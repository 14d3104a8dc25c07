#include "runtime/device.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <utility>

#include "runtime/task.h"
#include "runtime/task_local.h"

namespace tideline {
namespace {

constexpr Duration kEpoch = 50ms;
constexpr std::uint64_t kEpochsPerProbe = 20;
constexpr std::size_t kCatchingUpShares = 2;
constexpr std::size_t kLeastQueue = 32;
constexpr double kToleratedSlowdown = 1.5;

struct DiskClaims {
  bool pressing = false;
  bool firm = false;
};

bool is_held_back(Urgency urgency) { return urgency == Urgency::kCatchingUp || urgency == Urgency::kBulk; }

// A partition has the queue of its disk. What is stacked on other devices has none of its own.
std::size_t queue_of(dev_t device) {
  for (const char* way : {"", "/.."}) {
    const Path disk = fmt::format("/sys/dev/block/{}:{}{}", major(device), minor(device), way);
    std::error_code none;
    const auto queues = std::ranges::distance(std::filesystem::directory_iterator(disk / "mq", none));
    if (std::size_t requests = 0; queues > 0 && std::ifstream(disk / "queue/nr_requests") >> requests)
      return std::max(requests * queues, kLeastQueue);
  }
  return Device::kUsualQueue;
}

}  // namespace

// A file system that spans disks, such as btrfs or ZFS, has a number of its own, and counts as one device.
Device& Device::of_file(int descriptor) {
  struct stat facts{};
  (void)fstat(descriptor, &facts);
  static Mutex mutex;
  static auto* const devices = new std::map<dev_t, Device>;
  const std::lock_guard lock(mutex);
  if (!devices->contains(facts.st_dev)) {
    struct statfs mount{};
    const bool in_memory = fstatfs(descriptor, &mount) == 0 && mount.f_type == TMPFS_MAGIC;
    devices->try_emplace(facts.st_dev, queue_of(facts.st_dev), in_memory);
  }
  return devices->at(facts.st_dev);
}

Device::Turn::Turn(Device& device, Urgency urgency, std::size_t bytes, std::size_t transfers, bool writing)
    : device_(device),
      urgency_(urgency),
      bytes_(bytes),
      transfers_(transfers),
      pressing_(writing && task_local<DiskClaims>().pressing),
      firm_(is_held_back(urgency) && task_local<DiskClaims>().firm) {
  if (pressing_) ++device.pressing_writes_;
  if (is_held_back(urgency)) device.admit(urgency, firm_, bytes);
  if (urgency == Urgency::kMiss && transfers > 1) {
    const bool gives_way = !writing && device.pressing_writes_.load(std::memory_order_relaxed) > 0;
    places_.emplace(writing ? device.write_places_ : device.read_places_,
                    gives_way ? 2 * transfers : transfers);
  }
  began_ = now();
  Tally& tally = device.tallies_[std::to_underlying(urgency)];
  // In this order, so that load() never pairs new work with an old time.
  if (tally.under_way.load() == 0) tally.moved_at.store(began_, std::memory_order_relaxed);
  ++tally.under_way;
}

Device::Turn::~Turn() {
  const Instant ended = now();
  if (pressing_) --device_.pressing_writes_;
  Tally& tally = device_.tallies_[std::to_underlying(urgency_)];
  tally.moved_at.store(ended, std::memory_order_relaxed);
  --tally.under_way;
  tally.transfers.fetch_add(transfers_, std::memory_order_relaxed);
  tally.bytes.fetch_add(bytes_, std::memory_order_relaxed);
  if (is_held_back(urgency_)) {
    device_.release(urgency_, firm_, bytes_, ended);
    return;
  }
  if (urgency_ == Urgency::kCommit && !device_.in_memory_) device_.note_commit(bytes_, began_, ended);
  tally.nanoseconds.fetch_add(Duration(ended - began_).count(), std::memory_order_relaxed);
  tally.operations.fetch_add(1, std::memory_order_relaxed);
}

// A flush is large because the last one was slow. Once the log has the disk to itself, each is smaller than
// the last, and soon quick. A small one that is slow would gain nothing by that.
void Device::note_commit(std::size_t bytes, Instant began, Instant ended) {
  constexpr std::size_t kLargeBytes = 256 * kKiB;
  constexpr Duration kSlow = 2ms;
  constexpr Duration kLongestRespite = 100ms;
  if (bytes != 0) last_commit_bytes_.store(bytes, std::memory_order_relaxed);  // Otherwise it is their sync.
  if (ended - began > kSlow && last_commit_bytes_.load(std::memory_order_relaxed) >= kLargeBytes)
    raise_to(log_held_up_until_, ended + std::min<Duration>(2 * (ended - began), kLongestRespite));
}

bool Device::take_spare_time() {
  constexpr Duration kWary = 100ms;
  const Duration clear_for = now() - log_held_up_until_.load();
  const std::lock_guard lock(mutex_);
  if (clear_for < Duration() || (clear_for < kWary && spare_steps_ > 0) || bulk_.bytes_in_flight > 0)
    return false;
  ++spare_steps_;
  return true;
}

Device::SpareTime::SpareTime(Device& device, const std::function<bool()>& may_wait) : device_(device) {
  for (; may_wait(); sleep_for(1ms)) {
    if (device.take_spare_time()) return;
  }
  ++device.spare_steps_;
}

std::size_t Device::piece_bytes(Urgency urgency) const {
  constexpr std::size_t kMostPieceBytes = 2 * kMiB;
  if (!is_held_back(urgency)) return kMostPieceBytes;
  const std::size_t window = window_for(urgency);
  return std::min(window / 2 / kDirectAlignment * kDirectAlignment, kMostPieceBytes);
}

std::size_t Device::window_for(Urgency urgency) const {
  return window_bytes() * (urgency == Urgency::kCatchingUp ? kCatchingUpShares : 1);
}

Device::Line& Device::line_for(Urgency urgency, bool firm) {
  if (firm) return firm_;
  return urgency == Urgency::kCatchingUp ? catching_up_ : bulk_;
}

// Catching up must outrun the log, so it has twice the window and bulk work gets what it leaves. Neither
// starves. Memory has no queue to keep short: a window would only make all bulk work share one processor.
void Device::admit(Urgency urgency, bool firm, std::size_t bytes) {
  if (in_memory_) return;
  std::unique_lock lock(mutex_);
  Line& line = line_for(urgency, firm);
  const auto fits = [&] {
    const std::size_t ahead = &line == &bulk_ ? catching_up_.bytes_in_flight : 0;
    return ahead + line.bytes_in_flight + bytes <= window_for(urgency);
  };
  const std::uint64_t ticket = line.asked++;
  moved_.wait(lock, [&] { return ticket == line.admitted && (line.bytes_in_flight == 0 || fits()); });
  ++line.admitted;
  line.bytes_in_flight += bytes;
  window_was_full_ = window_was_full_ || 2 * line.bytes_in_flight + kDirectAlignment * 2 >= window_bytes();
  if (line.admitted != line.asked) moved_.notify_all();
}

void Device::release(Urgency urgency, bool firm, std::size_t bytes, Instant time) {
  if (in_memory_) return;
  const std::lock_guard lock(mutex_);
  line_for(urgency, firm).bytes_in_flight -= bytes;
  if (time - epoch_began_ >= kEpoch) end_epoch(time);
  moved_.notify_all();
}

void Device::end_epoch(Instant time) {
  const bool probed = window_bytes() <= kLeastWindowBytes;
  bool awaited = false;
  bool slowed = false;
  for (std::size_t kind = 0; kind < gauges_.size(); ++kind) {
    Gauge& gauge = gauges_[kind];
    const Gauge before = gauge;
    gauge.operations = tallies_[kind].operations;
    gauge.nanoseconds = tallies_[kind].nanoseconds;
    if (gauge.operations == before.operations) continue;
    awaited = true;
    const double latency = static_cast<double>(gauge.nanoseconds - before.nanoseconds) /
                           static_cast<double>(gauge.operations - before.operations);
    // It rises slowly, or nodes on one disk would each take the others' load for the disk's own slowness.
    // Only if shutting the window does not help has the disk or the load really changed.
    const double most_rise = !probed ? 1 : earned_window_ <= kLeastWindowBytes ? 1.25 : 1.02;
    gauge.undisturbed = gauge.undisturbed == 0 ? latency : std::min(latency, most_rise * gauge.undisturbed);
    slowed = slowed || latency > kToleratedSlowdown * gauge.undisturbed;
  }
  if (slowed) {
    earned_window_ = std::max(earned_window_ / 2, kLeastWindowBytes);
  } else if (window_was_full_) {
    earned_window_ =
        std::min(earned_window_ + (awaited ? earned_window_ / 8 : earned_window_), kMostWindowBytes);
  }
  const bool probes = awaited && ++epoch_ % kEpochsPerProbe == 0;
  window_ = probes ? kLeastWindowBytes : earned_window_;
  window_was_full_ = false;
  epoch_began_ = time;
}

DeviceLoad Device::load() const {
  DeviceLoad load;
  for (const Urgency awaited : {Urgency::kCommit, Urgency::kMiss}) {
    load.operations += tallies_[std::to_underlying(awaited)].operations;
    load.waited += Duration(tallies_[std::to_underlying(awaited)].nanoseconds);
  }
  for (const Tally& tally : tallies_) {
    load.all_operations += tally.transfers;
    load.all_bytes += tally.bytes;
    if (tally.under_way > 0) load.oldest = std::max<Duration>(load.oldest, now() - tally.moved_at.load());
  }
  return load;
}

void set_writes_pressing(bool pressing) { task_local<DiskClaims>().pressing = pressing; }

void set_firm_share(bool firm) { task_local<DiskClaims>().firm = firm; }

DeviceLoad device_load(const Path& folder) {
  static Mutex mutex;
  static auto* const known = new std::map<Path, const Device*>;
  const std::lock_guard lock(mutex);
  const Device*& device = (*known)[folder];
  if (device == nullptr) {
    if (const auto opened = File::open(folder)) device = &opened->device();
  }
  return device != nullptr ? device->load() : DeviceLoad();
}

}  // namespace tideline
