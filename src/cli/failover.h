// A forced change of primary, for the commands that may need one.
#pragma once

#include "cli/shard_link.h"
#include "shard/losses.h"

namespace tideline::cli {

inline constexpr std::string_view kWayPastLostEtcd =
    "If most of etcd's machines are lost for good, start an empty etcd on what is left, and run `tideline "
    "recover-etcd`; see \"When etcd has lost its data\" in the manual";

struct FailoverWish {
  std::string to;  // Empty for the node that suits best.
  Losses losses;
  bool accept_data_loss = false;
};

struct Failover {
  Member successor;
  bool may_lose = false;
  Json arguments;

  [[nodiscard]] Result<> run(const ShardLink& link) const;
};

// Says what it would cost, and changes nothing. kConflict for a loss that is not accepted.
[[nodiscard]] Result<Failover> plan_failover(const ShardLink& link, const Survey& survey,
                                             const FailoverWish& wish);

// As the admin API takes them.
[[nodiscard]] Json json_of(const Losses& losses, bool accept_data_loss);

}  // namespace tideline::cli
