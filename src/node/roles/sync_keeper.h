#pragma once

#include <mutex>

#include "node/common/waiting.h"
#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "node/roles/record_keeper.h"
#include "node/roles/saved_mark.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "shard/sync_set.h"

namespace tideline {

// Keeps a primary's sync set filled with standbys that answer, by the steps of shard/sync_set.h. It
// alone tells the sender whom to count. Thread-safe.
class SyncKeeper {
 public:
  // `recorded` has this timeline, and no rival. `bell` rings when a standby comes or goes.
  SyncKeeper(Storage& storage, Standing& standing, Links& links, LogSender& sender,
             const ShardRecord& recorded, Doorbell& bell);

  // Whether the set has a member, or the shard has had none since it was one node.
  [[nodiscard]] bool filled();
  // Whether commits wait for a standby, and none that counts is heard.
  [[nodiscard]] bool starved() const { return starved_; }
  // Why the set does not change, while commits wait for that. Else empty.
  [[nodiscard]] std::string doubt();
  // Whether it is in the set. While that is empty, every standby is.
  [[nodiscard]] bool could_save(const StandbyProgress& standby);
  [[nodiscard]] RecordKeeper& record_keeper() { return record_keeper_; }
  // Takes `name` out of the set, and keeps it out while `then` runs.
  [[nodiscard]] Result<> without(const std::string& name, const std::function<Result<>()>& then,
                                 const std::stop_token& stop);

 private:
  void run(const std::stop_token& stop);
  // False when there is nothing to do until something changes.
  bool step(const std::stop_token& stop);
  void hold_off(const Error& why);
  bool swap(ShardRecord record, const std::stop_token& stop);
  [[nodiscard]] Seats choose(const ShardRecord& record);
  [[nodiscard]] Names leaving();
  void count();
  [[nodiscard]] Result<SavedMark> begin_mark();
  void save_alone();
  void go_without_mark(const Error& why);
  bool settle(const ShardRecord& record, const std::stop_token& stop);

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  LogSender& sender_;
  const Timeline timeline_;
  Doorbell& bell_;
  RecordKeeper record_keeper_;

  SyncSet set_;  // These are the thread's.
  std::int64_t swapped_revision_ = 0;
  bool swap_may_land_ = false;
  Instant next_try_;
  std::string obstacle_;
  std::optional<SavedMark> mark_;

  std::atomic<bool> starved_ = false;
  std::atomic<bool> lacks_mark_ = false;      // So nothing is saved.
  std::atomic<bool> saves_unmarked_ = false;  // So no client may come in.

  Mutex mutex_;  // Guards the next four.
  CondVar changed_;
  Names recorded_;
  Names leaving_;
  std::string doubt_;

  Task thread_;
};

}  // namespace tideline
