// `tideline cluster ...`: a whole shard on one machine.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/follow_flags.h"
#include "cli/output.h"
#include "cli/provision.h"
#include "cli/restore.h"
#include "cli/shard_link.h"
#include "cli/status.h"
#include "log/data_folder.h"

namespace tideline::cli {
namespace {

constexpr std::uint64_t kUnset = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kDefaultStandbys = 4;
constexpr std::uint64_t kDefaultPort = 6400;
constexpr Duration kStopPatience = 30s;
// Holds the shard's id once etcd has its record. Without it, a lost record would pass for a new shard.
constexpr std::string_view kRegisteredFile = "shard.id";
constexpr std::string_view kOriginFile = "restored-from";

struct UpFlags {
  std::string dir;
  std::uint64_t standbys = kUnset;
  std::uint64_t port = kUnset;
  std::string repo;
  Settings settings;
  std::string from_repo;
  TargetFlags target;
  FollowFlags follow;
  DemandFlags demand;
  bool gateway = false;
  bool json = false;

  [[nodiscard]] std::uint64_t node_count() const {
    if (demand.read_only) return 1;
    return 1 + (standbys == kUnset ? kDefaultStandbys : standbys);
  }
  [[nodiscard]] std::uint64_t first_port() const { return port == kUnset ? kDefaultPort : port; }
  [[nodiscard]] Settings all_settings() const {
    Settings all = settings;
    if (follow.given()) all.insert(all.begin(), "repo=" + follow.url);
    if (!repo.empty()) all.push_back("repo=" + repo);
    return all;
  }
  // What a restore was asked for, as text that a later run can compare.
  [[nodiscard]] std::string origin() const {
    return fmt::format("{} backup={} timeline={} lsn={} time={} name={}{}{}\n", from_repo, target.backup,
                       target.timeline.empty() ? "0" : target.timeline,
                       target.lsn ? target.lsn->to_string() : "",
                       target.time ? format_time(*target.time) : "", target.name,
                       target.before_commit ? " before=" + target.before_commit->to_string() : "",
                       demand.read_only ? " read-only" : "");
  }
};

Result<LocalShard> existing_shard(const std::string& dir) {
  LocalShard shard(dir);
  if (shard.exists()) return shard;
  return fail(ErrorCode::kNotFound, "{0} holds no local shard; make one with: tideline cluster up --dir {0}",
              dir);
}

Result<> check_new_shard(const UpFlags& flags) {
  if (flags.standbys != kUnset && flags.standbys >= kMaxMembers) {
    return fail(ErrorCode::kInvalid, "--standbys can be at most {}", kMaxMembers - 1);
  }
  if (flags.demand.read_only && flags.standbys != kUnset && flags.standbys != 0)
    return fail(ErrorCode::kInvalid, "a read-only copy has no standbys");
  if (flags.first_port() == 0 || flags.first_port() > 65536 - LocalShard::kPortCount) {
    return fail(ErrorCode::kInvalid, "--port must be from 1 to {}", 65536 - LocalShard::kPortCount);
  }
  std::vector<std::string> names;
  for (std::uint64_t node = 1; node <= flags.node_count(); ++node) names.push_back(fmt::format("n{}", node));
  TRY(check_settings(flags.all_settings(), names));
  return check_ports_free(flags.node_count(), flags.first_port());
}

Result<> create(const LocalShard& shard, const UpFlags& flags) {
  Settings settings = settings_for("", flags.all_settings());
  settings.insert(settings.begin(), "repo=" + (shard.dir() / "repo").string());
  const Config own = TRY(Config::from_overrides(settings));
  TRY(leave_for_registration(shard.dir(), TRY(flags.follow.check_repository(own))));

  Settings of_first = settings_for("n1", flags.all_settings());
  of_first.insert(of_first.begin(), "data_dir=" + (shard.dir() / "n1").string());
  of_first.insert(of_first.begin(), settings.begin(), settings.end());
  const Path first_data = TRY(Config::from_overrides(of_first)).data_dir;
  if (!flags.from_repo.empty()) {
    settings.push_back("repo=" + flags.from_repo);
    TRY(restore_into(TRY(Config::from_overrides(settings)), flags.target, flags.demand, first_data));
    // A lone node is a copy to read from, and should not begin with a backup.
    if (flags.node_count() > 1) TRY(pass_on_schedule(TRY(Config::from_overrides(settings)), first_data));
    TRY(replace_file(shard.dir() / kOriginFile, flags.origin()));
  } else if (path_exists(first_data / data_folder::kControl)) {
    return fail(ErrorCode::kExists, "{} is left from something else; remove it, or choose another --dir",
                first_data.string());
  }
  return shard.create(flags.node_count(), flags.first_port(), flags.all_settings());
}

Result<> reconfigure(const LocalShard& shard, const UpFlags& flags) {
  const std::string dir = shard.dir();
  if (!flags.from_repo.empty() && read_file(shard.dir() / kOriginFile).value_or("") != flags.origin()) {
    return fail(ErrorCode::kExists, "{} already holds a shard; restore into a new folder", dir);
  }
  if (flags.port != kUnset && flags.port != TRY(shard.first_port())) {
    return fail(ErrorCode::kInvalid, "the shard in {} was made with --port {}, which cannot change", dir,
                TRY(shard.first_port()));
  }
  if (flags.standbys != kUnset && flags.node_count() != shard.node_names().size()) {
    note(fmt::format("The shard keeps its {} nodes; `tideline node add` and `node remove` change that.",
                     shard.node_names().size()));
  }
  TRY(check_settings(flags.all_settings(), shard.node_names()));
  const Config before = TRY(ShardChoice{.dir = dir}.load());
  const Config after =
      TRY(ShardChoice{.dir = dir, .settings = settings_for("", flags.all_settings())}.load());
  if (before.repo != after.repo || before.shard != after.shard) {
    return fail(ErrorCode::kInvalid,
                "{} holds the shard {}, which archives to {}; `cluster up` changes neither", dir,
                before.shard, before.repo);
  }
  for (const std::string& name : shard.node_names()) {
    const Config node = TRY(shard.node_config(name));
    const Config changed = TRY(shard.node_config(name, settings_for(name, flags.settings)));
    if (member_of(node) != member_of(changed) || node.data_dir != changed.data_dir ||
        before.zone != after.zone) {
      return fail(ErrorCode::kInvalid,
                  "a node's zone, addresses and folder are fixed; use `tideline node replace {}`", name);
    }
  }
  return shard.change_settings(flags.all_settings());
}

// Gives etcd's first answer, which may be that the record is missing or cannot be used.
Result<Result<ShardRecord>> await_etcd(const LocalShard& shard, const ShardLink& link) {
  for (const Instant deadline = now() + 60s;; sleep_for(10ms)) {
    Result<ShardRecord> record = link.store().read(link.config().shard);
    if (record || record.error().code != ErrorCode::kUnavailable)
      return Result<Result<ShardRecord>>(std::in_place, std::move(record));
    if (!shard.etcd().pid()) return fail(shard.etcd().obituary());
    if (now() > deadline) return fail(record.error().context("waiting for etcd"));
  }
}

Result<ShardRecord> register_shard(const LocalShard& shard, const ShardLink& link) {
  std::vector<Member> members;
  for (const std::string& name : shard.node_names())
    members.push_back(member_of(TRY(shard.node_config(name))));
  return link.store().create(TRY(first_record(shard.dir(), link.config().shard, members)));
}

// Gives the members' names.
Result<std::vector<std::string>> start_all(const LocalShard& shard, const ShardLink& link) {
  TRY(shard.start_etcd());
  Result<ShardRecord> record = TRY(await_etcd(shard, link));
  if (!record && record.error().code != ErrorCode::kNotFound) return fail(record.error());
  if (const Path registered = shard.dir() / kRegisteredFile; !path_exists(registered)) {
    if (!record) record = TRY(register_shard(shard, link));
    TRY(replace_file(registered, record->id + "\n"));
  }
  std::vector<std::string> names = shard.node_names();
  if (record) std::erase_if(names, [&](const std::string& name) { return record->member(name) == nullptr; });
  for (const std::string& name : names) TRY(shard.start_node(name));
  if (record) return names;
  return fail(ErrorCode::kNotFound,
              "etcd has lost the shard's record. The nodes are running; rebuild it from them with: "
              "tideline recover-etcd --dir {}",
              shard.dir().string());
}

Result<> change_delay(const ShardLink& link, const FollowFlags& follow) {
  if (!follow.given() && follow.delay == FollowFlags::kUnset) return {};
  const ShardRecord present = TRY(link.store().read(link.config().shard));
  if (present.follows.empty())
    return fail(ErrorCode::kInvalid, "this shard follows no other; leave out --follow and --delay");
  if (follow.delay == FollowFlags::kUnset || follow.delay == present.follow_delay) return {};
  ShardRecord changed = present;
  changed.follow_delay = follow.delay;
  TRY(link.store().swap(changed));
  return {};
}

Result<> up(const UpFlags& flags) {
  if (flags.from_repo.empty() && flags.demand.given())
    return fail(ErrorCode::kInvalid, "--on-demand and --read-only need --from-repo URL");
  if (flags.from_repo.empty() && flags.origin() != UpFlags().origin()) {
    return fail(ErrorCode::kInvalid, "a restore target needs --from-repo URL");
  }
  if (flags.follow.given() && !flags.from_repo.empty())
    return fail(ErrorCode::kInvalid, "give only one of --follow and --from-repo");
  const LocalShard shard(flags.dir);
  if (!shard.exists()) {
    if (path_exists(shard.dir() / kShardFile)) {
      return fail(ErrorCode::kExists,
                  "{} holds settings that `cluster up` did not write; choose another --dir", flags.dir);
    }
    TRY(check_new_shard(flags));
  }
  TRY(make_directories(shard.dir()));
  File lock = TRY(shard.lock());
  TRY(shard.exists() ? reconfigure(shard, flags) : create(shard, flags));
  const ShardLink link = TRY(ShardLink::open(ShardChoice{.dir = flags.dir}));
  const std::vector<std::string> names = TRY(start_all(shard, link));
  TRY(change_delay(link, flags.follow));
  if (flags.gateway || shard.has_gateway()) TRY(shard.start_gateway());
  lock = File();

  const Json report = status_report(link, TRY(link.await_serving(names)));
  if (flags.json) {
    print_json(report);
  } else {
    fmt::print("{}\nConnect with:\n  psql {}\n", draw_status(report),
               shell_quoted(report.value("gateway_conninfo", report.at("conninfo").get<std::string>())));
  }
  return {};
}

Result<> start(const std::string& dir, const std::string& name, const Settings& settings) {
  const LocalShard shard = TRY(existing_shard(dir));
  const File lock = TRY(shard.lock());
  if (name == shard.gateway().name() && !shard.check_node(name)) {
    TRY(shard.start_gateway(settings));
  } else {
    TRY(name == shard.etcd().name() ? shard.start_etcd() : shard.start_node(name, settings));
  }
  if (name == shard.etcd().name()) {
    const ShardLink link = TRY(ShardLink::open(ShardChoice{.dir = dir}));
    if (const auto answer = await_etcd(shard, link); !answer) return fail(answer.error());
  }
  const auto pid = shard.process(name).pid();
  if (!pid) return fail(shard.process(name).obituary());
  fmt::print("{} is running (pid {}).\n", name, *pid);
  return {};
}

Result<> stop(const std::string& dir, const std::string& name) {
  const LocalShard shard = TRY(existing_shard(dir));
  const File lock = TRY(shard.lock());
  if (name != shard.etcd().name() && name != shard.gateway().name()) TRY(shard.check_node(name));
  shard.process(name).ask_to_end(SIGTERM);
  TRY(shard.process(name).await_exit(now() + kStopPatience));
  fmt::print("{} is stopped.\n", name);
  return {};
}

Result<> down(const std::string& dir) {
  const LocalShard shard(dir);
  if (!path_exists(shard.dir() / LocalShard::kLockFile)) return fail(existing_shard(dir).error());
  const File lock = TRY(shard.lock());
  const Instant patience = now() + kStopPatience;
  shard.gateway().ask_to_end(SIGINT);
  TRY(shard.gateway().await_exit(patience));
  for (const std::string& name : shard.node_names()) shard.process(name).ask_to_end(SIGINT);
  for (const std::string& name : shard.node_names()) TRY(shard.process(name).await_exit(patience));
  shard.etcd().ask_to_end(SIGTERM);
  TRY(shard.etcd().await_exit(now() + kStopPatience));
  fmt::print("The shard is stopped. Its data stays in {}.\n", shard.dir().string());
  return {};
}

void add_up(Command cluster) {
  auto& flags = cluster.flags<UpFlags>();
  Command command = cluster.add(
      "up", "Start etcd and the nodes, and return when all serve. Run again, it starts what is stopped",
      {"tideline cluster up --dir /var/tmp/shard --set cache_size=2GiB",
       "tideline cluster up --dir /var/tmp/copy --port 6500 --standbys 0 --from-repo /var/tmp/shard/repo"});
  command.option("--dir D", flags.dir, "The folder for everything")
      .required()
      .option("--standbys N", flags.standbys, "How many standbys; 4 by default")
      .option("--port P", flags.port, "Use loopback ports P to P+99; 6400 by default")
      .option("--repo URL", flags.repo, "Where to archive; D/repo by default")
      .option("--set KEY=VALUE", flags.settings, "A lasting setting; NODE.KEY=VALUE is for one node")
      .flag("--gateway", flags.gateway, "Also run a gateway, on port P+90, with its read port on P+91")
      .option("--from-repo URL", flags.from_repo, "Make the new shard by restoring from this repository");
  add_target_options(command, flags.target);
  add_option_for_lost_twin(command, flags.target);
  flags.demand.add_options(command);
  flags.follow.add_options(command);
  command.json(flags.json).run([&flags] { return up(flags); });
}

}  // namespace

void add_cluster_commands(Command program) {
  struct Flags {
    std::string dir;
    std::string node;
    Settings settings;
  };
  auto& flags = program.flags<Flags>();
  Command cluster = program.add("cluster", "Run a whole shard on this machine");
  const auto add = [&](const std::string& name, const std::string& summary, const std::string& argument) {
    return cluster
        .add(name, summary, {fmt::format("tideline cluster {}{} --dir /var/tmp/shard", name, argument)})
        .option("--dir D", flags.dir, "The shard's folder")
        .required();
  };
  add_up(cluster);
  add("start", "Start one node, which then rewinds, clones or recovers by itself", " n1")
      .option("NODE", flags.node, "A node, etcd or gateway")
      .option("--set KEY=VALUE", flags.settings, "A setting for this run of the node")
      .run([&flags] { return start(flags.dir, flags.node, flags.settings); });
  add("stop", "Stop one node. A primary first hands over", " n1")
      .option("NODE", flags.node, "A node, etcd or gateway")
      .run([&flags] { return stop(flags.dir, flags.node); });
  add("down", "Stop everything, and keep the data", "").run([&flags] { return down(flags.dir); });
}

}  // namespace tideline::cli
