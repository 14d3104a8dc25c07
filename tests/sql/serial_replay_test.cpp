// Sessions run random SERIALIZABLE transactions side by side. One session then repeats those that committed,
// in log order and on another database, and must get every answer again.
#include <random>
#include <thread>

#include "log/each_record.h"
#include "runtime/sanitizers.h"
#include "sql/engine_fixture.h"
#include "sql/system/transaction_functions.h"

namespace tideline::sql_test {
namespace {

constexpr const char* kSchema = R"(
  CREATE TABLE done (n int);
  CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), code int UNIQUE, tag int);
  CREATE INDEX by_tag ON accounts (tag);
  INSERT INTO accounts SELECT n, 5, n, n % 4 FROM generate_series(0, 9) n;
  CREATE TABLE entries (day int, id int, account int REFERENCES accounts ON DELETE CASCADE, PRIMARY KEY (day, id))
    PARTITION BY RANGE (day);
  CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (2);
  CREATE TABLE late PARTITION OF entries FOR VALUES FROM (2) TO (4);
  CREATE TABLE totals (id int PRIMARY KEY, n bigint); INSERT INTO totals VALUES (0, 0), (1, 0);
  CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
  CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE totals SET n = (n + coalesce((SELECT balance FROM accounts WHERE id = NEW.account), 0)) % 97 WHERE id = NEW.id % 2;
    RETURN NEW; END $$;
  CREATE TRIGGER book BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION book();
  CREATE TABLE scraps (n int))";

// Each ? becomes a number below 12, and each # one below 4.
constexpr std::array kReads{
    "SELECT balance FROM accounts WHERE id = ?",
    "SELECT tag FROM accounts WHERE code = ?",
    "SELECT id, balance FROM accounts WHERE tag = # ORDER BY id",
    "SELECT count(*) FROM accounts WHERE id BETWEEN ? AND ?",
    "SELECT id FROM accounts WHERE id > ? ORDER BY id LIMIT 1",
    "SELECT id, code FROM accounts WHERE id < ? ORDER BY id DESC LIMIT 2",
    "SELECT * FROM entries WHERE day = # ORDER BY id",
    "SELECT count(*), sum(a.tag) FROM entries e JOIN accounts a ON a.id = e.account WHERE e.id = #",
    "SELECT n + fee() FROM totals WHERE id = # % 2",
    "SELECT count(*) FROM scraps"};
constexpr std::array kWrites{
    "UPDATE accounts SET balance = balance + fee() WHERE id = ? RETURNING balance",
    "UPDATE accounts SET balance = balance + 1 WHERE code = ? RETURNING *",
    "UPDATE accounts SET balance = balance - 3 WHERE id = ?",
    "UPDATE accounts SET balance = balance - 4 WHERE id = ? AND balance >= 4",
    "UPDATE accounts SET balance = (balance + 1) % 9 WHERE tag = #",
    "UPDATE accounts SET balance = (balance + 2) % 9 WHERE id BETWEEN ? AND ? AND balance < 6",
    "UPDATE accounts SET tag = # WHERE id = ?",
    "UPDATE accounts SET code = ? WHERE id = ?",
    "UPDATE accounts SET id = ? WHERE id = ?",
    "UPDATE accounts a SET balance = b.balance FROM accounts b WHERE a.id = ? AND b.code = ?",
    "DELETE FROM accounts WHERE id = ? RETURNING *",
    "INSERT INTO accounts VALUES (?, 5, ?, #)",
    "INSERT INTO accounts VALUES (?, 5, ?, #) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts VALUES (?, 5, ?, #) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance - 2 "
    "RETURNING *",
    "INSERT INTO accounts VALUES (?, 5, ?, #) ON CONFLICT (code) DO UPDATE SET tag = excluded.tag WHERE "
    "accounts.balance > 3",
    "SELECT balance FROM accounts WHERE id = ? FOR UPDATE",
    "SELECT balance FROM accounts WHERE id = ? FOR SHARE",
    "SELECT balance FROM accounts WHERE id = ? FOR KEY SHARE",
    "SELECT id, balance FROM accounts WHERE balance > # ORDER BY id LIMIT 1 FOR UPDATE",
    "INSERT INTO entries VALUES (#, #, ?)",
    "UPDATE entries SET day = # WHERE day = # AND id = #",
    "DELETE FROM entries WHERE day = # AND id < #",
    "INSERT INTO scraps SELECT # WHERE (SELECT count(*) FROM scraps) < 9"};
constexpr std::array kSchemaChanges{
    "ALTER TABLE entries DETACH PARTITION late",
    "ALTER TABLE entries ATTACH PARTITION late FOR VALUES FROM (2) TO (4)",
    "DROP INDEX by_tag",
    "CREATE INDEX by_tag ON accounts (tag)",
    "TRUNCATE scraps",
    "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT #'"};

using Steps = std::vector<std::pair<std::string, std::string>>;  // Each statement with its answer.

struct Committed {
  std::map<std::uint64_t, Steps> writers;     // By transaction.
  std::multimap<std::size_t, Steps> readers;  // By the commits that they saw.
  int conflicts = 0;
};

class RandomSession {
 public:
  RandomSession(TestNode& node, unsigned seed) : session_(node), random_(seed) {}

  void run_transaction() {
    steps_.clear();
    has_failed_ = false;
    session_("BEGIN ISOLATION LEVEL SERIALIZABLE");
    const unsigned kind = random_() % 40;
    kind < 5 ? read() : write(kind == 5);
    session_("ROLLBACK");
  }

  Committed committed;

 private:
  std::string pick(std::span<const char* const> patterns) {
    std::string text;
    for (const char letter : std::string_view(patterns[random_() % patterns.size()]))
      text += letter == '?' || letter == '#' ? std::to_string(random_() % (letter == '?' ? 12 : 4))
                                             : std::string(1, letter);
    return text;
  }

  // False after an error.
  bool step(const std::string& text) {
    if (has_failed_) return false;
    session_.error = {};
    steps_.emplace_back(text, session_(text));
    const std::string& state = session_.error.sqlstate;
    EXPECT_FALSE(state.starts_with("XX")) << text << ": " << session_.error.message;
    committed.conflicts += state == "40001" ? 1 : 0;
    has_failed_ = !state.empty() && !state.starts_with("23");
    std::this_thread::yield();
    return state.empty();
  }

  void read() {
    const std::size_t seen = std::stoul(session_("SELECT count(*) FROM done"));
    for (int left = 3; left > 0; --left) step(pick(kReads));
    EXPECT_NE(steps_.back().second, "40001");
    if (step("COMMIT")) committed.readers.emplace(seen, steps_);
  }

  void write(bool changes_schema) {
    for (unsigned left = 1 + random_() % 4; left > 0; --left) {
      if (random_() % 3 == 0) {
        step(pick(kReads));
        continue;
      }
      step("SAVEPOINT p");
      if (!step(pick(kWrites)) || random_() % 6 == 0) step("ROLLBACK TO p");
    }
    if ((changes_schema && !step(pick(kSchemaChanges))) || !step("INSERT INTO done VALUES (0)")) return;
    const std::uint64_t id = std::stoull(session_("SELECT txid_current()"));
    if (step("COMMIT")) committed.writers.emplace(id, steps_);
  }

  TestSession session_;
  std::mt19937 random_;
  Steps steps_;
  bool has_failed_ = false;
};

void repeat(TestSession& session, const Steps& steps) {
  std::string story;
  session("BEGIN");
  for (const auto& [text, answer] : steps) {
    story += fmt::format("{} -> {}\n", text, answer);
    ASSERT_EQ(session(text), answer) << story;
  }
}

class SerialReplayTest : public EngineTest, public testing::WithParamInterface<unsigned> {};

TEST_P(SerialReplayTest, GivesEveryAnswerAgain) {
  constexpr unsigned kSessions = 4;
  constexpr int kTransactions = TIDELINE_ASAN || TIDELINE_TSAN ? 100 : 500;
  given(kSchema);
  Log& log = node.storage.cache->log();
  const Retention::Hold hold = log.retention().hold_all("the order of commits");
  const Lsn start = log.end();
  std::vector<std::future<Committed>> running;
  running.reserve(kSessions);
  for (unsigned i = 0; i < kSessions; ++i) {
    running.push_back(std::async(std::launch::async, [&, seed = GetParam() * kSessions + i] {
      RandomSession session(node, seed);
      for (int left = kTransactions; left > 0; --left) session.run_transaction();
      return session.committed;
    }));
  }
  Committed all;
  for (auto& each : running) {
    Committed some = each.get();
    all.writers.merge(some.writers);
    all.readers.merge(some.readers);
    all.conflicts += some.conflicts;
  }
  RecordProperty("conflicts", all.conflicts);
  RecordProperty("commits", static_cast<int>(all.writers.size()));

  std::vector<const Steps*> in_log_order;
  const Lsn end = log.end();
  ASSERT_TRUE(log.flushed().wait(end));
  tideline::must(for_each_record(log, start, end, [&](const Record& record) -> Result<> {
    if (record.kind != RecordKind::kCommit) return {};
    const auto found =
        all.writers.find(xid8_of(txn::TransactionId{TRY(CommitPayload::decode(record.payload)).transaction}));
    if (found != all.writers.end()) in_log_order.push_back(&found->second);
    return {};
  }));
  ASSERT_EQ(in_log_order.size(), all.writers.size());
  ASSERT_GT(in_log_order.size(), kTransactions / 2);

  TestNode second;
  second.lead();
  TestSession alone(second);
  ASSERT_TRUE(alone.session->query(kSchema));
  for (std::size_t commits = 0;; ++commits) {
    for (auto [reader, last] = all.readers.equal_range(commits); reader != last; ++reader)
      ASSERT_NO_FATAL_FAILURE(repeat(alone, reader->second));
    if (commits == in_log_order.size()) break;
    ASSERT_NO_FATAL_FAILURE(repeat(alone, *in_log_order[commits]));
  }
  for (const char* table : {"accounts", "early", "late", "totals", "scraps"}) {
    const std::string contents = fmt::format("SELECT t::text FROM {} t ORDER BY 1", table);
    EXPECT_EQ(sql(contents), alone(contents));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SerialReplayTest, testing::Range(0U, 3U));

}  // namespace
}  // namespace tideline::sql_test
