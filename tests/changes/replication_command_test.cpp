#include "changes/replication_command.h"

#include <gtest/gtest.h>

#include "sql/engine_fixture.h"
#include "sql/error.h"

namespace tideline::changes {
namespace {

std::string_view refusal(std::string_view text) try {
  (void)parse_replication_command(text);
  return "";
} catch (const sql::SqlError& error) {
  return error.state;
}

constexpr std::string_view kStart =
    R"(start_replication SLOT "s" LOGICAL 1/A0 ("proto_version" '4', binary, publication_names '"It''s",B');)";

TEST(ReplicationCommand, ReadsNamesPositionsAndOptions) {
  const auto start = std::get<StartReplication>(parse_replication_command(kStart));
  EXPECT_EQ(start.slot, "s");
  EXPECT_EQ(start.from, Lsn(0x1000000A0));
  EXPECT_EQ(start.publications, (std::vector<std::string>{"It's", "b"}));
  EXPECT_TRUE(start.binary);
  for (const std::string_view options : {"USE_SNAPSHOT", "(FAILOVER, SNAPSHOT 'use')"}) {
    const auto create = std::get<CreateSlot>(parse_replication_command(
        fmt::format("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput {}", options)));
    EXPECT_TRUE(create.temporary);
    EXPECT_EQ(create.snapshot, CreateSlot::Snapshot::kUse);
  }
  EXPECT_FALSE(is_replication_command("SHOW wal_level"));
}

TEST(ReplicationCommand, RefusesWhatIsCutShortOrNotBuilt) {
  for (std::size_t size = 0; size < kStart.size() - 1; ++size)
    EXPECT_NE(refusal(kStart.substr(0, size)), "") << size;
  for (const char* text : {"BASE_BACKUP", "START_REPLICATION 0/0", "CREATE_REPLICATION_SLOT s PHYSICAL",
                           "CREATE_REPLICATION_SLOT s LOGICAL pgoutput (TWO_PHASE)"})
    EXPECT_EQ(refusal(text), "0A000") << text;
  EXPECT_EQ(refusal("IDENTIFY_SYSTEM; SELECT 1"), "42601");
  EXPECT_EQ(refusal("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'maybe')"), "22023");
}

TEST(LogPosition, SortsWithoutASign) {
  sql_test::TestNode node;
  node.lead();
  sql_test::TestSession run(node);
  EXPECT_EQ(run("SELECT 'FFFFFFFF/FFFFFFFF'::pg_lsn > '0/1', '1/a'::pg_lsn, '0/1'::pg_lsn - '1/0'::pg_lsn"),
            "t|1/A|-4294967295");
  EXPECT_EQ(run("SELECT '1'::pg_lsn"), "22P02");
}

}  // namespace
}  // namespace tideline::changes
