#include "cli/provision.h"

#include "support/support.h"

namespace tideline::cli {
namespace {

TEST(SettingsFile, ReplacesASettingHoweverItWasTyped) {
  const ScratchDir dir;
  for (const std::string typed : {"etcd_prefix = \"/a\"\n", "  'etcd_prefix'='/a' # Ours.\r\n",
                                  "etcd_prefix = [\n  \"a\",\n  \"b\",\n]\n"}) {
    SettingsFile file("# etcd_prefix = 1\n" + typed + "shard = \"s\"\n");
    must(file.set({"etcd_prefix=/b"}));
    must(file.write(dir.path() / "shard.toml"));
    EXPECT_EQ(must(read_file(dir.path() / "shard.toml")),
              "# etcd_prefix = 1\netcd_prefix = \"/b\"\nshard = \"s\"\n");
  }
}

}  // namespace
}  // namespace tideline::cli
