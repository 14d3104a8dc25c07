#pragma once

#include "node/duties/page_verdict.h"
#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "runtime/task.h"

namespace tideline {

// Compares this node's pages on disk with another's, a few at a time, so that all are read once in each
// `page_check_interval`. A standby that stands out among three has its pages mended. It also vets a primary's
// pages.
class PageCheck {
 public:
  // A primary calls `step_down` first, which spares its clients a failover. Under `pause` it mends in place.
  PageCheck(Storage& storage, Standing& standing, Links& links, Service& service,
            std::function<void()> step_down);

  void describe(NodeStatus& status) const;

 private:
  void run(const std::stop_token& stop);
  void vet_as_primary(const std::stop_token& stop);
  bool rest(Duration time, const std::stop_token& stop);  // False once stopped.
  Result<> check(PageRange range, const std::stop_token& stop);
  void act_on(const PageVerdict& verdict, const std::stop_token& stop);

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  const std::function<void()> step_down_;
  mutable Mutex mutex_;  // Guards the next two.
  std::uint64_t checked_ = 0;
  std::map<PageId, std::string> findings_;  // That nothing has mended yet, by the first page of their range.
  Task task_;
  Task vetting_;
};

}  // namespace tideline
