#include "sql/audit.h"

#include "log/record.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class AuditTest : public EngineTest {
 protected:
  std::vector<std::string> trail() {
    std::vector<std::string> lines;
    for (const AuditEntry& entry : tideline::must(node.engine->audit_trail({}, SIZE_MAX)))
      lines.push_back(
          fmt::format("{}{}: {}", entry.author, entry.role.empty() ? "" : "/" + entry.role, entry.text));
    return lines;
  }
};

TEST_F(AuditTest, HasEachCommittedChangeOnceWithItsAuthor) {
  given("CREATE USER ann; CREATE ROLE owners; GRANT owners TO ann; GRANT CREATE ON SCHEMA public TO owners");
  const std::size_t before = trail().size();
  ASSERT_EQ(before, 4U);
  TestSession ann(node, "ann");
  for (const char* text :
       {"SET ROLE owners", "CREATE TABLE t AS SELECT 1 AS n", "INSERT INTO t VALUES (2)", "RESET ROLE",
        "BEGIN; DROP TABLE t; ROLLBACK",
        "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; TRUNCATE t; COMMIT",
        "CREATE TEMP TABLE scratch (n int); DROP TABLE scratch", "CREATE INDEX CONCURRENTLY ON t (n)",
        "DO $$BEGIN EXECUTE 'ALTER TABLE t ' || 'ADD k int'; END$$", "DROP TABLE IF EXISTS absent",
        "DROP ROLE owners"})
    (void)ann(text);
  const std::vector<std::string> all = trail();
  EXPECT_EQ(
      std::vector(all.begin() + 4, all.end()),
      (std::vector<std::string>{"ann/owners: CREATE TABLE t AS SELECT 1 AS n", "ann: TRUNCATE t",
                                "ann: CREATE INDEX CONCURRENTLY ON t (n)", "ann: ALTER TABLE t ADD k int"}));
}

TEST_F(AuditTest, HasEachSetvalSinceNoRollbackUndoesOne) {
  given("CREATE SEQUENCE s; CREATE TEMP SEQUENCE scratch");
  expect({{"BEGIN; SELECT setval('s', 7); ROLLBACK", "7"},
          {"SELECT setval('s', 9, false), 1 / (currval('s') - 7)", "22012"},
          {"SELECT setval('s', 0)", "22003"},
          {"SELECT setval('scratch', 3)", "3"},
          {"SELECT count(setval('s', i)) FROM generate_series(1, 500) i", "500"}});
  const std::vector<std::string> all = trail();
  ASSERT_EQ(all.size(), 503U);
  EXPECT_TRUE(all[1].ends_with(": setval of s to 7"));
  EXPECT_TRUE(all[2].ends_with(": setval of s to 9, not yet drawn"));
}

TEST_F(AuditTest, TheEntryOfASetvalHoldsNobodyUpAndFailsNoCommit) {
  given("CREATE SEQUENCE s; CREATE TABLE t (n int)");
  TestSession other(node);
  EXPECT_EQ(sql("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t SELECT setval('s', 7)"), "INSERT 0 1");
  EXPECT_EQ(other("SET lock_timeout = '5s'; SELECT setval('s', 8)"), "8");
  EXPECT_EQ(other("CREATE ROLE meanwhile"), "CREATE ROLE");
  EXPECT_EQ(sql("SELECT setval('s', 9)"), "9");
  EXPECT_EQ(sql("COMMIT"), "COMMIT");
}

TEST_F(AuditTest, ADroppedRoleKeepsItsName) {
  const auto oid =
      static_cast<std::uint32_t>(std::stoul(sql("CREATE ROLE gone; SELECT 'gone'::regrole::oid")));
  given("DROP ROLE gone");
  EXPECT_EQ(node.engine->name_role(oid), "gone");
}

TEST_F(AuditTest, AnEntryThatIsDeliveredTwiceIsKeptOnce) {
  const AuditEntry one{
      .time = wall_now(), .kind = AuditEntry::Kind::kCommand, .author = "al", .text = "pause"};
  AuditEntry other = one;
  other.text = "resume";
  for (int round = 0; round < 2; ++round)
    tideline::must(node.engine->add_to_audit_trail(std::array{one, other}, 1min));
  EXPECT_EQ(trail(), (std::vector<std::string>{"al: pause", "al: resume"}));
}

TEST(Secrets, NeverAppear) {
  for (const char* statement :
       {"CREATE USER a PASSWORD 'hush'", "alter role a encrypted password\n E'hu\\'sh hush'",
        "ALTER ROLE a PASSWORD $x$hush$x$", "ALTER ROLE a PASSWORD /* hush */ U&'hush'",
        "ALTER ROLE a PASSWORD 'x'\n'hush' -- hush",
        "CREATE SUBSCRIPTION s CONNECTION 'postgres://u:hush@h/d' PUBLICATION p",
        "CREATE FUNCTION f() RETURNS void AS $$ALTER ROLE a PASSWORD 'hush'$$ LANGUAGE sql",
        "CREATE FUNCTION f() RETURNS void AS 'ALTER ROLE a PASSWORD ''hush''' LANGUAGE sql",
        ("CREATE FUNCTION f() RETURNS void AS $$BEGIN EXECUTE format('ALTER ROLE a PASSWORD %L', 'hush'); "
         "END$$"),
        "CREATE FUNCTION f() RETURNS void AS 'ALTER ROLE a PASSWORD ''x'\n'hush''' LANGUAGE sql",
        "CREATE FUNCTION f() RETURNS text AS $$SELECT $c$host=h password=hush$c$ $$",
        "ALTER ROLE a SET app.source = $$postgres://u:hush@h/d$$",
        "ALTER ROLE a SET app.db_password = 'hush'", "ALTER ROLE a SET app.password = 'hush'",
        "ALTER ROLE a SET app.password TO 'hush'"})
    EXPECT_FALSE(without_secrets(statement).contains("hush")) << without_secrets(statement);
  EXPECT_EQ(without_secrets("ALTER ROLE a  PASSWORD 'x' VALID UNTIL '2030-01-01'"),
            "ALTER ROLE a PASSWORD '***' VALID UNTIL '2030-01-01'");
}

TEST(Secrets, HideNoFunctionsCode) {
  for (const char* body :
       {"$$DELETE FROM ledger; SELECT 'password'$$", "'DELETE FROM ledger; SELECT ''password'''",
        "'DELETE FROM ledger /* connection */'"})
    EXPECT_TRUE(without_secrets(std::string("AS ") + body).contains("DELETE FROM ledger")) << body;
}

TEST(CommitAuthors, TakeAtMostSixteenBytes) {
  Bytes plain;
  CommitPayload{wall_now(), 1234567, "summary"}.encode(plain);
  for (const auto& [client, shown] :
       std::map<std::string, std::string>{{"10.1.2.3:5432", "10.1.2.3:5432"},
                                          {"[::ffff:10.1.2.3]:80", "10.1.2.3:80"},
                                          {"[2001:db8::a:b]:1", "*:0:0:a:b"},
                                          {"", ""}}) {
    Bytes named;
    CommitPayload{wall_now(), 1234567, "summary", CommitAuthor{UINT32_MAX, client}.encode()}.encode(named);
    EXPECT_LE(named.size(), plain.size() + 16);
    const CommitPayload read = tideline::must(CommitPayload::decode(named));
    EXPECT_EQ(read.transaction, 1234567U);
    EXPECT_EQ(read.summary, "summary");
    const CommitAuthor author = CommitAuthor::decode(read.author).value_or(CommitAuthor());
    EXPECT_EQ(author.role, UINT32_MAX);
    EXPECT_EQ(author.client, shown);
  }
  EXPECT_EQ(tideline::must(CommitPayload::decode(plain)).author, "");
}

}  // namespace
}  // namespace tideline::sql_test
