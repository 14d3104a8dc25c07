#include "log/parallel_check.h"

#include <gtest/gtest.h>

#include <atomic>

#include "runtime/fault.h"

namespace tideline {
namespace {

TEST(ParallelCheck, WaitsForNoThread) {
  constexpr Timeline kTimeline{1, 77};
  constexpr int kMostRefusals = 10;
  Bytes log(8 * kMiB, '\0');
  for (std::size_t at = 0; at < log.size(); at += kKiB)
    encode_record(ByteSpan(log).subspan(at, kKiB), Lsn(at), kTimeline, RecordKind::kPages, {}, [](char*) {});
  std::atomic<int> tries = 0;
  const ArmedFault no_thread("task.start", [&] {
    return ++tries > kMostRefusals ? Result<>() : fail(ErrorCode::kUnavailable, "no thread");
  });
  EXPECT_EQ(intact_prefix_in_parallel(log, Lsn(), History().branch(kTimeline, {}), [](Lsn, ByteView) {}),
            log.size());
  EXPECT_LT(tries, kMostRefusals);
}

}  // namespace
}  // namespace tideline
