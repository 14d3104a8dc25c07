#include "runtime/memory_limit.h"

#include "runtime/file.h"
#include "support/support.h"

namespace tideline {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void put(const Path& file, std::string_view text) {
    must(make_directories((dir_.path() / file).parent_path()));
    must(replace_file(dir_.path() / file, text));
  }
  std::uint64_t limit_of(std::string_view memberships) {
    put("cgroup", memberships);
    return limit_of_control_groups(dir_.path() / "cgroup", dir_.path() / "mounts");
  }

  ScratchDir dir_;
};

TEST_F(ControlGroups, OfVersionOneLimitMemory) {
  put("mounts/memory/system.slice/db/memory.limit_in_bytes", "9223372036854771712\n");
  put("mounts/memory/system.slice/memory.limit_in_bytes", "4096\n");
  put("mounts/memory/other/memory.limit_in_bytes", "1\n");
  EXPECT_EQ(limit_of("5:cpu,cpuacct:/other\n4:memory:/system.slice/db\n0::/system.slice/db\n"), 4096);
}

TEST_F(ControlGroups, OfAContainerAreFoundAtTheRoot) {
  put("mounts/memory/memory.limit_in_bytes", "8192\n");
  EXPECT_EQ(limit_of("4:memory:/docker/0123\n"), 8192);
}

TEST_F(ControlGroups, OfVersionTwoLimitMemoryUnlessTheySayMax) {
  put("mounts/a/b/memory.max", "max\n");
  EXPECT_EQ(limit_of("0::/a/b\n"), UINT64_MAX);
  put("mounts/a/memory.max", "4096\n");
  EXPECT_EQ(limit_of("0::/a/b\n"), 4096);
}

}  // namespace
}  // namespace tideline
