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
  EXPECT_FALSE(is_open(NoticeFile(dir.path()).newest(), record));
  must(replace_file(dir.path() / data_folder::kNotice, "damage"));

  NoticeFile notice(dir.path());
  EXPECT_TRUE(is_open(notice.newest(), record));
  EXPECT_FALSE(notice.store(1));
  notice.mend(record.generation);
  EXPECT_EQ(NoticeFile(dir.path()).newest(), record.generation);

  record.begin_epoch();
  notice.mend(record.generation);
  EXPECT_FALSE(is_open(notice.newest(), record));
}

}  // namespace
}  // namespace tideline
