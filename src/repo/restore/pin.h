// Makes expiry spare what an unfilled node has yet to fetch: pins/<position>-<id>. Unlike a reader's lease it
// never lapses, since that node may be down for long and still hold saved writes.
#pragma once

#include "repo/restore/past_moment.h"

namespace tideline::repo {

// Holds all log from a position on, and every backup that starts there or later.
struct Pin {
  std::uint64_t id = 0;
  Lsn from;
  std::string holder;  // For people. Empty if the object cannot be read, which holds all the same.
  WallTime placed_at{};

  // Whether it stands for what the shard's other repository lacks.
  [[nodiscard]] bool is_for_other() const;
  [[nodiscard]] bool is_for(const std::string& other_url) const;
  // The pin for the other repository stays when it is released, to show that there is such a repository.
  [[nodiscard]] bool is_released() const { return from == Lsn::max(); }
  // As an operator gives it.
  [[nodiscard]] std::string name() const { return fmt::format("{:016x}", id); }
  [[nodiscard]] std::string describe() const;
};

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
// False if there was none.
[[nodiscard]] Result<bool> release_pin(Repository& repository, std::uint64_t id, const std::stop_token& stop);
// The first gives only what their names say.
[[nodiscard]] Result<std::vector<Pin>> named_pins(Repository& repository, const std::stop_token& stop);
[[nodiscard]] Result<std::vector<Pin>> list_pins(Repository& repository, const std::stop_token& stop);
[[nodiscard]] Result<std::vector<Pin>> pins_and_releases(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
