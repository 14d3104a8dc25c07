#pragma once

#include "node/parts/links.h"
#include "runtime/task.h"

namespace tideline {

struct CopyReport {
  static constexpr std::uint64_t kUnknown = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t lacking = kUnknown;  // Backups that the second repository has yet to get.
  WallTime lacking_since{};
  std::string failure;
};

// Copies backups between the two repositories, both ways, for as long as it lives. Thread-safe.
class CopyWork {
 public:
  CopyWork(Links& links, History history);

  [[nodiscard]] CopyReport report() const;

 private:
  void run(const std::stop_token& stop);

  Links& links_;
  const History history_;
  mutable Mutex mutex_;
  CopyReport report_ GUARDED_BY(mutex_);
  Instant looked_at_ GUARDED_BY(mutex_);
  Task task_;
};

}  // namespace tideline
