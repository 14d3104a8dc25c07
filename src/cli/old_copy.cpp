#include "cli/old_copy.h"

#include "node/repository/last_place.h"
#include "node/repository/tally_file.h"

namespace tideline::cli {
namespace {

std::uint64_t count_on_disk(const Config& node, const Config& place, bool is_second) {
  const TallyFile stored = TallyFile::read(node.data_dir).value_or(TallyFile());
  const LastPlace::Place first = LastPlace(node).get();
  if (first.url == place.repo && (node.second_repo != place.repo || first.s3_endpoint == place.s3_endpoint))
    return stored.count;
  return is_second || stored.has_second(place.repo) ? stored.second_count : stored.count;
}

}  // namespace

std::uint64_t count_in_status(const Json& status, const Config& place, bool is_second) {
  const Json counts = status.value("repo_counts", Json::object());
  for (const std::string& key : {place.repo, address_with_endpoint(place)}) {
    if (counts.contains(key)) return counts.at(key);
  }
  const Json first = status.value("last_repo", Json());
  if (first.is_null()) return 0;
  if (first.at("url") == LastPlace::kUnnoted && counts.size() == 1 && !is_second) return counts.front();
  if (!counts.contains(first.at("url").get<std::string>())) return 0;
  for (const auto& [url, count] : counts.items()) {
    if ((first.at("url") != url) == is_second) return count;
  }
  return 0;
}

std::optional<std::uint64_t> count_on_disks(const ShardLink& link, const Config& place, bool is_second) {
  std::vector<Config> nodes = {link.config()};
  if (const std::optional<LocalShard>& local = link.local()) {
    for (const std::string& name : local->node_names())
      nodes.push_back(local->node_config(name).value_or(Config()));
  }
  std::optional<std::uint64_t> count;
  for (const Config& node : nodes) {
    if (!node.data_dir.empty()) count = std::max(count.value_or(0), count_on_disk(node, place, is_second));
  }
  return count;
}

Result<> require_word_of_rollback(const ShardChoice& shard, repo::Repository& repository,
                                  const History& archived) {
  const Result<ShardLink> link = ShardLink::open(shard);
  const std::optional<ShardRecord> record = link ? link->survey().record : std::nullopt;
  const std::uint64_t newest = archived.newest().number;
  if (!record || record->last_rollback() <= newest || record->id != TRY(repository.read_shard_id({})))
    return {};
  return fail(ErrorCode::kConflict,
              "the shard was rolled back on timeline {}, and {} has not heard of that. Restore from a newer "
              "repository, name the target, or add --timeline {} for what was given up",
              record->last_rollback(), repository.url(), newest);
}

}  // namespace tideline::cli
