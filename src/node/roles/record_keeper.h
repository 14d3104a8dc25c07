#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// A primary's part in the rule of shard/rivals.h. It leaves in etcd what a later election goes by: that the
// record is confirmed, the members' processes, and those of etcd. It lets newcomers in, once an old witness
// knows of them. It also raises the feature level. Thread-safe, but for confirm().
class RecordKeeper {
 public:
  // A rival was ruled out after `proven` was stored.
  RecordKeeper(Standing& standing, Links& links, const ShardRecord& proven);

  // See look_for_rivals(). It goes by the newest record that is proven.
  [[nodiscard]] Result<> check(const Names& lost, const std::stop_token& stop);
  // Requires a check() that began after `record` was stored.
  void set_proven(const ShardRecord& record);
  // Brings the record up to date, if it lacks anything. For the thread that changes the sync set, in between.
  void confirm(const std::stop_token& stop);

 private:
  [[nodiscard]] ShardRecord proven();
  [[nodiscard]] ShardRecord as_confirmed(ShardRecord record) const;
  [[nodiscard]] Result<> store_confirmation(const std::stop_token& stop);
  void note_etcds_processes(const std::stop_token& stop);

  Standing& standing_;
  Links& links_;
  Instant next_confirmation_;

  Mutex mutex_;
  ShardRecord proven_ GUARDED_BY(mutex_);
  Task thread_;
  Task level_raise_;
};

}  // namespace tideline
