// What status, a plan and a verification say must be what a restore then finds.
#include <gmock/gmock.h>

#include "repo/archive/claim.h"
#include "repo/archive/refill.h"
#include "repo/fixture.h"
#include "repo/restore/abandoned.h"
#include "repo/restore/commit_list.h"
#include "repo/upkeep/expire.h"
#include "repo/upkeep/inspection.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

template <class T>
std::string refusal(const Result<T>& outcome) {
  return outcome ? "" : outcome.error().message;
}

// No later commit shares it.
WallTime moment() {
  const WallTime time = wall_now();
  sleep_for(1ms);
  return time;
}

class Reports : public testing::Test {
 protected:
  Lsn archive_commit() {
    shard.commit_many(1, 10);
    return shard.archive_all();
  }
  [[nodiscard]] Path chunk_ending_at(Lsn end) const {
    for (const std::string& key : chunks_in(shard.root())) {
      if (ChunkName::parse(Path(key).filename().string())->end == end) return shard.root() / key;
    }
    panic("no such chunk");
  }
  static Bytes damage(const Path& object) {
    const Bytes whole = must(read_file(object));
    must(replace_file(object, whole.substr(0, whole.size() - 1)));
    return whole;
  }
  [[nodiscard]] Inspection inspect() const {
    return must(Inspector().look(*shard.repository, {}, 1'000'000, {}));
  }
  bool passes(VerifyRequest request) const {
    request.restore = {2 * kMiB, 2};
    request.work_dir = shard.dir.path() / "copy";
    Progress progress;
    return must(verify(shard.repository, request, progress, {})).problems.empty();
  }

  // Commits once past a fork, and gives that up.
  void roll_back(const std::function<void()>& meanwhile = [] {}) {
    shard.second.follow(shard.first);
    fork = archive_commit();
    before = moment();
    shard.second.catch_up_with(shard.first);
    shard.second.stop_following();
    lost = archive_commit();
    within = moment();
    meanwhile();
    archive_commit();
    shard.archiver.reset();
    shard.second.lead();
    must(claim(*shard.repository, shard.second.log->history(), {}));
    shard.primary = &shard.second;
    shard.start_archiver();
    shard.archive_all();
  }

  Shard shard;
  Lsn fork;
  Lsn lost;
  WallTime before;
  WallTime within;
};

TEST_F(Reports, ATimeInAnAbandonedHistoryIsRefusedWithItsTimeline) {
  roll_back();
  const WallTime after = moment();
  archive_commit();
  EXPECT_THAT(refusal(shard.plan({.time = within})), HasSubstr("--timeline 1 was given up"));
  EXPECT_EQ(must(shard.plan({.time = within, .timeline = {1}})).last_commit->position, lost);
  for (const WallTime time : {before, after})
    EXPECT_EQ(must(shard.plan({.time = time})).last_commit->position, fork);
  EXPECT_THAT(must(shard.plan({.lsn = fork + 1})).warnings, ElementsAre(HasSubstr("--timeline 1")));
}

TEST_F(Reports, AnAbandonedBackupIsOlderThanItsSuccessorsAndExpires) {
  roll_back([&] {
    shard.commit_many(30);
    shard.back_up({.id = "abandoned"});
  });
  shard.back_up({.id = "present"});
  ASSERT_GT(shard.listed("abandoned").start, shard.listed("present").start);
  EXPECT_EQ(inspect().overview.backups.back().id, "present");
  EXPECT_EQ(must(expire(*shard.repository, 1, false, {})).removed.at(0).id, "abandoned");
}

TEST_F(Reports, AnEmptyLogObjectIsAGapAndIsPutBack) {
  const Lsn sound = archive_commit();
  const Path object = chunk_ending_at(archive_commit());
  const Lsn end = archive_commit();
  shard.archiver.reset();
  must(replace_file(object, ""));
  EXPECT_THAT(inspect().restorable(), ElementsAre(Inspection::Range{Lsn(), sound}));
  EXPECT_THAT(refusal(shard.plan()), HasSubstr(object.filename().string() + " is damaged"));

  LogSearch log = must(LogSearch::open(*shard.repository, {}, {}));
  std::vector<Gap> gaps;
  must(list_commits(*shard.repository, log,
                    {.limit = 10,
                     .wanted = [](const ArchivedCommit&) -> Result<bool> { return true; },
                     .on_progress = [](std::uint64_t, std::uint64_t) {},
                     .on_gap = [&](const Gap& gap) { gaps.push_back(gap); }},
                    {}));
  EXPECT_THAT(gaps, SizeIs(1));

  must(refill_archive(*shard.repository, *shard.first.log, Lsn(), end, kSmallChunks, {}));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST_F(Reports, DamageStandsUntilTheObjectIsSound) {
  archive_commit();
  const Lsn target = archive_commit();
  archive_commit();
  shard.back_up();
  shard.archiver.reset();
  const Bytes whole = damage(chunk_ending_at(target));
  ASSERT_TRUE(passes({.scheduled = true}));
  ASSERT_FALSE(passes({}));
  EXPECT_FALSE(passes({.scheduled = true}));
  EXPECT_THAT(inspect().findings, SizeIs(1));
  EXPECT_THAT(inspect().restorable(), SizeIs(2));
  EXPECT_FALSE(shard.plan({.lsn = target}));

  must(replace_file(chunk_ending_at(target), whole));
  EXPECT_TRUE(shard.restores({.lsn = target}, target));
  EXPECT_TRUE(passes({.scheduled = true}));
  EXPECT_THAT(inspect().findings, IsEmpty());
}

TEST_F(Reports, ADamagedPieceBreaksItsBackupAndThoseBuiltOnIt) {
  archive_commit();
  shard.back_up({.id = "older"});
  shard.back_up({.id = "parent"});
  const Lsn end = archive_commit();
  const BackupInfo child = shard.back_up({.incremental = true});
  const Path piece = shard.root() / keys_in(shard.root(), "parent/pages/").at(0);
  Bytes flipped = must(read_file(piece));
  flipped.back() ^= 1;
  must(replace_file(piece, flipped));
  ASSERT_FALSE(passes({}));
  EXPECT_THAT(inspect().why_broken(child).value_or(""), HasSubstr("parent/pages/"));
  EXPECT_FALSE(inspect().why_broken(shard.listed("older")));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST_F(Reports, OnlyTheSameStatementsClearTheirFailure) {
  const Lsn early = archive_commit();
  archive_commit();
  const auto hold = [](const Path&) -> Result<> { return {}; };
  ASSERT_FALSE(passes({.check = [](const Path&) -> Result<> { return fail(ErrorCode::kInvalid, "no"); },
                       .check_checksum = 1}));
  for (const VerifyRequest& less : {VerifyRequest{},
                                    {.scheduled = true},
                                    {.check = hold, .check_checksum = 2},
                                    {.target = {.lsn = early}, .check = hold, .check_checksum = 1}}) {
    EXPECT_TRUE(passes(less));
    EXPECT_THAT(inspect().findings, SizeIs(1));
  }
  EXPECT_TRUE(passes({.check = hold, .check_checksum = 1}));
  EXPECT_THAT(inspect().findings, IsEmpty());
}

}  // namespace
}  // namespace tideline::repo
