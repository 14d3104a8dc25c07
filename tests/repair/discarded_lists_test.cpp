#include "repair/diverged_log.h"
#include "support/support.h"

namespace tideline {
namespace {

TEST(DiscardedLists, OnlyTheNewestHundredAreKept) {
  const ScratchDir dir;
  const Path folder = dir.path() / "discarded";
  must(make_directories(folder));
  for (int timeline = 1; timeline <= 120; ++timeline)
    must(File::open(folder / fmt::format("{:010}-{:016X}.commits", timeline, 0), {.create = true}));
  must(File::open(folder / "0-not-ours", {.create = true}));

  must(write_discarded(dir.path(), {.fork = Lsn(500), .timeline = {121, 1}, .log_bytes = 10}));
  const std::vector<std::string> names = must(list_directory(folder));
  ASSERT_EQ(names.size(), 101);
  EXPECT_EQ(names[0], "0-not-ours");
  EXPECT_TRUE(names[1].starts_with("0000000022-"));
  EXPECT_EQ(must(read_discarded(dir.path())).fork, Lsn(500));
}

}  // namespace
}  // namespace tideline
