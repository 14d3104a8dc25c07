// What `cluster up --follow` and `init --follow` share.
#pragma once

#include "cli/command.h"
#include "node/config/config.h"
#include "shard/record.h"

namespace tideline::cli {

struct FollowFlags {
  static constexpr Duration kUnset = Duration::max();

  std::string url;
  Duration delay = kUnset;

  [[nodiscard]] bool given() const { return !url.empty(); }
  void add_options(Command& command);
  // For a new shard with these settings. Its repository must be free, or else be one to follow. Gives what
  // leave_for_registration() needs.
  [[nodiscard]] Result<ShardRecord> check_repository(const Config& config) const;
};

// etcd starts only after `dir` is written.
[[nodiscard]] Result<> leave_for_registration(const Path& dir, const ShardRecord& following);
[[nodiscard]] Result<ShardRecord> first_record(const Path& dir, std::string name,
                                               std::vector<Member> members);

}  // namespace tideline::cli
