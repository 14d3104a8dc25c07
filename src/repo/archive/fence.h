// How a shard that is promoted stops the one that it followed. They share nothing but a repository.
// For terms, see log/breaks.h.
//
//   fences/<term>                       no earlier term may go on
//   fences/stopped-<timeline>-<its id>  the shard ended with that timeline, at this position
//   fences/stopped-...-withdrawn        it went on after all
#pragma once

#include <optional>

#include "log/breaks.h"
#include "repo/store/repository.h"

namespace tideline::repo {

struct FenceOutcome {
  std::uint64_t term = 0;
  std::optional<Lsn>
      stopped_at;  // The old shard has stopped, and the archive holds all that it acknowledged.
  bool answered_earlier = false;  // To another fence. It may have gone on since, unable to withdraw that.
};

// Begins a term, and waits that long for the old primary's answer. The fence stays, whatever follows.
[[nodiscard]] Result<FenceOutcome> fence_off(Repository& repository, Duration patience,
                                             const std::stop_token& stop);
// For a primary: leaves its term's fence, and takes the repository from any earlier term.
[[nodiscard]] Result<> take_over(Repository& repository, const History& history, const std::stop_token& stop);

// One request, unless it is.
[[nodiscard]] Result<bool> is_fenced(Repository& repository, Timeline timeline, const std::stop_token& stop);
// The same, as kDenied.
[[nodiscard]] Result<> require_unfenced(Repository& repository, Timeline timeline,
                                        const std::stop_token& stop);
// Whether a later term has the archive, so that no more of this one's log can reach it.
[[nodiscard]] Result<bool> was_taken_over(Repository& repository, Timeline timeline,
                                          const std::stop_token& stop);
// Only once no node of that shard can lead again. Requires connect_to_write().
[[nodiscard]] Result<> answer_fence(Repository& repository, Timeline timeline, Lsn stopped_at,
                                    const std::stop_token& stop);
// Before that shard leads again after all.
[[nodiscard]] Result<> withdraw_answer(Repository& repository, Timeline timeline,
                                       const std::stop_token& stop);

// With the remedy.
[[nodiscard]] std::string describe_fence(const std::string& url);

}  // namespace tideline::repo
