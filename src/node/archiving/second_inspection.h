#pragma once

#include "node/parts/links.h"
#include "repo/upkeep/inspection.h"
#include "runtime/task.h"

namespace tideline {

// The primary looks for what the second repository has lost, as it does in the first, and copies that again.
// Thread-safe.
class SecondInspection {
 public:
  struct Report {
    std::size_t broken_backups = 0;
    std::string problem;  // The first of them, or empty.
  };

  SecondInspection(Links& links, History history);

  [[nodiscard]] Report report() const;

 private:
  void run(const std::stop_token& stop);
  void put_back(const repo::Inspection& seen, const std::stop_token& stop) const;

  Links& links_;
  const History history_;
  mutable Mutex mutex_;
  Report report_ GUARDED_BY(mutex_);
  Task task_;
};

}  // namespace tideline
