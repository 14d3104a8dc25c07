// What publishing every table costs one session's payments, and how fast one decoder reads them.
#include <ctime>

#include "changes/change_decoder.h"
#include "sql/engine_fixture.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

constexpr int kAccounts = 4000;
constexpr int kPayments = 2000;  // In a round.
constexpr int kRounds = 15;      // The best counts, as other work on the machine only ever adds.

double thread_seconds_for(const std::function<void()>& work) {
  std::array<timespec, 2> times{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, times.data());
  work();
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &times[1]);
  return static_cast<double>(times[1].tv_sec - times[0].tv_sec) +
         static_cast<double>(times[1].tv_nsec - times[0].tv_nsec) / 1e9;
}

class Ledger {
 public:
  Ledger() : sql_((node_.lead(), node_)) {
    query(fmt::format(R"(
      CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, postings bigint NOT NULL, holder text);
      CREATE TABLE transfers (id uuid PRIMARY KEY, payer bigint, payee bigint, amount bigint, at timestamptz);
      CREATE TABLE entries (account bigint, number bigint, amount bigint, PRIMARY KEY (account, number));
      CREATE TABLE receipts (slot bigint PRIMARY KEY, body bytea);
      INSERT INTO accounts SELECT n, 0, 0, repeat(md5(n::text), 5) FROM generate_series(1, {0}) AS n;
      INSERT INTO receipts SELECT generate_series(0, {0} / 4))",
                      kAccounts));
    std::string body = "gen_random_bytes(1024)";
    for (int kib = 1; kib < 7; ++kib) body += " || gen_random_bytes(1024)";
    prepare("begin", "BEGIN");
    prepare("receipt", "UPDATE receipts SET body = " + body + " WHERE slot = $1::bigint / 4");
    prepare("transfer", "INSERT INTO transfers VALUES (gen_random_uuid(), $1, $1, $1, now())");
    prepare("post", "UPDATE accounts SET balance = balance + $1, postings = postings + 1 WHERE id = $1");
    prepare("enter", "INSERT INTO entries SELECT id, postings, id FROM accounts WHERE id = $1");
    prepare("commit", "COMMIT");
  }

  void measure(bool receipts) {
    std::map<std::string, double> best;
    const auto keep = [&](const std::string& name, double each) {
      best[name] = best.contains(name) ? std::min(best[name], each / kPayments) : each / kPayments;
    };
    for (int round = 0; round < 2 * kRounds; ++round) {
      const bool published = round % 2 == 1;
      query(published ? "CREATE PUBLICATION p FOR ALL TABLES" : "DROP PUBLICATION IF EXISTS p");
      const std::string name = published ? ", published" : ", not published";
      const Lsn start = log().end();
      keep("us of the session" + name, 1e6 * thread_seconds_for([&] { pay(receipts); }));
      keep("bytes of log" + name, static_cast<double>(log().end().bytes_since(start)));
      if (!published) continue;
      keep("us of the decoder, text", 1e6 * decode(start, false));
      keep("us of the decoder, binary", 1e6 * decode(start, true));
    }
    fmt::print("A payment of {}\n", receipts ? "six rows, one a receipt" : "five rows");
    for (const auto& [name, each] : best) fmt::print("  {:36}{:9.2f}\n", name, each);
  }

 private:
  [[nodiscard]] Log& log() const { return *node_.storage.log; }
  void query(const std::string& text) const { CHECK(sql_.session->query(text)); }
  void prepare(std::string_view name, const std::string& text) const {
    CHECK(sql_.session->parse(name, text, {}));
  }

  void pay(bool receipts) {
    for (int payment = 0; payment < kPayments; ++payment) {
      const std::vector payer{std::to_string(1 + payment * 7919 % kAccounts)};
      const std::vector payee{std::to_string(1 + payment * payment % 97)};
      sql_.execute("begin");
      if (receipts) sql_.execute("receipt", payer);
      sql_.execute("transfer", payer);
      for (const auto* account : {&payer, &payee}) {
        sql_.execute("post", *account);
        sql_.execute("enter", *account);
      }
      CHECK(sql_.execute("commit") == "COMMIT" && sql_.session->sync());
    }
  }

  // Leaves out reading the log, and sending.
  double decode(Lsn start, bool binary) {
    Runtime& runtime = dynamic_cast<Connection&>(*sql_.session).runtime();
    changes::ChangeDecoder decoder(
        runtime.services, runtime,
        {.publications = {"p"}, .binary = binary, .restart = start, .confirmed = start});
    const Lsn end = log().end();
    CHECK(log().flushed().wait(end));
    double seconds = 0;
    int commits = 0;
    while (const std::size_t size = tideline::must(log().read(decoder.position(), end, buffer_.span()))) {
      seconds += thread_seconds_for([&] {
        decoder.feed({buffer_.data(), size},
                     [&](Lsn, ByteView message) { commits += message[0] == 'C' ? 1 : 0; });
      });
    }
    CHECK(commits == kPayments);
    return seconds;
  }

  TestNode node_;
  TestSession sql_;
  AlignedBuffer buffer_{kMiB};
};

}  // namespace
}  // namespace tideline::sql_test

int main() {
  for (const bool receipts : {false, true}) tideline::sql_test::Ledger().measure(receipts);
}
