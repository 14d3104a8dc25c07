#include "repo/upkeep/inspection.h"

#include <gmock/gmock.h>

#include "repo/archive/refill.h"
#include "repo/fixture.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Range = Inspection::Range;

constexpr std::int64_t kPlenty = 1'000'000;

Inspection inspect(const Shard& shard, Lsn archived = {}) {
  return must(Inspector().look(*shard.repository, archived, kPlenty, {}));
}

// One chunk each.
std::vector<Lsn> archive_commits(Shard& shard, int count) {
  std::vector<Lsn> ends;
  for (int i = 0; i < count; ++i) {
    shard.commit_many(1);
    ends.push_back(shard.archive_all());
  }
  return ends;
}

void lose_chunk_ending_at(const Shard& shard, Lsn end) {
  for (const std::string& key : chunks_in(shard.root())) {
    if (ChunkName::parse(Path(key).filename().string())->end == end) must(remove_file(shard.root() / key));
  }
}

Result<std::uint64_t> refill(const Shard& shard, Log& log, Lsn archived) {
  return refill_archive(*shard.repository, log, Lsn(), archived, kSmallChunks, {});
}

TEST(Inspection, WhicheverObjectIsLostItAgreesWithRestore) {
  Shard shard;
  std::vector<Lsn> targets;
  for (const bool incremental : {false, true, false}) {
    std::ranges::copy(archive_commits(shard, 3), std::back_inserter(targets));
    shard.back_up({.incremental = incremental});
  }
  std::ranges::copy(archive_commits(shard, 3), std::back_inserter(targets));
  shard.archiver.reset();
  ASSERT_TRUE(inspect(shard).losses.empty());
  ASSERT_THAT(inspect(shard).restorable(), ElementsAre(Range{Lsn(), targets.back()}));

  const auto restores = [&](Lsn target, const Inspection& seen) {
    const auto from = [&](const BackupInfo& backup) {
      return shard.plan({.lsn = target, .backup = backup.id}).has_value();
    };
    auto archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
    return std::ranges::any_of(seen.overview.backups, from) || archive.require(Lsn(), target).has_value();
  };
  for (const std::string& key : keys_in(shard.root())) {
    if (!key.starts_with("backups/") && std::ranges::count(key, '/') < 3) continue;
    SCOPED_TRACE(key);
    std::filesystem::rename(shard.root() / key, shard.dir.path() / "aside");
    const Inspection seen = inspect(shard);
    EXPECT_FALSE(seen.losses.empty());
    for (const Lsn target : targets) {
      const auto holds = [&](const Range& range) { return range.from <= target && target <= range.to; };
      EXPECT_EQ(std::ranges::any_of(seen.restorable(), holds), restores(target, seen));
    }
    std::filesystem::rename(shard.dir.path() / "aside", shard.root() / key);
  }
}

TEST(Inspection, WhatExpiryTookIsNoLoss) {
  Shard shard;
  archive_commits(shard, 3);
  shard.back_up();
  const Lsn lost = archive_commits(shard, 3).front();
  must(shard.primary->cache->checkpoint({}, {}));
  const BackupInfo kept = shard.back_up();
  const Lsn end = archive_commits(shard, 3).back();
  lose_chunk_ending_at(shard, lost);
  Inspector inspector;
  EXPECT_FALSE(must(inspector.look(*shard.repository, end, kPlenty, {})).losses.empty());
  must(expire(*shard.repository, 1, false, {}));
  const Inspection seen = must(inspector.look(*shard.repository, end, kPlenty, {}));
  EXPECT_THAT(seen.losses.describe(), IsEmpty());
  EXPECT_THAT(seen.restorable(), ElementsAre(Range{kept.end, end}));
}

// Gives the most requests that one look took, until the loss of an early chunk was found.
int costliest_look(int batches) {
  Shard shard;
  shard.archiver.reset();
  shard.archiver =
      Archiver::start(shard.repository, *shard.first.log, {.max_delay = 5ms, .chunks_in_batch = 1});
  const std::vector<Lsn> ends = archive_commits(shard, batches);
  shard.archiver.reset();
  lose_chunk_ending_at(shard, ends[2]);

  std::atomic<int> requests = 0;
  const ArmedFault counter("repo.store", [&]() -> Result<> {
    ++requests;
    return {};
  });
  Inspector inspector;
  Inspection seen;
  int most = 0;
  for (int look = 0; look < batches / 3 && seen.losses.empty(); ++look) {
    requests = 0;
    seen = must(inspector.look(*shard.repository, ends.back(), 12, {}));
    most = std::max(most, requests.load());
  }
  EXPECT_THAT(seen.restorable(), ElementsAre(Range{Lsn(), ends[1]}));
  return most;
}

TEST(Inspection, ALookCostsTheSameInALongArchiveAndLooksAddUp) {
  EXPECT_NEAR(costliest_look(80), costliest_look(20), 3);
}

TEST(Inspection, VouchesForNoRangeBeforeItHasSeenItsObjects) {
  Shard shard;
  shard.archiver.reset();
  shard.archiver =
      Archiver::start(shard.repository, *shard.first.log, {.max_delay = 5ms, .chunks_in_batch = 1});
  archive_commits(shard, 3);
  shard.back_up();
  const std::vector<Lsn> ends = archive_commits(shard, 20);
  shard.archiver.reset();
  lose_chunk_ending_at(shard, ends[5]);

  Inspector inspector;
  Inspection seen = must(inspector.look(*shard.repository, ends.back(), 12, {}));
  const WallTime first_look = seen.coverage.since;
  ASSERT_TRUE(seen.losses.empty());
  for (int look = 0; look < 20; ++look) {
    for (const Range& range : seen.seen_restorable()) EXPECT_LE(range.to, ends[4]);
    seen = must(inspector.look(*shard.repository, ends.back(), 12, {}));
  }
  EXPECT_THAT(seen.seen_restorable(), ElementsAre(Range{Lsn(), ends[4]}));
  EXPECT_GT(seen.coverage.since, first_look);
  const Inspection told = must(Inspector(seen.losses, seen.coverage).look(*shard.repository, Lsn(), 0, {}));
  EXPECT_EQ(told.seen_restorable(), seen.seen_restorable());
}

TEST(Refill, AnyNodePutsBackLostLogOfAnyTimeline) {
  Shard shard;
  shard.second.follow(shard.first);
  const std::vector<Lsn> early = archive_commits(shard, 4);
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  const std::vector<Lsn> late = archive_commits(shard, 4);
  shard.archiver.reset();
  for (const Lsn end : {early[1], late[0], late[3]}) lose_chunk_ending_at(shard, end);
  ASSERT_EQ(inspect(shard).losses.gaps.size(), 3);

  EXPECT_EQ(must(refill(shard, *shard.first.log, early.back())), early[1].bytes_since(early[0]));
  EXPECT_GT(must(refill(shard, *shard.second.log, late.back())), 0);
  EXPECT_EQ(must(refill(shard, *shard.second.log, late.back())), 0);
  EXPECT_THAT(inspect(shard).losses.describe(), IsEmpty());
  EXPECT_TRUE(shard.restores({}, late.back()));
}

TEST(Refill, AnOlderCopyOfTheRepositoryIsBroughtUpToDate) {
  Shard shard;
  shard.second.follow(shard.first);
  archive_commits(shard, 2);
  std::filesystem::copy(shard.root(), shard.dir.path() / "older", std::filesystem::copy_options::recursive);
  archive_commits(shard, 2);
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  archive_commits(shard, 2);
  std::filesystem::rename(shard.root(), shard.dir.path() / "newer");
  std::filesystem::rename(shard.dir.path() / "older", shard.root());
  const Lsn end = archive_commits(shard, 2).back();
  ASSERT_FALSE(shard.plan());

  must(refill(shard, *shard.second.log, end));
  EXPECT_THAT(inspect(shard, end).restorable(), ElementsAre(Range{Lsn(), end}));
  EXPECT_TRUE(shard.restores({}, end));
}

}  // namespace
}  // namespace tideline::repo
