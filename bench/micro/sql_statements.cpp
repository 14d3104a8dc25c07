// The processor time that one session spends on common statements, without a network or a standby.
#include <ctime>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

constexpr int kAccounts = 1000;  // Few enough to stay in the processor's cache.

double thread_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// The best of several rounds, as other work on the machine only ever adds.
void measure(std::string_view name, int times, const std::function<void(const std::string& id)>& body) {
  double best = std::numeric_limits<double>::max();
  for (int round = 0; round < 20; ++round) {
    const double start = thread_microseconds();
    for (int i = 0; i < times; ++i) body(std::to_string(1 + i % kAccounts));
    best = std::min(best, (thread_microseconds() - start) / times);
  }
  fmt::print("{:44}{:9.2f} us\n", name, best);
}

void run() {
  TestNode node;
  node.lead();
  TestSession sql(node);
  Session& session = *sql.session;
  const auto query = [&](const std::string& text) {
    sql(text);
    CHECK(sql.error.message.empty());
  };
  query(fmt::format(R"(
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, postings bigint NOT NULL, holder text NOT NULL);
    CREATE TABLE transfers (id uuid PRIMARY KEY, payer bigint NOT NULL, payee bigint NOT NULL,
                            amount bigint NOT NULL CHECK (amount > 0), at timestamptz NOT NULL DEFAULT now());
    INSERT INTO accounts SELECT n, 0, 0, repeat(md5(n::text), 5) FROM generate_series(1, {}) AS n)",
                    kAccounts));
  const std::string read = "SELECT balance FROM accounts WHERE id = ";
  CHECK(session.parse("begin", "BEGIN", {}) && session.parse("commit", "COMMIT", {}) &&
        session.parse("read", read + "$1", {}));
  CHECK(session.parse(
      "insert", "INSERT INTO transfers (id, payer, payee, amount) VALUES (gen_random_uuid(), $1, $1, $1)",
      {}));
  CHECK(session.parse(
      "post", "UPDATE accounts SET balance = balance + $1, postings = postings + 1 WHERE id = $1", {}));

  measure("point read, prepared", 5000,
          [&](const std::string& id) { CHECK(sql.execute("read", {id}) == "0" && session.sync()); });
  measure("point read, unnamed statement", 5000, [&](const std::string& id) {
    CHECK(session.parse("", read + "$1", {}) && sql.execute("", {id}) == "0" && session.sync());
  });
  measure("point read, as text", 2000, [&](const std::string& id) { query(read + id); });
  measure("payment: BEGIN, INSERT, 2 UPDATEs, COMMIT", 2000, [&](const std::string& id) {
    for (const std::string_view statement : {"begin", "insert", "post", "post", "commit"}) {
      const BoundParameter parameter{id};
      const std::size_t count = statement == "begin" || statement == "commit" ? 0 : 1;
      CHECK(session.bind("", statement, {&parameter, count}, {}) && session.describe_portal("") &&
            session.execute("", 0));
    }
    CHECK(session.sync());
  });
  std::string insert = "INSERT INTO transfers (id, payer, payee, amount) VALUES ";
  for (int row = 1; row <= 100; ++row)
    insert += fmt::format("{0}(gen_random_uuid(), {1}, {1}, {1})", row == 1 ? "" : ", ", row);
  measure("insert of 100 rows, as text", 20, [&](const std::string&) { query(insert); });
}

}  // namespace
}  // namespace tideline::sql_test

int main() { tideline::sql_test::run(); }
