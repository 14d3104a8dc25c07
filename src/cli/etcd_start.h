// When a member of the shard's own etcd may start without data. etcd would give it its old identity and an
// empty log, and its vote could then elect a member that missed committed changes.
#pragma once

#include <span>

#include "node/config/config.h"
#include "shard/etcd.h"

namespace tideline::cli {

struct EtcdStart {
  enum class Way : std::uint8_t { kWait, kFound, kJoin };
  Way way = Way::kWait;
  std::string reason;  // With kWait.
};

// `answers` has the members that each other member knows of, if it answered: none if it has no data either.
[[nodiscard]] EtcdStart judge_empty_member(const Config& config,
                                           std::span<const std::vector<EtcdMember>> answers);

// Returns once this node's member may start on `data_dir`. True if it joins an etcd that runs already.
[[nodiscard]] Result<bool> await_etcd_start(const Config& config, const Path& data_dir);

}  // namespace tideline::cli
