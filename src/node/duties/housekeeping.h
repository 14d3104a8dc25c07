#pragma once

#include <mutex>

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// What a node does about once a second in every role: it reads the shard record, and watches etcd and its
// disk. Nothing on the path of a failover or a rejoin waits for it.
class Housekeeping {
 public:
  explicit Housekeeping(Storage& storage, Standing& standing, Links& links, Service& service);

  // Until writes are refused, at the rate at which room has lately been shrinking.
  [[nodiscard]] std::optional<Duration> time_until_full() const;
  [[nodiscard]] std::vector<std::string> etcd_troubles() const;

 private:
  void watch_etcd(const std::stop_token& stop);
  void watch_record(const std::stop_token& stop);
  void watch_space(const std::stop_token& stop);
  void free_log(const std::stop_token& stop);

  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  mutable Mutex mutex_;
  std::optional<Duration> time_until_full_;  // Guarded by mutex_.
  std::vector<std::string> etcd_troubles_;   // Guarded by mutex_.
  Task etcd_thread_;
  Task record_thread_;
  Task space_thread_;
};

}  // namespace tideline
