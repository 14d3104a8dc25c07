// What `restore`, `rollback`, `backup verify` and `cluster up --from-repo` share.
#pragma once

#include <functional>
#include <map>

#include "cli/command.h"
#include "node/admin/client.h"
#include "repo/restore/restore.h"

namespace tideline::cli {

struct TargetFlags {
  std::optional<Lsn> lsn;
  std::optional<WallTime> time;
  std::string name;
  std::optional<Lsn> before_commit;
  std::string backup;
  std::string timeline;
  bool other_is_lost = false;  // Of two repositories, the one that is not restored from.

  [[nodiscard]] bool given() const;
  [[nodiscard]] Result<repo::RestoreTarget> target() const;
};
[[nodiscard]] Result<repo::TimelineChoice> parse_timeline(const std::string& text);
void add_target_options(Command& command, TargetFlags& flags);
void add_option_for_lost_twin(Command& command, TargetFlags& flags);

// Whether the pages come only later, while the node serves.
struct DemandFlags {
  bool on_demand = false;
  bool read_only = false;

  [[nodiscard]] bool given() const { return on_demand || read_only; }
  void add_options(Command& command);
};

// `--repo URL`, or else the repository of the shard that --dir or --config names.
struct RepoChoice {
  ShardChoice shard;
  std::string url;
  std::string key_file;
  bool second = false;

  void add_options(Command& command);
  [[nodiscard]] Result<Config> load() const;
  // The same settings, but with the first repository as `repo` even with --second.
  [[nodiscard]] Result<Config> load_for_first() const;
  // Fails if a node knows the repository to have got further than this place, or if no node can say.
  [[nodiscard]] Result<std::shared_ptr<repo::Repository>> open_current(
      Urgency urgency = Urgency::kBulk) const;
  // For a command that changes the repository without a node: has the nodes log it.
  void announce(std::string_view command, const admin::Json& details = admin::Json::object()) const;
  // By name, the answers of those of the shard's nodes that give one. With --repo, none is asked.
  [[nodiscard]] std::map<std::string, admin::Json> ask_nodes(
      std::string_view operation, const admin::Json& arguments = admin::Json::object()) const;
};

// Config::for_second(), if there is one.
[[nodiscard]] Result<Config> second_of(const Config& config);

[[nodiscard]] Result<std::shared_ptr<repo::Repository>> open_repository(const Config& config,
                                                                        Urgency urgency = Urgency::kBulk);
[[nodiscard]] repo::RestoreOptions restore_options(const Config& config);

[[nodiscard]] std::string describe(const repo::RestorePlan& plan);

// Runs `work` while a progress line follows it.
[[nodiscard]] Result<> with_progress(std::string_view phase,
                                     const std::function<Result<>(repo::Progress&)>& work);

// Restores from the repository of `source`, and tells the plan and the progress on standard error.
[[nodiscard]] Result<> restore_into(const Config& source, const TargetFlags& target,
                                    const DemandFlags& demand, const Path& data_dir);
// For a restored folder that is to replace the repository's shard.
[[nodiscard]] Result<> pass_on_schedule(const Config& source, const Path& data_dir);

}  // namespace tideline::cli
