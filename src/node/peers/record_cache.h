#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "log/data_folder.h"
#include "node/common/waiting.h"
#include "node/config/config.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "shard/record.h"

namespace tideline {

// A node's view of its shard's record. It refuses a record of another shard, and one that is older
// than it has seen. The data folder keeps a copy, to find the other members if etcd is lost; no
// decision about safety rests on that copy. Thread-safe.
class RecordCache {
 public:
  // `shard_id` is empty if the folder has not joined a shard. `on_read` hears of each record that
  // etcd gave or took, before the call that got it returns.
  RecordCache(const Config& config, std::string shard_id, std::function<void(const ShardRecord&)> on_read);

  [[nodiscard]] static Path copy_in(const Path& data_dir) { return data_dir / data_folder::kShardRecord; }

  [[nodiscard]] Result<ShardRecord> refresh(const std::stop_token& stop);
  // See ShardStore.
  [[nodiscard]] Result<ShardRecord> swap(const ShardRecord& next, const std::stop_token& stop);
  [[nodiscard]] Result<ShardRecord> update(const std::function<Result<>(ShardRecord&)>& change,
                                           const std::stop_token& stop);
  // Without the checks.
  [[nodiscard]] Result<ShardRecord> read_unchecked() { return store_.read(shard_); }
  // Through the connections that an election will use, which keeps them open. See Etcd::troubles().
  [[nodiscard]] std::vector<std::string> etcd_troubles(const std::stop_token& stop);
  [[nodiscard]] Continuity continuity() const { return store_.continuity_of(shard_); }

  void set_etcd_password(std::string password) { store_.etcd().set_password(std::move(password)); }

  // The newest that this node has seen, before its last restart if need be.
  [[nodiscard]] std::optional<ShardRecord> known() const;
  // These two are of that one.
  [[nodiscard]] bool follows() const;
  [[nodiscard]] std::uint64_t term() const;
  // Why the last refresh failed; empty if it did not.
  [[nodiscard]] std::string error() const;
  // Whether the last refresh succeeded, or a later swap.
  [[nodiscard]] bool answers() const { return answers_; }
  // When etcd last gave or took a record.
  [[nodiscard]] Instant last_read() const { return last_read_; }
  // From now on, a thread keeps the copy in the data folder current.
  void start_copying();
  // Does that at once.
  void write_copy();

 private:
  [[nodiscard]] std::uint64_t generation() const;
  [[nodiscard]] Result<> check(const ShardRecord& record, std::uint64_t seen_before) const;
  Result<ShardRecord> note(Result<ShardRecord> record);

  ShardStore store_;
  const std::string shard_;
  const Path copy_path_;
  const Names configured_hosts_;
  const std::function<void(const ShardRecord&)> on_read_;
  std::atomic<Instant> last_read_{};
  std::atomic<bool> answers_ = false;
  std::atomic<std::uint64_t> copied_generation_ = 0;

  mutable Mutex mutex_;  // Guards the next three.
  std::string shard_id_;
  std::optional<ShardRecord> known_;
  std::string error_;

  Mutex copy_mutex_;
  Doorbell read_;
  Task copier_;
};

}  // namespace tideline
