#include "simulation/load.h"

#include <fmt/ranges.h>

#include "simulation/enquiries.h"

namespace tideline::simulation {
namespace {

constexpr Duration kLoginPatience = 1s;
constexpr Duration kPatience = 3s;

// See the table in docs/guarantees.md.
bool is_refusal(const Error& error) {
  return error.code == ErrorCode::kInvalid &&
         std::ranges::any_of(std::array{"40001", "40P01", "23", "53100", "57014"},
                             [&](const char* state) { return error.message.starts_with(state); });
}

}  // namespace

Snapshot snapshot_in(std::span<const std::vector<std::string>> rows, const std::string& where) {
  if (rows.size() != kTills + kAccounts)
    broken("mixed state", "{} has {} rows in its books", where, rows.size());
  Snapshot snapshot;
  for (std::size_t till = 0; till < kTills; ++till) snapshot.tills[till] = std::stoull(rows[till][0]);
  for (std::size_t i = 0; i < kAccounts; ++i) snapshot.balances[i] = std::stoll(rows[kTills + i][0]);
  return snapshot;
}

// No fault excuses these: bad SQL, a missing table, a duplicate key, an internal error or damage.
void require_excusable(const Error& error, const Host& host) {
  const bool wrong = std::ranges::any_of(std::array{"22", "23", "42", "XX"},
                                         [&](const char* state) { return error.message.starts_with(state); });
  if (wrong && !((host.damaged || host.disk_has_failed) && error.message.starts_with("XX001")))
    broken("wrong error", "{}: {}", host.machine.name, error.message);
}

Load::Load(Shard& shard) : shard_(shard), pause_(dice().spread(30ms, 300ms)), large_rows_(dice().below(4)) {
  create_tables();
  start_writing();
}

void Load::start_writing() {
  for (std::size_t till = 0; till < kTills; ++till)
    writers_.push_back(start_task("writer", std::bind_front(&Load::write, this, till)));
}

void Load::create_tables() {
  const auto create = [&]() -> Result<> {
    TRY(TRY(Client::connect(shard_.primary().config, kLoginPatience))
            .query(fmt::format(
                       "CREATE TABLE books (id int PRIMARY KEY, value bigint, filler text);"
                       "CREATE TABLE transfers (id bigint PRIMARY KEY, number bigserial, copies int, receipt "
                       "text);"
                       "INSERT INTO books SELECT id, 0, repeat('x', 1200) FROM generate_series(0, {}) id",
                       kTills + kAccounts - 1),
                   30s));
    return {};
  };
  if (!eventually(30s, [&] { return shard_.primary().is(NodeState::kPrimary); }))
    broken("stuck", "the shard does not start: {}", shard_.describe());
  must("creating the tables", create());
}

void Load::write(std::size_t till, const std::stop_token& stop) {
  for (const Host* host = &shard_.primary(); sleep_for(dice().between(10ms, 100ms), stop);) {
    auto client = Client::connect(host->config, kLoginPatience);
    Result<> outcome = client ? Result<>() : fail(client.error());
    while (outcome && sleep_for(dice().between(0ms, burst_bytes_ > 0 ? 100ms : 2 * pause_), stop))
      outcome = transfer(*client, till, *host);
    if (!outcome) require_excusable(outcome.error(), *host);
    // Whoever believes that it leads, rightly or not.
    std::vector<const Host*> leaders{&shard_.primary()};
    for (const Host& other : shard_.hosts) {
      if (other.is(NodeState::kPrimary)) leaders.push_back(&other);
    }
    host = dice().pick(leaders);
  }
}

Result<> Load::transfer(Client& client, std::size_t till, const Host& host) {
  Ledger& ledger = shard_.ledger;
  const auto last = TRY(
      client.query(fmt::format("BEGIN; SELECT value FROM books WHERE id = {} FOR UPDATE", till), kPatience));
  const TransferId after = std::stoull(last.at(0).at(0));
  ledger.found_last(till, after, host.machine.name);

  const std::size_t from = dice().below(kAccounts - 1);
  const std::size_t to = from + 1 + dice().below(kAccounts - 1 - from);
  const auto amount = static_cast<std::int64_t>(dice().below(2000)) - 1000;
  const TransferId id = ledger.propose(till, after, from, to, amount);
  const std::uint64_t receipt_bytes = dice().below(burst_bytes_ > 0   ? 120'000
                                                   : dice().one_in(8) ? 12'000
                                                                      : 500);
  burst_bytes_ -= std::min(burst_bytes_, receipt_bytes);
  // The whole row is then a large value, so every reader of the books would notice an old one.
  const std::string filler = dice().below(4) < large_rows_
                                 ? fmt::format(", filler = repeat(md5('{}'), {})", id, dice().below(300))
                                 : "";
  const bool rolls_back = dice().one_in(20);
  if (rolls_back) ledger.refused(id);
  const auto done = client.query(fmt::format("UPDATE books SET value = {0}{7} WHERE id = {1};"
                                             "UPDATE books SET value = value - ({4}) WHERE id = {2};"
                                             "UPDATE books SET value = value + ({4}){7} WHERE id = {3};"
                                             "INSERT INTO transfers (id, copies, receipt) VALUES ({0}, {5}, "
                                             "repeat(md5('{0}'), {5})) RETURNING number; {6}",
                                             id, till, kTills + from, kTills + to, amount, receipt_bytes / 32,
                                             rolls_back ? "ROLLBACK" : "COMMIT", filler),
                                 kPatience);
  if (!done && is_refusal(done.error())) ledger.refused(id);
  if (!done) return fail(done.error());
  if (!rolls_back) ledger.acknowledged(id, std::stoull(done->at(0).at(0)));
  return {};
}

void Load::pay_at(const Host& host) {
  auto client = Client::connect(host.config, kLoginPatience);
  for (std::size_t till = 0; client && till < kTills; ++till) {
    if (const Result<> paid = transfer(*client, till, host); !paid)
      return require_excusable(paid.error(), host);
  }
}

void Load::await_writes(std::string_view after) {
  tell("AWAIT writes after {}", after);
  const std::uint64_t wanted = shard_.ledger.acknowledgements() + kTills + 1;
  if (!eventually(kRecoveryTime, [&] { return shard_.ledger.acknowledgements() >= wanted; }))
    broken("stuck", "no writes after {}: {}", after, shard_.describe());
}

void Load::await_end_of_burst() {
  if (!eventually(kRecoveryTime, [&] { return burst_bytes_ == 0; }))
    broken("stuck", "writes have stopped: {}", shard_.describe());
}

void Load::read_from(Host& host) {
  start_task("reader", [this, &host](const std::stop_token&) { read(host); }).detach();
  start_enquiries(host, shard_.ledger);
}

void Load::read(Host& host) {
  const std::string& name = host.machine.name;
  Reach seen{};
  bool saw_tables = false;
  for (std::uint64_t folder = host.folders; !host.stray; pass(dice().between(20ms, 200ms))) {
    if (std::exchange(folder, host.folders) != folder) std::tie(seen, saw_tables) = std::pair(Reach(), false);
    if (!host.up()) continue;
    for (auto client = Client::connect(host.config, kLoginPatience); client;
         pass(dice().spread(20ms, 500ms))) {
      const Reach saved = shard_.ledger.saved();
      const auto rows = client->query(std::string("SHOW transaction_read_only;") + kReadBooks, kPatience);
      if (folder != host.folders || host.stray) break;
      if (!rows && (saw_tables || !rows.error().message.starts_with("42P01")))
        require_excusable(rows.error(), host);
      if (!rows) break;
      saw_tables = true;
      const Reach reach = shard_.ledger.shown(snapshot_in(std::span(*rows).subspan(1), name), name);
      if (rows->front()[0] == "off" && !covers(reach, saved))
        broken("stale read", "{} shows {} as a primary, after {} were saved", name, reach, saved);
      if (!covers(reach, seen)) broken("node went back", "{} shows {} after {}", name, reach, seen);
      seen = reach;
      count("reads");
    }
  }
}

Result<Reach> Load::audit(const Config& node, const std::string& where) {
  Client client = TRY(Client::connect(node, kPatience));
  TRY(client.query("BEGIN ISOLATION LEVEL REPEATABLE READ", kPatience));
  const Reach reach = shard_.ledger.shown(snapshot_in(TRY(client.query(kReadBooks, 30s)), where), where);
  std::set<TransferId> found;
  for (const auto& row :
       TRY(client.query("SELECT id, receipt = repeat(md5(id::text), copies) FROM transfers", 30s))) {
    if (row[1] != "t" || !found.insert(std::stoull(row[0])).second)
      broken("altered write", "{} has spoilt transfer {}", where, row[0]);
  }
  if (found != shard_.ledger.transfers_in(reach))
    broken("mixed state", "{} has {} transfers, which are not those of {}", where, found.size(), reach);
  return reach;
}

}  // namespace tideline::simulation
