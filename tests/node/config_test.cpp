#include "node/config/config.h"

#include <gmock/gmock.h>

#include "node/config/units.h"
#include "support/support.h"

namespace tideline {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  Path write(const std::string& name, std::string_view text) {
    EXPECT_TRUE(replace_file(folder_.path() / name, text));
    return folder_.path() / name;
  }
  std::string refusal(std::string_view text) {
    const auto config = Config::load(write("node.toml", text));
    return config ? "accepted" : config.error().message;
  }

  ScratchDir folder_;
};

TEST_F(ConfigTest, LaterLayersWinAndPathsCountFromTheirFile) {
  write("token", "open sesame\n");
  write("shard.toml", "cache_size = '2GiB'\nredo_time = '5min'\nzone = 'east'\nadmin_token_file = 'token'\n");
  const Path file = write("node.toml", "cache_size = '3GiB'\ninclude = 'shard.toml'\ndata_dir = 'data'\n");
  const auto config = Config::load(file, std::array<std::string, 1>{"zone=west"});
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->cache_size, 3 * kGiB);
  EXPECT_EQ(config->redo_time, 5min);
  EXPECT_EQ(config->zone, "west");
  EXPECT_EQ(config->data_dir, folder_.path() / "data");
  EXPECT_EQ(config->admin_token.value, "open sesame");
}

TEST_F(ConfigTest, MistakesNameTheirLineAndTheWayOut) {
  EXPECT_THAT(refusal("\n\ncache_sise = '1GiB'"),
              HasSubstr("node.toml:3: unknown setting \"cache_sise\"; did you mean cache_size?"));
  EXPECT_THAT(refusal("cache_size = 8"), HasSubstr("write it with a unit"));
  EXPECT_THAT(refusal("cache_size = '1MiB'"), HasSubstr("at least 16 MiB"));
  EXPECT_THAT(refusal("\nname = "), HasSubstr("node.toml:2:"));
  EXPECT_THAT(refusal("name = '../x'"), HasSubstr("letters, digits"));
  EXPECT_THAT(refusal("[repo]\nurl = 'x'"), HasSubstr("no sections"));
  EXPECT_THAT(refusal("backup_at = '25:00'"), HasSubstr("not a time of day"));
  EXPECT_THAT(refusal("max_connections = -1"), HasSubstr("not a whole number"));
  EXPECT_THAT(refusal("include = 'node.toml'"), HasSubstr("include itself"));
}

TEST_F(ConfigTest, SecretsMustBePrivateAndPresent) {
  const Path token = write("token", "secret");
  std::filesystem::permissions(token, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT(refusal("admin_token_file = 'token'"), HasSubstr("chmod 600"));
  write("empty", "\n");
  EXPECT_THAT(refusal("admin_token_file = 'empty'"), HasSubstr("is empty"));
  write("wide", std::string("p\0w\0", 4));
  EXPECT_THAT(refusal("superuser_password_file = 'wide'"), HasSubstr("UTF-8"));
}

TEST_F(ConfigTest, NothingLeavesLoopbackWithoutTls) {
  EXPECT_THAT(refusal("etcd_endpoints = ['http://etcd.invalid:2379']"), HasSubstr("needs TLS"));
  write("secret", "secret");
  const Path file = write("node.toml", R"(
    name = "n1"
    data_dir = "data"
    repo = "repo"
    client_address = "127.0.0.1:1"
    peer_address = "127.0.0.1:2"
    admin_address = "127.0.0.1:3"
    etcd_endpoints = ["http://127.0.0.1:4"]
    peer_secret_file = "secret"
    admin_token_file = "secret"
    superuser_password_file = "secret")");
  EXPECT_TRUE(Config::load(file)->check_for_serving());
  for (const std::string key : {"client_address", "peer_listen", "admin_listen"}) {
    const auto checked = Config::load(file, std::array{key + "=0.0.0.0:5"})->check_for_serving();
    ASSERT_FALSE(checked) << key;
    EXPECT_THAT(checked.error().message, HasSubstr("needs TLS"));
  }
}

TEST_F(ConfigTest, TextSurvivesBeingWrittenAsToml) {
  const std::string awkward = "a\"b'c\\d\ncache_size = 1 # é";
  const auto config = Config::load(write("node.toml", *setting_as_toml("superuser=" + awkward)));
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->superuser, awkward);
}

TEST(Units, SizesAndDurations) {
  EXPECT_EQ(parse_size("1.5GiB").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("200 MB/s").value(), 200'000'000U);
  EXPECT_EQ(parse_duration("1.5h").value(), 90min);
  for (const char* wrong : {"", "8", "GiB", "-1GiB", "1e3GiB", "infGiB", "99999999TiB", "8gib"}) {
    EXPECT_FALSE(parse_size(wrong)) << wrong;
  }
  EXPECT_FALSE(parse_duration("5m"));
  EXPECT_EQ(format_size(1536 * kKiB), "1.5 MiB");
  EXPECT_EQ(format_duration(125min), "2 h 05 min");
}

TEST(Units, ATimeNeedsItsZone) {
  const auto read = [](std::string_view text) { return format_time(parse_time(text).value()); };
  EXPECT_EQ(read("2027-01-04 23:00:00.5+02"), "2027-01-04T21:00:00.500000Z");
  EXPECT_EQ(read("2027-01-04T23:45:00-00:30"), "2027-01-05T00:15:00.000000Z");
  EXPECT_THAT(parse_time("2027-01-04 23:00:00").error().message, HasSubstr("no time zone"));
  EXPECT_FALSE(parse_time("2027-02-30T00:00:00Z"));
}

}  // namespace
}  // namespace tideline
