// What a transaction may do with definitions that have changed since its snapshot.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

// The parameter says whether it reads the past, or has merely stayed open.
class OldCodeTest : public EngineTest, public testing::WithParamInterface<bool> {
 protected:
  OldCodeTest() : EngineTest({}, {.history_window = 24h}) {
    tideline::must(node.database->clean_up());
    given(R"(CREATE USER dev; GRANT CREATE ON SCHEMA public TO dev;
             CREATE TABLE cards (id int, number text); INSERT INTO cards VALUES (1, 'secret'))");
  }

  void stay_at_this_moment(TestSession& session) const {
    const std::string back = fmt::format("SET tideline.as_of = '{}'", node.storage.log->end());
    (void)session(GetParam() ? back : "BEGIN ISOLATION LEVEL REPEATABLE READ");
    ASSERT_EQ(session("SELECT 1"), "1");
  }
  static std::string ask(TestSession& session, const std::string& text) {
    if (!GetParam()) (void)session("SAVEPOINT s");
    std::string answer = session(text);
    if (!GetParam()) (void)session("ROLLBACK TO s");
    return answer;
  }
  // No retry helps in the past.
  static std::string_view refusal() { return GetParam() ? "42501" : "40001"; }

  static constexpr std::string_view kWho =
      "CREATE FUNCTION who() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'";
};
INSTANTIATE_TEST_SUITE_P(InThePast, OldCodeTest, testing::Bool());

TEST_P(OldCodeTest, DoesNotGetTheRightsOfALaterOwner) {
  TestSession dev(node, "dev");
  ASSERT_EQ(dev(kWho), "CREATE FUNCTION");
  ASSERT_EQ(dev("CREATE VIEW report AS SELECT number FROM cards; GRANT SELECT ON report TO PUBLIC"), "GRANT");
  stay_at_this_moment(dev);
  given(R"(CREATE OR REPLACE VIEW report AS SELECT 'none'::text AS number;
           ALTER VIEW report OWNER TO admin; ALTER FUNCTION who OWNER TO admin)");
  EXPECT_EQ(ask(dev, "SELECT who()"), refusal());
  EXPECT_EQ(ask(dev, "SELECT * FROM report"), refusal());
}

TEST_P(OldCodeTest, ADroppedFunctionDoesNotRunAsItsCaller) {
  TestSession dev(node, "dev");
  TestSession admin(node);
  ASSERT_EQ(dev(kWho), "CREATE FUNCTION");
  stay_at_this_moment(admin);
  stay_at_this_moment(dev);
  given("DROP FUNCTION who");
  EXPECT_EQ(ask(admin, "SELECT who()"), "dev");
  EXPECT_EQ(ask(dev, "SELECT who()"), refusal());
}

TEST_P(OldCodeTest, ADroppedViewDoesNotReadAsTheOwnerOfTheViewAroundIt) {
  TestSession dev(node, "dev");
  ASSERT_EQ(dev("CREATE VIEW inside AS SELECT number FROM cards"), "CREATE VIEW");
  given("CREATE VIEW around AS SELECT * FROM inside; GRANT SELECT ON around TO dev");
  stay_at_this_moment(dev);
  given("CREATE OR REPLACE VIEW around AS SELECT 'none'::text AS number; DROP VIEW inside");
  EXPECT_EQ(ask(dev, "SELECT * FROM around"), refusal());
}

TEST_P(OldCodeTest, SecurityInvokerCountsAtOnce) {
  given(kWho);
  TestSession dev(node, "dev");
  stay_at_this_moment(dev);
  EXPECT_EQ(ask(dev, "SELECT who()"), "admin");
  given("ALTER FUNCTION who SECURITY INVOKER");
  EXPECT_EQ(ask(dev, "SELECT who()"), refusal());
}

TEST_P(OldCodeTest, ANewRightDoesNotReachWhatWasRemovedBeforeIt) {
  given(R"(CREATE VIEW report AS SELECT number FROM cards; CREATE TABLE handed_over AS SELECT * FROM cards;
           CREATE TABLE emptied AS SELECT * FROM cards;
           CREATE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards';
           REVOKE ALL ON FUNCTION card FROM PUBLIC)");
  TestSession dev(node, "dev");
  stay_at_this_moment(dev);
  given(R"(CREATE OR REPLACE VIEW report AS SELECT left(number, 1) AS number FROM cards;
           CREATE OR REPLACE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE report';
           ALTER TABLE handed_over DROP number, OWNER TO dev; TRUNCATE emptied;
           GRANT SELECT ON report, emptied TO dev; GRANT EXECUTE ON FUNCTION card TO dev)");
  for (const std::string source : {"report", "card()", "handed_over", "emptied"})
    EXPECT_EQ(ask(dev, "SELECT * FROM " + source), refusal()) << source;
}

class OldPartitionsTest : public EngineTest {
 protected:
  OldPartitionsTest() { given("CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id)"); }

  TestSession old{node};
};

TEST_F(OldPartitionsTest, ADefaultThatWasAttachedAgainTakesNoRowOfANewSibling) {
  given("CREATE TABLE rest PARTITION OF entries DEFAULT");
  ASSERT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given(R"(ALTER TABLE entries DETACH PARTITION rest;
           CREATE TABLE teens PARTITION OF entries FOR VALUES FROM (10) TO (20);
           ALTER TABLE entries ATTACH PARTITION rest DEFAULT)");
  EXPECT_EQ(old("SAVEPOINT s; INSERT INTO entries VALUES (15)"), "40001");
  EXPECT_EQ(old("ROLLBACK TO s; INSERT INTO rest VALUES (15)"), "40001");
}

TEST_F(OldPartitionsTest, ItsOwnDefaultTakesNoRowOfANewSibling) {
  ASSERT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("CREATE TABLE teens PARTITION OF entries FOR VALUES FROM (10) TO (20)");
  EXPECT_EQ(old("CREATE TABLE rest PARTITION OF entries DEFAULT; INSERT INTO entries VALUES (15)"), "40001");
}

}  // namespace
}  // namespace tideline::sql_test
