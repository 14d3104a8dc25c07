// A copy of a shard's whole disks passes for the original after a restart, so its expiry cannot be refused.
// It is put off instead, while the original may return. Expiry marks when it first found something outdated:
//
//   outdated/<time>-<backup's id>
//   outdated/<time>-_log   The log from position 0, which restores without a backup.
#pragma once

#include <map>
#include <set>

#include "repo/store/repository.h"

namespace tideline::repo {

// For one run of expiry.
class Grace {
 public:
  static constexpr const char* kFirstLog = "_log";

  Grace(Repository& repository, Duration length, bool dry_run, std::stop_token stop)
      : repository_(repository), length_(length), dry_run_(dry_run), stop_(std::move(stop)) {}

  // Until when `subject` must stay, or nothing if it may go now. A repository that is full gives no grace.
  [[nodiscard]] Result<std::optional<WallTime>> end_for(const std::string& subject);
  // Removes the marks of all that this run did not ask about: that is gone, or is wanted again.
  [[nodiscard]] Result<> tidy();

 private:
  Result<> read_marks();
  Result<> store_mark(const std::string& subject, ByteView contents);

  Repository& repository_;
  const Duration length_;
  const bool dry_run_;
  const std::stop_token stop_;
  const WallTime now_ = wall_now();
  bool has_read_ = false;
  std::optional<bool> has_room_;
  std::multimap<std::string, WallTime> marks_;  // By subject, oldest first.
  std::set<std::string> outdated_;
};

}  // namespace tideline::repo
