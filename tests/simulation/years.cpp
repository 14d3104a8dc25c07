// Two years of a schedule, with outages of either repository. All clocks leap from one turn to the next.
#include <fmt/ranges.h>

#include <ranges>

#include "node/config/repo_settings.h"
#include "repo/backup/kept_marks.h"
#include "repo/upkeep/inspection.h"
#include "repo/upkeep/long_keep.h"
#include "simulation/restores.h"
#include "simulation/runs.h"

namespace tideline::simulation {
namespace {

using repo::BackupInfo;

constexpr std::chrono::days kTwoYears(731);
constexpr Duration kTurn = 2s;

class Years {
 public:
  explicit Years(std::chrono::days between) : between_(between) {}

  void play() {
    load_.stop_writing();
    // Only now, so that every backup has the tables.
    must("scheduling", shard_.primary().ask<void>(kRecoveryTime, [](Node& node) {
      return node.change_settings({{"backup_at", "00:00"}}, {});
    }));
    for (auto left = kTwoYears / between_; left > 0; --left) {
      if (true_time() > well_at_ && dice().one_in(6)) take_one_away();
      if (dice().one_in(40)) dice().pick(shard_.members())->cut_power(dice().between(0s, 3s));
      if (dice().one_in(kTwoYears / between_ / 4)) keep_the_newest();
      take_turn(kTurn);
    }
    while (true_time() < well_at_ + kRecoveryTime) pass(1s);
    for (std::uint64_t turn = 0; turn < kMostKept + 2; ++turn) take_calm_turn();
    pass(70s);  // An expiry that failed may wait for a minute.
    for (Host& host : shard_.hosts) host.kill(1000h);
    check();
    shard_.settings = shard_.settings.for_second();
    check();
  }

 private:
  static constexpr std::uint64_t kMostKept = 6;

  struct Taken : BackupInfo {
    Reach saved_before;
    TransferId first_after = 0;
  };

  void choose_policy(Config& config) const {
    config.second_repo = kSecondRepo;
    config.archive_interval = 200ms;
    config.log_segment = 64 * kKiB;
    config.redo_time = 1s;
    config.backup_interval = between_;
    config.backup_full_every = 1 + dice().below(between_ == 24h ? 7 : 3);
    config.backup_grace_intervals = 0;
    for (const std::string prefix : {"", "second_"}) {
      const std::uint64_t keep = 3 + dice().below(kMostKept - 2);
      const auto set = [&](const char* key, const std::string& value) {
        tell("{}{} = {}", prefix, key, value);
        must("a setting", config.set_shared(prefix + key, value));
      };
      set("backup_keep", std::to_string(keep));
      set("backup_keep_monthly", std::to_string(dice().pick(std::vector{0, 3, 12, 84})));
      set("log_keep", fmt::format("{}h", dice().below(2) * (between_ / 1h) / 2));
    }
  }

  void take_one_away() {
    const char* which = dice().one_in(2) ? "store" : "second";
    const bool hangs = dice().one_in(2);
    well_at_ = true_time() + dice().between(1s, 8 * kTurn);
    tell("AWAY {} until {}", which, to_seconds(well_at_));
    count(fmt::format("outages of {}", which));
    for (Host& host : shard_.hosts) {
      simulated::Mount& mount = host.machine.mounts.at(which);
      (hangs ? mount.hung_until : mount.failing_until) = well_at_;
    }
    load_.burst(300 * kKiB);  // So that nodes delete log meanwhile.
  }

  void keep_the_newest() {
    if (taken_.empty()) return;
    must("keeping", repo::keep_backup(*shard_.repository(), taken_.back().id, {}));
    taken_.back().kept_by_hand = true;
  }

  void take_turn(Duration lasts) {
    load_.pay_at(shard_.primary());
    const Reach saved = shard_.ledger.saved();
    for (Host& host : shard_.hosts) host.machine.wall_error += between_;
    world().scheduler.process().machine->wall_error += between_;
    saved_by_.emplace(wall_now() - 1h, saved);
    pass(lasts);
    note_backups();
  }

  void take_calm_turn() {
    take_turn(kTurn);
    if (!eventually(3 * kRecoveryTime, [&] {
          note_backups();
          return !taken_.empty() && taken_.back().started_at > saved_by_.rbegin()->first;
        }))
      broken("stuck", "the schedule takes no backup: {}", shard_.describe());
    pass(2 * kTurn);
    shard_.await_second();
  }

  void note_backups() {
    for (const BackupInfo& backup : must("listing", repo::list_backups(*shard_.repository(), {}))) {
      if (backup.state != repo::BackupState::kComplete ||
          std::ranges::count(taken_, backup.id, &Taken::id) > 0)
        continue;
      taken_.push_back(
          {backup, std::prev(saved_by_.upper_bound(backup.started_at))->second, shard_.ledger.next_id()});
      count("complete backups");
    }
    const std::optional<NodeStatus>& status = shard_.primary().status;
    if (!status || !status->second_repo) return;
    if (status->log_start > status->archived) count("turns with log that only the second has");
    if (status->log_start > status->second_repo->archived) count("turns with log that only the first has");
  }

  [[nodiscard]] const Taken& taken(const std::string& id) const {
    return *std::ranges::find(taken_, id, &Taken::id);
  }

  [[nodiscard]] std::set<std::string> wanted_by(const Config& policy) const {
    std::set<std::string> ids;
    const auto add = [&](std::string id) {
      for (; !id.empty(); id = taken(id).parent) ids.insert(id);
    };
    std::map<std::string, const Taken*> by_month;
    for (const Taken& backup : taken_) {
      if (backup.kept_by_hand) add(backup.id);
      const Taken*& chosen = by_month[format_time(backup.started_at).substr(0, 7)];
      if (chosen == nullptr || (!chosen->parent.empty() && backup.parent.empty())) chosen = &backup;
    }
    for (const auto& [month, backup] :
         by_month | std::views::reverse | std::views::take(policy.backup_keep_monthly))
      add(backup->id);
    for (const Taken& backup : taken_ | std::views::reverse | std::views::take(policy.backup_keep))
      add(backup.id);
    return ids;
  }

  void check() {
    const std::string& url = shard_.settings.repo;
    const auto repository = shard_.repository();
    const std::vector<std::string> ids = must("listing", repo::list_backup_ids(*repository, {}));
    if (const std::set<std::string> wanted = wanted_by(shard_.settings); !std::ranges::equal(ids, wanted))
      broken("wrong expiry", "{} holds {}, not {}", url, ids, wanted);
    const repo::Inspection seen =
        must("inspecting", repo::Inspector().look(*repository, Lsn(), 1'000'000, {}));
    if (!seen.losses.empty()) broken("wrong expiry", "{}: {}", url, seen.losses.describe());
    check_that_nothing_else_stays(*repository, seen.overview.backups);

    for (const BackupInfo& backup : seen.overview.backups) {
      const std::string what = fmt::format("{} of {}", backup.id, url);
      Host& host =
          restore_into_a_shard(shard_, fmt::format("restored-{}", ++restores_), {.backup = backup.id}, what);
      const Reach reach = must("reading " + what, load_.audit(host.config, what));
      host.kill(1000h);
      const std::set<TransferId> held = shard_.ledger.transfers_in(reach);
      const Taken& then = taken(backup.id);
      if (backup.outlives_log
              ? !covers(reach, then.saved_before) || held.lower_bound(then.first_after) != held.end()
              : !covers(reach, shard_.ledger.saved()))
        broken("wrong restore", "{} has {}", what, reach);
      count(backup.outlives_log ? "restores to an end mark" : "restores to the archive's end");
    }
  }

  void check_that_nothing_else_stays(repo::Repository& repository,
                                     const std::vector<BackupInfo>& backups) const {
    const Config& policy = shard_.settings;
    // Half a turn of log takes the last two backups.
    const Taken* first = &taken_.at(taken_.size() - (policy.log_keep == 0s ? policy.backup_keep : 2));
    while (policy.log_keep == 0s && !first->parent.empty()) first = &taken(first->parent);
    std::size_t marks = 0;
    for (const BackupInfo& backup : backups) {
      if (backup.outlives_log != (backup.start < first->start))
        broken("wrong expiry", "{} is wrongly listed in {}, whose log is to begin with {}", backup.id,
               policy.repo, first->id);
      // Outliving the log takes a pair; see KeptMark.
      marks += (backup.outlives_log ? 2 : 0) + (taken(backup.id).kept_by_hand ? 1 : 0);
    }
    if (const auto names = must("listing", repo::mark_names(repository, {})); names.size() != marks)
      broken("wrong expiry", "{} has the marks {}", policy.repo, names);
    repo::ArchiveIndex archive = must("listing", repo::ArchiveIndex::open_timeline(repository, 0, {}));
    const Lsn cut = must("listing", archive.timed_chunk_by(*first->start)).value().end;
    for (const repo::ArchiveIndex::Stream& stream : archive.streams()) {
      for (const Lsn batch : must("listing", archive.batches(stream))) {
        for (const repo::Chunk& chunk :
             must("listing", repo::list_chunks(repository, stream.name, batch, {}))) {
          const auto needs_it = [&](const BackupInfo& backup) {
            return chunk.start < backup.end && chunk.end >= backup.start;
          };
          if (chunk.end < cut && std::ranges::none_of(backups, needs_it))
            broken("wrong expiry", "{} still holds {}", policy.repo, chunk.key);
        }
      }
    }
  }

  const std::chrono::days between_;
  Shard shard_{std::bind_front(&Years::choose_policy, this)};
  Load load_{shard_};
  Time well_at_{};
  std::map<WallTime, Reach> saved_by_ = {{WallTime(), Reach()}};
  std::vector<Taken> taken_;
  std::size_t restores_ = 0;
};

}  // namespace

void play_years(std::chrono::days between_backups) {
  divert_reports(hear_report);
  direct([=] {
    Years years(between_backups);
    years.play();
    end_run();
  });
}

}  // namespace tideline::simulation
