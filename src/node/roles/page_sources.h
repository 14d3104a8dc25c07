#pragma once

#include <memory>
#include <vector>

#include "node/peers/peers.h"
#include "repair/data_folder.h"
#include "repair/plan.h"
#include "repair/spread_pages.h"
#include "replication/page_service.h"
#include "replication/receiver.h"

namespace tideline {

[[nodiscard]] PrimaryFacts primary_facts(const Config& config, const PrimaryGreeting& greeting,
                                         const NodeReport& report);

// All but what only the caller knows: whether a resync is wanted, and the absence.
[[nodiscard]] RepairFacts repair_facts(const Config& config, const DataFolder& folder,
                                       const ShardRecord& record, const PrimaryFacts& primary);

// Asks the primary how many pages changed since the redo pointer, and samples the missed log as it arrives.
[[nodiscard]] Result<Absence> survey_absence(const Config& config, const PeerIdentity& self,
                                             const Member& primary, Log& log, const RepairFacts& facts,
                                             const std::stop_token& stop);

// The standbys that a repair may draw on: current, and leaving one sync standby to the commits if they can.
[[nodiscard]] std::vector<Member> standbys_to_copy_from(const ShardRecord& record, Reports reports,
                                                        const PrimaryFacts& primary);

// A repair's connections to them and to the primary. A stop request fails what is under way.
class PageSources {
 public:
  PageSources(const Config& config, const PeerIdentity& self, const std::vector<Member>& standbys,
              const Member& primary, const PrimaryFacts& facts, const std::stop_token& stop);

  [[nodiscard]] Sources sources() { return {*spread_, *remotes_.back()}; }
  void prefer_primary() { spread_->prefer_primary(); }
  void trust_standbys() { spread_->trust_standbys(); }
  [[nodiscard]] bool primary_is_damaged() const { return spread_->primary_is_damaged(); }

 private:
  std::vector<std::unique_ptr<RemotePages>> remotes_;
  std::optional<SpreadPages> spread_;
  std::optional<OnStop<std::function<void()>>> interrupt_;
};

}  // namespace tideline
