#include <gmock/gmock.h>

#include "repo/archive/archive_index.h"
#include "repo/archive/archive_reader.h"
#include "repo/archive/claim.h"
#include "repo/fixture.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

Bytes read_all_of(LogSource& source, Lsn from = {}, Lsn limit = Lsn::max()) {
  Bytes all;
  Bytes buffer(kMaxRecordBytes, '\0');
  while (const std::size_t size = must(source.read(from + all.size(), limit, buffer)))
    all.append(buffer, 0, size);
  return all;
}

Bytes archived_log(const Shard& shard) {
  return read_all_of(*read_archive(shard.repository, shard.primary->log->history(), {}));
}

TEST(Archive, ReadsBackWhatTheLogHolds) {
  Shard shard;
  const Lsn middle = shard.commit_many(300);
  const Lsn later = shard.commit_many(300);
  shard.commit_many(10);
  shard.archive_all();
  EXPECT_EQ(archived_log(shard), read_all_of(*shard.first.log));

  const auto reader = read_archive(shard.repository, shard.first.log->history(), {});
  EXPECT_EQ(read_all_of(*reader, middle, later + 5), read_all_of(*shard.first.log, middle, later));
  Bytes buffer(kMaxRecordBytes, '\0');
  EXPECT_TRUE(fails_with(reader->read(middle + 1, Lsn::max(), buffer), ErrorCode::kInvalid));
}

TEST(Archive, AReaderSeesLogThatArrivesLater) {
  Shard shard;
  shard.commit_many(5);
  const Lsn before = shard.archive_all();
  const auto reader = read_archive(shard.repository, shard.first.log->history(), {});
  EXPECT_EQ(read_all_of(*reader).size(), before.offset());
  shard.commit_many(5);
  const Lsn after = shard.archive_all();
  EXPECT_EQ(read_all_of(*reader, before).size(), after.bytes_since(before));
}

TEST(Archive, AQuietShardIsArchivedUnasked) {
  Shard shard;
  EXPECT_TRUE(shard.archiver->archived().wait(shard.commit_many(1)));
}

TEST(Archive, AQuietShardMarksItsEndSoThatALostLastChunkShows) {
  Shard shard;
  const Lsn end = shard.commit_many(1);
  const auto reader = [&] { return must(ArchiveIndex::open_timeline(*shard.repository, 0, {})); };
  ASSERT_TRUE(eventually([&] { return must(reader().confirmed()) == end; }));
  shard.archiver.reset();
  must(remove_file(shard.root() / chunks_in(shard.root()).back()));
  EXPECT_TRUE(fails_with(shard.plan(), ErrorCode::kCorrupt));
}

TEST(Archive, CallsNoLogArchivedWhoseLossWouldPassForItsEnd) {
  Shard shard;
  shard.archiver.reset();
  shard.archiver = Archiver::start(shard.repository, *shard.first.log, {.max_delay = 500ms});
  ASSERT_TRUE(shard.archiver->archived().wait(shard.commit_many(1)));
  shard.archiver.reset();
  must(shard.repository->remove(chunks_in(shard.root()).back(), {}));
  EXPECT_TRUE(fails_with(shard.plan(), ErrorCode::kCorrupt));
}

TEST(Archive, PassesOverAStreamOfWhichOnlyEmptyFoldersAreListed) {
  Shard shard;
  const StreamName hidden{shard.first.log->history().newest(), shard.archive_all(), StreamName::new_nonce()};
  must(make_directories(shard.root() / hidden.batch_folder(hidden.first)));
  EXPECT_TRUE(shard.plan({.timeline = {1}}));
}

TEST(Archive, HoldsOnlySavedLog) {
  Shard shard;
  const Lsn saved = shard.commit_many(20);
  shard.first.stop_saving();
  ASSERT_TRUE(shard.first.log->flushed().wait(shard.commit()));
  ASSERT_TRUE(shard.archiver->drain(kNever));
  EXPECT_EQ(archived_log(shard).size(), saved.offset());
}

TEST(Archive, ANewPrimaryFillsWhatItsPredecessorLeft) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(100);
  shard.archive_all();
  shard.archiver.reset();
  shard.commit_many(200);
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  shard.commit_many(100);
  const Lsn end = shard.archive_all();
  EXPECT_EQ(archived_log(shard), read_all_of(*shard.second.log));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Archive, ADeposedPrimarysLogPastTheForkIsNeverRead) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.archiver.reset();
  const Lsn fork = shard.commit_many(20);
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  shard.commit_many(400);
  // Its first chunk spans the fork, and it goes on beside its successor.
  const auto deposed = Archiver::start(shard.repository, *shard.first.log, kSmallChunks);
  ASSERT_TRUE(deposed->drain(kNever));
  shard.forget_commits_past(fork);
  shard.lead(shard.second);
  must(claim(*shard.repository, shard.second.log->history(), {}));
  shard.commit_many(50);
  const Lsn end = shard.archive_all();
  EXPECT_EQ(archived_log(shard), read_all_of(*shard.second.log));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Archive, AClaimedTimelineCanBeNamedBeforeItHasLog) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(20);
  shard.archive_all();
  shard.archiver.reset();
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  shard.second.lead();
  const History history = shard.second.log->history();
  const auto open = [&] {
    return ArchiveIndex::open_timeline(*shard.repository, history.newest().number, {});
  };
  EXPECT_TRUE(fails_with(open(), ErrorCode::kNotFound));
  must(claim(*shard.repository, history, {}));
  EXPECT_EQ(must(open()).history(), history);
}

TEST(Archive, AnUploadWhoseAnswerWasLostIsRetried) {
  Shard shard;
  std::atomic<int> calls = 0;
  const ArmedFault flaky("repo.store.after_put", [&]() -> Result<> {
    if (++calls % 2 == 1) return fail(ErrorCode::kUnavailable, "injected");
    return {};
  });
  shard.commit_many(300);
  shard.archive_all();
  EXPECT_EQ(archived_log(shard), read_all_of(*shard.first.log));
  shard.archiver.reset();
}

TEST(Archive, AnUnfinishedUploadEndsTheArchiveUntilItIsMadeGood) {
  Shard shard;
  const Lsn whole = shard.commit_many(10);
  shard.archive_all();
  shard.archiver.reset();
  shard.commit_many(600);
  const std::size_t had = chunks_in(shard.root()).size();
  {
    // Nothing is confirmed while every upload seems to fail; then the first turns out to be lost.
    const ArmedFault unanswered = failing("archive.after_chunk");
    shard.start_archiver();
    ASSERT_TRUE(eventually([&] { return chunks_in(shard.root()).size() >= had + 3; }));
    shard.archiver.reset();
  }
  for (const std::string& key : keys_in(shard.root(), fmt::format("/{0:016x}/{0:016x}-", whole.offset()))) {
    must(remove_file(shard.root() / key));
  }
  EXPECT_THAT(must(shard.plan()).warnings, testing::ElementsAre(HasSubstr("still being uploaded")));
  EXPECT_TRUE(shard.restores({}, whole));

  shard.start_archiver();
  const Lsn end = shard.archive_all();
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Archive, WaitsForARepositoryThatIsAwayAndNeverMakesANewOne) {
  Shard shard;
  const Lsn before = shard.archive_all();
  must(rename_file(shard.root(), shard.dir.path() / "away"));
  const Lsn end = shard.commit_many(50);
  ASSERT_TRUE(eventually([&] { return shard.archiver->status().failure.has_value(); }));
  EXPECT_EQ(shard.archiver->archived().get(), before);
  EXPECT_GT(shard.archiver->status().delay, 0s);

  shard.archiver =
      Archiver::start(shard.repository, *shard.first.log, kSmallChunks, Archiver::IfAbsent::kWait);
  ASSERT_TRUE(eventually([&] { return shard.archiver->status().failure.has_value(); }));
  EXPECT_FALSE(path_exists(shard.root()));
  EXPECT_TRUE(fails_with(shard.repository->list("log", {}), ErrorCode::kUnavailable));

  must(rename_file(shard.dir.path() / "away", shard.root()));
  shard.archive_all();
  EXPECT_TRUE(eventually([&] { return !shard.archiver->status().failure; }));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Archive, StopsWhileTheRepositoryHangs) {
  Shard shard;
  const Gate hang("repo.store");
  const Lsn end = shard.commit_many(5);
  hang.await_visitor();
  EXPECT_LT(shard.archiver->archived().get(), end);
  const std::unique_ptr<Archiver> ends_before_the_hang(shard.archiver.release());
}

TEST(Archive, RefusesAnotherShardsRepository) {
  const Shard owner;
  TestStorage stranger;
  stranger.lead();
  const auto before = keys_in(owner.root());
  const auto archiver =
      Archiver::start(must(Repository::open({.url = owner.root(), .shard_id = "other"})), *stranger.log, {});
  ASSERT_TRUE(eventually([&] { return archiver->status().failure.has_value(); }));
  EXPECT_EQ(archiver->status().failure.value_or(Error{}).code, ErrorCode::kDenied);
  EXPECT_EQ(keys_in(owner.root()), before);
}

TEST(Archive, BeginsANewStreamWhenOneHasGrownLong) {
  Shard shard;
  shard.archiver =
      Archiver::start(shard.repository, *shard.first.log, {.chunks_in_batch = 2, .batches_in_stream = 2});
  const WallTime noon = wall_now() + 1h;
  std::vector<Lsn> ends;
  for (int i = 0; i < 20; ++i) {
    ends.push_back(shard.commit(kPages, noon + i * 10s));
    shard.archive_all();
    if (i == 13) shard.back_up();
  }
  EXPECT_EQ(keys_in(shard.root(), "history").size(), 6);
  EXPECT_EQ(archived_log(shard), read_all_of(*shard.first.log));
  for (const int i : {0, 3, 4, 11, 18}) EXPECT_TRUE(shard.restores({.time = noon + i * 10s + 5s}, ends[i]));
  must(expire(*shard.repository, 1, false, {}));
  EXPECT_EQ(keys_in(shard.root(), "history").size(), 3);
  EXPECT_TRUE(shard.restores({}, ends.back()));
}

TEST(Archive, FindsItsEndWithoutListingEveryBatch) {
  Shard shard;
  shard.archiver = Archiver::start(shard.repository, *shard.first.log, {.chunks_in_batch = 2});
  Lsn end;
  for (int i = 0; i < 60; ++i) {
    shard.commit();
    end = shard.archive_all();
  }
  shard.archiver.reset();
  EXPECT_TRUE(shard.restores({}, end));
  std::atomic<int> calls = 0;
  const ArmedFault counter("repo.store", [&]() -> Result<> {
    ++calls;
    return {};
  });
  EXPECT_EQ(must(must(ArchiveIndex::open(*shard.repository, shard.first.log->history(), {})).end()), end);
  EXPECT_LT(calls, 10);
}

}  // namespace
}  // namespace tideline::repo
