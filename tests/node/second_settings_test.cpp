#include <gmock/gmock.h>

#include "node/config/repo_settings.h"
#include "node/config/shard_settings.h"
#include "support/support.h"

namespace tideline {
namespace {

using testing::HasSubstr;

Config with(const std::vector<std::string>& settings) { return must(Config::from_overrides(settings)); }

std::string refusal_of(Config config) {
  config.name = config.data_dir = "n1";
  config.client_address = config.peer_address = config.admin_address = {"127.0.0.1", 1};
  config.client_listen = config.peer_listen = config.admin_listen = config.client_address;
  config.peer_secret = config.admin_token = config.superuser_password = {.value = "secret"};
  config.etcd_endpoints = {"http://127.0.0.1:1"};
  const Result<> checked = config.check_for_serving();
  return checked ? "" : checked.error().message;
}

TEST(SecondSettings, TakeNoCredentialsFromTheFirstButItsRetention) {
  const Config second =
      with({"repo=s3://near", "s3_endpoint=https://near.invalid", "s3_access_key=near",
            "s3_credentials_command=near", "s3_ca_file=/near", "s3_addressing=virtual", "backup_keep=9",
            "log_keep=48h", "second_repo=s3://far", "second_s3_region=far", "second_log_keep=0s"})
          .for_second();
  const repo::RepositoryOptions options = repository_options(second);
  EXPECT_EQ(options.url, "s3://far");
  EXPECT_EQ(options.s3.region, "far");
  EXPECT_EQ(options.s3.endpoint + options.s3.access_key + options.s3.credentials_command +
                options.s3.ca_file.string(),
            "");
  EXPECT_FALSE(options.s3.virtual_hosted);
  EXPECT_EQ(second.backup_keep, 9);
  EXPECT_EQ(second.log_keep, 0s);
  EXPECT_FALSE(Config::from_overrides(std::vector<std::string>{"second_backup_keep=many"}));
}

TEST(SecondSettings, RefuseOnePlaceTwice) {
  EXPECT_THAT(refusal_of(with({"repo=/a", "second_repo=file:///a/b"})), HasSubstr("overlap"));
  EXPECT_THAT(refusal_of(with({"repo=s3://a/b/", "second_repo=s3://a/b"})), HasSubstr("overlap"));
  EXPECT_EQ(refusal_of(with({"repo=s3://a", "second_repo=s3://a", "second_s3_endpoint=https://far.invalid"})),
            "");
  EXPECT_EQ(refusal_of(with({"repo=/a", "second_repo=/ab"})), "");
}

TEST(SecondSettings, NoSingleFileShortensWhatIsKept) {
  const MemberFiles files{{{"n1", with({"second_log_keep=24h"}).shared_values()},
                           {"n2", with({"second_backup_keep_monthly=84"}).shared_values()}}};
  const repo::Keep second = must(retention({}, files, WhichRepo::kSecond)).value();
  EXPECT_EQ(second.months, 84);
  EXPECT_EQ(second.log.value().span, second.window);
  const repo::Keep first = must(retention({}, files)).value();
  EXPECT_EQ(first.months, 0);
  EXPECT_FALSE(first.log);
}

}  // namespace
}  // namespace tideline
