#pragma once

#include <deque>
#include <vector>

#include "pages/pages.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// A node starts without stubs. This reads whole page groups for them, in the background and each at most
// once, as fast as insertions find stubs missing. Thread-safe.
class StubMaker {
 public:
  explicit StubMaker(PageCache::Parts& parts);

  // An insertion would have used a stub of this page. It waits for nothing.
  void note_lack(PageId page);

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] Result<> read_group(std::uint64_t group, ByteSpan buffer);

  PageCache::Parts& parts_;
  const std::uint64_t groups_;  // Later pages were made in frames, and got their stubs there.
  alignas(64) std::atomic<std::uint64_t> lacks_ = 0;
  Mutex mutex_;
  std::vector<bool> taken_;         // Guarded by mutex_. By group.
  std::deque<std::uint64_t> line_;  // Guarded by mutex_.
  CondVar changed_;
  std::vector<Task> threads_;
};

}  // namespace tideline
