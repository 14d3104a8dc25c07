#pragma once

#include "repo/archive/leftover.h"
#include "repo/backup/backup_list.h"

namespace tideline::repo {

// Gives one repository of a shard the backups that only the other has, and moves the pin that makes the
// other's expiry wait for that. Each has an archiver of its own, so log is copied only into holes. For one
// thread.
class Mirror {
 public:
  struct Options {
    // Given, backups that are older than the target's log are copied too: those that are kept by hand,
    // one for each of so many months, and those that it has never had.
    std::optional<std::size_t> months;
    std::shared_ptr<Leftover> leftover;
    // Hears how many backups the target lacks, and when the oldest of them ended.
    std::function<void(std::size_t, WallTime)> on_lacking = [](std::size_t, WallTime) {};
  };

  Mirror(std::shared_ptr<Repository> source, std::shared_ptr<Repository> target, History history)
      : source_(std::move(source)), target_(std::move(target)), history_(std::move(history)) {}

  // Does what can be done now, and costs four listings if nothing has changed. A backup waits for its log.
  // One that cannot be copied is the error, but holds up no other.
  [[nodiscard]] Result<> catch_up(const Options& options, const std::stop_token& stop);

 private:
  const std::shared_ptr<Repository> source_;
  const std::shared_ptr<Repository> target_;
  const History history_;
  std::optional<std::vector<std::string>>
      settled_;  // The names of backups, marks and pins at the last round.
  Instant settled_until_;
  Result<> last_;
  std::optional<Lsn> end_at_release_;  // Of the source's log, when its pin was first seen to be released.
  bool has_told_of_abandoned_ = false;
};

// kConflict if its pin is for another first repository. A copy of the shard that was given only a `repo` of
// its own would otherwise pass there for the original's successor.
[[nodiscard]] Result<> require_paired(Repository& second, const std::string& first_url,
                                      const std::stop_token& stop);

// For a first repository that is behind. kConflict while it holds a pin for another second than the shard's,
// which may have none: the nodes may have deleted log because that one had it.
[[nodiscard]] Result<> require_no_former_second(Repository& first, const std::string& second_url,
                                                const std::stop_token& stop);

// For a second that is to be begun. One that exists may be plain, since it may have been the first.
[[nodiscard]] Result<> require_key_for_new_second(bool first_has_key, bool second_has_key);

// Begins the second repository, unless the first shows that it was begun before: an unmounted disk must not
// become a new one.
[[nodiscard]] Result<> found_second(Repository& first, Repository& second, const History& history,
                                    const std::stop_token& stop);

}  // namespace tideline::repo
