#include "repo/restore/verify.h"

#include <gmock/gmock.h>

#include "repo/fixture.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

class Verify : public testing::Test {
 protected:
  void SetUp() override {
    shard.commit_many(20, 40);
    shard.back_up();
    shard.archiver.reset();
    shard.first.crash();
    shard.lead(shard.first);
    shard.commit_many(20, 10);
    shard.back_up({.incremental = true});
    shard.commit_many(5);
    shard.archive_all();
    shard.archiver.reset();
  }

  // Everything that it says is wrong.
  std::string complaints(const std::function<Result<>(const Path&)>& check = {}) {
    Progress progress;
    const auto report =
        verify(must(Repository::open({.url = shard.root()})),
               {.restore = {2 * kMiB, 2}, .work_dir = work_dir, .check = check}, progress, {});
    EXPECT_FALSE(path_exists(work_dir));
    std::string all = report ? "" : report.error().message;
    for (const std::string& problem : report.value_or(VerifyReport()).problems) all += problem + '\n';
    return all;
  }

  Shard shard;
  Path work_dir = shard.dir.path() / "copy";
};

TEST_F(Verify, RestoresRunsTheChecksAndLeavesAReport) {
  EXPECT_EQ(complaints([](const Path& data_dir) -> Result<> {
              EXPECT_EQ(must(Control::peek(data_dir)).condition, Condition::kSound);
              return {};
            }),
            "");
  const std::string report = keys_in(shard.root(), "reports/").at(0);
  EXPECT_THAT(must(read_file(shard.root() / report)), HasSubstr("result: passed"));

  must(remove_file(shard.root() / report));
  EXPECT_THAT(complaints([](const Path&) -> Result<> { return fail(ErrorCode::kInvalid, "balance is 42"); }),
              HasSubstr("balance is 42"));
  EXPECT_THAT(must(read_file(shard.root() / keys_in(shard.root(), "reports/").at(0))),
              testing::AllOf(HasSubstr("result: FAILED"), testing::Not(HasSubstr("balance"))));
}

TEST_F(Verify, NamesAnyDamagedObject) {
  ASSERT_EQ(complaints(), "");
  std::mt19937_64 random(1);
  for (const std::string& key : keys_in(shard.root())) {
    const Bytes whole = must(read_file(shard.root() / key));
    Bytes flipped = whole;
    flipped[random() % whole.size()] ^= 4;
    for (const Bytes& damaged : {flipped, whole.substr(0, whole.size() - 1), whole + 'x'}) {
      must(replace_file(shard.root() / key, damaged));
      EXPECT_THAT(complaints(), HasSubstr(key == kIdentityKey ? "`repository`" : key));
    }
    must(replace_file(shard.root() / key, whole));
  }
}

TEST_F(Verify, NamesAnyMissingObject) {
  const std::vector<std::string> chunks = chunks_in(shard.root());
  for (const std::string& key : keys_in(shard.root())) {
    if (key.contains("/end-")) continue;  // No restore needs one.
    must(rename_file(shard.root() / key, shard.dir.path() / "aside"));
    const bool is_chunk = std::ranges::find(chunks, key) != chunks.end();
    // A lost chunk is known by its folder and its start.
    EXPECT_THAT(complaints(), HasSubstr(is_chunk ? key.substr(0, key.rfind('/') + 17) : key));
    must(rename_file(shard.dir.path() / "aside", shard.root() / key));
  }
}

}  // namespace
}  // namespace tideline::repo
