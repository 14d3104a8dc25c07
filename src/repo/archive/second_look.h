// A copy of the repository passes for it until the tally has moved on, and may lack log that counts as
// archived.
#pragma once

#include "log/history.h"
#include "repo/archive/trouble.h"
#include "repo/store/repository.h"
#include "runtime/task.h"
#include "runtime/watermark.h"

namespace tideline::repo {

// For the primary. Archived log may go only once this has made all earlier copies stale, and has then seen
// that log in the place that is left. It waits for as long as it cannot look, or as some node may put back
// what is missing. Destruction is prompt.
class SecondLook {
 public:
  // A position before which no node has any log. Zero if that is not known.
  using OldestLog = std::function<Lsn(const std::stop_token&)>;

  // `archived` gives how much counts as archived, and the log before `from` has been seen already.
  SecondLook(std::shared_ptr<Repository> repository, History history, Lsn from, std::function<Lsn()> archived,
             OldestLog oldest_log = {}, Duration longest_look = 30s);

  [[nodiscard]] Lsn seen() const { return seen_.get(); }
  [[nodiscard]] const Trouble& trouble() const { return trouble_; }
  // Whether the log before `to` was seen in time.
  [[nodiscard]] bool wait(Lsn to, Instant deadline, const std::stop_token& stop) {
    return seen_.wait(to, deadline, stop);
  }

 private:
  void run(const std::stop_token& stop);
  // Makes earlier copies stale. Fails if the log before `to` has a gap that a node may fill.
  Result<> look(Lsn to, const std::stop_token& stop);

  const std::shared_ptr<Repository> repository_;
  const History history_;
  const std::function<Lsn()> archived_;
  const OldestLog oldest_log_;
  Duration longest_look_;
  Watermark seen_;
  Trouble trouble_{"looking for archived log"};
  Task task_;
};

}  // namespace tideline::repo
