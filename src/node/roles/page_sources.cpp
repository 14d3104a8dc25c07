#include "node/roles/page_sources.h"

#include "node/config/settings.h"
#include "node/roles/sites/archive_fill.h"
#include "repair/log_excerpt.h"

namespace tideline {
namespace {
constexpr int kStandbyPatienceTimeouts = 5;
constexpr std::uint64_t kSamples = 4;
constexpr std::uint64_t kSampleBytes = kMaxRecordBytes;

Result<LogSample> sample_log(Log& log, Lsn from, Lsn until) {
  LogSample sample;
  const std::uint64_t share = until.bytes_since(from) / kSamples;
  Bytes raw(std::min(share, kSampleBytes), '\0');
  for (std::uint64_t i = 1; i <= kSamples; ++i) {
    const Lsn start = from + (i * share - raw.size());
    TRY(log.read_raw(start, raw));
    const LogExcerpt excerpt = LogExcerpt::within(raw, start, log.history());
    TRY(sample.add(excerpt.cursor()));
  }
  return sample;
}

}  // namespace

PrimaryFacts primary_facts(const Config& config, const PrimaryGreeting& greeting, const NodeReport& report) {
  return {.history = greeting.history,
          .log_start = greeting.log_start,
          .log_end = greeting.log_end,
          .saved = greeting.saved,
          .needed_by_others = greeting.needed_by_others,
          .archived = config.repo.empty() ? std::nullopt : std::optional(report.archived),
          .starved = report.starved};
}

RepairFacts repair_facts(const Config& config, const DataFolder& folder, const ShardRecord& record,
                         const PrimaryFacts& primary) {
  return {.state = folder.control().state(),
          .log_end = folder.has_log() ? std::optional(folder.log().end()) : std::nullopt,
          .primary = primary,
          .breaks = breaks_for_folder(folder.control(), record, primary.history),
          .cache_bytes = config.cache_size,
          .redo_distance = config.redo_distance};
}

Result<Absence> survey_absence(const Config& config, const PeerIdentity& self, const Member& primary,
                               Log& log, const RepairFacts& facts, const std::stop_token& stop) {
  const Duration patience = config.failover_timeout * kStandbyPatienceTimeouts;
  const auto pages = RemotePages::at(self, peer_route(config, primary), {.request_timeout = patience});
  const OnStop interrupt(stop, [&] { pages->interrupt(); });
  Absence absence;
  for (const PageRange& range : TRY(pages->changed_since(facts.state.redo)))
    absence.changed_pages += range.count;

  const Retention::Hold hold = log.retention().hold_all("weighing a catch-up");
  const Lsn from = std::max(facts.log_end.value_or(Lsn()), hold.position());
  if (!log.written().wait(std::min(facts.primary.saved, from + kSamples * kSampleBytes), now() + patience,
                          stop))
    return fail(ErrorCode::kTimeout, "too little log has arrived");
  absence.sample = TRY(sample_log(log, from, log.written().get()));
  return absence;
}

std::vector<Member> standbys_to_copy_from(const ShardRecord& record, Reports reports,
                                          const PrimaryFacts& primary) {
  const NodeReport* leader = report_of(reports, record.primary);
  std::vector<Member> standbys;
  for (const Member& member : record.members) {
    const NodeReport* report = report_of(reports, member.name);
    if (report != nullptr && report->serving && !report->has_gap && report->hears_primary &&
        !report->vitals.symptom && report->history == primary.history &&
        (leader == nullptr || std::ranges::count(leader->behind, member.name) == 0)) {
      standbys.push_back(member);
    }
  }
  const auto spared =
      std::ranges::find_if(standbys, [&](const Member& member) { return record.is_sync(member.name); });
  if (standbys.size() > 1 && spared != standbys.end()) standbys.erase(spared);
  return standbys;
}

PageSources::PageSources(const Config& config, const PeerIdentity& self, const std::vector<Member>& standbys,
                         const Member& primary, const PrimaryFacts& facts, const std::stop_token& stop) {
  const RemotePageOptions impatient{.request_timeout = config.failover_timeout * kStandbyPatienceTimeouts};
  std::vector<PageSource*> drawn_on;
  for (const Member& standby : standbys)
    drawn_on.push_back(
        remotes_.emplace_back(RemotePages::at(self, peer_route(config, standby), impatient)).get());
  remotes_.push_back(RemotePages::at(self, peer_route(config, primary), {.reports_damage = true}));
  spread_.emplace(drawn_on, *remotes_.back(), facts.history);
  interrupt_.emplace(stop, [this] {
    for (const auto& remote : remotes_) remote->interrupt();
  });
}

}  // namespace tideline
