// `tideline backup ...`
#include <algorithm>

#include "base/checksum.h"
#include "cli/backup_driver.h"
#include "cli/commands.h"
#include "cli/other_repository.h"
#include "cli/output.h"
#include "cli/repository_swap.h"
#include "cli/restore.h"
#include "node/archiving/sql_check.h"
#include "node/config/repo_settings.h"
#include "node/config/shard_settings.h"
#include "node/config/units.h"
#include "repo/archive/claim.h"
#include "repo/backup/manifest.h"
#include "repo/restore/verify.h"
#include "repo/store/names.h"
#include "repo/upkeep/expire.h"
#include "repo/upkeep/inspection.h"
#include "repo/upkeep/long_keep.h"
#include "repo/upkeep/mirror.h"

namespace tideline::cli {
namespace {

using repo::BackupInfo;
using repo::BackupState;

constexpr Duration kListInspectionTime = 10s;

struct BackupFlags {
  RepoChoice repo;
  bool json = false;
  std::vector<std::string> from;
  repo::BackupRequest request;
  std::uint64_t keep = 0;
  std::string grace;
  std::string keep_monthly;
  std::string log_keep;
  bool release = false;
  bool cold = false;
  bool last_is_lost = false;
  bool second_is_lost = false;
  std::string pin;
  bool dry_run = false;
  TargetFlags target;
  std::string sql_file;
  std::string work_dir;
};

Json json_of(const BackupInfo& backup) { return Json::parse(repo::entry_of(backup)); }

Json json_of(const std::vector<BackupInfo>& backups) {
  Json all = Json::array();
  for (const BackupInfo& backup : backups) all.push_back(json_of(backup));
  return all;
}

void print_table(const repo::Inspection& seen) {
  const std::vector<BackupInfo>& backups = seen.overview.backups;
  Table table({"ID", "STATE", "KIND", "STARTED", "TOOK", "TIMELINE", "START", "END", "SIZE"});
  for (const BackupInfo& backup : backups) {
    const bool complete = backup.state == BackupState::kComplete;
    const std::string state =
        seen.why_broken(backup)                      ? paint(Colour::kRed, "broken")
        : backup.abandoned_by(seen.overview.history) ? paint(Colour::kYellow, "abandoned")
        : seen.is_cold(backup)                       ? paint(Colour::kYellow, "cold")
        : complete                                   ? paint(Colour::kGreen, "complete")
                   : paint(backup.state == BackupState::kFailed ? Colour::kRed : Colour::kYellow,
                           name_of(backup.state));
    table.add({backup.id, state, backup.parent.empty() ? "full" : "incremental",
               format_time_briefly(backup.started_at),
               backup.ended_at
                   ? format_duration(std::max(*backup.ended_at, backup.started_at) - backup.started_at)
                   : "-",
               std::to_string(backup.timeline.number), backup.start ? backup.start->to_string() : "-",
               complete ? backup.end.to_string() : "-", format_size(backup.bytes)});
  }
  fmt::print("{}", table.to_string());
  for (const BackupInfo& backup : backups) {
    if (const std::string why = seen.why_broken(backup).value_or(backup.failure); !why.empty()) {
      fmt::print("{}: {}\n", backup.id, printable(why));
    } else if (backup.abandoned_by(seen.overview.history)) {
      fmt::print("{}: its history was given up; it restores with --timeline {}\n", backup.id,
                 backup.timeline.number);
    } else if (const auto end = repo::pinned_log_end(backup, seen.pins, seen.overview.history)) {
      fmt::print("{0}: its log is pinned up to {1}; it restores that far, with --backup {0}\n", backup.id,
                 std::min(*end, seen.overview.archive_end));
    } else if (backup.outlives_log) {
      fmt::print("{0}: outlives the log; {1}it restores to its end mark, with --backup {0}\n", backup.id,
                 seen.is_cold(backup) ? "once fetched back from cold storage, " : "");
    }
    if (backup.kept_by_hand) fmt::print("{}: kept by hand\n", backup.id);
  }
}

Result<std::vector<BackupInfo>> backups_in(const Config& config) {
  const auto repository = TRY(open_repository(config))->patient({});
  TRY(repository->connect({}));
  return repo::list_backups(*repository, {});
}

Result<> create(const BackupFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.repo.shard));
  repo::BackupRequest request = flags.request;
  request.id = repo::new_backup_id();
  const Instant began = now();
  const Json made = Json::parse(TRY(drive_backup(link, request, flags.from)));
  if (flags.json) {
    print_json(made);
    return {};
  }
  fmt::print("Backup {} is complete, after {}.\n", made.at("id").get<std::string>(),
             format_duration(now() - began));
  fmt::print("It is {}: {} read, {} stored. It restores to any point from {} on.\n",
             made.at("parent").is_null() ? "a full one" : "built on " + made.at("parent").get<std::string>(),
             format_size(made.at("bytes_read")), format_size(made.at("bytes")),
             made.at("end_lsn").get<std::string>());
  return {};
}

Result<> cancel(const BackupFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.repo.shard));
  const std::vector<std::string> ids = TRY(cancel_backups(link, flags.request.id));
  for (const std::string& id : ids) fmt::print("Backup {} is cancelled, and lists as failed.\n", id);
  return {};
}

Result<> list(const BackupFlags& flags) {
  const auto repository = TRY(open_repository(TRY(flags.repo.load())))->patient({});
  const Instant began = now();
  auto looked = repo::Inspector().look(*repository, Lsn(), std::numeric_limits<std::int32_t>::max(), {},
                                       kListInspectionTime);
  if (!looked && repo::is_about_contents(looked.error())) {
    looked = repo::Inspection{.overview = {.backups = TRY(backups_in(TRY(flags.repo.load())))}};
    note("The archive cannot be read, so none of these is known to restore; run `tideline backup verify`.");
  }
  const repo::Inspection seen = TRY(std::move(looked));
  if (now() - began >= kListInspectionTime) note("Only the newer backups were searched for lost objects.");
  if (flags.json) {
    Json all = Json::array();
    for (const BackupInfo& backup : seen.overview.backups) {
      Json& json = all.emplace_back(json_of(backup));
      json["abandoned"] = backup.abandoned_by(seen.overview.history);
      json["cold"] = seen.is_cold(backup);
      for (const repo::Pin& pin : seen.pins) {
        if (pin.holds(backup)) json["pins"].push_back(pin.name());
      }
      if (const auto why = seen.why_broken(backup)) json.update({{"state", "failed"}, {"failure", *why}});
    }
    print_json(all);
  } else if (seen.overview.backups.empty()) {
    fmt::print("There are no backups yet. Take one with `tideline backup create`.\n");
  } else {
    print_table(seen);
  }
  if (flags.json) return {};
  for (const repo::Pin& pin : seen.pins) fmt::print("Pin {}.\n", printable(pin.describe()));
  return {};
}

// While it has the pin for a former second, the archive waits for log that the nodes have deleted.
Result<> require_no_gap_after_unpin(const RepoChoice& choice, repo::Repository& first,
                                    std::string second_url) {
  Lsn nodes_have = Lsn::max();
  for (const auto& [node, status] : choice.ask_nodes("status")) {
    if (const Json log = status.value("log", Json()); !log.is_null())
      nodes_have = std::min(nodes_have, TRY(Lsn::parse(log.at("start_lsn").get<std::string>())));
    // This command's file may still name it.
    if (status.at("state") == "primary") {
      const Json second = status.value("second_repo", Json());
      second_url = second.is_null() ? "" : second.at("url").get<std::string>();
    }
  }
  if (!choice.url.empty()) {  // No node is asked then, but each change of settings begins a timeline.
    const std::vector<repo::Pulse> pulses = TRY(repo::read_pulses(first, interruption()));
    nodes_have = pulses.empty() ? Lsn() : pulses.back().history.entries().back().start;
  }
  if (TRY(TRY(repo::ArchiveIndex::open_timeline(first, 0, interruption())).end()) >= nodes_have) return {};
  return repo::require_no_former_second(first, second_url, interruption());
}

Result<> unpin(const BackupFlags& flags) {
  const Config config = TRY(flags.repo.load());
  const auto repository = TRY(open_repository(config));
  TRY(repository->connect({}));
  const auto id = repo::numbers_in<1>(flags.pin);
  const std::string other = flags.repo.url.empty() ? config.second_repo : "";
  if (id && repo::Pin{id->front()}.is_for_other() && !flags.repo.second && !flags.second_is_lost)
    TRY(require_no_gap_after_unpin(flags.repo, *repository, other));
  if (!id || !TRY(repo::release_pin(*repository, id->front(), interruption(), other)))
    return fail(ErrorCode::kNotFound, "there is no pin {}; see `backup list`", printable(flags.pin));
  flags.repo.announce("backup unpin", {{"pin", flags.pin}});
  fmt::print("Pin {} is released. The next expiry may take what it kept.\n", flags.pin);
  return {};
}

Result<> keep(const BackupFlags& flags) {
  const Config config = TRY(flags.repo.load());
  const std::string& id = flags.request.id;
  TRY(repo::check_backup_id(id));
  const auto repository = TRY(flags.repo.open_current());
  flags.repo.announce("backup keep", {{"id", id}, {"release", flags.release}, {"cold", flags.cold}});
  if (flags.cold) {
    TRY(repo::set_cold(*repository, id, !flags.release, interruption()));
    fmt::print("While {} lacks the folder of backup {}, that counts as {}.\n", config.repo, id,
               flags.release ? "lost" : "cold");
    return {};
  }
  if (flags.release) {
    TRY(repo::release_backup(*repository, id, interruption()));
    fmt::print("Backup {} is no longer kept by hand in {}. The next expiry may take it.\n", id, config.repo);
    if (flags.repo.url.empty() && !config.second_repo.empty())
      fmt::print("The second repository keeps it until you repeat this with --second.\n");
    return {};
  }
  const BackupInfo backup = TRY(repo::keep_backup(*repository, id, interruption()));
  fmt::print("Backup {} is kept until you release it. Once the later log has expired, it restores to {}.\n",
             id, backup.end);
  return {};
}

// What the repository, this command's file and each node that answers take for the shard's settings.
Result<std::vector<Config>> wishes_for(const BackupFlags& flags, repo::Repository& repository) {
  Result<StoredSettings> stored = repo::load_settings(repository, {});
  if (!stored && stored.error().code == ErrorCode::kCorrupt) {
    if (flags.keep_monthly.empty() || flags.log_keep.empty()) {
      return fail(ErrorCode::kCorrupt,
                  "{}. A running primary mends that within a minute; or give --keep-monthly and --log-keep",
                  stored.error().message);
    }
    stored = StoredSettings();
  }
  StoredSettings shard = TRY(std::move(stored));
  MemberFiles files{.known = {{"", shard.files}}};
  if (const Result<Config> own = flags.repo.shard.load()) files.known[""] = own->shared_values();
  for (const auto& [node, view] : flags.repo.ask_nodes("settings.show")) {
    files.known[node] = view.at("file");
    if (view.at("version") <= shard.version) continue;
    shard.version = view.at("version");
    shard.values = view.at("shard");
  }
  return wishes_of(shard, files);
}

// What the flags do not say is the most that any of `wishes` keeps.
Result<repo::Keep> wanted_by(const BackupFlags& flags, const std::vector<Config>& wishes) {
  repo::Keep keep(flags.keep);
  repo::Keep::Log log;
  for (const Config& shard : wishes) {
    Config own = flags.repo.second ? shard.for_second() : shard;
    const SettingValues of_second = shard.for_second().shared_values();
    for (const auto& [key, flag, value] :
         {std::tuple{"backup_keep_monthly", "--keep-monthly", flags.keep_monthly},
          {"log_keep", "--log-keep", flags.log_keep}}) {
      if (!value.empty()) {
        TRY(own.set_shared(key, value));
      } else if (!flags.repo.url.empty() && own.shared_values().at(key) != of_second.at(key)) {
        return fail(
            ErrorCode::kInvalid,
            "the shard's two repositories differ in {}, and --repo does not say which this is; give {}", key,
            flag);
      }
    }
    keep.grace = std::max(keep.grace, grace_of(own));
    keep.months = std::max<std::size_t>(keep.months, own.backup_keep_monthly);
    const repo::Keep::Log wished = log_to_keep(own).value_or(repo::Keep::Log{.backups = flags.keep});
    log = {std::max(log.span, wished.span), std::max(log.backups, wished.backups)};
  }
  if (log.span != Duration()) keep.log = log;
  if (!flags.grace.empty()) keep.grace = TRY(parse_duration(flags.grace));
  return keep;
}

Result<> expire(const BackupFlags& flags) {
  const Config config = TRY(flags.repo.load());
  const auto repository = TRY(flags.repo.open_current());
  repo::Keep keep = TRY(wanted_by(flags, TRY(wishes_for(flags, *repository))));
  if (flags.repo.url.empty() && !config.second_repo.empty()) keep.other = config.second_repo;
  if (!flags.dry_run)
    flags.repo.announce("backup expire", {{"keep", flags.keep}, {"keep_monthly", keep.months}});
  const repo::Expiry expiry = TRY(repo::expire(*repository, keep, flags.dry_run, {}));
  if (expiry.still_full)
    note(
        "The repository still refuses writes. Run this again once it has room, or the expired log counts as "
        "lost.");
  if (flags.json) {
    print_json({{"dry_run", flags.dry_run},
                {"kept", json_of(expiry.kept)},
                {"removed", json_of(expiry.removed)},
                {"log_kept_from_lsn", expiry.log_kept_from.to_string()},
                {"spared", expiry.spared},
                {"log_objects_removed", expiry.log_objects_removed},
                {"versions_retained", expiry.versions_retained},
                {"bytes_removed", expiry.bytes_removed}});
    return {};
  }
  const std::string_view verb = flags.dry_run ? "Would remove" : "Removed";
  for (const BackupInfo& backup : expiry.removed) {
    fmt::print("{} backup {} ({})\n", verb, backup.id, name_of(backup.state));
  }
  for (const BackupInfo& backup : expiry.kept)
    fmt::print("Keeping backup {} ({})\n", backup.id, name_of(backup.state));
  for (const std::string& why : expiry.spared) fmt::print("Keeping more, since {}.\n", why);
  fmt::print("{} {} in all. The log stays from {} on.\n", verb, format_size(expiry.bytes_removed),
             expiry.log_kept_from);
  if (expiry.versions_retained) {
    fmt::print(
        "That space is not free yet: the bucket keeps old versions, which are locked or may not be deleted "
        "with these credentials. A lifecycle rule for noncurrent versions removes them.\n");
  }
  return {};
}

void print_report(const repo::VerifyReport& report, const BackupFlags& flags) {
  const auto& plan = report.restored;
  const std::string backup = plan && !plan->backups.empty() ? plan->backups.back().id : "";
  if (flags.json) {
    print_json({{"passed", report.problems.empty()},
                {"time", format_time(report.time)},
                {"objects_checked", report.objects_checked},
                {"bytes_checked", report.bytes_checked},
                {"restored_backup", backup.empty() ? Json() : Json(backup)},
                {"restored_to_lsn", plan ? Json(plan->target.to_string()) : Json()},
                {"problems", report.problems},
                {"report", report.stored_as}});
    return;
  }
  fmt::print("Read {} objects ({}).\n", report.objects_checked, format_size(report.bytes_checked));
  if (plan)
    fmt::print("Restored {} to {}.\n", backup.empty() ? "the archive alone" : "backup " + backup,
               plan->target);
  if (report.problems.empty()) {
    fmt::print("{}\n",
               paint(Colour::kGreen, flags.sql_file.empty() ? "Passed." : "Passed, with your checks."));
  }
  if (!report.stored_as.empty()) fmt::print("The report is {} in the repository.\n", report.stored_as);
}

Result<> verify(const BackupFlags& flags) {
  const Config config = TRY(flags.repo.load());
  const auto repository = TRY(flags.repo.open_current());
  const Path parent = flags.work_dir.empty() ? "/var/tmp" : flags.work_dir;
  repo::VerifyRequest request{.shard = flags.repo.url.empty() ? config.shard : "",
                              .target = TRY(flags.target.target()),
                              .restore = restore_options(config),
                              .work_dir = parent / ("tideline-verify-" + random_hex(4))};
  if (!flags.sql_file.empty()) {
    const Bytes sql = TRY(read_file(flags.sql_file));
    request.check_checksum = crc32c(sql);
    request.check = [&config, sql](const Path& data_dir) {
      return run_sql_checks(
          config, data_dir, sql, [](const std::string& row) { note(printable(row)); }, interruption());
    };
  }
  repo::VerifyReport report;
  TRY(with_progress("Verifying", [&](repo::Progress& progress) -> Result<> {
    report = TRY(repo::verify(repository, request, progress, interruption()));
    return {};
  }));
  print_report(report, flags);
  if (report.stored_as.empty())
    note(fmt::format("The report could not be stored, so `status` will not know of it: {}.",
                     printable(report.unstored_because)));
  if (report.problems.empty()) {
    for (const repo::Finding& finding : TRY(repo::read_findings(*repository, {})))
      note(fmt::format("An earlier failure still stands: \"{}\", in {}.", finding.check.describe(),
                       finding.report));
    return {};
  }
  std::string problems;
  for (const std::string& problem : report.problems) problems += "\n  " + printable(problem);
  return fail(ErrorCode::kCorrupt,
              "verification failed:{}\nPut right what is named, or take a new full backup{}", problems,
              report.has_gap ? ". A gap that cannot be filled stays a failure until "
                               "`tideline backup expire` has removed the backups before it"
                             : "");
}

Result<> init(const BackupFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.repo.shard));
  const ShardRecord record = TRY(link.store().read(link.config().shard));
  const Config config = flags.repo.second ? TRY(second_of(link.config())) : link.config();
  TRY(keep_owners(config));
  const auto repository = TRY(repo::Repository::open(repository_options(config, record.id)));
  const Result<> found = repository->connect({});
  const bool is_new = !found;
  if (is_new && found.error().code != ErrorCode::kNotFound) return fail(found.error());
  if (is_new && !flags.repo.second && !flags.last_is_lost) TRY(refuse_needless_span(link, record.id));
  if (is_new && flags.repo.second)
    TRY(repo::require_key_for_new_second(!link.config().repo_key.value.empty(), repository->is_encrypted()));
  flags.repo.announce("backup init");
  TRY(repository->adopt({}));
  if (flags.repo.second) {
    if (!TRY(repo::pin_for_other(*repository, link.config().repo, {})))
      TRY(repo::move_pin_for_other(*repository, Lsn(), link.config().repo, {}));
    fmt::print("{} is this shard's second repository.{}\n", config.repo,
               is_new ? " If it replaces a lost one, restart the nodes in turn." : "");
    return {};
  }
  fmt::print("{} is this shard's repository. If it is new or an old copy, take a backup now.\n", config.repo);
  if (is_new) note("It restores nothing before that backup's end.");
  return {};
}

Result<> claim(const BackupFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.repo.shard));
  const ShardRecord record = TRY(link.store().read(link.config().shard));
  if (!record.follows.empty()) return fail(only_follows());
  TRY(keep_owners(link.config()));
  const auto repository = TRY(repo::Repository::open(repository_options(link.config(), record.id)));
  std::vector<repo::Pulse> pulses = TRY(repo::read_pulses(*repository, {}));
  const auto found = std::ranges::find(pulses, record.timeline, &repo::Pulse::timeline);
  if (found == pulses.end()) {
    return fail(ErrorCode::kUnavailable, "this shard's primary has not reached {}; see `tideline status`",
                repository->url());
  }
  const repo::Pulse& own = *found;
  flags.repo.announce("backup claim");
  TRY(repo::claim(*repository, own.history, {}));
  TRY(claim_second(link.config(), record.id, own.history, {}));
  // Long enough for the primary to notice, and for a rival that still runs to show itself.
  if (!sleep_for(own.silence(), interruption())) return fail(ErrorCode::kCancelled, "interrupted");
  if (const auto conflict = repo::conflict_among(TRY(repo::read_pulses(*repository, {})))) {
    return fail(ErrorCode::kConflict, "{}", *conflict);
  }
  fmt::print("{} belongs to timeline {} and its successors. Check it with `tideline backup verify`.\n",
             repository->url(), repo::name_of(own.timeline()));
  return {};
}

}  // namespace

void add_backup_commands(Command program) {
  auto& flags = program.flags<BackupFlags>();
  Command backup = program.add("backup", "Take, list, verify and expire backups");

  // --incremental reads and stores only what changed. It is off since its restore needs the backups below;
  // use it between full ones, as the schedule does. See journal/repository.md.
  backup
      .add("create", "Take a backup under load. Exits with 0 only when it is complete",
           {"tideline backup create --dir /var/tmp/shard",
            "tideline backup create --from n3 --incremental --max-rate 200MB/s"})
      .option("--from NODE", flags.from,
              "Read this node; repeat it for several. By default standbys, or the primary of a local shard")
      .flag("--incremental", flags.request.incremental,
            "Store only what changed since the last complete backup")
      .size("--max-rate RATE", flags.request.max_rate, "Read at most this much a second, such as 200MB/s")
      .option("--checkpoint-spread DURATION", flags.request.checkpoint_spread,
              "Run a checkpoint this slow beside it; no backup needs one")
      .shard(flags.repo.shard)
      .json(flags.json)
      .run([&flags] { return create(flags); });

  backup.add("cancel", "End a running backup, scheduled or not", {"tideline backup cancel"})
      .option("[ID]", flags.request.id, "From `backup list`; by default every one that runs")
      .shard(flags.repo.shard)
      .run([&flags] { return cancel(flags); });

  Command listing =
      backup.add("list", "List backups, oldest first", {"tideline backup list --repo /mnt/backups/ledger"});
  flags.repo.add_options(listing);
  listing.json(flags.json).run([&flags] { return list(flags); });

  Command verifying =
      backup.add("verify", "Read every object, really restore, run your checks and leave a report",
                 {"tideline backup verify --dir /var/tmp/shard --sql checks.sql"});
  verifying
      .option("--sql FILE", flags.sql_file,
              "Statements for the restored copy; an error or a false value fails")
      .option("--work-dir DIR", flags.work_dir, "Where the copy goes meanwhile; /var/tmp by default");
  add_target_options(verifying, flags.target);
  flags.repo.add_options(verifying);
  verifying.json(flags.json).run([&flags] { return verify(flags); });

  add_backup_report_commands(backup);

  Command expiring = backup.add("expire", "Remove old backups, and the log that only they need",
                                {"tideline backup expire --keep 7 --dry-run --dir /var/tmp/shard"});
  expiring.option("--keep N", flags.keep, "How many complete backups stay, with all that they build on")
      .required()
      .option("--grace DURATION", flags.grace,
              "How much longer those of earlier timelines stay; by default as backup_grace_intervals says")
      .option("--keep-monthly N", flags.keep_monthly, "In place of the shard's backup_keep_monthly")
      .option("--log-keep DURATION", flags.log_keep, "In place of the shard's log_keep")
      .flag("--dry-run", flags.dry_run, "Say what would go, and remove nothing");
  flags.repo.add_options(expiring);
  expiring.json(flags.json).run([&flags] { return expire(flags); });

  Command keeping = backup.add("keep", "Keep a backup for good, also after its log has expired",
                               {"tideline backup keep 20270105T020000Z-scheduled"});
  keeping.option("ID", flags.request.id, "From `backup list`")
      .flag("--release", flags.release, "Let it expire again; with --cold, only take that word back")
      .flag("--cold", flags.cold,
            "Only say that you move its folder to cold storage, so that it is not lost");
  flags.repo.add_options(keeping);
  keeping.run([&flags] { return keep(flags); });

  Command unpinning = backup.add("unpin", "Release a pin, so that expiry may take what it keeps",
                                 {"tideline backup unpin 5f0c2a9e71b3d846 --repo /mnt/backups/ledger"});
  unpinning.option("PIN", flags.pin, "From `backup list`. A node that still needs it may never become whole")
      .flag("--without-second-repository", flags.second_is_lost,
            "The former second is gone for good, with the log that only it has");
  flags.repo.add_options(unpinning);
  unpinning.run([&flags] { return unpin(flags); });

  backup
      .add("claim", "End a conflict: make the repository this shard's, and not its copy's",
           {"tideline backup claim"})
      .shard(flags.repo.shard)
      .run([&flags] { return claim(flags); });

  backup
      .add("init", "Begin an empty repository, or accept an old copy, when the last one is lost",
           {"tideline backup init"})
      .flag("--second", flags.repo.second, "Do so for the second repository")
      .flag("--without-repository", flags.last_is_lost,
            "The last repository is gone for good; do not look for it")
      .shard(flags.repo.shard)
      .run([&flags] { return init(flags); });
}

}  // namespace tideline::cli
