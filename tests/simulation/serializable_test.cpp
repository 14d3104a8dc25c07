// SERIALIZABLE writers and standbys' readers, while primaries fail in the middle of commits.
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kAnswerTime = 3s;
constexpr const char* kBegin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";

// No key keeps two writers from taking the same number, so any cycle shows as a number that is there twice.
constexpr const char* kTakeNumber = "INSERT INTO taken SELECT count(*) FROM taken RETURNING n; COMMIT";
constexpr const char* kCheckNumbers =
    "SELECT count(*), count(DISTINCT n), coalesce(max(n) + 1, 0) FROM taken; COMMIT";

std::uint64_t checked_count(const Client::Rows& rows) {
  const std::vector<std::string>& counts = rows.at(0);
  if (counts[0] != counts[1] || counts[0] != counts[2])
    broken("mixed state", "{} rows have {} numbers, below {}", counts[0], counts[1], counts[2]);
  return std::stoull(counts[0]);
}

TEST(Serializable, WritersTakeTurnsAndReadersNeverFailThroughFailovers) {
  play_script({}, [](Script& script) {
    script.sql("CREATE TABLE taken (n bigint)");
    std::set<std::uint64_t> acknowledged;
    std::uint64_t conflicts = 0;
    const auto write = [&](const std::stop_token& stop) {
      while (sleep_for(dice().between(1ms, 100ms), stop)) {
        const auto rows =
            Script::try_sql(script.shard.primary(), std::string(kBegin) + kTakeNumber, kAnswerTime);
        if (rows && !acknowledged.insert(std::stoull(rows->at(0).at(0))).second)
          broken("mixed state", "two writers took {}", rows->at(0).at(0));
        if (!rows && rows.error().message.starts_with("40001")) ++conflicts;
      }
    };
    const auto read = [&](const char* name, const std::stop_token& stop) {
      while (sleep_for(dice().between(50ms, 300ms), stop)) {
        const auto rows =
            Script::try_sql(script.node(name), std::string(kBegin) + kCheckNumbers, kAnswerTime);
        if (rows) checked_count(*rows);
        if (!rows && rows.error().message.contains("could not serialize"))
          broken("wrong error", "a reader has failed");
      }
    };
    std::vector<Task> clients;
    for (const char* name : {"n1", "n2", "n3"}) {
      clients.push_back(start_task("writer", write));
      clients.push_back(start_task("reader", std::bind_front(read, name)));
    }
    for (int round = 0; round < 8; ++round) {
      bool is_over = false;
      script.faults.set_trap("txn.line.passed", [&](Host& host) {
        pass(300ms);  // The other writers come to the line meanwhile.
        is_over = true;
        if (round % 2 == 1) host.kill(1s);
      });
      script.await("a commit has stood in the line", [&] { return is_over; });
      script.await_health();
      const std::size_t wanted = acknowledged.size() + 5;
      script.await("writes go on", [&] { return acknowledged.size() >= wanted; });
    }
    clients.clear();
    if (checked_count(script.sql(std::string(kBegin) + kCheckNumbers)) <= *acknowledged.rbegin())
      broken("lost write", "number {} is gone", *acknowledged.rbegin());
    if (conflicts == 0) broken("wrong script", "no two writers met");
  });
}

}  // namespace
}  // namespace tideline::simulation
