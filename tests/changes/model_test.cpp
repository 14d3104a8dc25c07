// Random transactions overlap, and the node restarts. A consumer that keeps reconnecting must then pass
// through just the states that queries saw after each commit.
#include <random>

#include "changes/consumer.h"

namespace tideline::changes_test {
namespace {

constexpr int kSessions = 4;
constexpr int kKeysEach = 60;  // No two sessions share a key, so none waits.

class Model : public testing::TestWithParam<int> {
 protected:
  struct Commit {
    Lsn by;
    std::size_t digest;
  };

  int below(int limit) { return static_cast<int>(random_() % limit); }
  [[nodiscard]] Lsn end() const { return node_.storage.log->end(); }

  // Around the limits of a leaf, a page, a piece of notes, and a list of pages.
  std::string value(bool for_many) {
    constexpr std::array kSizes{0, 3, 40, 400, 1990, 2030, 8150, 16350, 40000};
    if (below(10) == 0) return "NULL::bytea";
    const int size = !for_many && below(150) == 0 ? 600'000 : kSizes.at(below(for_many ? 6 : 9)) + below(40);
    return fmt::format("decode(repeat('{:02x}', {}) || '{:02x}', 'hex')", below(3), size, below(2));
  }

  std::string statement(TestSession& session, int first_key) {
    const int key = first_key + below(kKeysEach);
    const int other = first_key + below(kKeysEach);
    const std::string range = fmt::format("id BETWEEN {} AND {}", key, other);
    switch (below(20)) {
      case 0:
        return fmt::format("INSERT INTO parent VALUES ({}, 0, {})", key, value(false));
      case 1:
      case 2:
        return fmt::format(
            "INSERT INTO parent SELECT g, 0, {} FROM generate_series({}, {}) g WHERE g NOT IN (SELECT id "
            "FROM parent)",
            value(true), key, other);
      case 3:
        for (int id = key; id < other; ++id) session.copy_input.push_back(fmt::format("{}\t1\tcopied\n", id));
        return fmt::format("DELETE FROM parent WHERE {}; COPY parent FROM STDIN", range);
      case 4:
        return fmt::format(
            "INSERT INTO parent VALUES ({}, 0, {}) ON CONFLICT (id) DO UPDATE SET n = parent.n + 1", key,
            value(false));
      case 5:
        return fmt::format("UPDATE parent SET v = {} WHERE id = {}", value(false), key);
      case 6:
        return "UPDATE parent SET n = n + 1 WHERE " + range;
      case 7:
        return fmt::format("UPDATE parent SET n = 100 / (id - {}) WHERE {}", other, range);
      case 8:
        return fmt::format("UPDATE parent SET id = {} WHERE id = {}", other, key);
      case 9:
        return fmt::format("DELETE FROM {} WHERE {}", below(2) == 0 ? "parent" : "loner", range);
      case 10:
      case 11:
        return fmt::format("INSERT INTO child SELECT id, id, {} FROM parent WHERE {} ON CONFLICT DO NOTHING",
                           value(true), range);
      case 12:
        return fmt::format("UPDATE child SET v = {} WHERE id = {}", value(false), key);
      case 13:
        return fmt::format("DELETE FROM loner WHERE {0}; INSERT INTO loner SELECT * FROM parent WHERE {0}",
                           range);
      case 14:
        return fmt::format("UPDATE loner SET v = {} WHERE {}", value(true), range);
      case 15:
        return "SAVEPOINT s";
      case 16:
        return below(3) == 0 ? "ROLLBACK TO outermost; SAVEPOINT s" : "ROLLBACK TO s";
      default:
        return below(5) == 0 ? "ROLLBACK" : "COMMIT";
    }
  }

  // The last ones never commit.
  void run_transactions(int steps) {
    constexpr std::string_view kBegin = "BEGIN; SAVEPOINT outermost; SAVEPOINT s";
    TestSession observer(node_);
    std::deque<TestSession> sessions;
    for (int i = 0; i < kSessions; ++i) sessions.emplace_back(node_)(kBegin);
    for (int step = 0; step < steps; ++step) {
      const int number = below(kSessions);
      TestSession& session = sessions[number];
      const std::string text = statement(session, number * kKeysEach);
      if (const auto outcome = session.session->query(text); !outcome) {
        ASSERT_THAT(outcome.error().sqlstate, testing::AnyOf("23505", "22012")) << outcome.error().message;
        session("ROLLBACK TO s");
      }
      if (text == "COMMIT") observe(observer);
      if (text == "COMMIT" || text == "ROLLBACK") session(kBegin);
    }
  }

  void observe(TestSession& observer) {
    std::string all;
    for (const auto& [table, rows] : copy_) all += observer("SELECT * FROM " + table + " ORDER BY id") + '\n';
    commits_.push_back({end(), std::hash<std::string>()(all)});
  }

  [[nodiscard]] std::size_t digest_of_copy() const {
    std::string all;
    for (const auto& [table, rows] : copy_) {
      for (const auto& [id, row] : rows) all.append(row).append(id == rows.rbegin()->first ? "" : ";");
      all += '\n';
    }
    return std::hash<std::string>()(all);
  }

  void apply(const Message& change) {
    const auto joined = [](const Tuple& row) { return fmt::format("{}", fmt::join(row, "|")); };
    auto& rows = copy_.at(change.tables[0]);
    if (change.kind == 'T') return rows.clear();
    if (change.kind != 'I') {
      const int id = std::stoi((change.old_row.empty() ? change.new_row : change.old_row)[0]);
      ASSERT_TRUE(change.tables[0] != "child" || rows.at(id) == joined(change.old_row));
      ASSERT_EQ(rows.erase(id), 1);
    }
    ASSERT_TRUE(change.kind == 'D' ||
                rows.emplace(std::stoi(change.new_row[0]), joined(change.new_row)).second);
  }

  // Those that had been made before `position`.
  void check_commits(Lsn position) {
    for (; !commits_.empty() && commits_.front().by < position; commits_.pop_front())
      ASSERT_EQ(digest_of_copy(), commits_.front().digest);
  }

  // Reads a stretch of the log, and confirms only some of it.
  void connect_once(changes::DecoderOptions& slot) {
    slot.memory_bytes = below(2) == 0 ? below(100'000) : 16 * kMiB;
    Consumer consumer(node_, slot);
    for (const Message& message : consumer.read_until(std::min(end(), slot.confirmed + below(3 * kMiB)))) {
      if (message.kind == 'B') transaction_.clear();
      if (std::string_view("IUDT").contains(message.kind)) transaction_.push_back(message);
      if (message.kind != 'C') continue;
      check_commits(message.position);
      for (const Message& change : transaction_) {
        ASSERT_TRUE(change.position < message.position && positions_.insert(change.position).second);
        apply(change);
      }
      slot.confirmed = message.position;
      slot.restart = consumer.decoder().restart_for(slot.confirmed);
      if (below(8) == 0) return;
    }
    slot.confirmed = std::max(slot.confirmed, consumer.decoder().position());
    slot.restart = consumer.decoder().restart_for(slot.confirmed);
  }

  void run() {
    node_.lead();
    ASSERT_EQ(TestSession(node_)(
                  "CREATE TABLE parent (id int PRIMARY KEY, n int, v bytea); CREATE INDEX ON parent (n);"
                  "CREATE TABLE loner (id int PRIMARY KEY, n int, v bytea);"
                  "CREATE TABLE child (id int PRIMARY KEY, n int UNIQUE REFERENCES parent ON UPDATE CASCADE "
                  "ON DELETE CASCADE, v bytea);"
                  "ALTER TABLE child REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR ALL TABLES"),
              "CREATE PUBLICATION");
    const Lsn start = end();
    for (int life = 0; life < 2; ++life) {
      ASSERT_NO_FATAL_FAILURE(run_transactions(300));
      node_.restart();
      TestSession session(node_);
      ASSERT_EQ(session("TRUNCATE loner"), "TRUNCATE TABLE");
      observe(session);
    }
    changes::DecoderOptions slot{.publications = {"p"}, .restart = start, .confirmed = start};
    for (const Lsn last = end(); slot.confirmed < last;) ASSERT_NO_FATAL_FAILURE(connect_once(slot));
    check_commits(Lsn::max());
    // No transaction is open, so nothing holds the restart back.
    Consumer idle(node_, slot);
    EXPECT_EQ(idle.read(), "");
    EXPECT_EQ(idle.decoder().restart_for(idle.decoder().position()), idle.decoder().position());
    EXPECT_GT(positions_.size(), 100);
  }

 private:
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  TestNode node_;
  std::deque<Commit> commits_;
  std::map<std::string, std::map<int, std::string>> copy_{{"child", {}}, {"loner", {}}, {"parent", {}}};
  std::vector<Message> transaction_;
  std::set<Lsn> positions_;
};

TEST_P(Model, AConsumerPassesThroughEveryCommittedState) { run(); }

INSTANTIATE_TEST_SUITE_P(Seeds, Model, testing::Range(1, 5));

}  // namespace
}  // namespace tideline::changes_test
