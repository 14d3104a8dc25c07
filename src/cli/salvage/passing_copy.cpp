#include "cli/salvage/passing_copy.h"

#include "cli/output.h"
#include "cli/status.h"

namespace tideline::cli {
namespace {

constexpr std::string_view kCommand = "command";

std::vector<std::string> access_to_repository(const Config& shard) {
  const std::map<std::string, std::string> settings{{"repo_key_file", shard.repo_key.file},
                                                    {"s3_endpoint", shard.s3_endpoint},
                                                    {"s3_region", shard.s3_region},
                                                    {"s3_access_key", shard.s3_access_key},
                                                    {"s3_secret_key_file", shard.s3_secret_key.file},
                                                    {"s3_credentials_file", shard.s3_credentials_file},
                                                    {"s3_credentials_command", shard.s3_credentials_command},
                                                    {"s3_addressing", shard.s3_addressing},
                                                    {"s3_ca_file", shard.s3_ca_file}};
  std::vector<std::string> words;
  for (const auto& [key, value] : settings) {
    if (!value.empty()) words.insert(words.end(), {"--set", fmt::format("{}={}", key, value)});
  }
  return words;
}

}  // namespace

PassingCopy::PassingCopy(const Path& work_dir)
    : dir_(absolute_path(work_dir) /
           fmt::format("tideline-salvage-{:016x}", load<std::uint64_t>(random_bytes(8).data()))) {}

PassingCopy::~PassingCopy() {
  if (!path_exists(dir_)) return;
  const LocalShard copy(dir_);
  const bool stopped = cluster({"down"}, {}) && !copy.etcd().pid() && !copy.process("n1").pid();
  if (!stopped || !remove_tree(dir_))
    note(fmt::format("Stop the copy with `tideline cluster down --dir {}`, and remove that folder.",
                     dir_.string()));
}

Result<> PassingCopy::cluster(std::vector<std::string> words, const std::stop_token& stop) const {
  words.insert(words.begin(), {own_program(), "cluster"});
  words.insert(words.end(), {"--dir", dir_});
  const DetachedProcess command(dir_, std::string(kCommand));
  TRY(command.start(words));
  while (command.pid() && sleep_for(20ms, stop)) {
  }
  command.ask_to_end(SIGTERM);
  return command.await_exit(now() + 10s);
}

Result<std::string> PassingCopy::start(const Config& shard, const std::vector<std::string>& target,
                                       std::uint64_t first_port) const {
  TRY(make_directories(dir_));
  note(fmt::format("Starting a read-only copy from {} in {}.", shard.repo, dir_.string()));
  std::vector<std::string> words{"up",          "--read-only", "--port", std::to_string(first_port),
                                 "--from-repo", shard.repo};
  words.emplace_back("--without-other-repository");  // The running shard has vouched for this one.
  std::ranges::copy(target, std::back_inserter(words));
  std::ranges::move(access_to_repository(shard), std::back_inserter(words));
  TRY(cluster(std::move(words), interruption()));
  if (const Result<ShardLink> link = ShardLink::open(ShardChoice{.dir = dir_})) {
    const Survey survey = link->survey();
    if (std::ranges::any_of(survey.nodes, &NodeView::serves)) return conninfo(link->config(), survey.nodes);
  }
  return fail(DetachedProcess(dir_, std::string(kCommand)).obituary().context("starting the copy"));
}

}  // namespace tideline::cli
