#include "node/roles/steersman.h"

#include "base/logging.h"
#include "node/archiving/link_order.h"
#include "node/peers/standbys.h"

namespace tideline {
namespace {

constexpr Duration kNewsGap = 10s;
constexpr std::uint64_t kUsualReplayBytes = 2 * kMiB;
constexpr double kMostStrain = 2;

}  // namespace

Steering Steersman::steer(std::span<const StandbyProgress> standbys, const repo::ArchiveStatus& archive,
                          double archive_strain) {
  const ShardRecord record = *links_.records.known();
  const Lsn saved = storage_.log().saved().get();
  Steering steering{.limit = flow_.judge(now(), saved, consumers(record, standbys, archive))};
  steering.rejoins = rejoin_pace_.judge(now(), saved, returners(record, standbys));
  std::optional<FlowLimit>& limit = steering.limit;
  for (const auto& [node, outlook] : steering.rejoins) {
    if (const std::optional<double> rate = outlook.most_bytes_per_second;
        rate && (!limit || *rate < limit->bytes_per_second))
      limit = {*rate, Consumer::Kind::kRejoin, node};
  }
  if (limit && now() > next_news_) {
    next_news_ = now() + kNewsGap;
    report_info("flow.limited", "writes wait for {}, at {:.1f} MB of log a second", limit->describe(),
                limit->bytes_per_second / 1e6);
  }
  const bool waits_for_others = limit && limit->kind != Consumer::Kind::kCheckpoints;
  const double strain = waits_for_others ? kMostStrain : std::min(archive_strain, kMostStrain);
  steering.strain_percent = static_cast<std::uint8_t>(strain * 100);
  for (const StandbyProgress& standby : standbys) {
    if (!standby.current()) steering.behind.push_back(standby.name);
  }
  return steering;
}

std::vector<Consumer> Steersman::consumers(const ShardRecord& record,
                                           std::span<const StandbyProgress> standbys,
                                           const repo::ArchiveStatus& archive) const {
  using enum Consumer::Kind;
  const std::uint64_t usual_replay = std::min(kUsualReplayBytes, config_.redo_distance / 32);
  // A standby's own checkpoints hold its replay back, so they count through that.
  std::vector<Consumer> consumers{
      {kCheckpoints, config_.name, storage_.control().state().redo, config_.redo_distance / 4 * 5}};
  for (const StandbyProgress& standby : standbys)
    consumers.push_back({kReplay, standby.name, standby.replayed, usual_replay, standby.sound(),
                         !record.is_barred(standby.name), standby.current()});
  if (archive.archived > Lsn())
    consumers.push_back(archive_as_consumer(archive, storage_.log().statistics().room_bytes));
  return consumers;
}

std::vector<Returner> Steersman::returners(const ShardRecord& record,
                                           std::span<const StandbyProgress> standbys) const {
  std::vector<Returner> returners;
  for (const StandbyProgress& standby : standbys) {
    // One that copies pages has no position yet, and neither has one before its first report.
    if (!standby.connected || rebuilding(standby) || standby.replayed == Lsn()) continue;
    // One that has caught up may not serve for some other reason. Slower writes would not help it.
    const bool current =
        standby.replay_lag == Lag::kPrompt || (standby.serving && standby.replay_lag == Lag::kNear);
    // One that replays as fast as it can is overloaded, which counts as a symptom but is no fault.
    const bool limps = standby.limps && links_.others->vitals_of(standby.name).limping();
    returners.push_back({.node = standby.name,
                         .stream = standby.joined_at.offset(),
                         .replayed = standby.replayed,
                         .lacking_bytes = links_.others->gap_bytes_of(standby.name),
                         .current = current,
                         .excused = flow_.excuses_replay_on(standby.name),
                         .may_hold_back = !limps && !record.is_barred(standby.name)});
  }
  return returners;
}

}  // namespace tideline
