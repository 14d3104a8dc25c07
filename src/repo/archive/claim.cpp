#include "repo/archive/claim.h"

#include <algorithm>
#include <set>

#include "repo/archive/fence.h"

namespace tideline::repo {

Result<bool> admits(Repository& repository, const History& history, const std::stop_token& stop) {
  const std::vector<Pulse> pulses = TRY(read_pulses(repository, stop));
  ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository, {}, stop));
  if (!archive.claim().allows(history)) return false;

  const auto carries_on = [&](const Pulse& pulse) { return history.fork_from(pulse.history) >= pulse.saved; };
  const auto is_archived = [&](const Pulse& pulse) { return pulse.history == archive.history(); };
  if (const auto own = std::ranges::find_if(pulses, is_archived); own == pulses.end() || carries_on(*own)) {
    const Lsn fork = history.fork_from(archive.history());
    if (fork == Lsn::max() || fork >= TRY(archive.end())) return true;
  }
  // A copy of an idle shard passes for its successor. The original must not lose its archive for that.
  for (const Pulse& pulse : pulses) {
    if (!pulse.admitted || is_archived(pulse) || !descends(history, pulse.timeline())) continue;
    if (pulse.history != history && pulse.rival <= pulse.timeline()) continue;  // It may have been succeeded.
    const Lsn end = TRY(TRY(ArchiveIndex::open(repository, pulse.history, stop)).end());
    if (carries_on(pulse) && history.fork_from(pulse.history) >= end) return true;
  }
  return false;
}

Result<> require_admitted(Repository& repository, const History& history, const std::stop_token& stop) {
  if (TRY(admits(repository, history, stop))) return {};
  return fail(ErrorCode::kConflict,
              "{} holds log that timeline {} lacks. After a forced failover this passes within seconds, "
              "unless every machine has booted. "
              "If the shard was copied, give the copy another `repo`. Then run `tideline backup claim` on "
              "the shard that is to stay",
              repository.url(), name_of(history.newest()));
}

Result<> claim(Repository& repository, const History& history, const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  TRY(require_unfenced(repository, history.newest(), stop));
  const LastPulses pulses = TRY(read_last_pulses(repository, stop));
  std::vector<Timeline> pulsing = pulses.damaged;
  for (const Pulse& pulse : pulses.intact) pulsing.push_back(pulse.timeline());
  const ArchiveIndex archive = TRY(ArchiveIndex::open(repository, history, stop));
  std::set<Timeline> others(pulsing.begin(), pulsing.end());
  for (const ArchiveIndex::Stream& stream : archive.streams()) others.insert(stream.name.timeline);
  std::erase_if(others, [&](Timeline timeline) { return descends(history, timeline); });
  TRY(ArchiveIndex::record_claim(repository, {history, {others.begin(), others.end()}}, stop));
  for (const Timeline timeline : pulsing) {
    if (timeline != history.newest()) TRY(remove_pulses(repository, timeline, stop));
  }
  return {};
}

Result<ArchiveIndex> own_archive(Repository& repository, const Lineage& shard, const std::stop_token& stop) {
  TRY(repository.connect(stop));
  // Whoever took a later term's archive for its own would number its next timeline past the fence.
  const Timeline own = std::max({shard.recorded, shard.known.newest(), Timeline{shard.lossy_timeline, 0}});
  if (TRY(is_fenced(repository, own, stop)) && TRY(was_taken_over(repository, own, stop)))
    return fail(ErrorCode::kDenied, "{}", describe_fence(repository.url()));
  const std::vector<Pulse> pulses = TRY(read_pulses(repository, stop));
  const std::optional<std::string> conflict = conflict_among(pulses);
  if (!conflict) return ArchiveIndex::open_timeline(repository, 0, stop);
  if (const auto own = std::ranges::find(pulses, shard.recorded, &Pulse::timeline); own != pulses.end())
    return ArchiveIndex::open(repository, own->history, stop);
  if (descends(shard.known, shard.recorded)) return ArchiveIndex::open(repository, shard.known, stop);
  // A forced failover abandoned the timelines before it, and the shard had none after the recorded one.
  const auto possible = [&](const Pulse& pulse) {
    return pulse.timeline().number >= shard.lossy_timeline && pulse.timeline().number < shard.recorded.number;
  };
  if (std::ranges::count_if(pulses, possible) == 1)
    return ArchiveIndex::open(repository, std::ranges::find_if(pulses, possible)->history, stop);
  return fail(ErrorCode::kConflict, "nothing shows which is the shard's: {}", *conflict);
}

Result<std::optional<Pulse>> sole_pulse(Repository& repository, const std::stop_token& stop) {
  std::vector<Pulse> pulses = TRY(read_pulses(repository, stop));
  if (pulses.empty()) return std::nullopt;
  const Timeline archived = TRY(ArchiveIndex::open_timeline(repository, {}, stop)).history().newest();
  const Timeline newest = std::max(archived, pulses.back().timeline());
  Duration watched{};  // Without the looks: what holds one up may hold up the pulses too.
  // A deposed primary may have had one pulse under way, but cannot have begun another.
  for (const std::vector<Pulse> first = pulses;; pulses = TRY(read_pulses(repository, stop))) {
    if (const auto conflict = conflict_among(pulses)) return fail(ErrorCode::kConflict, "{}", *conflict);
    bool settled = true;
    for (const Pulse& pulse : pulses) {
      const auto earlier = std::ranges::find(first, pulse.timeline(), &Pulse::timeline);
      if (pulse.timeline() >= newest || earlier == first.end()) continue;
      if (pulse.count > earlier->count + 1) {
        return fail(ErrorCode::kConflict, "timeline {} has a primary that still runs; see `tideline status`",
                    name_of(pulse.timeline()));
      }
      settled = settled && watched >= pulse.silence();
    }
    if (settled) return pulses.empty() ? std::nullopt : std::optional(pulses.back());
    const Duration pause = std::max<Duration>(pulses.front().interval / 4, 1ms);
    if (!sleep_for(pause, stop)) return fail(ErrorCode::kStopped, "stopped");
    watched += pause;
  }
}

}  // namespace tideline::repo
