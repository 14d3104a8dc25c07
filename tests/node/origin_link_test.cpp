#include "node/repository/origin_link.h"

#include <cstdlib>

#include "support/support.h"

namespace tideline {
namespace {

TEST(OriginPlace, KeepsAnAddressThatOnlyTheRestoresEnvironmentHad) {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  setenv("AWS_ENDPOINT_URL", "https://origin.invalid", 1);
  setenv("AWS_REGION", "north", 1);
  const repo::OriginPlace place = origin_place(Config());
  unsetenv("AWS_ENDPOINT_URL");
  unsetenv("AWS_REGION");
  // NOLINTEND(concurrency-mt-unsafe)

  Config node;
  node.s3_endpoint = "https://own.invalid";
  const repo::S3Options s3 = origin_options(place, node).s3;
  EXPECT_EQ(s3.endpoint, "https://origin.invalid");
  EXPECT_EQ(s3.region, "north");
}

TEST(OriginPlace, PairsARotatedSecretWithItsOwnAccessKey) {
  const ScratchDir folder;
  Config config;
  config.s3_access_key = "old";
  config.s3_secret_key.file = folder.path() / "secret";
  const repo::OriginPlace place = origin_place(config);

  config.s3_access_key = "new";
  ASSERT_TRUE(replace_file(config.s3_secret_key.file, "new secret"));
  EXPECT_EQ(origin_options(place, config).s3.access_key, "new");
  EXPECT_EQ(origin_options(place, config).s3.secret_key, "new secret");
  EXPECT_EQ(origin_options(place, Config()).s3.access_key, "old");
}

}  // namespace
}  // namespace tideline
