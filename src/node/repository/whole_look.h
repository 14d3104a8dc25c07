// A read of a repository for someone who would go on without one that is away. Slowness must never pass for
// absence, or an election would pass over what the repository holds.
#pragma once

#include "base/error_cause.h"
#include "repo/store/repository.h"

namespace tideline {

// Thread-safe. One for each repository, since it remembers a look that did not end.
class WholeLook {
 public:
  // Only the request for the identity has a time limit. A repository that gives it is there, however long
  // `read` takes. If the store then gives up on a request, the error has the cause kUnfinishedLook, and so
  // has a later silence: the request that has not ended may be what holds the others up. Any other error
  // means that the repository is away or unusable.
  [[nodiscard]] Result<> take(repo::Repository& repository, const std::stop_token& stop,
                              const std::function<Result<>()>& read);
  // Only the first step of that.
  [[nodiscard]] Result<> greet(repo::Repository& repository, const std::stop_token& stop);

 private:
  std::atomic<bool> is_unfinished_ = false;
};

}  // namespace tideline
