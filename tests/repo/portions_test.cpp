#include "repo/runs/run_reader.h"
#include "support/support.h"

namespace tideline::repo {
namespace {

TEST(Portions, BoundWhatManyRunsHoldOfTheSamePages) {
  constexpr std::uint32_t kPages = 8192;
  const auto run = std::make_shared<repo::Run>();
  for (std::uint32_t page = 0; page < kPages;)
    run->marks.push_back(page += repo::Run::kMarkBytes / kPageBytes);
  const Runs runs(30, run);
  const std::vector<PageRange> wanted{{PageId{3}, 5000}, {PageId{6000}, 1}, {PageId{7000}, 1000}};

  std::uint64_t count = 0;
  PageId end{};
  for (const std::vector<PageRange>& portion : portions_of(runs, wanted, 16 * kMiB)) {
    const std::uint64_t before = count;
    for (const PageRange& range : portion) {
      EXPECT_GE(range.first, std::exchange(end, range.first + range.count));
      count += range.count;
    }
    EXPECT_LE((count - before) * kPageBytes * runs.size(), 20 * kMiB);
  }
  EXPECT_EQ(count, 6001);
}

}  // namespace
}  // namespace tideline::repo
