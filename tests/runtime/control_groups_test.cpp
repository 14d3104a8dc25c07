#include "runtime/control_groups.h"

#include "runtime/file.h"
#include "support/support.h"

namespace tideline {
namespace {

class ControlGroupFiles : public testing::Test {
 protected:
  void put(const Path& file, std::string_view text) {
    must(make_directories((dir_.path() / file).parent_path()));
    must(replace_file(dir_.path() / file, text));
  }
  ControlGroups groups_of(std::string_view memberships) {
    put("cgroup", memberships);
    return {dir_.path() / "cgroup", dir_.path() / "mounts"};
  }
  std::uint64_t limit_of(std::string_view memberships) { return groups_of(memberships).memory_bytes(); }

  ScratchDir dir_;
};

TEST_F(ControlGroupFiles, OfVersionOneLimitMemory) {
  put("mounts/memory/system.slice/db/memory.limit_in_bytes", "9223372036854771712\n");
  put("mounts/memory/system.slice/memory.limit_in_bytes", "4096\n");
  put("mounts/memory/other/memory.limit_in_bytes", "1\n");
  EXPECT_EQ(limit_of("5:cpu,cpuacct:/other\n4:memory:/system.slice/db\n0::/system.slice/db\n"), 4096);
}

TEST_F(ControlGroupFiles, OfAContainerAreFoundAtTheRoot) {
  put("mounts/memory/memory.limit_in_bytes", "8192\n");
  EXPECT_EQ(limit_of("4:memory:/docker/0123\n"), 8192);
}

TEST_F(ControlGroupFiles, OfVersionTwoLimitMemoryUnlessTheySayMax) {
  put("mounts/a/b/memory.max", "max\n");
  EXPECT_EQ(limit_of("0::/a/b\n"), UINT64_MAX);
  put("mounts/a/memory.max", "4096\n");
  EXPECT_EQ(limit_of("0::/a/b\n"), 4096);
}

TEST_F(ControlGroupFiles, LimitProcessorsByTheLeastQuotaRoundedUp) {
  put("mounts/a/b/cpu.max", "max 100000\n");
  EXPECT_EQ(groups_of("0::/a/b\n").processors(), UINT64_MAX);
  put("mounts/a/cpu.max", "250000 100000\n");
  EXPECT_EQ(groups_of("0::/a/b\n").processors(), 3);
  put("mounts/a/b/cpu.max", "5000 100000\n");
  EXPECT_EQ(groups_of("0::/a/b\n").processors(), 1);
}

TEST_F(ControlGroupFiles, OfVersionOneLimitProcessors) {
  put("mounts/cpu/cpu.cfs_period_us", "50000\n");
  put("mounts/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(groups_of("5:cpu,cpuacct:/docker/0123\n").processors(), UINT64_MAX);
  put("mounts/cpu/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(groups_of("5:cpu,cpuacct:/docker/0123\n").processors(), 4);
  EXPECT_EQ(groups_of("3:cpuset:/docker/0123\n").processors(), UINT64_MAX);
}

}  // namespace
}  // namespace tideline
