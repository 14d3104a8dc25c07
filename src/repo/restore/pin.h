// Makes expiry spare what an unfilled node has yet to fetch: pins/<position>-<id>. Unlike a reader's lease it
// never lapses, since that node may be down for long and still hold saved writes.
#pragma once

#include "repo/backup/backup_list.h"
#include "repo/restore/past_moment.h"

namespace tideline::repo {

// Holds all log from a position on, and every backup that starts there or later.
struct Pin {
  std::uint64_t id = 0;
  Lsn from;
  std::string holder;  // For people. Empty if the object cannot be read, which holds all the same.
  WallTime placed_at{};
  std::string next_other;  // The URL that has replaced the holder's, while no repository is begun there.

  [[nodiscard]] bool holds(const BackupInfo& backup) const;
  // Not zero for the pin of a possible original. In place of log from a position on, that holds the backups
  // and the log of all timelines before this one.
  [[nodiscard]] std::uint64_t timeline_in_doubt() const;
  // Whether it stands for what the shard's other repository lacks.
  [[nodiscard]] bool is_for_other() const;
  // Empty if it is for none, or cannot be read.
  [[nodiscard]] std::string url_of_other() const;
  [[nodiscard]] bool is_for(const std::string& other_url) const;
  // Whether it is for one that the shard no longer has. The URL is empty if the shard has no other.
  [[nodiscard]] bool is_for_former_other(const std::string& other_url) const {
    return is_for_other() && (other_url.empty() || (!holder.empty() && !is_for(other_url)));
  }
  // The pin for the other repository stays when it is released, to show that there is such a repository.
  [[nodiscard]] bool is_released() const { return from == Lsn::max(); }
  // As an operator gives it.
  [[nodiscard]] std::string name() const { return fmt::format("{:016x}", id); }
  [[nodiscard]] std::string describe() const;
};

// Where the timelines before that number end. Lsn::max() if the history has no later one.
[[nodiscard]] Lsn end_before_timeline(std::uint64_t number, const History& history);
// For a backup that outlives the log: how far its later log stays all the same, for a possible original.
[[nodiscard]] std::optional<Lsn> pinned_log_end(const BackupInfo& backup, const std::vector<Pin>& pins,
                                                const History& history);

// `id` is the caller's, from random_id(). It may be repeated. kConflict if a backup has just expired.
[[nodiscard]] Result<> place_pin(Repository& repository, const PastMoment& moment, std::uint64_t id,
                                 std::string_view holder, const std::stop_token& stop);
// The pin for the other repository moves. Each place gets a higher id, and only the highest counts, so that a
// key which may not delete can move it too.
[[nodiscard]] Result<> move_pin_for_other(Repository& repository, Lsn from, const std::string& other_url,
                                          const std::stop_token& stop);
// Nothing unless it was placed for that URL. It may be released.
[[nodiscard]] Result<std::optional<Pin>> pin_for_other(Repository& repository, const std::string& other_url,
                                                       const std::stop_token& stop);
// For another repository that cannot be begun yet. A release of the former one's pin no longer counts.
[[nodiscard]] Result<> await_other(Repository& repository, const std::string& other_url,
                                   const std::stop_token& stop);
// For a timeline that may be a copy's. It may be repeated.
[[nodiscard]] Result<> pin_for_original(Repository& repository, std::uint64_t timeline,
                                        const std::stop_token& stop);
// Gives `to` just those pins for an original that `from` has.
[[nodiscard]] Result<> copy_pins_for_originals(Repository& from, Repository& to, const std::stop_token& stop);
// False if there was none. `other_url` is that of the shard's other repository, if the caller knows it.
[[nodiscard]] Result<bool> release_pin(Repository& repository, std::uint64_t id, const std::stop_token& stop,
                                       const std::string& other_url = {});
// The first gives only what their names say.
[[nodiscard]] Result<std::vector<Pin>> named_pins(Repository& repository, const std::stop_token& stop);
[[nodiscard]] Result<std::vector<Pin>> list_pins(Repository& repository, const std::stop_token& stop);
[[nodiscard]] Result<std::vector<Pin>> pins_and_releases(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
