// Clients of a gateway, whose payments have no idempotency key. Each keeps one connection for good.
#pragma once

#include "gateway/gateway.h"
#include "runtime/task.h"
#include "simulation/client.h"
#include "simulation/shard.h"

namespace tideline::simulation {

// It runs on the caller's machine, and waits for a primary for as long as any fault lasts.
[[nodiscard]] std::unique_ptr<gateway::Gateway> start_gateway(Shard& shard, bool with_read_port = false);
[[nodiscard]] Client connect_through(const gateway::Gateway& gateway, const Shard& shard,
                                     bool for_reads = false);

// The run ends if one loses its connection, or is left in doubt.
class KeylessPayers {
 public:
  // Returns once all have paid.
  explicit KeylessPayers(Shard& shard);

  void await_more();
  // Stops them. Each payment that was answered must be there once, with the number that it was told, and no
  // other at all.
  void check();

 private:
  void pay_on(Client& client, std::size_t payer, const std::stop_token& stop);
  void pay(Client& client, std::size_t payer);
  void note(std::size_t payer, std::uint64_t id, const Result<Client::Rows>& outcome);

  Shard& shard_;
  const std::unique_ptr<gateway::Gateway> gateway_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, std::string> serials_;  // By id, of those that were answered.
  std::vector<std::uint64_t> paid_;               // By payer.
  std::vector<Task> payers_;
};

}  // namespace tideline::simulation
