#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "repo/archive/archiver.h"
#include "shard/flow.h"
#include "shard/rejoin_pace.h"

namespace tideline {

// Finds, for one tenure as primary, how much log all who work it off can carry, and who is behind.
class Steersman {
 public:
  Steersman(Storage& storage, Links& links) : config_(links.config), storage_(storage), links_(links) {}

  // Call it often. `archive` is that of the repository which is further, since commits wait for no other.
  // `archive_strain` is by strain_of().
  [[nodiscard]] Steering steer(std::span<const StandbyProgress> standbys, const repo::ArchiveStatus& archive,
                               double archive_strain);

 private:
  [[nodiscard]] std::vector<Consumer> consumers(const ShardRecord& record,
                                                std::span<const StandbyProgress> standbys,
                                                const repo::ArchiveStatus& archive) const;
  [[nodiscard]] std::vector<Returner> returners(const ShardRecord& record,
                                                std::span<const StandbyProgress> standbys) const;

  const Config& config_;
  Storage& storage_;
  Links& links_;
  Flow flow_{config_.failover_timeout};
  RejoinPace rejoin_pace_{{config_.rejoin_deadline, static_cast<double>(config_.rejoin_floor_percent) / 100}};
  Instant next_news_;
};

}  // namespace tideline
