#include "simulation/keyless_payers.h"

namespace tideline::simulation {
namespace {

constexpr std::size_t kKeylessPayers = 5;
constexpr Duration kGatewayPatience = 5min;

}  // namespace

std::unique_ptr<gateway::Gateway> start_gateway(Shard& shard, bool with_read_port) {
  Machine& own = *world().scheduler.process().machine;
  world().network.route_to(own);
  gateway::Options options{.listen = {own.host, 6432}, .patience = kGatewayPatience};
  if (with_read_port) options.read_listen = {own.host, 6433};
  for (const Host* member : shard.members()) options.nodes.push_back(member->config.client_address);
  return must("starting a gateway", gateway::Gateway::start(std::move(options)));
}

Client connect_through(const gateway::Gateway& gateway, const Shard& shard, bool for_reads) {
  Config config = shard.hosts.front().config;
  config.client_address = for_reads ? gateway.read_address().value_or(Address()) : gateway.address();
  return must("connecting to the gateway", Client::connect(config, kRecoveryTime));
}

KeylessPayers::KeylessPayers(Shard& shard)
    : shard_(shard), gateway_(start_gateway(shard)), paid_(kKeylessPayers) {
  must("creating the tables", connect_through(*gateway_, shard)
                                  .query("CREATE TABLE paid (id bigint, serial bigserial, till text);"
                                         "CREATE TABLE busy (payments bigint); INSERT INTO busy VALUES (0)",
                                         kRecoveryTime));
  for (std::size_t payer = 0; payer < kKeylessPayers; ++payer) {
    payers_.push_back(start_task("payer", [this, payer](const std::stop_token& stop) {
      Client client = connect_through(*gateway_, shard_);
      pay_on(client, payer, stop);
    }));
  }
  await_more();
}

void KeylessPayers::pay_on(Client& client, std::size_t payer, const std::stop_token& stop) {
  must("preparing",
       client.query(fmt::format("SET app.till = '{}'; PREPARE pay (bigint, int) AS "
                                "WITH counted AS (UPDATE busy SET payments = payments + 1) "
                                "INSERT INTO paid (id, till) VALUES ($1, current_setting('app.till')) "
                                "RETURNING serial, till, repeat('x', $2)",
                                payer),
                    kRecoveryTime));
  const Duration pause = dice().spread(5ms, 200ms);
  while (sleep_for(dice().between(0ms, pause), stop)) pay(client, payer);
}

void KeylessPayers::pay(Client& client, std::size_t payer) {
  constexpr Duration kPatience = 2 * kGatewayPatience;
  // Some answers crowd a receipt, and some outgrow it.
  const auto payment = [](std::uint64_t id) {
    return fmt::format("EXECUTE pay ({}, {})", id, dice().one_in(6) ? dice().below(12'000) : 0);
  };
  const std::uint64_t first = last_id_ + 1;
  if (dice().one_in(2)) {
    // A pipeline, each of whose transactions commits while earlier answers may still be under way.
    const std::uint64_t last = last_id_ += 1 + dice().below(4);
    for (std::uint64_t id = first; id <= last; ++id) {
      must("sending", client.send_query(payment(id), kPatience));
      if (dice().one_in(2)) pass(dice().spread(100us, 10ms));
    }
    for (std::uint64_t id = first; id <= last; ++id) note(payer, id, client.read_answer(kPatience));
    return;
  }
  ++last_id_;
  Result<Client::Rows> outcome;
  if (dice().one_in(2)) {
    // Its session may outlive its link, and commit late.
    const double seconds = dice().one_in(4) ? to_seconds(dice().spread(1ms, 100ms)) : 0;
    outcome = client.query(
        fmt::format("BEGIN; DO 'BEGIN PERFORM pg_sleep({:f}); END'; {}; COMMIT", seconds, payment(first)),
        kPatience);
  } else {
    outcome = client.query("BEGIN; " + payment(first), kPatience);
    if (outcome) {
      const Result<Client::Rows> committed = client.query("COMMIT", kPatience);
      if (!committed) outcome = committed;
      if (committed && client.tag() != "COMMIT")
        broken("wrong answer", "a COMMIT gave the tag {}", client.tag());
    }
  }
  note(payer, first, outcome);
  if (!outcome) note(payer, 0, client.query("ROLLBACK", kPatience));
}

// Id 0 is no payment.
void KeylessPayers::note(std::size_t payer, std::uint64_t id, const Result<Client::Rows>& outcome) {
  if (outcome && id != 0) {
    if (outcome->size() != 1 || outcome->front().at(1) != std::to_string(payer))
      broken("wrong answer", "payment {} of till {} got another's answer", id, payer);
    serials_[id] = outcome->front().at(0);
    ++paid_[payer];
  }
  if (outcome) return;
  const std::string& message = outcome.error().message;
  const bool is_certain = message.starts_with("40001") || message.starts_with("53100");
  if (outcome.error().code != ErrorCode::kInvalid || !is_certain)
    broken("doubt", "payment {}: {}", id, message);
  count("keyless payments refused");
}

void KeylessPayers::await_more() {
  const std::vector<std::uint64_t> before = paid_;
  if (!eventually(kRecoveryTime, [&] { return std::ranges::equal(paid_, before, std::greater()); }))
    broken("stuck", "not all payers of the gateway go on: {}", shard_.describe());
}

void KeylessPayers::check() {
  payers_.clear();
  Client client = connect_through(*gateway_, shard_);
  std::map<std::uint64_t, std::string> stored;
  for (const auto& row :
       must("reading the payments", client.query("SELECT id, serial FROM paid", kRecoveryTime))) {
    const std::uint64_t id = std::stoull(row[0]);
    if (!stored.emplace(id, row[1]).second) broken("paid twice", "payment {}", id);
    if (!serials_.contains(id)) broken("refused but paid", "payment {}", id);
  }
  if (stored != serials_)
    broken("lost write", "{} payments were answered, and {} are there", serials_.size(), stored.size());
  count("keyless payments", stored.size());
  count("moves with a receipt", gateway_->stats().moves_with_receipt);
}

}  // namespace tideline::simulation
