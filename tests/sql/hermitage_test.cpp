// The anomalies that the Hermitage suite names, none of which SERIALIZABLE allows.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

constexpr std::string_view kWaits = "waits";
constexpr std::string_view kGoesOn = "goes on";  // In place of a statement, for the one that has waited.
constexpr std::string_view kAll = "SELECT * FROM test ORDER BY id";
constexpr std::string_view kFirst = "SELECT value FROM test WHERE id = 1";
constexpr std::string_view kSecond = "SELECT value FROM test WHERE id = 2";
constexpr std::string_view kThirds = "SELECT * FROM test WHERE value % 3 = 0";

std::string set(int id, int value) {
  return fmt::format("UPDATE test SET value = {} WHERE id = {}", value, id);
}

class HermitageTest : public EngineTest {
 protected:
  struct Step {
    std::size_t session;
    std::string_view text;
    std::string_view answer = "UPDATE 1";
  };

  void play(std::initializer_list<Step> steps, std::string_view contents) {
    given("CREATE TABLE test (id int PRIMARY KEY, value int); INSERT INTO test VALUES (1, 10), (2, 20)");
    std::deque<TestSession> sessions;
    for (int left = 3; left > 0; --left) sessions.emplace_back(node)("BEGIN ISOLATION LEVEL SERIALIZABLE");
    std::future<std::string> waiting;
    for (const auto& [number, text, answer] : steps) {
      TestSession& session = sessions.at(number - 1);
      if (answer == kWaits) {
        waiting = blocked(session, std::string(text));
      } else {
        EXPECT_EQ(text == kGoesOn ? waiting.get() : session(text), answer) << number << ": " << text;
      }
    }
    EXPECT_EQ(sql(kAll), contents);
  }
};

TEST_F(HermitageTest, G0WriteCycles) {
  play({{1, set(1, 11)},
        {2, set(1, 12), kWaits},
        {1, set(2, 21)},
        {1, "COMMIT", "COMMIT"},
        {2, kGoesOn},
        {2, set(2, 22)},
        {2, "COMMIT", "COMMIT"}},
       "1|12;2|22");
}

TEST_F(HermitageTest, G1aAbortedReads) {
  play({{1, set(1, 101)},
        {2, kFirst, "10"},
        {1, "ROLLBACK", "ROLLBACK"},
        {2, kFirst, "10"},
        {2, "COMMIT", "COMMIT"}},
       "1|10;2|20");
}

TEST_F(HermitageTest, G1bIntermediateReads) {
  play({{1, set(1, 101)},
        {2, kFirst, "10"},
        {1, set(1, 11)},
        {1, "COMMIT", "COMMIT"},
        {2, kFirst, "10"},
        {2, "COMMIT", "COMMIT"}},
       "1|11;2|20");
}

TEST_F(HermitageTest, G1cCircularInformationFlow) {
  play({{1, set(1, 11)},
        {2, set(2, 22)},
        {1, kSecond, "20"},
        {2, kFirst, "10"},
        {1, "COMMIT", "COMMIT"},
        {2, "COMMIT", "40001"}},
       "1|11;2|20");
}

TEST_F(HermitageTest, ObservedTransactionVanishes) {
  play({{1, set(1, 11)},
        {1, set(2, 19)},
        {2, set(1, 12), kWaits},
        {1, "COMMIT", "COMMIT"},
        {2, kGoesOn},
        {3, kFirst, "11"},
        {2, set(2, 18)},
        {3, kSecond, "19"},
        {2, "COMMIT", "COMMIT"},
        {3, kAll, "1|11;2|19"},
        {3, "COMMIT", "COMMIT"}},
       "1|12;2|18");
}

TEST_F(HermitageTest, PredicateManyPreceders) {
  play({{1, "SELECT * FROM test WHERE value = 30", ""},
        {2, "INSERT INTO test VALUES (3, 30)", "INSERT 0 1"},
        {2, "COMMIT", "COMMIT"},
        {1, kThirds, ""},
        {1, "COMMIT", "COMMIT"}},
       "1|10;2|20;3|30");
}

TEST_F(HermitageTest, PredicateManyPrecedersOfAWrite) {
  play({{1, "UPDATE test SET value = value + 10", "UPDATE 2"},
        {2, "DELETE FROM test WHERE value = 20", kWaits},
        {1, "COMMIT", "COMMIT"},
        {2, kGoesOn, "DELETE 0"},
        {2, "COMMIT", "40001"}},
       "1|20;2|30");
}

TEST_F(HermitageTest, P4LostUpdate) {
  play({{1, kFirst, "10"},
        {2, kFirst, "10"},
        {1, set(1, 11)},
        {2, set(1, 11), kWaits},
        {1, "COMMIT", "COMMIT"},
        {2, kGoesOn},
        {2, "COMMIT", "40001"}},
       "1|11;2|20");
}

TEST_F(HermitageTest, GSingleReadSkewAlsoOfAPredicateAndOfAWrite) {
  play({{1, kFirst, "10"},
        {2, kAll, "1|10;2|20"},
        {2, set(1, 12)},
        {2, set(2, 18)},
        {2, "COMMIT", "COMMIT"},
        {1, kSecond, "20"},
        {1, kThirds, ""},
        {1, "DELETE FROM test WHERE value = 20", "40001"}},
       "1|12;2|18");
}

TEST_F(HermitageTest, G2ItemWriteSkew) {
  const std::string_view both = "SELECT * FROM test WHERE id IN (1, 2)";
  play({{1, both, "1|10;2|20"},
        {2, both, "1|10;2|20"},
        {1, set(1, 11)},
        {2, set(2, 21)},
        {1, "COMMIT", "COMMIT"},
        {2, "COMMIT", "40001"}},
       "1|11;2|20");
}

TEST_F(HermitageTest, G2AntiDependencyCycles) {
  play({{1, kThirds, ""},
        {2, kThirds, ""},
        {1, "INSERT INTO test VALUES (3, 30)", "INSERT 0 1"},
        {2, "INSERT INTO test VALUES (4, 42)", "INSERT 0 1"},
        {1, "COMMIT", "COMMIT"},
        {2, "COMMIT", "40001"}},
       "1|10;2|20;3|30");
}

TEST_F(HermitageTest, G2WithAReader) {
  play({{1, kAll, "1|10;2|20"},
        {2, set(2, 25)},
        {2, "COMMIT", "COMMIT"},
        {3, kAll, "1|10;2|25"},
        {3, "COMMIT", "COMMIT"},
        {1, set(1, 0), "40001"}},
       "1|10;2|25");
}

}  // namespace
}  // namespace tideline::sql_test
