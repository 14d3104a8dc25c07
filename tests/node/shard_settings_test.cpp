#include "node/config/shard_settings.h"

#include <gmock/gmock.h>

#include "support/support.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::Pair;

SettingValues file(const SettingValues& values = {}) { return with_values({}, values).shared_values(); }

MemberFiles keeping(const std::vector<int>& counts, std::vector<std::string> silent = {}) {
  MemberFiles files{.silent = std::move(silent)};
  for (const int count : counts)
    files.known.emplace(fmt::format("m{}", files.known.size()),
                        file({{"backup_keep", std::to_string(count)}}));
  return files;
}

// As the primary does before an expiry. 0 is all.
std::size_t kept(StoredSettings& shard, const MemberFiles& files) {
  shard = follow_files(shard, files);
  return must(retention(shard, files)).value_or(0).backups;
}

TEST(ShardSettings, RemovingAnOverruledLineLeavesWhatWasSet) {
  StoredSettings shard = must(with_changes(follow_files({}, keeping({12, 12})), {{"backup_keep", "84"}}));
  EXPECT_EQ(kept(shard, {.known = {{"m0", file()}, {"m1", file()}}}), 84);
  EXPECT_EQ(kept(shard, keeping({30, 30})), 30);
}

TEST(ShardSettings, RemovingALineLeavesAnEqualValueThatWasSet) {
  const MemberFiles bare{.known = {{"m0", file()}, {"m1", file()}}};
  StoredSettings shard = must(with_changes(follow_files({}, keeping({84, 84})), {{"backup_keep", "84"}}));
  EXPECT_EQ(kept(shard, bare), 84);
  EXPECT_EQ(kept(shard, keeping({30, 30})), 30);
  EXPECT_EQ(kept(shard, bare), 7);
}

TEST(ShardSettings, ALineThatRepeatedWhatWasSetCanBeRemoved) {
  const MemberFiles bare{.known = {{"m0", file()}, {"m1", file()}}};
  const StoredSettings set = must(with_changes(follow_files({}, bare), {{"backup_keep", "84"}}));
  StoredSettings by_0_5 = follow_files({}, bare);
  by_0_5.values["backup_keep"] = "84";
  for (StoredSettings shard : {set, by_0_5, inherited_from(set)}) {
    EXPECT_EQ(kept(shard, keeping({84, 84})), 84);
    EXPECT_EQ(kept(shard, bare), 84);
    EXPECT_EQ(kept(shard, keeping({30, 30})), 30);
    EXPECT_EQ(kept(shard, bare), 7);
  }
}

TEST(ShardSettings, AFileCountsAsItWasLastHeardUntilItsNodeLeaves) {
  StoredSettings shard = follow_files({}, keeping({12, 12}));
  const auto kept_from_afar = [&] { return must(retention(shard, {.known = {{"", shard.files}}}))->backups; };
  EXPECT_EQ(kept(shard, keeping({12, 84})), 84);
  EXPECT_EQ(kept_from_afar(), 84);
  EXPECT_EQ(kept(shard, keeping({12}, {"m1"})), 84);
  EXPECT_EQ(kept(shard, keeping({12})), 12);
  EXPECT_EQ(kept_from_afar(), 12);
  EXPECT_EQ(kept(shard, {.known = {{"new", file({{"backup_keep", "30"}})}}}), 30);
  EXPECT_EQ(kept_from_afar(), 30);
}

TEST(ShardSettings, ReplacingEveryMemberIsNoEdit) {
  for (const SettingValues& older : {file(), file({{"backup_keep", "2"}})}) {
    StoredSettings shard = follow_files({}, keeping({84, 84}));
    EXPECT_EQ(kept(shard, {.known = {{"new", older}}}), 84);
    EXPECT_EQ(kept(shard, {.known = {{"new", older}}}), 84);
    EXPECT_EQ(kept(shard, {.known = {{"new", file({{"backup_keep", "30"}})}}}), 30);
  }
}

TEST(ShardSettings, ANewMachineUnderAnOldNameIsNoEdit) {
  const auto on = [](const char* folder, int count) {
    MemberFiles files = keeping({count});
    files.folders["m0"] = folder;
    return files;
  };
  for (const int agreed : {84, 7}) {
    StoredSettings shard = follow_files({}, on("old", agreed));
    EXPECT_EQ(kept(shard, on("new", 2)), agreed);
    EXPECT_EQ(follow_files(shard, on("new", 2)), shard);
    shard = must(with_changes(shard, {{"backup_keep", "30"}}));
    EXPECT_EQ(kept(shard, on("new", 2)), 30);
    EXPECT_EQ(kept(shard, on("new", 3)), 3);
  }
}

TEST(ShardSettings, MachinesThatAreRebuiltForAnUpgradeAreNoEdit) {
  MemberFiles rebuilt = keeping({2, 2});
  rebuilt.folders = {{"m0", "new"}, {"m1", "newer"}};
  const SettingValues agreed = file({{"backup_keep", "84"}});
  const StoredSettings of_0_5{.version = 1, .values = {{"backup_keep", "84"}}, .files = agreed};
  for (StoredSettings shard : {of_0_5, follow_files(of_0_5, keeping({84, 84}))})
    EXPECT_EQ(kept(shard, rebuilt), 84);
}

TEST(ShardSettings, ACommandEndsTheDisputeWithNewMembersFiles) {
  StoredSettings shard = follow_files({}, keeping({12, 12}));
  const MemberFiles newer{.known = {{"new", file({{"backup_keep", "84"}})}}};
  EXPECT_EQ(kept(shard, newer), 84);
  shard = must(with_changes(shard, {{"backup_keep", "12"}}));
  EXPECT_EQ(kept(shard, newer), 12);
  EXPECT_TRUE(overruled(shard, newer.known.at("new")).empty());
}

TEST(ShardSettings, NewMembersMayKeepMoreAndTurnTheScheduleOn) {
  StoredSettings shard = follow_files({}, keeping({12, 12}));
  const SettingValues newer = file({{"backup_keep", "84"}, {"backup_at", "02:30"}});
  EXPECT_EQ(kept(shard, {.known = {{"new", newer}}}), 84);
  EXPECT_EQ(shard.values.at("backup_at"), "02:30");
  EXPECT_THAT(overruled(shard, newer), ElementsAre(Pair("backup_keep", "84")));
}

TEST(ShardSettings, OneOldFileDoesNotLowerTheRetention) {
  StoredSettings shard;
  EXPECT_EQ(kept(shard, keeping({100, 100, 100})), 100);
  EXPECT_EQ(kept(shard, keeping({2, 100, 100, 100})), 100);
  EXPECT_EQ(kept(shard, keeping({2}, {"n1", "n2", "n3"})), 100);
  EXPECT_THAT(overruled(shard, file({{"backup_keep", "2"}})), ElementsAre(Pair("backup_keep", "2")));
}

TEST(ShardSettings, AnEditRaisesItAtOnceAndLowersItOnlyInEveryFile) {
  StoredSettings shard;
  EXPECT_EQ(kept(shard, keeping({7, 7, 7})), 7);
  EXPECT_EQ(kept(shard, keeping({7, 30}, {"n3"})), 30);
  EXPECT_EQ(kept(shard, keeping({7, 7, 0})), 0);
  EXPECT_EQ(kept(shard, keeping({3, 3, 7})), 7);
  EXPECT_EQ(kept(shard, keeping({3, 3, 3})), 3);
}

TEST(ShardSettings, WithoutAValueOfItsOwnTheShardHearsEveryMember) {
  StoredSettings shard;
  EXPECT_TRUE(fails_with(retention(shard, keeping({2, 2}, {"n3"})), ErrorCode::kUnavailable));
  EXPECT_EQ(kept(shard, keeping({2, 2, 100})), 100);
  EXPECT_TRUE(fails_with(retention(shard, keeping({2, 2}, {"n3"})), ErrorCode::kUnavailable));
}

TEST(ShardSettings, AShorterIntervalInOneFileDoesNotShortenTheWindow) {
  const StoredSettings shard = follow_files({}, {.known = {{"n1", file()}}});
  EXPECT_EQ(must(retention(shard, {.known = {{"n1", file({{"backup_interval", "1min"}})}}}))->window,
            6 * 24h);
}

TEST(ShardSettings, ACommandOverrulesTheFilesUntilTheyAllChangeOrItIsReset) {
  StoredSettings shard = follow_files({}, keeping({7, 7}));
  shard = must(with_changes(shard, {{"backup_keep", "3"}, {"cache_size", "1.5 GiB"}}));
  EXPECT_EQ(kept(shard, keeping({7, 7})), 3);
  EXPECT_EQ(shard.values.at("cache_size"), "1536MiB");
  EXPECT_EQ(kept(shard, keeping({5, 5})), 5);
  shard = must(with_changes(shard, {{"backup_keep", "3"}}));
  shard = must(with_changes(shard, {{"backup_keep", std::nullopt}, {"cache_size", std::nullopt}}));
  EXPECT_EQ(kept(shard, keeping({5, 5})), 5);
  EXPECT_FALSE(shard.values.contains("cache_size"));
  for (const SettingChanges& bad :
       {SettingChanges{{"backup_keep", "many"}}, {{"repo", "/x"}}, {{"nothing", "1"}}})
    EXPECT_TRUE(fails_with(with_changes(shard, bad), ErrorCode::kInvalid));
}

TEST(ShardSettings, ALaterEditWinsOnItsNodeThoughFilesDifferOrAMemberIsSilent) {
  const auto allowing = [](int count) { return file({{"max_connections", std::to_string(count)}}); };
  const SettingChanges change{{"max_connections", "77"}};
  MemberFiles files{.known = {{"n1", allowing(10)}, {"n2", allowing(20)}}, .silent = {"n3"}};
  StoredSettings shard = follow_files(must(with_changes({}, change)), files);
  EXPECT_TRUE(values_at_start(shard, "n2", allowing(20)).contains("max_connections"));
  files.known["n2"] = allowing(30);
  shard = follow_files(shard, files);
  EXPECT_FALSE(values_at_start(shard, "n2", allowing(30)).contains("max_connections"));
  EXPECT_TRUE(values_at_start(shard, "n3", allowing(30)).contains("max_connections"));
  shard = follow_files(must(with_changes(shard, change)), files);
  EXPECT_TRUE(values_at_start(shard, "n2", allowing(30)).contains("max_connections"));
}

TEST(ShardSettings, ValuesSurviveBeingWrittenDown) {
  const SettingValues odd = {
      {"backup_at", "02:05"}, {"backup_interval", "90min"}, {"backup_max_rate", "200MB"}};
  const Config config = with_values({}, file(odd));
  EXPECT_EQ(config.backup_at->after_midnight, 125min);
  EXPECT_EQ(config.backup_interval, 90min);
  EXPECT_EQ(config.backup_max_rate, 200'000'000);
  for (const auto& [key, value] : file()) must(Config().set_shared(key, value));
}

TEST(ShardSettings, ARebuiltShardKeepsTheScheduleUnlessItsFilesNameAnother) {
  StoredSettings old =
      follow_files({}, {.known = {{"n1", file({{"backup_at", "02:30"}, {"backup_keep", "14"}})}}});
  old = must(with_changes(old, {{"cache_size", "200GiB"}}));
  const StoredSettings rebuilt = follow_files(inherited_from(old), keeping({30, 30}));
  EXPECT_EQ(rebuilt.values.at("backup_at"), "02:30");
  EXPECT_EQ(rebuilt.values.at("backup_keep"), "30");
  EXPECT_FALSE(rebuilt.values.contains("cache_size"));
}

}  // namespace
}  // namespace tideline
