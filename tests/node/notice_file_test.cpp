#include "node/peers/notice_file.h"

#include "log/data_folder.h"
#include "shard/notice.h"
#include "support/support.h"

namespace tideline {
namespace {

TEST(NoticeFile, OneThatCannotBeReadStaysOpenUntilTheNextEpoch) {
  const ScratchDir dir;
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}});
  record.begin_epoch();
  EXPECT_FALSE(is_open(newest_of(NoticeFile(dir.path()).held()), record));
  must(replace_file(dir.path() / data_folder::kNotice, "damage"));

  NoticeFile notice(dir.path());
  EXPECT_TRUE(has_rivals_notice(notice.held(), record, {}));
  EXPECT_FALSE(notice.store(1));
  notice.mend(record.generation);
  EXPECT_EQ(NoticeFile(dir.path()).held(), Notices{record.generation});

  record.begin_epoch();
  notice.mend(record.generation);
  EXPECT_FALSE(has_rivals_notice(notice.held(), record, {}));
}

TEST(NoticeFile, KeepsEveryGiverOfTheNewestEpoch) {
  const ScratchDir dir;
  for (const std::uint64_t notice : {1'200'000U, 2'300'000U, 2'200'000U, 1'400'000U})
    must(NoticeFile(dir.path()).store(notice));
  EXPECT_EQ(NoticeFile(dir.path()).held(), (Notices{2'200'000, 2'300'000}));
}

}  // namespace
}  // namespace tideline
