#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class NotificationTest : public EngineTest {
 protected:
  NotificationTest() : EngineTest({.query_memory_bytes = 32 * kMiB}) { listener("LISTEN a; LISTEN b"); }

  static std::string saved_mail(TestSession& client) {
    std::string all;
    client.session->mailbox()->take_saved(
        [&](const Notification& each) { all += fmt::format("{}:{} ", each.channel, each.payload); });
    return all;
  }
  std::string mail(TestSession& client) {
    EXPECT_TRUE(sql.session->release_output());
    return saved_mail(client);
  }

  TestSession listener{node};
};

TEST_F(NotificationTest, OnlyWhatWasCommittedComesAndRepeatsComeOnce) {
  given("BEGIN; NOTIFY a, 'undone'; ROLLBACK");
  given("BEGIN; NOTIFY b, '1'; SAVEPOINT s; NOTIFY a, '2'; NOTIFY a, '3'; ROLLBACK TO s; NOTIFY c");
  given("DO $$ BEGIN NOTIFY a, 'caught'; RAISE 'x'; EXCEPTION WHEN others THEN NOTIFY a, '3'; END $$");
  given("SELECT pg_notify('b', '1'), pg_notify('a', NULL)");
  EXPECT_EQ(mail(listener), "");
  given("COMMIT; BEGIN READ ONLY; NOTIFY b, '1'; COMMIT");
  EXPECT_EQ(mail(listener), "b:1 a:3 a: b:1 ");
  expect({{"SELECT pg_notify('', 'x')", "22023"},
          {"SELECT pg_notify(repeat('a', 64), 'x')", "22023"},
          {"SELECT pg_notify('a', repeat('x', 8000))", "22023"},
          {"SELECT pg_notification_queue_usage()", "0"}});
}

TEST_F(NotificationTest, ListeningIsTransactional) {
  listener("BEGIN; UNLISTEN a; LISTEN c; ROLLBACK");
  listener("UNLISTEN b");
  EXPECT_EQ(listener("SELECT pg_listening_channels()"), "a");
  given("NOTIFY a; NOTIFY b; NOTIFY c");
  EXPECT_EQ(mail(listener), "a: ");
  listener("DISCARD ALL");
  given("NOTIFY a; LISTEN a");
  EXPECT_EQ(mail(listener), "");
  EXPECT_EQ(mail(sql), "a: ");
}

TEST_F(NotificationTest, NothingComesBeforeItsCommitIsSaved) {
  given("CREATE TABLE t (n int); NOTIFY a, 'saved'");
  ASSERT_TRUE(sql.session->release_output());
  node.storage.stop_saving();
  given("NOTIFY a, 'alone'");
  given("INSERT INTO t VALUES (1); NOTIFY a, 'with a write'");
  EXPECT_EQ(saved_mail(listener), "a:saved ");
  listener.session->take_notifications([](const Notification& each) { ADD_FAILURE() << each.payload; });
}

TEST_F(NotificationTest, TheyComeInTheOrderOfTheirCommits) {
  given("CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
  std::vector<std::jthread> senders(4);
  for (std::jthread& sender : senders) {
    sender = std::jthread([this] {
      TestSession own(node);
      for (int i = 0; i < 250; ++i) own("UPDATE t SET n = n + 1 RETURNING pg_notify('a', n::text)");
      EXPECT_TRUE(own.session->release_output());
    });
  }
  senders.clear();
  EXPECT_EQ(mail(listener), sql("SELECT string_agg('a:' || n || ' ', '') FROM generate_series(1, 1000) n"));
}

TEST_F(NotificationTest, AListenerThatFallsTooFarBehindGetsNoMoreAndHarmsNobody) {
  TestSession slow(node);
  slow("LISTEN a");
  for (int round = 0; round < 10; ++round) {
    given("SELECT pg_notify('a', lpad(n::text, 6997)) FROM generate_series(1, 100) n");
    EXPECT_EQ(mail(listener).size(), 700'000);
  }
  EXPECT_FALSE(slow.session->mailbox()->await({}));
  EXPECT_EQ(mail(slow), "");
  expect({{"SELECT pg_notification_queue_usage()", "0"},
          {"SELECT pg_notify('a', lpad(n::text, 7000)) FROM generate_series(1, 400) n", "54000"}});
}

}  // namespace
}  // namespace tideline::sql_test
