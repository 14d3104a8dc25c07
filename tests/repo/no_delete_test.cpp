// A bucket whose key may write, but not delete.
#include <gmock/gmock.h>

#include "base/error_cause.h"
#include "repo/fixture.h"
#include "repo/minio.h"
#include "repo/restore/reader_lease.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

class KeyWithoutDelete : public testing::Test {
 protected:
  void SetUp() override {
    if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
    shard = std::make_unique<Shard>(Minio::shared()->place());
    shard->archiver.reset();
    pulse = {.history = shard->first.log->history(), .interval = 1ms, .admitted = true};
  }

  void beat(std::uint64_t count, Repository& repository) {
    pulse.count = count;
    must(store_pulse(repository, pulse, {}));
    ASSERT_EQ(must(read_pulses(*reopened(), {})).at(0).count, count);
  }
  // It has not been denied anything yet.
  [[nodiscard]] std::shared_ptr<Repository> reopened() const {
    return must(Repository::open(shard->options));
  }
  [[nodiscard]] std::size_t objects_under(const std::string& folder) const {
    const Listing listing = must(shard->repository->list(folder, {}));
    std::size_t count = listing.objects.size();
    for (const std::string& inner : listing.folders)
      count += objects_under(fmt::format("{}/{}", folder, inner));
    return count;
  }

  std::atomic<bool> may_delete = false;
  std::atomic<int> denials = 0;
  const ArmedFault denial{"repo.s3.remove", [this]() -> Result<> {
                            if (may_delete) return {};
                            ++denials;
                            return fail(ErrorCode::kDenied, ErrorCause::kRightLacking,
                                        "HTTP 403 AccessDenied");
                          }};
  std::unique_ptr<Shard> shard;
  Pulse pulse;
};

TEST_F(KeyWithoutDelete, LeavesPulsesAndCounts) {
  const auto presence = shard->start_presence(primary_on(shard->first));
  EXPECT_TRUE(eventually([&] { return must(Tally::was_begun(shard->repository->store(), {})); }));
  EXPECT_EQ(must(read_pulses(*shard->repository, {})).size(), 1);
  EXPECT_FALSE(presence->failure({}));
}

TEST_F(KeyWithoutDelete, PilesNothingUpInOneFolderAndExpiryClearsTheRest) {
  for (const std::uint64_t count : {1, 2, 3, 127, 128, 129, 256, 384, 512, 640, 16'383, 16'384, 16'385})
    beat(count, *shard->repository);
  EXPECT_EQ(objects_under("pulses"), 2);
  EXPECT_EQ(objects_under("pulses-0"), 2);
  EXPECT_LT(denials, 5);
  may_delete = true;
  must(expire(*reopened(), 1, false, {}));
  for (const char* level : {"pulses-0", "pulses-1", "pulses-2"}) EXPECT_EQ(objects_under(level), 1);
  EXPECT_EQ(must(read_pulses(*reopened(), {})).at(0).count, 16'385);
}

TEST_F(KeyWithoutDelete, ThatGainsTheRightClearsItsPileLittleByLittle) {
  for (std::uint64_t count = 0; count < 1500; count += 128) beat(count + 1, *shard->repository);
  may_delete = true;
  const auto repository = reopened();
  beat(1500, *repository);
  EXPECT_GT(objects_under("pulses-2"), 1);
  for (std::uint64_t count = 1501; count < 1505; ++count) beat(count, *repository);
  EXPECT_EQ(objects_under("pulses-2"), 1);
}

TEST_F(KeyWithoutDelete, EndsAPulseUntilItsPrimaryBeatsAgain) {
  beat(1, *shard->repository);
  for (std::uint64_t count = 2; count < 5; ++count) {
    must(remove_pulses(*shard->repository, pulse.timeline(), {}));
    EXPECT_THAT(must(read_pulses(*shard->repository, {})), testing::IsEmpty());
    beat(count, *shard->repository);
  }
  must(remove_pulses(*shard->repository, pulse.timeline(), {}));
  may_delete = true;
  must(sweep_pulses(*reopened(), {}));
  for (const char* level : {"pulses-0", "pulses-1", "pulses-2"}) EXPECT_EQ(objects_under(level), 0);
}

TEST_F(KeyWithoutDelete, EndsItsOwnLeaseAndNoOther) {
  auto later = must(ReaderLease::take(shard->repository, Lsn(200), {}));
  must(ReaderLease::take(shard->repository, Lsn(100), {})).reset();
  EXPECT_EQ(must(held_by_readers(*reopened(), false, {})), Lsn(200));
  later.reset();
  EXPECT_FALSE(must(is_being_read(*reopened(), {})));
  may_delete = true;
  EXPECT_FALSE(must(held_by_readers(*reopened(), true, {})));
  EXPECT_EQ(objects_under("readers"), 0);
}

TEST_F(KeyWithoutDelete, UsesEachAdoptionOnce) {
  Store& store = shard->repository->store();
  for (std::uint64_t ahead = 1000; ahead < 10'000'000; ahead *= 1000) {
    Tally primary;
    primary.learn(ahead);
    ASSERT_FALSE(must(primary.advance(store, {})));
    must(Tally::adopt(store, {}));
    ASSERT_TRUE(must(primary.advance(store, {})));
    const std::uint64_t leapt_to = primary.known();
    ASSERT_TRUE(must(primary.advance(store, {})));
    EXPECT_EQ(primary.known(), leapt_to + 1);
  }
}

}  // namespace
}  // namespace tideline::repo
