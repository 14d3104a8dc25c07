#pragma once

#include "node/parts/instance.h"
#include "node/parts/links.h"
#include "runtime/task.h"

namespace tideline {

// Under `pause` nobody would take over from a primary that has met a damaged page. So it keeps its role, and
// fetches the page from a standby. Statements that need the page fail until then. For the role thread.
class PausedMending {
 public:
  explicit PausedMending(const Links& links) : links_(links) {}

  // The instance's failure, unless that is being mended in the background. Call stop() before it is closed.
  [[nodiscard]] std::optional<Error> failure_of(Instance& instance);
  void stop() { task_ = Task(); }

  // Returns once no page is known to be damaged, or they cannot be mended in this way.
  void mend(PageCache& cache, const std::stop_token& stop) const;
  // After a promotion has failed. Whether the node may try again, rather than give up on any damage.
  [[nodiscard]] bool mend_before_retry(PageCache& cache, const std::stop_token& stop) const;

 private:
  [[nodiscard]] bool applies() const;

  const Links& links_;
  std::atomic<bool> at_work_ = false;
  Task task_;
};

}  // namespace tideline
