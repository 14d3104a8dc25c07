// What the model in tests/simulation leaves open.
#include <gmock/gmock.h>

#include <thread>

#include "log/fixture.h"
#include "log/kept/choice.h"
#include "log/kept/heat.h"
#include "log/kept/pack.h"
#include "runtime/device.h"
#include "runtime/fault.h"
#include "support/sync_watch.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// It lets nothing be collected.
struct SilentOwner final : RecordOwner {
  Result<> list_needed(const Visit& /*visit*/, const std::stop_token& /*stop*/) override {
    return fail(ErrorCode::kStopped, "not now");
  }
};

struct Kept : testing::Test {
  Kept() {
    must(make_directories(node.dir.path() / "pages"));
    node.control->kept().set_owner(&owner);
    node.log->retention().set_archived(Lsn::max());
  }

  SilentOwner owner;
  LogNode node;
  std::mt19937_64 random{1};
};

TEST_F(Kept, OnlyTheSegmentsOfANeededRecordAreKept) {
  KeptLog& kept = node.control->kept();
  node.write_random(8 * kMiB, random);
  const Lsn needed = node.write(Bytes(7000, 'v'));
  kept.keep(needed);
  const Lsn end = node.write_random(8 * kMiB, random);
  must(node.control->update([&](ControlState& state) { state.redo = end; }));
  ASSERT_TRUE(eventually([&] { return kept.files().ending_at(needed + 4 * kMiB) == nullptr; }));
  EXPECT_LE(kept.statistics().files, 3);
  Bytes found;
  must(kept.read({&needed, 1}, Urgency::kMiss,
                 [&](std::size_t, const Record& record) { found = record.edits; }));
  EXPECT_EQ(found, Bytes(7000, 'v'));
}

TEST_F(Kept, AValueThatEndsWithAForgedRecordCannotBeKept) {
  Bytes value(7000, 'v');
  const Lsn start(50'000);
  const Lsn end = start + record_bytes(0, value.size());
  const auto forge = [&](Timeline timeline) {
    encode_record(ByteSpan(value).last(100), Lsn(end.offset() - 100), timeline, RecordKind::kPages, {},
                  [](char*) {});
    return node.control->kept().can_keep(start, end, value);
  };
  EXPECT_FALSE(forge(node.log->history().timeline_from(start)));
  EXPECT_TRUE(forge({7, 7}));
}

// Needs a few records of each segment, so that all files are worth packing.
struct MovedAway : testing::Test, RecordOwner {
  MovedAway() {
    node.options.largest_segment_bytes = node.options.smallest_segment_bytes;
    node.reopen();
    must(make_directories(node.dir.path() / "pages"));
    kept().set_owner(&silent);
    node.log->retention().set_archived(Lsn::max());
    for (int count = 0; count < 600; ++count) {
      const Lsn start = node.log->end();
      const Lsn end = node.write(Bytes(7000, 'v'));
      const bool straddles = start.offset() / (256 * kKiB) != end.offset() / (256 * kKiB);
      if (count % 20 == 0 || straddles) kept().keep(needed.emplace_back(end));
    }
    std::mt19937_64 random(1);
    const Lsn end = node.write_random(2 * kMiB, random);
    must(node.control->update([&](ControlState& state) { state.redo = end; }));
    CHECK(eventually([&] { return kept().files().ending_at(needed.back())->kept; }));
  }
  // The collector runs for as long as the node, and so must not ask this while it is destroyed.
  void TearDown() override { kept().set_owner(&silent); }

  Result<> list_needed(const Visit& visit, const std::stop_token& /*stop*/) override {
    visit(needed);
    ++censuses;
    return {};
  }
  [[nodiscard]] KeptLog& kept() const { return node.control->kept(); }
  // Each round asks at most twice, so one that began after the call has then ended.
  void collect() {
    kept().set_owner(this);
    CHECK(eventually([&, goal = censuses + 5] {
      kept().note_unneeded(1000);
      return censuses >= goal;
    }));
  }
  [[nodiscard]] std::size_t count_readable() const {
    std::size_t count = 0;
    must(kept().read(needed, Urgency::kMiss, [&](std::size_t, const Record&) { ++count; }));
    return count;
  }
  void collect_without_a_file(bool restarts) {
    const Path place = kept().files().folder() / kept().files().ending_at(Lsn(kMiB))->name();
    must(rename_file(place, node.dir.path() / "away"));
    if (restarts) node.reopen();
    collect();
    EXPECT_TRUE(std::ranges::any_of(kept().files().list_kept(), &RecordFile::is_pack)) << "the rest goes on";
    node.close();
    must(rename_file(node.dir.path() / "away", place));
    node.reopen();
  }
  void collect_while_a_file_is(const std::function<Bytes(Bytes)>& spoiled) {
    const Path place = kept().files().folder() / kept().files().ending_at(Lsn(kMiB))->name();
    const Bytes whole = must(read_file(place));
    must(replace_file(place, spoiled(whole)));
    for (int round = 0; round < 3; ++round) collect();  // A record at either border may spoil one.
    EXPECT_TRUE(std::ranges::any_of(kept().files().list_kept(), &RecordFile::is_pack)) << "the rest goes on";
    node.close();
    must(replace_file(place, whole));
    node.reopen();
  }

  SilentOwner silent;
  std::vector<Lsn> needed;
  std::atomic<int> censuses = 0;
  LogNode node;
};

using Collection = MovedAway;

// Otherwise a power cut could keep their removal, and lose the pack's name.
TEST_F(Collection, SyncsAPacksNameBeforeItDiscardsTheOldFiles) {
  std::atomic<int> packs = 0;
  const SyncWatch watch("log.kept.before_install", "log.kept.before_discard",
                        [&](const std::vector<Path>& synced) {
                          ++packs;
                          EXPECT_THAT(synced, testing::Contains(Path("log")));
                        });
  collect();
  EXPECT_GT(packs, 0);
}

TEST_F(MovedAway, AFileThatWasMissingAtAStartCanBePutBack) {
  collect_without_a_file(true);
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(MovedAway, AFileThatLeftARunningNodeCanBePutBack) {
  collect_without_a_file(false);
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(MovedAway, AFileThatIsHalfCopiedBackIsNotReplaced) {
  collect_while_a_file_is([](const Bytes& whole) { return whole.substr(0, whole.size() / 2); });
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(MovedAway, NorIsOneWhoseCopyBeganWithItsSize) {
  collect_while_a_file_is([](const Bytes& whole) { return Bytes(whole.size(), '\0'); });
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(MovedAway, AFileThatIsStillBeingCopiedIsNotReused) {
  const SharedRecordFile file = kept().files().ending_at(Lsn(kMiB));
  const Path place = kept().files().folder() / file->name();
  must(replace_file(place, Bytes(file->bytes / 2, '\0')));
  const ScratchDir elsewhere;
  Bin bin(elsewhere.path());
  must(kept().files().give_up(file, bin));
  EXPECT_FALSE(path_exists(place));
  EXPECT_EQ(bin.bytes(), 0);
}

// The target lies inside a pack, at the end of a needed record.
struct RolledBack : MovedAway {
  void roll_back() {
    const auto middle = needed.begin() + std::ssize(needed) / 2;
    const Lsn target = *middle;
    needed.erase(middle + 1, needed.end());
    kept().set_owner(&silent);
    const History before = node.log->history();
    const Lsn end = node.log->end();
    node.log.reset();
    must(Log::restart_closed(*node.control, end, before));
    must(Log::restart_closed(*node.control, target, before.branch({9, 9}, target)));
    node.reopen();
    kept().set_owner(&silent);
    node.log->retention().set_archived(Lsn::max());
  }

  void write_and_keep(int values) {
    for (int count = 0; count < values; ++count)
      kept().keep(needed.emplace_back(node.write(Bytes(7000, 'n'))));
    std::mt19937_64 random(2);
    const Lsn end = node.write_random(2 * kMiB, random);
    must(node.control->update([&](ControlState& state) { state.redo = end; }));
    CHECK(eventually([&] { return kept().files().ending_at(needed.back())->kept; }));
  }

  void roll_back_while_the_files_are_away() {
    const Path folder = kept().files().folder();
    const ScratchDir away;
    node.log.reset();
    const std::vector<SharedRecordFile> files = kept().files().list_kept();
    for (const SharedRecordFile& file : files)
      must(rename_file(folder / file->name(), away.path() / file->name()));
    node.reopen();
    roll_back();
    write_and_keep(300);
    node.close();
    for (const SharedRecordFile& file : files) {
      if (!path_exists(folder / file->name()))
        must(rename_file(away.path() / file->name(), folder / file->name()));
    }
    node.reopen();
  }
};

TEST_F(RolledBack, ANewRecordMayEndWhereAPackedOneDid) {
  const auto given_up = needed.begin() + (std::ssize(needed) + 1) / 2 + 1;
  needed.insert(given_up, given_up[-1] + record_bytes(0, 7000));
  collect();
  roll_back();
  ASSERT_TRUE(kept().files().ending_at(needed.back())->is_pack());
  write_and_keep(1);
  node.reopen();
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(RolledBack, PacksThatArePutBackCountOnlyUpToTheTarget) {
  collect();
  roll_back_while_the_files_are_away();
  EXPECT_EQ(count_readable(), needed.size());
}

TEST_F(RolledBack, SoDoSegments) {
  roll_back_while_the_files_are_away();
  EXPECT_EQ(count_readable(), needed.size());
}

TEST(Pack, IsNotFinishedIfTheDiskDroppedAWrite) {
  const ScratchDir dir;
  const auto open = [&] { return must(File::open(dir.path() / "pack", {.create = true})); };
  for (const std::uint64_t block : {0, 3, 4}) {
    PackWriter writer(open(), 5, 1);
    must(writer.add(Lsn(9000), Bytes(7000, 'v')));
    const ArmedFault drop("file.sync", [&] {
      return open().write_at(block * kDirectAlignment, Bytes(kDirectAlignment, '\0'));
    });
    EXPECT_TRUE(fails_with(writer.finish(), ErrorCode::kIo));
  }
}

// Most blocks of such a pack hold what a fresh file reads as.
TEST(Pack, NorIfItsValuesAreZeros) {
  constexpr std::uint64_t kRecords = 1250;
  constexpr std::uint64_t kIndexBytes = 12 * kDirectAlignment;
  const ScratchDir dir;
  const auto open = [&] { return must(File::open(dir.path() / "pack", {.create = true})); };
  PackWriter writer(open(), 5, kRecords);
  for (std::uint64_t number = 1; number <= kRecords; ++number)
    must(writer.add(Lsn(number * 8192), Bytes(bytes_of(number)).append(8192 - sizeof(number), '\0')));
  const ArmedFault drop("file.sync", [&] { return open().write_at(kIndexBytes, Bytes(2 * kMiB, '\0')); });
  EXPECT_TRUE(fails_with(writer.finish(), ErrorCode::kIo));
}

// One pack with a parity, in place of the segments that held its records.
struct LargePack : Kept {
  static constexpr std::size_t kValues = 1500;

  LargePack() {
    for (std::size_t index = 0; index < kValues; ++index) {
      Bytes& value = values.emplace_back(7000 + index % 7, '\0');
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      kept().keep(ends.emplace_back(node.write(value)));
    }
    const Lsn end = node.write_random(20 * kMiB, random);
    must(node.control->update([&](ControlState& state) { state.redo = end; }));
    CHECK(eventually([&] { return kept().files().ending_at(ends.back())->kept; }));
    pack = {Lsn(), kept().files().ending_at(ends.back())->end, kept().files().next_pack_number()};
  }

  [[nodiscard]] KeptLog& kept() const { return node.control->kept(); }
  [[nodiscard]] Path unfinished() const { return node.dir.path() / "pack"; }

  // The disk drops these stretches.
  Result<> write_pack(const std::vector<std::pair<std::uint64_t, std::size_t>>& dropped) {
    PackWriter writer(must(File::open(unfinished(), {.create = true, .direct = true})), pack.pack, kValues);
    for (const Lsn& end : ends) {
      must(kept().read({&end, 1}, Urgency::kBulk, [&](std::size_t, const Record& record) {
        must(writer.add(end, stored_bytes(record)));
      }));
    }
    std::atomic<bool> has_dropped = false;
    const auto finisher = std::this_thread::get_id();
    const ArmedFault drop("file.sync", [&]() -> Result<> {
      if (std::this_thread::get_id() != finisher || has_dropped.exchange(true)) return {};
      for (const auto& [offset, size] : dropped)
        TRY(TRY(File::open(unfinished(), {.write = true})).write_at(offset, Bytes(size, 'x')));
      return {};
    });
    pack.bytes = TRY(writer.finish());
    return {};
  }

  Path install() {
    Bin bin(node.dir.path());
    must(kept().files().install(pack, unfinished(), bin));
    return kept().files().folder() / pack.name();
  }

  [[nodiscard]] std::size_t count_right() const {
    std::size_t count = 0;
    must(kept().read(ends, Urgency::kMiss, [&](std::size_t index, const Record& record) {
      EXPECT_TRUE(record.edits == values[index]);
      ++count;
    }));
    return count;
  }

  static constexpr std::uint64_t kIndexBytes = 14 * kDirectAlignment;
  std::vector<Bytes> values;
  std::vector<Lsn> ends;
  RecordFile pack;
};

TEST_F(LargePack, IsNotFinishedIfTheDiskDroppedAWholeWriteOrAnyOfItsIndexOrParity) {
  must(write_pack({}));
  const std::uint64_t size = pack.bytes;
  for (const std::uint64_t row : {0, 4, 9})
    EXPECT_TRUE(fails_with(write_pack({{kIndexBytes + row * kMiB + 4096, 256 * kKiB}}), ErrorCode::kIo));
  for (const std::uint64_t block : {std::uint64_t{0}, kIndexBytes - 4096, size - kMiB, size - 4096})
    EXPECT_TRUE(fails_with(write_pack({{block, 4096}}), ErrorCode::kIo));
}

// Two of those in one column would be too much for the parity.
TEST_F(LargePack, NorIfItDroppedAShortWrite) {
  constexpr std::size_t kWriteBytes = 128 * kKiB;
  for (std::uint64_t at = 3 * kMiB; at < 3 * kMiB + 2 * kWriteBytes; at += kWriteBytes)
    EXPECT_TRUE(fails_with(write_pack({{kIndexBytes + at, kWriteBytes}}), ErrorCode::kIo)) << at;
}

TEST_F(LargePack, LosesNothingToADropThatTheSamplesMiss) {
  must(write_pack({{kIndexBytes, 8192},
                   {kIndexBytes + 5 * kMiB + 256 * kKiB, 100 * kKiB},
                   {kIndexBytes + 5 * kMiB + 384 * kKiB, 100 * kKiB}}));
  install();
  EXPECT_EQ(count_right(), kValues);
}

TEST_F(LargePack, LosesNothingToLaterDamageOfUpToAMegabyte) {
  must(write_pack({}));
  const Path path = install();
  const Bytes whole = must(read_file(path));
  // Across two rows; in the last one, which is short; and from there into the parity.
  for (const auto& [offset, size] : {std::pair(kIndexBytes + 700 * kKiB, kMiB),
                                     {pack.bytes - kMiB - 12288, 12288},
                                     {pack.bytes - kMiB - 12288, kMiB}}) {
    const File file = must(File::open(path, {.write = true}));
    must(file.write_at(offset, Bytes(size, '\0')));
    must(file.sync());
    EXPECT_EQ(count_right(), kValues);
    must(file.write_at(offset, ByteView(whole).substr(offset, size)));
  }
}

TEST_F(LargePack, GivesNoWrongRecordWhereTheParityDoesNotSuffice) {
  must(write_pack({{kIndexBytes + 8192, 4096}, {kIndexBytes + kMiB + 8192, 4096}}));
  install();
  EXPECT_THAT(count_right(), testing::AllOf(testing::Lt(kValues), testing::Ge(kValues - 4)));
}

TEST_F(LargePack, KeepsTheBlocksOfAReusedFileOnlyIfAsked) {
  for (const std::uint64_t kept_bytes : {std::uint64_t{0}, 16 * kMiB}) {
    File file = must(File::open(unfinished(), {.create = true}));
    must(file.truncate(16 * kMiB));
    PackWriter writer(std::move(file), 5, 1);
    must(writer.add(Lsn(9000), values.front()));
    const std::uint64_t size = must(writer.finish(kept_bytes));
    EXPECT_EQ(size, std::max(kept_bytes, writer.used_bytes()));
  }
}

TEST_F(LargePack, ARecordThatIsLargerThanTheUsualOnesIsFoundInItsSegment) {
  const Lsn larger = node.write(Bytes(8500, 'v'));
  node.write_random(kMiB, random);
  node.reopen();  // So that it is not in memory.
  for (int round = 0; round < 2; ++round) ASSERT_EQ(count_right(), kValues);
  ASSERT_LT(kept().usual_record_bytes(), 7100);
  Bytes found;
  must(kept().read({&larger, 1}, Urgency::kMiss,
                   [&](std::size_t, const Record& record) { found = record.edits; }));
  EXPECT_TRUE(found == Bytes(8500, 'v'));
  EXPECT_GT(kept().usual_record_bytes(), 8500);
}

TEST_F(Kept, TheNumberOfAPackThatIsAwayIsNotGivenAgain) {
  const std::uint64_t number = node.control->kept().files().next_pack_number();
  node.reopen();
  EXPECT_NE(node.control->kept().files().next_pack_number(), number);
}

TEST(Pack, EitherCopyOfItsIndexWillDo) {
  const ScratchDir dir;
  const auto open = [&] { return must(File::open(dir.path() / "pack", {.create = true})); };
  constexpr std::uint64_t kRecords = 600;
  for (const std::uint64_t lost : {0, 1}) {
    PackWriter writer(open(), 5, kRecords);
    for (std::uint64_t end = 2; end <= 2 * kRecords; end += 2) must(writer.add(Lsn(end), bytes_of(end)));
    must(writer.finish());
    const File file = open();
    for (std::uint64_t block = lost; block < 8; block += 2)
      must(file.write_at(block * kDirectAlignment + 40, "x"));

    PackIndexes indexes;
    for (std::uint64_t end = 2; end <= 2 * kRecords; end += 2) {
      const PackEntry entry = must(indexes.find(file, 5, Lsn(end))).value_or(PackEntry());
      Bytes record(entry.size, '\0');
      must(file.read_at(entry.offset, record));
      ASSERT_EQ(record, bytes_of(end));
      ASSERT_FALSE(must(indexes.find(file, 5, Lsn(end + 1))));
    }
    EXPECT_FALSE(must(indexes.find(file, 6, Lsn(2)))) << "it is another pack's";
  }
}

TEST(Choice, TakesTheEmptiestFirstAndNoMoreThanIsWanted) {
  const std::vector<FileUse> files{{64 * kMiB, 3000}, {64 * kMiB, 7000}, {64 * kMiB, 1000},
                                   {64 * kMiB, 1100}, {kMiB, 120},       {64 * kMiB, 8000}};
  EXPECT_THAT(choose_runs(files, 1, {8000, 8000}), ElementsAre(FileRun(2, 5)));
  EXPECT_THAT(choose_runs(files, 120 * kMiB, {8000, 8000}), ElementsAre(FileRun(2, 5), FileRun(0, 1)));
  EXPECT_THAT(choose_runs(files, kGiB, {500, 1000}), ElementsAre(FileRun(2, 3))) << "no more fits the disk";
}

TEST(Choice, FillsPacksFromTheOldestOfFilesThatAreAlike) {
  std::vector<FileUse> files(9, {64 * kMiB, 2000});
  files[4] = {64 * kMiB, 1950};
  EXPECT_THAT(choose_runs(files, 300 * kMiB, {8000, 8000}), ElementsAre(FileRun(0, 4), FileRun(4, 8)));
}

TEST(Choice, WaitsWithAFileWhoseRecordsDieFast) {
  FileHeat heat;
  const Lsn cold(0);
  const Lsn full(1);
  const Lsn hot(2);
  heat.observe(std::vector<FileHeat::Count>{{cold, 0, 3010}, {full, 0, 8000}, {hot, 0, 3000}});
  heat.observe(std::vector<FileHeat::Count>{{cold, 0, 3000}, {full, 0, 7500}, {hot, 0, 2000}});
  std::vector<FileUse> files{{64 * kMiB, 3000}, {64 * kMiB, 7500}, {64 * kMiB, 2000}};
  EXPECT_THAT(choose_runs(files, 1, {8000, 8000}), ElementsAre(FileRun(2, 3)));
  for (const Lsn start : {cold, full, hot}) files[start.offset()].heat = heat.of(start);
  EXPECT_THAT(choose_runs(files, 1, {8000, 8000}), ElementsAre(FileRun(0, 1)));
  heat.observe(std::vector<FileHeat::Count>{{hot, 7, 2000}});
  EXPECT_EQ(heat.of(hot), 1) << "a pack has taken its place";
}

TEST(Choice, APeakGetsMoreRoomIfTheDiskHasItAndGivesItBackUnhurried) {
  const FileUse all{13 * kGiB + 512 * kMiB, 1'000'000};
  const ReservedDisk roomy{100 * kGiB, 512 * kMiB};
  KeptPace pace(0);
  EXPECT_GT(pace.judge(all, roomy, false, 300 * kMiB).bytes, all.bytes);
  EXPECT_LT(pace.judge(all, {kGiB, 512 * kMiB}, false, 300 * kMiB).bytes, all.bytes);
  const KeptGoal after = pace.judge(all, roomy, false, kMiB);
  EXPECT_LT(after.bytes, 13 * kGiB);
  EXPECT_FALSE(after.hurried);
}

TEST(Choice, RoomThatABadSpellTookIsUsedButForWhatTheNextOneNeeds) {
  const ReservedDisk roomy{100 * kGiB, 512 * kMiB};
  const auto judge = [&](std::uint64_t kib, std::uint64_t freed_kib, std::uint64_t rate = 300 * kMiB) {
    return KeptPace(0).judge({kib * kGiB, kMiB}, roomy, false, rate, freed_kib * kGiB);
  };
  EXPECT_EQ(judge(16, 0).bytes, 15 * kGiB);
  EXPECT_GT(judge(16, 2).bytes, 16 * kGiB);
  EXPECT_LT(judge(18, 0).bytes, 17 * kGiB);
  EXPECT_EQ(judge(18, 0).most_bytes, 18 * kGiB);
  EXPECT_FALSE(judge(18, 0).hurried);
  EXPECT_TRUE(judge(19, 0).hurried);
  EXPECT_EQ(judge(19, 0).bytes, 18 * kGiB) << "the rest can wait";
  EXPECT_EQ(judge(16, 2, kMiB).most_bytes, 13 * kGiB);
}

TEST(Choice, SeesTheGarbageAmongSmallRecordsOnceTheyAreMeasured) {
  EXPECT_THAT(choose_runs(std::array{FileUse{64 * kMiB, 11'000}}, 1, {8000, 8000}), IsEmpty());
  EXPECT_THAT(choose_runs(std::array{FileUse{64 * kMiB, 11'000, 32 * kMiB}}, 1, {8000, 8000}),
              ElementsAre(FileRun(0, 1)));
}

TEST(Choice, NeverTakesAPackThatHasNoGarbage) {
  for (const std::uint64_t records : {1, 2, 250, 251, 8000}) {
    const FileUse pack{PackWriter::most_bytes(records), records};
    EXPECT_THAT(choose_runs(std::array{pack, pack}, kGiB, {20'000, 20'000}), IsEmpty());
  }
}

TEST(Choice, NorALooseOneUntilTheDiskIsShort) {
  const FileUse loose{PackWriter::most_bytes(5000) / 3 * 4, 5000};
  EXPECT_THAT(choose_runs(std::array{loose}, kGiB, {8000, 8000, true}), IsEmpty());
  EXPECT_THAT(choose_runs(std::array{loose}, kGiB, {8000, 8000, false}), ElementsAre(FileRun(0, 1)));
}

TEST(Choice, TheBudgetGivesWayToAFullDisk) {
  const FileUse all{10 * kGiB, 1'000'000};
  EXPECT_GT(kept_budget(all, {100 * kGiB, 512 * kMiB}, false), all.bytes);
  EXPECT_LT(kept_budget(all, {kGiB, 512 * kMiB}, true), all.bytes);
}

TEST(Choice, ACatchUpPutsCollectionOffWithinBounds) {
  const ReservedDisk roomy{100 * kGiB, 512 * kMiB};
  KeptPace pace(0);
  EXPECT_GT(pace.judge({30 * kGiB, 1'000'000}, roomy, true).bytes, 30 * kGiB);
  EXPECT_LT(pace.judge({30 * kGiB, 1'000'000}, {kGiB, 512 * kMiB}, true).bytes, 30 * kGiB);
  EXPECT_TRUE(pace.judge({70 * kGiB, 1'000'000}, roomy, true).hurried);
}

TEST(Choice, WhatACatchUpLeftIsHurriedOnlyIfItGrowsOrFillsTheDisk) {
  const ReservedDisk roomy{100 * kGiB, 512 * kMiB};
  KeptPace pace(0);
  EXPECT_FALSE(pace.judge({30 * kGiB, 1'000'000}, roomy, true).hurried);
  const KeptGoal after = pace.judge({31 * kGiB, 1'000'000}, roomy, false);
  EXPECT_LT(after.bytes, 13 * kGiB);
  EXPECT_FALSE(after.hurried);
  EXPECT_FALSE(pace.judge({20 * kGiB, 1'000'000}, roomy, false).hurried);
  EXPECT_TRUE(pace.judge({20 * kGiB, 1'000'000}, {0, 512 * kMiB}, false).hurried);
  EXPECT_TRUE(pace.judge({22 * kGiB, 1'000'000}, roomy, false).hurried);
}

}  // namespace
}  // namespace tideline
