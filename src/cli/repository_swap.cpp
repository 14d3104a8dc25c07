#include "cli/repository_swap.h"

#include "cli/output.h"
#include "node/config/repo_settings.h"
#include "node/repository/last_place.h"
#include "repo/store/patience.h"
#include "repo/store/repository.h"

namespace tideline::cli {
namespace {

constexpr Duration kPatience = 10s;

Result<> look_for_repository(const Config& config, const std::string& shard_id) {
  const std::stop_source over;
  const Task timer = repo::stop_after(kPatience, over);
  return TRY(repo::Repository::open(repository_options(config, shard_id)))->connect(over.get_token());
}

// The primary, or else all that answer. They may have been started only a moment ago.
std::vector<NodeView> witnesses(const ShardLink& link) {
  for (const Instant deadline = now() + kPatience;; sleep_for(100ms)) {
    Survey survey = link.survey();
    if (const NodeView* primary = survey.primary()) return {*primary};
    std::erase_if(survey.nodes, std::not_fn(&NodeView::answers));
    if (!survey.nodes.empty() || now() > deadline) return std::move(survey.nodes);
  }
}

}  // namespace

Result<> refuse_needless_span(const ShardLink& link, const std::string& shard_id) {
  const Config& config = link.config();
  if (!config.second_repo.empty() && look_for_repository(config.for_second(), shard_id)) return {};
  const std::vector<NodeView> nodes = witnesses(link);
  if (nodes.empty()) {
    return fail(ErrorCode::kUnavailable,
                "no node says where the last repository was; start one, or add --without-repository if that "
                "repository is gone for good");
  }
  for (const NodeView& node : nodes) {
    const Json place = node.status.value("last_repo", Json());
    if (place.is_null()) continue;
    Config last = config;
    last.repo = place.at("url");
    // The credentials at hand are not for another server.
    if (last.repo != LastPlace::kUnnoted &&
        (!last.repo.starts_with("s3://") || place.at("s3_endpoint") == config.s3_endpoint)) {
      const Result<> found = look_for_repository(last, shard_id);
      if (!found && found.error().code == ErrorCode::kNotFound) continue;
    }
    return fail(ErrorCode::kConflict,
                "nothing was changed. The shard last used {0}, and neither that nor {1} would restore the "
                "time until the next backup ends. Set `repo` and its key back, add the new place as "
                "`second_repo`, and then let the first go; see \"A new key or place\" in the manual. If {0} "
                "is gone for good, add --without-repository",
                printable(last.repo), config.repo);
  }
  return {};
}

}  // namespace tideline::cli
