#include "simulation/turnover.h"

#include <fmt/ranges.h>

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 30s;

}  // namespace

// What `sql` leaves open lasts as long as the client.
Client Turnover::begin(std::string_view sql) {
  Client client = must("connecting", Client::connect(shard_.primary().config, kPatience));
  must(std::string(sql), client.query(sql, kPatience));
  return client;
}

std::string Turnover::create(std::uint64_t rows) {
  std::string name = fmt::format("turnover_{}", ++tables_);
  begin(
      fmt::format("CREATE TABLE {0} (k int PRIMARY KEY, note text);"
                  "INSERT INTO {0} SELECT k, rpad('{0}', 200, '.') FROM generate_series({1}, {2}) k;"
                  "INSERT INTO register VALUES ('{0}', {1}, {2})",
                  name, tables_, tables_ + rows - 1));
  return name;
}

void Turnover::play(const std::function<void(bool incremental)>& back_up) {
  tell("TURNOVER");
  count("turnovers");
  begin("CREATE TABLE register (name text PRIMARY KEY, low int, high int); CREATE TABLE job (k int)");
  // An open writer makes a restored shard repeat clean-up. An open reader puts clean-up off.
  std::optional<Client> writer;
  std::optional<Client> reader;
  const auto let_clean_up_run = [] { pass(dice().one_in(8) ? 0s : dice().between(500ms, 1500ms)); };
  for (std::uint64_t rounds = 1 + dice().below(2); rounds > 0; --rounds) {
    const std::string staging = create(100 + dice().below(2500));
    if (!writer && !dice().one_in(4)) writer = begin("BEGIN; INSERT INTO job VALUES (1)");
    if (!dice().one_in(4)) reader = begin("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM job");
    begin(fmt::format("DELETE FROM {0} WHERE k > {1}; UPDATE register SET high = {1} WHERE name = '{0}'",
                      staging, tables_ + dice().below(10)));
    back_up(dice().one_in(2));
    reader.reset();
    let_clean_up_run();
    for (std::uint64_t heirs = dice().below(9); heirs > 0; --heirs) create(1 + dice().below(8));
    if (!dice().one_in(8))
      begin(fmt::format("DROP TABLE {0}; DELETE FROM register WHERE name = '{0}'", staging));
    let_clean_up_run();
    back_up(true);
  }
}

Client::Rows Turnover::audit(const Config& node, const std::string& where) {
  Client client = must("connecting to " + where, Client::connect(node, kPatience));
  const auto read = [&](const std::string& sql) {
    auto rows = client.query(sql, kPatience);
    if (!rows) broken("wrong restore", "{} answers `{}` with {}", where, sql, rows.error().message);
    return *std::move(rows);
  };
  const Client::Rows names =
      read("SELECT tablename FROM pg_tables WHERE tablename LIKE 'turnover%' ORDER BY 1");
  if (names.empty()) return {};
  if (names != read("SELECT name FROM register ORDER BY 1"))
    broken("wrong restore", "{} has the tables {}, which are not those of its register", where, names);
  Client::Rows all;
  for (const auto& entry : read("SELECT name, low, high FROM register ORDER BY 1")) {
    Client::Rows expected;
    for (int key = std::stoi(entry[1]); key <= std::stoi(entry[2]); ++key)
      expected.push_back({std::to_string(key), fmt::format("{:.<200}", entry[0])});
    const Client::Rows found = read(fmt::format("SELECT k, note FROM {} ORDER BY k", entry[0]));
    if (found != expected)
      broken("wrong restore", "{} has {} rows in {}, unlike its {}", where, found.size(), entry[0],
             expected.size());
    all.insert(all.end(), found.begin(), found.end());
  }
  return all;
}

}  // namespace tideline::simulation
