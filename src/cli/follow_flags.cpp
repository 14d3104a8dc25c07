#include "cli/follow_flags.h"

#include "cli/provision.h"
#include "node/config/repo_settings.h"
#include "repo/restore/restore.h"

namespace tideline::cli {
namespace {
constexpr std::string_view kFollowingFile = "follows";
}  // namespace

void FollowFlags::add_options(Command& command) {
  command.option("--follow URL", url, "Make a read-only shard that replays this repository of another")
      .option("--delay DURATION", delay, "Keep such a shard this far behind");
}

Result<ShardRecord> FollowFlags::check_repository(const Config& config) const {
  if (!given()) {
    if (delay != kUnset) return fail(ErrorCode::kInvalid, "--delay needs --follow URL");
    TRY(check_repository_is_free(config));
    return ShardRecord();
  }
  if (config.repo != TRY(Config::from_overrides(Settings{"repo=" + url})).repo) {
    return fail(ErrorCode::kInvalid,
                "once promoted, a shard archives to the repository that it followed, so name no other");
  }
  const auto repository = TRY(repo::Repository::open(repository_options(config)));
  TRY(repo::plan_restore(*repository, {}, {}, repo::Planning::kQuick));
  return ShardRecord{.id = TRY(repository->read_shard_id({})),
                     .follows = config.repo,
                     .follow_delay = delay == kUnset ? Duration() : delay};
}

Result<> leave_for_registration(const Path& dir, const ShardRecord& following) {
  const Path file = dir / kFollowingFile;
  return following.follows.empty() ? remove_tree(file) : replace_file(file, following.encode());
}

Result<ShardRecord> first_record(const Path& dir, std::string name, std::vector<Member> members) {
  ShardRecord record = ShardRecord::fresh(std::move(name), std::move(members));
  const Result<Bytes> left = read_file(dir / kFollowingFile);
  if (!left && left.error().code == ErrorCode::kNotFound) return record;
  const ShardRecord following = TRY(ShardRecord::decode(TRY(left)));
  record.id = following.id;
  record.follows = following.follows;
  record.follow_delay = following.follow_delay;
  return record;
}

}  // namespace tideline::cli
