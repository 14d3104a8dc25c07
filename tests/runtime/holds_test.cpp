#include "runtime/holds.h"

#include <ctime>
#include <thread>

#include "runtime/file.h"
#include "runtime/fixture.h"

namespace tideline {
namespace {

Duration thread_time() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
}

void compute(Duration duration) {
  for (const Duration end = thread_time() + duration; thread_time() < end;) {
  }
}

std::uint64_t holds_of(const std::function<void()>& work) {
  const std::uint64_t before = worker_holds();
  on_light_tasks(1, [&](std::size_t) {
    begin_request(false);
    work();
    yield_task();
  });
  return worker_holds() - before;
}

TEST(Holds, CountProcessorTimeOnASharedWorker) {
  const auto long_work = [] { compute(kLongHold + 50ms); };
  EXPECT_EQ(holds_of(long_work), 1);
  EXPECT_EQ(holds_of([&] { run_aside(long_work); }), 0);
}

TEST(Holds, DoNotCountTimeWithoutTheProcessor) {
  EXPECT_EQ(holds_of([] { std::this_thread::sleep_for(kLongHold + 50ms); }), 0);
}

TEST(Holds, CountBlockingCallsOfWhichFilesMakeNone) {
  EXPECT_EQ(holds_of(note_blocking_call), 1);
  const ScratchDir dir;
  const auto use_file = [&] {
    const File file = must(File::open(dir.path() / "cached", {.create = true}));
    must(file.write_at(0, "text"));
    Bytes got(8, '\0');
    EXPECT_EQ(must(file.read_at(0, got)), 4);
    must(file.sync());
    must(remove_file(file.path()));
  };
  EXPECT_EQ(holds_of(use_file), 0);
}

}  // namespace
}  // namespace tideline
