// `tideline restore` and `tideline restore-point`.
#include "cli/restore.h"

#include <charconv>

#include "cli/commands.h"
#include "cli/old_copy.h"
#include "cli/other_repository.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "log/data_folder.h"
#include "log/pages_vetted.h"
#include "node/config/repo_settings.h"
#include "node/config/units.h"
#include "node/parts/settings_keeper.h"
#include "node/repository/origin_link.h"
#include "node/roles/carried_numbers.h"
#include "repo/archive/archive_index.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

// Nothing in this process waits for the disk but the restore, so none of it is held back.
constexpr Urgency kUrgency = Urgency::kMiss;

struct RestoreFlags {
  RepoChoice repo;
  TargetFlags target;
  DemandFlags demand;
  std::string into;
  bool reuse = false;
  bool accept_data_loss = false;
  bool dry_run = false;
  bool json = false;
};

// The timelines that replay passes through.
std::span<const History::Entry> replayed_timelines(const repo::RestorePlan& plan) {
  std::span<const History::Entry> entries = plan.history.entries();
  while (entries.size() > 1 && entries[1].start <= plan.replay_start) entries = entries.subspan(1);
  return entries;
}

Json json_of(const repo::RestorePlan& plan) {
  Json json = {{"backup", plan.backups.empty() ? Json() : Json(plan.backups.back().id)},
               {"backups", Json::array()},
               {"timelines", Json::array()},
               {"replay_from_lsn", plan.replay_start.to_string()},
               {"target_lsn", plan.target.to_string()},
               {"page_bytes", plan.page_bytes},
               {"log_bytes", plan.target.bytes_since(plan.replay_start)},
               {"last_commit", nullptr},
               {"warnings", plan.warnings}};
  for (const repo::BackupInfo& backup : plan.backups) json["backups"].push_back(backup.id);
  for (const auto& [timeline, start] : replayed_timelines(plan)) {
    json["timelines"].push_back({{"timeline", timeline.number}, {"start_lsn", start.to_string()}});
  }
  if (const auto& commit = plan.last_commit) {
    json["last_commit"] = {{"lsn", commit->position.to_string()},
                           {"time", format_time(commit->time)},
                           {"transaction", commit->transaction}};
  }
  return json;
}

Result<> unless_interrupted(const Result<>& restored, const Path& data_dir) {
  if (!interruption().stop_requested()) return restored;
  return fail(ErrorCode::kCancelled, "interrupted; no node will serve {} until a restore into it finishes",
              data_dir.string());
}

// To look for every object would take longer, the larger the backup.
repo::Planning planning_for(const DemandFlags& demand) {
  return demand.given() ? repo::Planning::kQuick : repo::Planning::kThorough;
}

Result<> prepare_on_demand(const std::shared_ptr<repo::Repository>& repository, const repo::RestorePlan& plan,
                           const Config& source, const DemandFlags& demand, const Path& data_dir) {
  const auto prepared = with_progress("Reading the latest log", [&](repo::Progress&) {
    return repo::restore_on_demand(repository, plan, absolute_path(data_dir),
                                   {origin_place(source), demand.read_only}, interruption());
  });
  TRY(unless_interrupted(prepared, data_dir));
  if (const auto disk = disk_space(data_dir / data_folder::kPages);
      disk && !demand.read_only && disk->free_bytes < plan.page_bytes) {
    note(fmt::format(
        "Its disk has {} free, and the pages may take {}. Make room, or it will not become whole.",
        format_size(disk->free_bytes), format_size(plan.page_bytes)));
  }
  note(fmt::format("Restored to {} on demand. {}", plan.target,
                   demand.read_only
                       ? "The copy takes no writes, and fetches pages as they are read."
                       : "Keep that repository until `tideline status` shows no node with pages to fetch."));
  return {};
}

Result<> leave_slots(const Path& data_dir, const repo::RestorePlan& plan,
                     const std::shared_ptr<repo::Repository>& repository) {
  ProgressLine line;
  return leave_slot_names(data_dir, plan.history, plan.target, repository,
                          std::bind_front(&ProgressLine::show, &line, "looking for younger slots"));
}

Result<> carry_out(const std::shared_ptr<repo::Repository>& repository, const repo::RestorePlan& plan,
                   repo::RestoreOptions options, const Path& data_dir) {
  options.urgency = kUrgency;
  const Instant began = now();
  std::uint64_t kept = 0;
  const auto restored = with_progress("Restoring", [&](repo::Progress& progress) {
    auto done = repo::restore(repository, plan, data_dir, options, progress, interruption());
    kept = progress.kept;
    return done;
  });
  TRY(unless_interrupted(restored, data_dir));
  if (kept != 0)
    note(fmt::format("Kept {} of the backup's {}, which the folder had.", format_size(kept),
                     format_size(plan.page_bytes)));
  note(fmt::format("Restored to {} in {}.", plan.target, format_duration(now() - began)));
  return {};
}

// False unless the shard's record can be read, and shows a clean stop.
bool learn_of_stop(const ShardChoice& shard, const Config& config, repo::RestoreOptions& options) {
  const Result<ShardLink> link = ShardLink::open(shard);
  const Result<ShardRecord> record = link ? link->store().read(config.shard) : fail(link.error());
  if (!record || !record->stopped_at) return false;
  options.stopped_timeline = record->timeline;
  options.stopped_at = *record->stopped_at;
  return true;
}

Result<repo::RestorePlan> make_plan(const RestoreFlags& flags, const Config& config,
                                    repo::Repository& repository) {
  const repo::Planning planning = flags.dry_run ? repo::Planning::kQuick : planning_for(flags.demand);
  std::optional<Config> other;
  if (flags.repo.second) other = TRY(flags.repo.load_for_first());
  if (flags.repo.url.empty() && !config.second_repo.empty()) other = config.for_second();
  repo::RestorePlan plan = TRY(plan_beside(config, other, repository, flags.target, planning));
  plan.doubts_used_folder |= flags.reuse && pages_vetted(flags.into) != kAllPages;
  if (flags.repo.url.empty() && !flags.target.given() && !plan.later_log_expired)
    TRY(require_word_of_rollback(flags.repo.shard, repository, plan.archive_history));
  return plan;
}

// The folder remembers no command, since every node that takes its origin on would run that.
Result<> require_access_for_node(ShardChoice shard, const Config& source) {
  if (source.s3_credentials_command.empty()) return {};
  shard.settings.clear();
  const Result<Config> node = shard.load();
  if (!node) {
    note(
        "The folder does not remember s3_credentials_command, so the nodes' own credentials must reach that "
        "repository.");
    return {};
  }
  const auto repository = repo::Repository::open(origin_options(origin_place(source), *node));
  const Result<> reached = repository ? (*repository)->connect(interruption()) : fail(repository.error());
  if (reached) return {};
  return fail(ErrorCode::kInvalid,
              "the node could not fetch its pages, since its folder remembers no s3_credentials_command: {}. "
              "Put that "
              "in the nodes' files, or use s3_credentials_file",
              reached.error().message);
}

Result<> restore(const RestoreFlags& flags) {
  if (flags.into.empty() && !flags.dry_run) {
    return fail(ErrorCode::kInvalid, "name the new data folder with --into DIR, or add --dry-run");
  }
  if (flags.accept_data_loss && !flags.reuse)
    return fail(ErrorCode::kInvalid, "--accept-data-loss goes with --reuse");
  if (flags.demand.given() && flags.reuse)
    return fail(ErrorCode::kInvalid,
                "a restore on demand needs an empty folder, so it does not go with --reuse");
  const Config config = TRY(flags.repo.load());
  const auto repository = TRY(flags.repo.open_current(kUrgency));
  if (flags.demand.given()) TRY(require_access_for_node(flags.repo.shard, config));
  const repo::RestorePlan plan = TRY(make_plan(flags, config, *repository));
  if (!flags.json) {
    fmt::print("{}", describe(plan));
    (void)std::fflush(stdout);
  }
  repo::RestoreOptions options = restore_options(config);
  options.reuse = flags.reuse;
  options.accept_data_loss = flags.accept_data_loss;
  if (!flags.into.empty()) TRY(repo::check_restore_folder(flags.into, options));
  if (flags.dry_run && flags.reuse && !flags.accept_data_loss)
    note(
        "A dry run does not open the folder. The restore refuses it if it holds commits that the archive "
        "lacks.");
  if (!flags.dry_run) {
    TRY(keep_owners(config, flags.into));
    Result<> restored = flags.demand.given()
                            ? prepare_on_demand(repository, plan, config, flags.demand, flags.into)
                            : carry_out(repository, plan, options, flags.into);
    // What the archive lacks may be commits that were under way at the stop, and that no client heard of.
    if (!restored && restored.error().code == ErrorCode::kConflict && flags.reuse && flags.repo.url.empty() &&
        learn_of_stop(flags.repo.shard, config, options))
      restored = carry_out(repository, plan, options, flags.into);
    TRY(restored);
    if (!flags.demand.read_only) TRY(leave_slots(flags.into, plan, repository));
    if (const Result<> passed = pass_on_schedule(config, flags.into); !passed)
      note("The backup schedule could not be read, so set it anew: " + passed.error().message);
    note(
        fmt::format("Make {} the data_dir of the first node of a new shard, with a repository of its own; "
                    "or, if it is a member's, take its whole shard back with `tideline rollback`.",
                    flags.into));
  }
  if (flags.json) print_json(json_of(plan));
  return {};
}

// A node's own settings name the place that it uses. An operator's may still name one that the shard has
// left, and only a node or etcd can tell.
Result<std::uint64_t> known_count(const RepoChoice& choice, const Config& place,
                                  repo::Repository& repository) {
  if (!choice.url.empty()) return 0;
  const Result<ShardLink> link = ShardLink::open(choice.shard);
  if (!link) return 0;  // The settings are of a repository alone.
  std::optional<std::uint64_t> count = count_on_disks(*link, place, choice.second);
  for (const auto& [node, status] : choice.ask_nodes("status"))
    count = std::max(count.value_or(0), count_in_status(status, place, choice.second));
  if (count) return *count;
  // To leave a place takes a restart of the primary, and so a new timeline.
  const std::optional<ShardRecord> record = link->survey().record;
  if (record &&
      TRY(repo::ArchiveIndex::open_timeline(repository, 0, {})).history().newest() == record->timeline)
    return 0;
  return fail(ErrorCode::kUnavailable,
              "no node answers, and nothing else shows that the shard still uses {}. Start a node, or use a "
              "node's own "
              "settings. If you know that it is the newest repository, name it with --repo",
              place.repo);
}

Result<> create_restore_point(const ShardChoice& shard, const std::string& name, bool json) {
  TRY(repo::check_restore_point_name(name));
  const ShardLink link = TRY(ShardLink::open(shard));
  const Survey survey = link.survey();
  const Json point =
      TRY(link.call_with_progress(TRY(survey.require_primary())->member, "restore-point", {{"name", name}}));
  if (json) {
    print_json({{"name", name}, {"lsn", point.at("lsn")}});
  } else {
    fmt::print("Restore point \"{}\" is at {}.\n", printable(name), point.at("lsn").get<std::string>());
  }
  return {};
}

}  // namespace

std::string describe(const repo::RestorePlan& plan) {
  std::string text;
  const auto line = [&](std::string_view label, std::string_view value) {
    text += fmt::format("  {:<12} {}\n", label, value);
  };
  if (plan.backups.empty()) line("Backup", "none: the archive goes back to the shard's beginning");
  for (const repo::BackupInfo& backup : plan.backups) {
    line("Backup",
         fmt::format("{} ({}, {}, end mark {})", backup.id, backup.parent.empty() ? "full" : "incremental",
                     format_size(backup.bytes), backup.end));
  }
  for (const auto& [timeline, start] : replayed_timelines(plan)) {
    line("Timeline", fmt::format("{} from {}", timeline.number, std::max(start, plan.replay_start)));
  }
  line("Target", fmt::format("{}, after replaying {} of log", plan.target,
                             format_size(plan.target.bytes_since(plan.replay_start))));
  const auto& commit = plan.last_commit;
  line("Last commit", commit ? fmt::format("transaction {} at {}, {}", commit->transaction, commit->position,
                                           format_time(commit->time))
                             : "none near the target");
  for (const std::string& warning : plan.warnings) line("Warning", printable(warning));
  return "Restore plan\n" + text;
}

bool TargetFlags::given() const { return lsn || time || !name.empty() || before_commit || !timeline.empty(); }

Result<repo::RestoreTarget> TargetFlags::target() const {
  return repo::RestoreTarget{lsn,           time,   name.empty() ? std::nullopt : std::optional(name),
                             before_commit, backup, TRY(parse_timeline(timeline))};
}

Result<repo::TimelineChoice> parse_timeline(const std::string& text) {
  repo::TimelineChoice chosen;
  if (text.empty()) return chosen;
  const char* end = text.data() + text.size();
  auto parsed = std::from_chars(text.data(), end, chosen.number);
  if (parsed.ec == std::errc() && parsed.ptr != end && *parsed.ptr == '-') {
    parsed = std::from_chars(parsed.ptr + 1, end, chosen.id_prefix.emplace(), 16);
  }
  if (parsed.ec == std::errc() && parsed.ptr == end) return chosen;
  return fail(ErrorCode::kInvalid, "--timeline takes a number, or a name such as 2-3fa9c1d0");
}

void add_target_options(Command& command, TargetFlags& flags) {
  command.option("--to-lsn LSN", flags.lsn, "Restore through this log position, not to the archive's end")
      .option("--to-time TIME", flags.time, "Restore every commit up to this time, which needs its zone")
      .option("--to-name NAME", flags.name, "Restore to this restore point")
      .option("--before-commit LSN", flags.before_commit,
              "Stop just before this commit, as `tideline log` names it")
      .option("--backup ID", flags.backup, "Start from this backup, not the newest that reaches the target")
      .option("--timeline N", flags.timeline, "Follow this timeline's history, not the newest");
}

void add_option_for_lost_twin(Command& command, TargetFlags& flags) {
  command.flag("--without-other-repository", flags.other_is_lost,
               "The shard's other repository is lost; do without the later commits that it may have");
}

// --on-demand gives the first answer in seconds at any size. It is off since damage in the repository may
// then show only after writes were taken; use it when the outage matters more. See journal/absent-pages.md.
void DemandFlags::add_options(Command& command) {
  command.flag("--on-demand", on_demand, "Serve and take writes at once, and fetch the pages meanwhile")
      .flag("--read-only", read_only, "Make a copy that takes no writes, and fetches only what is read");
}

void RepoChoice::add_options(Command& command) {
  command.option("--repo URL", url, "A repository, with no shard needed")
      .option("--key-file FILE", key_file, "The key of an encrypted repository")
      .flag("--second", second, "Use the shard's second repository")
      .shard(shard);
}

Result<Config> RepoChoice::load_for_first() const {
  ShardChoice choice = shard;
  if (second && !url.empty()) return fail(ErrorCode::kInvalid, "give only one of --repo and --second");
  if (!key_file.empty())
    choice.settings.push_back((second ? "second_repo_key_file=" : "repo_key_file=") + key_file);
  return choice.load_for_repo(url);
}

Result<Config> RepoChoice::load() const {
  const Config config = TRY(load_for_first());
  return second ? second_of(config) : config;
}

std::map<std::string, Json> RepoChoice::ask_nodes(std::string_view operation, const Json& arguments) const {
  std::map<std::string, Json> answers;
  if (!url.empty()) return answers;
  const Result<ShardLink> link = ShardLink::open(shard);
  if (!link) return answers;
  for (const Survey survey = link->survey(); const NodeView& node : survey.nodes) {
    if (!node.answers()) continue;
    if (auto answer = link->call(node.member, operation, arguments))
      answers[node.member.name] = *std::move(answer);
  }
  return answers;
}

Result<std::shared_ptr<repo::Repository>> RepoChoice::open_current(Urgency urgency) const {
  const Config place = TRY(load());
  auto repository = TRY(open_repository(place, urgency));
  TRY(repository->connect({}));
  repo::Tally tally;
  tally.learn(TRY(known_count(*this, place, *repository)));
  if (TRY(tally.is_current(repository->store(), {}))) return repository;
  return fail(
      ErrorCode::kConflict,
      "{} is an old copy of the repository, and lacks what the shard has stored since. Check the mount "
      "or the address; if the original is lost, see `tideline backup init`. A command that takes --repo "
      "uses the copy all the same if you name it there",
      repository->url());
}

void RepoChoice::announce(std::string_view command, const Json& details) const {
  Json arguments = details;
  arguments.update({{"command", command}, {"second", second}});
  (void)ask_nodes("repository.change", arguments);
}

Result<Config> second_of(const Config& config) {
  if (config.second_repo.empty()) return fail(ErrorCode::kInvalid, "--second needs the setting second_repo");
  return config.for_second();
}

Result<std::shared_ptr<repo::Repository>> open_repository(const Config& config, Urgency urgency) {
  TRY(keep_owners(config));
  repo::RepositoryOptions options = repository_options(config, {});
  options.read_urgency = urgency;
  return TRY(repo::Repository::open(options))->patient();
}

repo::RestoreOptions restore_options(const Config& config) {
  return {.cache_bytes = std::max(config.cache_size, repo::kLeastRestoreMemory)};
}

Result<> with_progress(std::string_view phase, const std::function<Result<>(repo::Progress&)>& work) {
  repo::Progress progress;
  ProgressLine line;
  const Task watcher = start_task("progress", [&](const std::stop_token& stop) {
    for (bool warned = false; sleep_for(100ms, stop);) {
      if (progress.unprotected && !std::exchange(warned, true)) {
        note("The repository cannot be written from here, so expiry will not spare what this reads.");
      }
      line.show(phase, progress.done, progress.total);
    }
  });
  return work(progress);
}

Result<> restore_into(const Config& source, const TargetFlags& target, const DemandFlags& demand,
                      const Path& data_dir) {
  const auto repository = TRY(open_repository(source, kUrgency));
  const repo::RestorePlan plan = TRY(plan_beside(source, {}, *repository, target, planning_for(demand)));
  std::string text = describe(plan);
  text.pop_back();
  note(text);
  TRY(demand.given() ? prepare_on_demand(repository, plan, source, demand, data_dir)
                     : carry_out(repository, plan, restore_options(source), data_dir));
  return demand.read_only ? Result<>() : leave_slots(data_dir, plan, repository);
}

Result<> pass_on_schedule(const Config& source, const Path& data_dir) {
  Result<SettingValues> inherited = inherit_schedule(*TRY(open_repository(source)), data_dir);
  if (!inherited && inherited.error().code == ErrorCode::kCorrupt) {
    note("The backup schedule could not be read, so set it anew: " + inherited.error().message);
    return {};
  }
  SettingValues schedule = TRY(std::move(inherited));
  if (!schedule["backup_at"].empty()) {
    note(fmt::format("The new shard keeps the backup schedule, at {} UTC. See: tideline settings show",
                     schedule["backup_at"]));
  }
  // These may not suit the new machines, so a person decides.
  StoredSettings old = TRY(repo::load_settings(*TRY(open_repository(source)), {}));
  old.values.merge(old.files);
  std::string others;
  for (const auto& [key, usual] : Config().shared_values()) {
    if (scope_of(key) == Scope::kAtRestart && old.values.contains(key) && old.values[key] != usual)
      others += fmt::format(" {}={}", key, with_values({}, old.values).shared_values().at(key));
  }
  if (!others.empty())
    note("For the old shard's other settings, run on the new one: tideline settings set" + others);
  return {};
}

void add_restore_commands(Command program) {
  auto& flags = program.flags<RestoreFlags>();
  Command command = program.add(
      "restore", "Make a data folder from a backup and the archived log",
      {"tideline restore --repo /mnt/backups/ledger --into /var/lib/tideline/data",
       "tideline restore --repo /mnt/backups/ledger --to-time '2027-01-04 21:00:00+01:00' --dry-run"});
  // --reuse spares fetching the pieces that the folder already has. It is off since a mistyped path must not
  // replace a node's data; use it to roll a node back. See journal/restore-without-barriers.md.
  command
      .option("--into DIR", flags.into,
              "The data folder to make; a restore that was cut short there carries on")
      .flag("--reuse", flags.reuse,
            "Replace the state of the shard that the folder holds, and keep the pages that fit")
      .flag("--accept-data-loss", flags.accept_data_loss,
            "With --reuse: even if the archive lacks some of its commits");
  add_target_options(command, flags.target);
  add_option_for_lost_twin(command, flags.target);
  flags.demand.add_options(command);
  flags.repo.add_options(command);
  command.flag("--dry-run", flags.dry_run, "Print the plan, and write nothing")
      .json(flags.json)
      .run([&flags] { return restore(flags); });

  struct PointFlags {
    ShardChoice shard;
    std::string name;
    bool json = false;
  };
  auto& point = program.flags<PointFlags>();
  program
      .add("restore-point", "Name the present moment, as a target for --to-name",
           {"tideline restore-point before-migration --dir /var/tmp/shard"})
      .option("NAME", point.name, "Up to 200 bytes")
      .shard(point.shard)
      .json(point.json)
      .run([&point] { return create_restore_point(point.shard, point.name, point.json); });
}

}  // namespace tideline::cli
