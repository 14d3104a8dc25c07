// A primary admits only what some standby has room for.
#include <gmock/gmock.h>

#include "replication/fixture.h"

namespace tideline {
namespace {

class StandbysRoom : public testing::Test {
 protected:
  StandbysRoom() {
    full_.follow(primary_.server->address());
    primary_.sender->count({"n2"});
  }
  bool refuses() const { return !primary_.log->admit(); }

  Primary primary_;
  Standby full_{"n2"};
};

TEST_F(StandbysRoom, WritesAreRefusedWhileNoStandbyHasAny) {
  full_.log->limit_to({.for_writes = Lsn()});
  ASSERT_TRUE(eventually([&] { return refuses(); }));
  EXPECT_THAT(primary_.log->admit().error().message, testing::HasSubstr("standby"));
  EXPECT_TRUE(primary_.log->admit_deletion());
  EXPECT_TRUE(primary_.log->saved().wait(primary_.commit(), generously()));

  full_.log->limit_to({Lsn(), Lsn()});
  EXPECT_TRUE(eventually([&] { return !primary_.log->admit_deletion(); }));
  full_.log->limit_to({});
  EXPECT_TRUE(eventually([&] { return !refuses(); }));
}

TEST_F(StandbysRoom, OneWithRoomIsEnough) {
  full_.log->limit_to({Lsn(), Lsn()});
  ASSERT_TRUE(eventually([&] { return refuses(); }));
  Standby roomy("n3");
  roomy.follow(primary_.server->address());
  EXPECT_TRUE(eventually([&] { return !refuses(); }));
  roomy.receiver.reset();
  EXPECT_TRUE(eventually([&] { return refuses(); }));
  primary_.sender->close();
  EXPECT_FALSE(refuses());
}

TEST_F(StandbysRoom, ItsLackOutlastsTheConnection) {
  full_.log->limit_to({Lsn(), Lsn()});
  ASSERT_TRUE(eventually([&] { return refuses(); }));
  full_.receiver.reset();
  ASSERT_TRUE(eventually([&] { return !primary_.sender->standbys().front().connected; }));
  EXPECT_TRUE(refuses());
  primary_.sender->count_only_self([](Lsn) {});
  EXPECT_FALSE(refuses());
}

TEST_F(StandbysRoom, ThatOfOneWhichMayNotSaveWritesIsNotEnough) {
  full_.log->limit_to({Lsn(), Lsn()});
  ASSERT_TRUE(eventually([&] { return refuses(); }));
  Standby roomy("n3");
  roomy.follow(primary_.server->address());
  ASSERT_TRUE(eventually([&] { return !refuses(); }));
  primary_.sender->rule_out({"n3"});
  EXPECT_TRUE(refuses());
}

}  // namespace
}  // namespace tideline
