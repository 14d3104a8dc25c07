#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <thread>

#include "base/memory.h"
#include "runtime/fixture.h"
#include "support/support.h"

namespace tideline {
namespace {

TEST(File, TakesSpaceWithoutFallocateAndKeepsWhatItHolds) {
  const ScratchDir folder;
  std::jthread([&] {
    ASSERT_TRUE(refuse_system_call(SYS_fallocate, EOPNOTSUPP));
    for (const bool direct : {false, true}) {
      const File file = must(File::open(folder.path() / random_hex(4), {.create = true, .direct = direct}));
      const AlignedBuffer block(kDirectAlignment);
      std::ranges::fill(block.span(), 'x');
      must(file.write_at(0, view_of(block.span())));
      must(file.allocate(0, 3 * kMiB));
      EXPECT_EQ(must(read_file(file.path())),
                Bytes(kDirectAlignment, 'x') + Bytes(3 * kMiB - kDirectAlignment, '\0'));
    }
  });
}

}  // namespace
}  // namespace tideline
