// One suite for both stores.
#include <gmock/gmock.h>

#include "repo/fixture.h"
#include "repo/minio.h"
#include "repo/restore/verify.h"
#include "repo/upkeep/expire.h"
#include "runtime/device.h"
#include "runtime/mounts.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Bytes random_bytes(std::size_t size) {
  std::mt19937_64 random(size);
  Bytes bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

class AnyStore : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "s3") {
      if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
      options = Minio::shared()->place();
      options.s3.part_bytes = 5 * kMiB;
    }
    store = must(Store::open(options));
    must(store->create({}));
  }

  [[nodiscard]] Bytes get(const std::string& key) const {
    Blob blob;
    must(store->get(key, blob, {}));
    return Bytes(blob.view());
  }

  ScratchDir dir;
  RepositoryOptions options{.url = "file://" + (dir.path() / "repo").string()};
  std::unique_ptr<Store> store;
};

TEST_P(AnyStore, KeepsObjectsOfEverySizeAndNeverOverwrites) {
  for (const std::size_t size : {0UL, 1UL, 4096UL, 4097UL, kMiB + 1, 11 * kMiB}) {
    const std::string key = fmt::format("a/b/{}", size);
    const Bytes contents = random_bytes(size);
    must(store->put(key, Blob(contents), {}));
    EXPECT_TRUE(fails_with(store->put(key, Blob(Bytes(size + 1, 'x')), {}), ErrorCode::kExists));
    EXPECT_TRUE(get(key) == contents) << size;
  }
}

TEST(HungFolder, EndsEachCallAndStoresNothingThatWasGivenUp) {
  const ScratchDir dir;
  const auto store = open_folder_store(dir.path(), Urgency::kBulk, 300ms);
  must(open_folder_store(dir.path(), Urgency::kBulk)->create({}));
  {
    const Gate hang("repo.store");
    EXPECT_TRUE(fails_with(store->put("key", Blob("contents"), {}), ErrorCode::kUnavailable));
    EXPECT_TRUE(store->hangs());
  }
  ASSERT_TRUE(eventually([] { return !has_abandoned_calls(); }));
  EXPECT_FALSE(store->hangs());
  EXPECT_FALSE(path_exists(dir.path() / "key"));
}

TEST_P(AnyStore, GivesARangeAsFarAsTheObjectReaches) {
  const Bytes contents = random_bytes(20'000);
  must(store->put("a/full", Blob(contents), {}));
  must(store->put("a/empty", Blob(), {}));
  Blob part;
  for (const ByteRange range :
       {ByteRange{0, 1}, {4095, 2}, {4096, 4096}, {5, 30'000}, {19'999, 9}, {20'000, 1}, {90'000, 1}}) {
    must(store->get("a/full", part, {}, range));
    EXPECT_TRUE(part.view() == contents.substr(std::min(range.offset, contents.size()), range.bytes))
        << range.offset;
    must(store->get("a/empty", part, {}, range));
    EXPECT_EQ(part.size(), 0U);
  }
  EXPECT_TRUE(fails_with(store->get("a/absent", part, {}, ByteRange{0, 1}), ErrorCode::kNotFound));
}

TEST_P(AnyStore, PutsBesideAWitnessOnlyIfThatIsThere) {
  const Blob text("text");
  must(store->put("a/witness", text, {}));
  EXPECT_TRUE(fails_with(store->put_beside("a/absent", "a/new", text, {}), ErrorCode::kNotFound));
  EXPECT_FALSE(must(store->has("a/new", {})));
  must(store->put_beside("a/witness", "a/new", text, {}));
  Blob stored;
  must(store->get("a/new", stored, {}));
  EXPECT_EQ(stored.view(), text.view());
}

TEST_P(AnyStore, ARaceHasOneWinner) {
  std::atomic<int> winners = 0;
  must(parallel_for("racer", 8, 8, [&](std::size_t racer) -> Result<> {
    const std::string name = std::to_string(racer);
    const auto stored = store->put("race/key", Blob(name), {});
    EXPECT_TRUE(stored ? get("race/key") == name : stored.error().code == ErrorCode::kExists);
    winners += stored ? 1 : 0;
    return {};
  }));
  EXPECT_EQ(winners, 1);
}

TEST_P(AnyStore, ListsOneLevelAndForgetsEmptyFolders) {
  for (const char* key : {"a/2", "a/1", "a/b/3", "ab/4"}) must(store->put(key, Blob("xyz"), {}));
  const Listing listing = must(store->list("a", {}));
  ASSERT_EQ(listing.objects.size(), 2);
  EXPECT_EQ(listing.objects[0].name, "1");
  EXPECT_EQ(listing.objects[0].bytes, 3);
  EXPECT_THAT(listing.folders, ElementsAre("b"));
  EXPECT_THAT(must(store->list("", {})).folders, ElementsAre("a", "ab"));

  must(store->remove("a/b/3", {}));
  must(store->remove("a/b/3", {}));
  EXPECT_TRUE(must(store->list("a", {})).folders.empty());
  EXPECT_TRUE(must(store->list("a/b", {})).objects.empty());
  Blob blob;
  EXPECT_TRUE(fails_with(store->get("a/b/3", blob, {}), ErrorCode::kNotFound));
  must(store->put("a/b/3", Blob("again"), {}));
  EXPECT_EQ(get("a/b/3"), "again");
}

TEST_P(AnyStore, ListsMoreThanAPage) {
  constexpr std::size_t kCount = 1050;
  must(parallel_for("put", 16, kCount,
                    [&](std::size_t i) { return store->put(fmt::format("f/{:04}", i), Blob(""), {}); }));
  const Listing listing = must(store->list("f", {}));
  ASSERT_EQ(listing.objects.size(), kCount);
  EXPECT_EQ(listing.objects.back().name, "1049");
}

TEST_P(AnyStore, AnUnfinishedUploadNeverShows) {
  const ArmedFault cut =
      failing(GetParam() == "s3" ? "repo.s3.before_completion" : "repo.store.before_rename");
  EXPECT_FALSE(store->put("f/large", Blob(random_bytes(6 * kMiB)), {}));
  EXPECT_TRUE(must(store->list("f", {})).objects.empty());
  must(store->sweep(wall_now() + 1h, {}));
}

TEST_P(AnyStore, CarriesAnEncryptedShardThroughItsLife) {
  options.key = "a key of some length";
  Shard shard(options);
  shard.commit_many(300);
  shard.back_up();
  shard.commit_many(300);
  shard.back_up();
  shard.commit_many(30);
  shard.back_up({.incremental = true});
  const Lsn end = shard.commit_many(100);
  shard.archive_all();
  EXPECT_EQ(must(expire(*shard.repository, 1, false, {})).removed.size(), 1);
  EXPECT_TRUE(shard.restores({}, end));
  Progress progress;
  const VerifyRequest request{.restore = {.cache_bytes = 8 * kMiB}, .work_dir = dir.path() / "copy"};
  EXPECT_THAT(must(verify(shard.repository, request, progress, {})).problems, ElementsAre());
}

TEST_P(AnyStore, SaysWhatIsWrongWithTheKeyOrTheShard) {
  const auto refusal = [&](const std::string& shard_id, const std::string& key) {
    RepositoryOptions other = options;
    other.shard_id = shard_id;
    other.key = key;
    const auto connected = must(Repository::open(other))->connect({});
    return connected ? "none" : connected.error().message;
  };
  const std::string key = "a key of some length";
  EXPECT_THAT(refusal("", key), HasSubstr("there is no repository"));
  options.shard_id = "ours";
  options.key = key;
  must(must(Repository::open(options))->create({}));
  EXPECT_EQ(refusal("", key), "none");
  EXPECT_THAT(refusal("", key + "!"), HasSubstr("wrong key"));
  EXPECT_THAT(refusal("", ""), HasSubstr("is encrypted"));
  EXPECT_THAT(refusal("theirs", key), HasSubstr("another shard"));
}

INSTANTIATE_TEST_SUITE_P(Stores, AnyStore, testing::Values("folder", "s3"),
                         [](const auto& info) { return info.param; });

TEST(FolderStore, SweepsOnlyOldLeftovers) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  for (const char* name : {"100-000000000000000a", "300-000000000000000b"})
    must(replace_file(dir.path() / "incoming" / name, "x"));
  must(store->sweep(WallTime(200us), {}));
  EXPECT_THAT(keys_in(dir.path()), ElementsAre("incoming/300-000000000000000b"));
}

// The disk goes at each step of connecting in turn, and leaves its mount point or nothing.
TEST(FolderStore, WritesNothingWhereARepositoryHasJustBeen) {
  for (const bool leaves_mount_point : {false, true}) {
    for (const int step : {1, 2}) {
      const ScratchDir dir;
      const Path root = dir.path() / "repo";
      const auto repository = must(Repository::open({.url = root, .shard_id = "ours"}));
      must(repository->create({}));
      int steps = 0;
      const ArmedFault unmount("repo.store", [&]() -> Result<> {
        if (++steps != step) return {};
        TRY(rename_file(root, dir.path() / "away"));
        return leaves_mount_point ? make_directories(root) : Result<>();
      });
      EXPECT_FALSE(repository->connect_to_write({}));
      EXPECT_TRUE(fails_with(repository->put("log/chunk", "x", {}), ErrorCode::kUnavailable));
      EXPECT_TRUE(leaves_mount_point ? must(list_directory(root)).empty() : !path_exists(root));
    }
  }
}

TEST(FolderStore, TakesWritesAfterItWasCopiedWithoutEmptyFolders) {
  const ScratchDir dir;
  const auto repository = must(Repository::open({.url = dir.path(), .shard_id = "ours"}));
  must(repository->create({}));
  ASSERT_TRUE(std::filesystem::remove(dir.path() / "incoming"));
  must(repository->connect_to_write({}));
  EXPECT_TRUE(repository->put("log/chunk", "x", {}));
}

TEST(FolderStore, KnowsTheMountsOfNfsThatRememberAbsence) {
  constexpr std::string_view kMounts =
      "22 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n"
      "90 22 0:50 / /mnt/a\\040b rw,relatime shared:7 - nfs4 files:/a rw,vers=4.2,hard,addr=10.0.0.1\n"
      "91 22 0:51 / /mnt/b rw - nfs4 files:/b rw,vers=4.2,lookupcache=pos,local_lock=none\n"
      "92 22 0:52 / /mnt/c rw - nfs files:/c rw,vers=3,lookupcache=none\n"
      "93 22 0:53 / /mnt/d rw - nfs files:/d rw,vers=3,acdirmin=0,acdirmax=0,noac\n"
      "94 22 0:54 / /mnt/e rw - nfs files:/e rw,vers=3,acdirmin=0\n";
  for (const char* device : {"0:50", "0:54"}) EXPECT_TRUE(remembers_absence(kMounts, device)) << device;
  for (const char* device : {"8:1", "0:51", "0:52", "0:53", "0:5"})
    EXPECT_FALSE(remembers_absence(kMounts, device)) << device;
}

TEST(FolderStore, SmallObjectsPassForMissesOnlyWhereAClientWaits) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  const std::uint64_t before = device_load(dir.path()).operations;
  Blob read;
  must(store->put("small", Blob("contents"), {}));
  must(store->get("small", read, {}));
  EXPECT_EQ(device_load(dir.path()).operations, before);

  must(must(Store::open({.url = dir.path(), .read_urgency = Urgency::kMiss}))->get("small", read, {}));
  const bool direct = must(File::open(dir.path() / "small", {.direct = true})).direct();
  EXPECT_EQ(device_load(dir.path()).operations > before, direct);
}

TEST(Store, RefusesBadAddresses) {
  const S3Options s3{.endpoint = "http://127.0.0.1:1", .access_key = "a", .secret_key = "b"};
  for (const char* url : {"", "ftp://host/x", "file://host/x", "s3://", "s3://a?b/c", "s3://b/../c"}) {
    EXPECT_TRUE(fails_with(Store::open({.url = url, .s3 = s3}), ErrorCode::kInvalid)) << url;
  }
  EXPECT_TRUE(fails_with(Repository::open({.url = "/x", .key = "short"}), ErrorCode::kInvalid));
}

}  // namespace
}  // namespace tideline::repo
