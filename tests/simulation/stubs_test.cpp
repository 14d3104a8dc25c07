// Scripted scenarios of insertions that read no leaf.
#include <fmt/ranges.h>

#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr int kOldPayments = 5000;
constexpr int kPayments = 60;

void create_the_past(Script& script) {
  script.sql(
      "CREATE TABLE transfers (id text PRIMARY KEY, number int, reference text);"
      "CREATE INDEX ON transfers (reference);"
      "CREATE TABLE entries (id text PRIMARY KEY, transfer text REFERENCES transfers, note text)");
  // The entries are larger than the cache and read no transfer, so no tree stays in frames.
  for (int first = 0; first < kOldPayments; first += 1000) {
    script.sql(
        fmt::format("INSERT INTO transfers SELECT md5(n::text), n, repeat(md5('r' || n), 6) "
                    "FROM generate_series({0}, {0} + 999) n",
                    first));
  }
  for (int first = 0; first < kOldPayments; first += 1000) {
    script.sql(
        fmt::format("INSERT INTO entries SELECT md5('e' || n), NULL, repeat('x', 400) "
                    "FROM generate_series({0}, {0} + 999) n",
                    first));
  }
}

// Three insertions, a look before them, and one for the foreign key.
void pay(Script& script, int number) {
  const Client::Rows seen = script.sql(
      fmt::format("SELECT 1 FROM transfers WHERE id = md5('{0}');"
                  "INSERT INTO transfers VALUES (md5('{0}'), {0}, md5('r{0}')) ON CONFLICT DO NOTHING;"
                  "INSERT INTO entries VALUES (md5('e{0}'), md5('{0}')) RETURNING 2",
                  number));
  if (seen != Client::Rows{{"2"}}) broken("altered write", "payment {} gave {}", number, seen);
}

StubStatistics stubs_of(const Host& host) {
  pass(1s);  // For its next status.
  return host.status->pages.stubs;
}

void require_payments(Script& script, int count) {
  const std::string all = std::to_string(count);
  const Client::Rows found = script.sql(fmt::format(
      "INSERT INTO transfers SELECT md5(n::text), -1 FROM generate_series({}, {}) n ON CONFLICT DO NOTHING;"
      "SELECT count(*) FROM transfers; SELECT count(*) FROM entries;"
      "SELECT count(*) FROM transfers WHERE reference > '' AND number >= 0",
      kOldPayments, count - 1));
  if (found != Client::Rows{{all}, {all}, {all}}) broken("lost write", "{} of {} payments", found, count);
}

class StubsOfLeaves : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Stubs, StubsOfLeaves, testing::Values("on", "checked", "off"));

TEST_P(StubsOfLeaves, ServeEveryKindOfInsertionAndLoseNoneInAFailover) {
  const std::string setting = GetParam();
  const auto adjust = [&](Config& config) {
    config.cache_size = 2 * kMiB;
    config.edit_memory = 0;
    config.leaf_stubs = setting;
  };
  play_script({.adjust = adjust}, [&](Script& script) {
    create_the_past(script);
    int paid = kOldPayments;
    for (int failovers = 0; failovers < 2; ++failovers) {
      script.await_health();
      Host& primary = script.await_primary();
      const StubStatistics before = stubs_of(primary);
      for (const int end = paid + kPayments; paid < end; ++paid) pay(script, paid);
      const StubStatistics after = stubs_of(primary);
      const std::uint64_t insertions = after.edits - before.edits;
      const std::uint64_t lookups = after.reads - before.reads;
      tell("{} insertions and {} lookups went through stubs", insertions, lookups);
      if (setting == "off" ? after.bytes + insertions + lookups != 0
                           : insertions < kPayments || lookups < kPayments / 2)
        broken("unused stubs", "{} insertions and {} lookups in round {}", insertions, lookups, failovers);
      primary.cut_power(5s);
      pass(5s);
    }
    script.await_health();
    require_payments(script, paid);
  });
}

}  // namespace
}  // namespace tideline::simulation
