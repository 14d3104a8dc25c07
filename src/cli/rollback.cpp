// `tideline rollback`: has a running shard go back to a target, or makes a restored folder the state of a
// stopped one. Either leaves the shard as a forced failover would, and the repository keeps both histories.
#include <algorithm>

#include "cli/commands.h"
#include "cli/other_repository.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "cli/shard_kit.h"
#include "cli/shard_link.h"
#include "log/log.h"
#include "node/admin/audit_outbox.h"
#include "node/admin/routes.h"
#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "node/config/settings.h"
#include "node/config/units.h"
#include "node/parts/settings_keeper.h"
#include "node/repository/home.h"
#include "node/roles/archived_log.h"
#include "node/roles/carried_numbers.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/claim.h"
#include "repo/restore/abandoned.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "shard/rollback.h"
#include "shard/sites.h"

namespace tideline::cli {
namespace {

struct RollbackFlags {
  ShardChoice shard;
  std::string node;
  TargetFlags target;
  Losses losses;
  bool dry_run = false;
  bool accept_data_loss = false;
  bool yes = false;
};

Result<Config> config_of(const ShardLink& link, const std::string& node) {
  if (link.local()) return link.local()->node_config(node);
  if (link.config().name == node) return link.config();
  return fail(ErrorCode::kInvalid, "run this on the machine of {}, with its node.toml", node);
}

Result<std::unique_ptr<Control>> open_restored(const Config& config) {
  const auto state = Control::peek(config.data_dir);
  if (state && state->is_read_only())
    return fail(ErrorCode::kInvalid, "{} is a read-only copy; restore it without --read-only",
                config.data_dir.string());
  if (state && state->shard_id.empty() && state->condition == Condition::kSound &&
      state->consistency_point > Lsn()) {
    return Control::open(config.data_dir);
  }
  return fail(
      ErrorCode::kInvalid,
      "{0} is not a folder that was just restored. Move it away, and run: tideline restore --into {0} TARGET",
      config.data_dir.string());
}

Result<History> start_timeline(Control& control, const Config& config, Timeline timeline) {
  TRY(control.update([&](ControlState& state) { state.promised = timeline; }));
  const auto log = TRY(Log::open(control, log_options(config)));
  if (log->flushed().wait(TRY(log->start_timeline(timeline)), now() + 1min)) return log->history();
  return fail(ErrorCode::kIo, "the log does not reach the disk");
}

// A member that runs on unheard would go on serving the history that is given up.
Result<> require_all_heard(const Survey& survey, const RollbackFlags& flags) {
  Names unheard;
  for (const NodeView& node : survey.nodes) {
    if (node.mistrust) TRY(survey.require_answering(node.member.name));
    if (node.answers() && std::ranges::count(flags.losses.members, node.member.name) > 0)
      return fail(ErrorCode::kInvalid, "{} is running; it cannot be left out", node.member.name);
    if (!node.answers() && !node.stopped && node.member.name != flags.node)
      unheard.push_back(node.member.name);
  }
  return account_for_members(unheard, flags.losses);
}

Result<> require_all_stopped(const Survey& survey, const RollbackFlags& flags) {
  for (const NodeView& node : survey.nodes) {
    if (!node.answers() && !node.mistrust) continue;
    return fail(ErrorCode::kConflict,
                "{} is running; name a target, such as --to-name, to roll the running shard back. For a "
                "restored folder, stop every node first, and leave etcd up",
                node.member.name);
  }
  return require_all_heard(survey, flags);
}

Result<> ask(const RollbackFlags& flags, const ShardRecord& record, Lsn target) {
  if (flags.yes) return {};
  return confirm(fmt::format("Shard {} will give up all that it committed after {}.", record.name, target));
}

void describe_numbers(const Json& summary) {
  if (!summary.at("archive_ends_early_at").is_null() || summary.at("log_unread") ||
      summary.at("numbers_unnamed"))
    fmt::print("Sequences leap, since the numbers that they gave could not all be read.\n");
  if (summary.at("log_unread") || summary.at("numbers_unnamed"))
    fmt::print(
        "One that went beyond its leap may give numbers of the lost log again; move it on with setval.\n");
  if (summary.at("sequences").empty()) return;
  Table table({"SEQUENCE", "LOWEST", "HIGHEST"});
  for (const Json& each : summary.at("sequences"))
    table.add(
        {printable(each.at("name").get<std::string>()), each.at("lowest").dump(), each.at("highest").dump()});
  fmt::print(
      "These numbers may have been given out since the target. Each sequence goes on past them.\n"
      "If you create one again that the restored state lacks, START it past them.\n\n{}\n",
      table.to_string());
}

// `summary` is a RollbackSummary.
void describe_outcome(const Json& summary, const std::string& leader, const ShardRecord& before,
                      const ShardRecord& after) {
  for (const std::string& name : before.barred) {
    if (after.member(name) != nullptr && !after.is_barred(name))
      fmt::print("{} is no longer barred.\n", name);
  }
  if (const Json& end = summary.at("archive_ends_early_at"); !end.is_null())
    fmt::print("The archive holds the old history only as far as {}; the rest is lost.\n",
               end.get<std::string>());
  if (summary.at("listed_commits") > 0)
    fmt::print("Once it serves, `tideline discarded {}` lists the commits that were given up.\n", leader);
  describe_numbers(summary);
}

// An earlier rollback may have given up more, and its own timeline may hold nothing.
Result<> name_abandoned_histories(repo::Repository& repository, const History& kept) {
  const auto present = TRY(repo::ArchiveIndex::open(repository, kept, {}));
  for (const repo::AbandonedHistory& other : TRY(repo::abandoned_histories(repository, present, {}))) {
    fmt::print("What was given up can be restored with --timeline {} as far as {}, until it expires.\n",
               other.timeline, other.log.end());
  }
  return {};
}

// The folder joins no shard until the last step, so a run that is cut short can be repeated.
Result<> roll_back_stopped(const RollbackFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Config config = TRY(config_of(link, flags.node));
  const ShardRecord before = TRY(link.store().read(config.shard));
  // It would take both repositories from the shard that it follows.
  if (!before.follows.empty()) return fail(only_follows());
  const Survey survey = link.survey();
  TRY(survey.require_member(flags.node));
  if (std::ranges::count(flags.losses.members, flags.node) > 0)
    return fail(ErrorCode::kInvalid, "{} is to lead; it cannot be left out", flags.node);
  TRY(require_all_stopped(survey, flags));
  TRY(keep_owners(config, config.data_dir));
  const std::unique_ptr<Control> control = TRY(open_restored(config));
  const Lsn target = control->state().consistency_point;
  const auto repository = TRY(repo::Repository::open(repository_options(config, before.id)))->patient();
  TRY(repository->connect_to_write({}));
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository, control->state().history, {}));
  if (!TRY(archive.covering(Lsn(target.offset() - 1)))) {
    return fail(ErrorCode::kDenied,
                "{} was not restored from this shard's repository, or its target has expired",
                config.data_dir.string());
  }
  const ArchivedLog abandoned =
      TRY(account_for_archive(repository.get(), before, control->state().history, {}, {}, {}));
  const Result<> all_archived = require_all_archived(before, abandoned);
  if (!flags.accept_data_loss) TRY(all_archived);
  const History kept =
      TRY(history_after_rollback(*repository, std::max(before.claimed, control->state().promised),
                                 control->state().history, target, flags.accept_data_loss, before.level, {}));
  const Timeline timeline = kept.newest();
  ProgressLine progress;
  GivenUpReader reader(repository, kept,
                       std::bind_front(&ProgressLine::show, &progress, "reading the log past the target"));
  TRY(reader.read(abandoned, {}));
  progress.clear();
  reader.found.count_leaps(before, abandoned);
  const GivenUp& given_up = reader.found;
  if (!flags.accept_data_loss) TRY(given_up.require_all_read());
  TRY(ask(flags, before, target));

  TRY(keep_shard_settings(*repository, config.data_dir));
  TRY(leave_given_numbers(config.data_dir, timeline, given_up));
  TRY(admin::AuditOutbox::leave_in(
      config.data_dir,
      {.time = wall_now(),
       .kind = sql::AuditEntry::Kind::kCommand,
       .author = "(the node's machine)",
       .client = caller(),
       .text = fmt::format("rollback of the stopped shard on {} to {}", flags.node, target)}));
  TRY(fault_point("rollback.before_record"));
  Break rollback = given_up.as_break(Break::Kind::kRestore, before, kept);
  // A run that was cut short has begun a timeline at the target, so this one begins somewhere past that.
  if (const History own = control->state().history; own.timeline_from(target) != own.timeline_until(target))
    rollback.fork.reset();
  ShardRecord record =
      TRY(with_rollback(before, flags.node, rollback, flags.losses.members, all_archived.has_value()));
  record = TRY(link.store().swap(record));
  TRY(fault_point("rollback.after_record"));
  // Not before: if the folder then joined the shard for a resync, this timeline would pass for its newest.
  const History history = TRY(start_timeline(*control, config, timeline));
  TRY(write_discarded(config.data_dir, given_up.discarded));
  TRY(fault_point("rollback.started"));
  if (record.members.size() == 1) Home(config.data_dir).hear(TRY(repo::read_pulses(*repository, {})));
  TRY(repo::claim(*repository, history, {}));
  // Should etcd be lost before the node starts, no other copy shows the rollback.
  TRY(replace_file(RecordCache::copy_in(config.data_dir), record.encode()));
  TRY(control->update([&](ControlState& state) { state.shard_id = record.id; }));
  if (const Result<> told = claim_second(config, record.id, history, TimeLimit(15s, {}).token()); !told)
    note("The second repository learns of the rollback only from the next primary: " + told.error().message);
  fmt::print(
      "Shard {} is rolled back to {}. Start its nodes: {} leads, and takes writes once another has caught "
      "up.\n",
      record.name, target, flags.node);
  const RollbackSummary summary{
      .given_up = given_up,
      .archive_ends_early_at = all_archived ? std::nullopt : std::optional(abandoned.end)};
  describe_outcome(admin::json_of(summary), flags.node, before, record);
  return name_abandoned_histories(*repository, history);
}

// It stops following while it prepares, so one that no commit waits for is best.
Result<Member> choose_leader(const Survey& survey, const ShardRecord& record, const RollbackFlags& flags) {
  if (!flags.node.empty()) return TRY(survey.require_answering(flags.node))->member;
  const Member primary = TRY(survey.require_primary())->member;
  std::vector<NodeView> standbys = survey.nodes;
  std::erase_if(standbys, [&](const NodeView& node) {
    return node.member == primary || std::ranges::count(flags.losses.members, node.member.name) > 0;
  });
  if (standbys.empty()) return primary;
  const NodeView best = std::ranges::min(standbys, {}, [&](const NodeView& node) {
    return std::tuple(!node.serves(), node.has_gap(), record.is_barred(node.member.name),
                      record.is_sync(node.member.name));
  });
  if (best.serves()) return best.member;
  return fail(ErrorCode::kUnavailable,
              "a standby must prepare the rollback, and none serves; see `tideline status`");
}

// A rewind copies every page that has a patch. After a checkpoint, only pages past the target have one.
void merge_patches(const ShardLink& link, const Survey& survey) {
  (void)parallel_for("checkpoints", survey.nodes.size(), survey.nodes.size(), [&](std::size_t index) {
    if (survey.nodes[index].serves()) (void)link.call_with_progress(survey.nodes[index].member, "checkpoint");
    return Result<>();
  });
}

// The leader puts back only the audit entries that it has as it begins. So every node must first hand its
// own to the primary, and the leader replay them. A sick shard may never get there, and must still roll back.
void await_audit_trail(const ShardLink& link, const Member& leader) {
  constexpr Duration kPatience = 10s;
  const auto holds_entries = [&](const NodeView& node) {
    if (!node.answers()) return false;
    const Result<Json> own = link.call(node.member, "audit.local");
    return own && !own->at("waiting").empty();
  };
  std::optional<Lsn> saved;
  for (const Instant deadline = now() + kPatience; now() < deadline; sleep_for(20ms)) {
    if (!saved) {
      const Survey survey = link.survey();
      if (survey.primary() == nullptr) return;
      if (std::ranges::any_of(survey.nodes, holds_entries)) continue;
      saved = link.look_at(survey.primary()->member).position("saved_lsn");
    }
    if (link.look_at(leader).position("replayed_lsn") >= *saved) return;
  }
  note(fmt::format("The newest entries of the audit trail have not reached {} yet.", leader.name));
}

// Gives the shard once it takes writes again.
Result<Survey> await_primary(const ShardLink& link, const std::string& leader) {
  while (true) {
    Result<Survey> survey = link.await_serving({leader}, now() + 1s);
    if (survey ? survey->primary() != nullptr : survey.error().code != ErrorCode::kTimeout) return survey;
    if (!sleep_for(100ms, interruption()))
      return fail(ErrorCode::kCancelled,
                  "interrupted too late to stop the rollback; the nodes finish it by themselves");
  }
}

// The leader may decide until it notices that the command has hung up. Gives whether it was seen to finish.
bool await_end_of_preparation(const ShardLink& link, const Member& leader) {
  for (const Instant deadline = now() + 1min; now() < deadline;) {
    sleep_for(1s);
    if (const NodeView node = link.look_at(leader); node.answers() && node.state() != "rewinding")
      return true;
  }
  return false;
}

Error explain_failure(const ShardLink& link, const Member& leader, const ShardRecord& before,
                      const Error& error) {
  const bool interrupted = interruption().stop_requested();
  const bool settled = !interrupted || await_end_of_preparation(link, leader);
  const Result<ShardRecord> after = link.store().read(before.name);
  const auto adding = [&](const std::string& outcome) {
    return Error{error.code, error.message + ". " + outcome};
  };
  if (after && after->last_rollback() != before.last_rollback()) {
    // A leader that has recorded its rollback reports no conflict.
    if (after->primary != leader.name || error.code == ErrorCode::kConflict)
      return adding("A rollback was recorded meanwhile, perhaps to another target; see `tideline status`");
    return adding(fmt::format("The rollback is recorded, and ends by itself while {} runs", leader.name));
  }
  if (!interrupted) return error;
  return adding(settled && after ? "The shard was not rolled back"
                                 : "See `tideline status` for whether the rollback had begun");
}

Names running_members(const Survey& survey) {
  Names running;
  for (const NodeView& node : survey.nodes) {
    if (node.answers()) running.push_back(node.member.name);
  }
  return running;
}

Result<> roll_back_running(const RollbackFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const ShardRecord before = TRY(link.store().read(link.config().shard));
  const Survey survey = link.survey();
  TRY(require_all_heard(survey, flags));
  const Member leader = TRY(choose_leader(survey, before, flags));
  const auto repository = TRY(RepoChoice{.shard = flags.shard}.open_current());
  const repo::RestorePlan plan =
      TRY(repo::plan_restore(*repository, TRY(flags.target.target()), {},
                             flags.dry_run ? repo::Planning::kQuick : repo::Planning::kThorough));
  Json request = {{"lsn", plan.target.to_string()},
                  {"backup", flags.target.backup},
                  {"timeline", plan.archive_history.newest().number},
                  {"timeline_id_prefix", repo::id_prefix_of(plan.archive_history.newest())},
                  {"without", flags.losses.members},
                  {"accept_data_loss", flags.accept_data_loss},
                  {"dry_run", true}};
  request["serving"] = running_members(survey);
  const Json trial = TRY(link.call_with_progress(leader, "rollback", request));
  if (!trial.contains("permissions"))
    return fail(ErrorCode::kUnsupported, "{} runs an older release. Upgrade it, and retry", leader.name);
  const std::uint64_t pages = trial.at("pages");
  fmt::print("{}  {:<12} {} of pages on each node\n  {:<12} {}\n", describe(plan), "To undo",
             format_size(pages * kPageBytes), "Next primary", leader.name);
  (void)std::fflush(stdout);
  if (flags.dry_run) return {};
  TRY(ask(flags, before, plan.target));

  merge_patches(link, survey);
  await_audit_trail(link, leader);
  // The request names the plan's timeline, so it would bring an abandoned history back.
  if (const ShardRecord present = TRY(link.store().read(before.name));
      present.last_rollback() != before.last_rollback() || present.last_loss() != before.last_loss())
    return fail(
        ErrorCode::kConflict,
        "the shard has gone back since this plan was made, so this command changes nothing; run it again");
  // A node may have started meanwhile. The leader finds those that start after this look.
  const Survey last_look = link.survey();
  TRY(require_all_heard(last_look, flags));
  request["serving"] = running_members(last_look);
  request["permissions"] = trial.at("permissions");
  request["dry_run"] = false;
  if (plan.last_commit) request["time"] = format_time(plan.last_commit->time);
  // Until here, a signal ends the command. Now it hangs up, which stops the leader.
  ProgressLine progress;
  const Result<Json> summary =
      link.call(leader, "rollback", request,
                {.on_progress = std::bind_front(&ProgressLine::show, &progress), .stop = interruption()});
  progress.clear();
  if (!summary) return fail(explain_failure(link, leader, before, summary.error()));
  fmt::print("Shard {} is rolled back to {}. {} leads, and takes writes once another node has followed.\n",
             before.name, plan.target, leader.name);
  describe_outcome(*summary, leader.name, before, link.store().read(before.name).value_or(before));
  (void)std::fflush(stdout);
  if (!flags.losses.members.empty()) TRY(remember_members(flags.shard, link));
  fmt::print("{} takes writes.\n", TRY(await_primary(link, leader.name)).primary()->member.name);
  await_audit_trail(link, leader);  // Until then, only the leader's folder has the entries that it undid.
  return name_abandoned_histories(*repository,
                                  TRY(repo::ArchiveIndex::open_timeline(*repository, {}, {})).history());
}

Result<> roll_back(const RollbackFlags& flags) {
  if (flags.target.given()) return roll_back_running(flags);
  if (!flags.node.empty() && !flags.dry_run && flags.target.backup.empty()) return roll_back_stopped(flags);
  return fail(ErrorCode::kInvalid, "name the target with --to-time, --to-name, --to-lsn or --before-commit");
}

}  // namespace

void add_rollback_command(Command program) {
  auto& flags = program.flags<RollbackFlags>();
  Command command =
      program
          .add("rollback", "Take the whole shard back to an earlier moment, and give up all later commits",
               {"tideline rollback --to-name before-migration",
                "tideline rollback --before-commit 0/2F41C80 --dry-run"})
          .option("[NODE]", flags.node,
                  "The standby that is to lead. Without a target: the node of a stopped shard whose folder "
                  "was restored");
  add_target_options(command, flags.target);
  command.flag("--dry-run", flags.dry_run, "Print the plan, and change nothing")
      .option("--without NODE", flags.losses.members, "A node that is gone for good")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if the archive may lack saved writes")
      .flag("--yes", flags.yes, "Do not ask")
      .shard(flags.shard)
      .run([&flags] { return roll_back(flags); });
}

}  // namespace tideline::cli
