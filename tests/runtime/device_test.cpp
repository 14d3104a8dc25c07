#include "runtime/device.h"

#include "runtime/task.h"
#include "support/support.h"

namespace tideline {
namespace {

// Keeps the device's window full for as long as it lives.
std::vector<Task> flood(Device& device, Urgency urgency, std::atomic<std::size_t>& pieces) {
  std::vector<Task> tasks;
  for (int i = 0; i < 3; ++i) {
    tasks.push_back(start_task("flood", [&, urgency](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++pieces) {
        const Device::Turn turn(device, urgency, device.piece_bytes(urgency));
        sleep_for(1ms);
      }
    }));
  }
  return tasks;
}

bool soon(const std::function<bool()>& holds) {
  for (const Instant deadline = now() + 60s; now() < deadline; sleep_for(1ms)) {
    if (holds()) return true;
  }
  return false;
}

TEST(Device, OpensWhileNobodyWaitsAndClosesWhenCommitsSuffer) {
  Device device;
  std::atomic<std::size_t> pieces = 0;
  const auto bulk = flood(device, Urgency::kBulk, pieces);
  ASSERT_TRUE(soon([&] { return device.window_bytes() == Device::kMostWindowBytes; }));

  // A disk on which a flush takes ten times as long behind more than 4 MiB.
  const Task commits = start_task("commits", [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Device::Turn turn(device, Urgency::kCommit, 0);
      sleep_for(device.window_bytes() > 4 * kMiB ? 20ms : 2ms);
    }
  });
  EXPECT_TRUE(soon([&] {
    return device.window_bytes() > Device::kLeastWindowBytes && device.window_bytes() <= 4 * kMiB;
  }));
}

// Whether a step would wait, were it allowed to.
bool lacks_spare_time(Device& device) {
  int asked = 0;
  const Device::SpareTime step(device, [&] { return ++asked == 1; });
  return asked > 1;
}

void flush_slowly(Device& device, std::size_t bytes) {
  const Device::Turn turn(device, Urgency::kCommit, bytes);
  sleep_for(50ms);
}

TEST(Device, HasNoSpareTimeWhileLargeFlushesAreSlow) {
  Device device;
  flush_slowly(device, 8 * kKiB);
  EXPECT_FALSE(lacks_spare_time(device)) << "a small one gains nothing if others wait";
  EXPECT_TRUE(soon([&] { return flush_slowly(device, kMiB), lacks_spare_time(device); }));
  EXPECT_TRUE(soon([&] { return !lacks_spare_time(device); }));
}

TEST(Device, HasNoSpareTimeBesideOtherBulkWork) {
  Device device;
  {
    const Device::Turn backup(device, Urgency::kBulk, 256 * kKiB);
    EXPECT_TRUE(lacks_spare_time(device));
  }
  EXPECT_FALSE(lacks_spare_time(device));
}

TEST(Device, FirmWorkWaitsForNoOtherWork) {
  Device device;
  const Device::Turn hung(device, Urgency::kCatchingUp, Device::kMostWindowBytes);
  set_firm_share(true);
  const Device::Turn first(device, Urgency::kCatchingUp, 256 * kKiB);
  const Device::Turn second(device, Urgency::kBulk, 256 * kKiB);
  set_firm_share(false);
  EXPECT_EQ(device.load().all_operations, 0);  // All three are under way at once.
}

TEST(Device, CatchingUpDoesNotStarveBulkWork) {
  Device device;
  std::atomic<std::size_t> caught_up = 0;
  std::atomic<std::size_t> bulk = 0;
  const auto first = flood(device, Urgency::kCatchingUp, caught_up);
  const auto second = flood(device, Urgency::kBulk, bulk);
  EXPECT_TRUE(soon([&] { return caught_up > 100 && bulk > 100; }));
}

TEST(Device, InMemoryHoldsNothingBack) {
  Device device(Device::kUsualQueue, true);
  std::atomic<bool> admitted = false;
  Task other;
  const Device::Turn first(device, Urgency::kBulk, Device::kMostWindowBytes);
  other = start_task("other", [&](const std::stop_token&) {
    const Device::Turn second(device, Urgency::kBulk, Device::kMostWindowBytes);
    admitted = true;
  });
  EXPECT_TRUE(soon([&] { return admitted.load(); }));
}

TEST(Device, BatchesOfMissesGiveWayToPressingWrites) {
  constexpr std::size_t kHalfOfReadPlaces = Device::kUsualQueue / 8 * 5 / 2;
  Device device;
  std::atomic<bool> admitted = false;
  Task reader;
  {
    set_writes_pressing(true);
    const Device::Turn write(device, Urgency::kMiss, 0, 2, true);
    set_writes_pressing(false);
    const Device::Turn half(device, Urgency::kMiss, 0, kHalfOfReadPlaces);
    reader = start_task("reader", [&](const std::stop_token&) {
      const Device::Turn more(device, Urgency::kMiss, 0, 2);
      admitted = true;
    });
    const Device::Turn single(device, Urgency::kMiss, 0);
    const Device::Turn commit(device, Urgency::kCommit, 0, 2, true);
    sleep_for(50ms);
    EXPECT_FALSE(admitted);
  }
  reader.join();

  const Device::Turn ordinary_write(device, Urgency::kMiss, 0, 2, true);
  const Device::Turn half(device, Urgency::kMiss, 0, kHalfOfReadPlaces);
  const Device::Turn other_half(device, Urgency::kMiss, 0, kHalfOfReadPlaces);
}

TEST(Device, TellsOfWorkThatHangs) {
  Device device;
  {
    const Device::Turn turn(device, Urgency::kUpkeep, 0);
    sleep_for(20ms);
    EXPECT_GE(device.load().oldest, 20ms);
  }
  EXPECT_EQ(device.load().oldest, Duration());
}

}  // namespace
}  // namespace tideline
