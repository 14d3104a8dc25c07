// A second bucket is sent every upload and no removal, as S3's replication does by default.
#include <gmock/gmock.h>

#include "repo/archive/claim.h"
#include "repo/fixture.h"
#include "repo/restore/verify.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class AppendOnlyCopy : public testing::Test {
 protected:
  AppendOnlyCopy() {
    take(shard, "old");
    take(shard, "old-child", true);
    before_the_mistake = shard.commit_many(20);
    shard.archive_all();
    take(shard, "new");
    shard.archiver.reset();
  }

  void replicate() const {
    using enum std::filesystem::copy_options;
    std::filesystem::copy(shard.root(), copy, recursive | skip_existing);
  }
  void go_over_to_the_copy() const {
    replicate();
    must(remove_tree(shard.root()));
    std::filesystem::rename(copy, shard.root());
  }
  void expire_and_go_over() const {
    replicate();
    const ArmedFault marked("expire.after_log", [&]() -> Result<> { return replicate(), Result<>(); });
    ASSERT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed),
                ElementsAre("old", "old-child"));
    go_over_to_the_copy();
  }
  [[nodiscard]] std::vector<std::string> problems() const {
    Progress progress;
    return must(verify(shard.repository, {.work_dir = shard.dir.path() / "work"}, progress, {})).problems;
  }

  Shard shard;
  const Path copy = shard.dir.path() / "copy";
  Lsn before_the_mistake;
};

TEST_F(AppendOnlyCopy, RestoresWhatTheOriginalHasExpired) {
  expire_and_go_over();
  EXPECT_THAT(ids_of(must(list_backups(*shard.repository, {}))), ElementsAre("old", "old-child", "new"));
  EXPECT_TRUE(shard.restores({.lsn = before_the_mistake, .backup = "old-child"}, before_the_mistake));
  EXPECT_THAT(problems(), ElementsAre());
}

TEST_F(AppendOnlyCopy, FailsItsVerificationWithoutAPieceOfSuchABackup) {
  expire_and_go_over();
  const std::string piece = keys_in(shard.root(), "old/pages").at(0);
  must(remove_file(shard.root() / piece));
  EXPECT_THAT(problems(), Contains(HasSubstr(piece)));
}

TEST_F(AppendOnlyCopy, FailsItsVerificationWithoutSomeOfItsLog) {
  const Lsn start = shard.listed("old").end;
  expire_and_go_over();
  auto archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
  must(remove_file(shard.root() / must(archive.covering(start)).value_or(Chunk()).key));
  EXPECT_THAT(problems(), Contains(HasSubstr("has a gap")));
}

TEST_F(AppendOnlyCopy, KeepsNoConflictThatAClaimHasEnded) {
  TestStorage rival;
  rival.lead();
  must(store_pulse(*shard.repository, {.history = rival.log->history()}, {}));
  ASSERT_TRUE(fails_with(shard.plan(), ErrorCode::kConflict));
  replicate();
  must(claim(*shard.repository, shard.first.log->history(), {}));
  go_over_to_the_copy();
  EXPECT_TRUE(shard.restores({.lsn = before_the_mistake}, before_the_mistake));
}

}  // namespace
}  // namespace tideline::repo
