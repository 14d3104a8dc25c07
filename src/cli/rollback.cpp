// `tideline rollback`: makes a restored folder the shard's state. It leaves the shard as a forced failover to
// that node would, except that the other nodes resync, and the repository keeps both histories.
#include <algorithm>

#include "cli/commands.h"
#include "cli/given_up.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "log/log.h"
#include "node/config/repo_settings.h"
#include "node/config/settings.h"
#include "node/parts/settings_keeper.h"
#include "node/repository/home.h"
#include "node/roles/archived_log.h"
#include "node/roles/carried_numbers.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/claim.h"
#include "repo/restore/abandoned.h"
#include "runtime/fault.h"

namespace tideline::cli {
namespace {

struct RollbackFlags {
  ShardChoice shard;
  std::string node;
  Losses losses;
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
Result<> require_all_stopped(const Survey& survey, const RollbackFlags& flags) {
  Names unheard;
  for (const NodeView& node : survey.nodes) {
    if (node.answers() || node.mistrust) {
      return fail(ErrorCode::kConflict, "{} is running; stop every node first, and leave etcd up",
                  node.member.name);
    }
    if (!node.stopped) unheard.push_back(node.member.name);
  }
  // This command holds the folder of its own node.
  std::erase(unheard, flags.node);
  return account_for_members(unheard, flags.losses);
}

void describe(const GivenUp& given_up, const std::string& node, bool whole) {
  if (!given_up.discarded.commits.empty())
    fmt::print("Once it serves, `tideline discarded {}` lists the commits that were given up.\n", node);
  if (!whole) fmt::print("Sequences may give the numbers of the lost log again.\n");
  if (given_up.numbers.misses_some()) {
    fmt::print(
        "Past the target, a sequence was created, altered or restarted under 0.4.0 or earlier, whose log "
        "does not say which.\n"
        "It may give its later numbers again: move it on with setval before clients write.\n");
  }
  if (given_up.numbers.spans().empty()) return;
  Table table({"SEQUENCE", "LOWEST", "HIGHEST"});
  for (const auto& [sequence, span] : given_up.numbers.spans())
    table.add({printable(sequence.first), std::to_string(span.lowest), std::to_string(span.highest)});
  fmt::print(
      "These numbers may have been given out since the target. Each sequence goes on past them.\n"
      "If you create one again that the restored state lacks, START it past them.\n\n{}\n",
      table.to_string());
}

// The folder joins no shard until the last step, so a run that is cut short can be repeated.
Result<> roll_back(const RollbackFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Config config = TRY(config_of(link, flags.node));
  ShardRecord record = TRY(link.store().read(config.shard));
  const Survey survey = link.survey();
  TRY(survey.require_member(flags.node));
  if (std::ranges::count(flags.losses.members, flags.node) > 0)
    return fail(ErrorCode::kInvalid, "{} is to lead; it cannot be left out", flags.node);
  TRY(require_all_stopped(survey, flags));
  TRY(keep_owners(config, config.data_dir));
  const std::unique_ptr<Control> control = TRY(open_restored(config));
  const Lsn target = control->state().consistency_point;
  const auto repository = TRY(repo::Repository::open(repository_options(config, record.id)))->patient();
  TRY(repository->connect_to_write({}));
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository, control->state().history, {}));
  if (!TRY(archive.covering(Lsn(target.offset() - 1)))) {
    return fail(ErrorCode::kDenied,
                "{} was not restored from this shard's repository, or its target has expired",
                config.data_dir.string());
  }
  const ArchivedLog abandoned =
      TRY(account_for_archive(repository.get(), record, control->state().history, {}, {}, {}));
  const Result<> all_archived = require_all_archived(record, abandoned);
  if (!flags.accept_data_loss) TRY(all_archived);
  const std::uint64_t newest = std::max({record.claimed.number, control->state().promised.number,
                                         archive.streams().front().name.timeline.number});
  const Timeline timeline{newest + 1, random_id()};
  const GivenUp given_up =
      TRY(read_given_up(repository, control->state().history.branch(timeline, target), abandoned));
  if (given_up.unread && !flags.accept_data_loss) {
    return fail(ErrorCode::kCorrupt,
                "the log past the target cannot all be read, so sequences may give its numbers "
                "again: {}. Nothing was changed; put that object back, or add --accept-data-loss",
                given_up.unread->message);
  }
  if (!flags.yes)
    TRY(confirm(fmt::format("Shard {} will give up all that it committed after {}.", record.name, target)));

  TRY(keep_shard_settings(*repository, config.data_dir));
  TRY(leave_given_numbers(config.data_dir, timeline, given_up.numbers));
  TRY(write_discarded(config.data_dir, given_up.discarded));
  const History history = TRY(start_timeline(*control, config, timeline));
  TRY(fault_point("rollback.before_record"));
  record.claimed = record.timeline = timeline;
  record.claimant = record.primary = flags.node;
  record.sync_set.clear();
  record.incarnations.clear();
  for (const std::string& name : flags.losses.members) {
    if (record.member(name) != nullptr) TRY(record.remove_member(name));
  }
  record.awaits_archive = record.growing = false;
  record.closed_at.reset();
  // No node runs that could lift a bar, and it takes two to save a write.
  const Names barred = record.barred;
  std::erase(record.barred, flags.node);
  if (record.members.size() < record.barred.size() + 2) record.barred.clear();
  record.stopped_at.reset();
  if (all_archived) record.stopped_at = Lsn();  // The new timeline has acknowledged nothing.
  record.lossy_timeline = record.restored_timeline = timeline.number;
  record.begin_epoch();
  record = TRY(link.store().swap(record));
  TRY(fault_point("rollback.after_record"));
  if (record.members.size() == 1) Home(config.data_dir).hear(TRY(repo::read_pulses(*repository, {})));
  TRY(repo::claim(*repository, history, {}));
  // Should etcd be lost before the node starts, no other copy shows the rollback.
  TRY(replace_file(RecordCache::copy_in(config.data_dir), record.encode()));
  TRY(control->update([&](ControlState& state) { state.shard_id = record.id; }));
  fmt::print(
      "Shard {} is rolled back to {}. Start its nodes: {} leads, and takes writes once another has caught "
      "up.\n",
      record.name, target, flags.node);
  for (const std::string& name : barred) {
    if (!record.is_barred(name)) fmt::print("{} is no longer barred.\n", name);
  }
  if (!all_archived)
    fmt::print("The archive holds the old history only as far as {}; the rest is lost.\n", abandoned.end);
  describe(given_up, flags.node, all_archived && !given_up.unread);
  // An earlier rollback may have given up more, and its own timeline may hold nothing.
  const auto present = TRY(repo::ArchiveIndex::open(*repository, history, {}));
  for (const repo::AbandonedHistory& other : TRY(repo::abandoned_histories(*repository, present, {}))) {
    fmt::print("What was given up can be restored with --timeline {} as far as {}, until it expires.\n",
               other.timeline, other.log.end());
  }
  return {};
}

}  // namespace

void add_rollback_command(Command program) {
  auto& flags = program.flags<RollbackFlags>();
  program
      .add("rollback", "Take the whole shard back to the state that was restored into one node's folder",
           {"tideline rollback n1"})
      .option("NODE", flags.node, "The node whose data folder was restored")
      .option("--without NODE", flags.losses.members, "A node that is gone for good")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if the archive may lack saved writes")
      .flag("--yes", flags.yes, "Do not ask")
      .shard(flags.shard)
      .run([&flags] { return roll_back(flags); });
}

}  // namespace tideline::cli
