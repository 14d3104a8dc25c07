// A snapshot or an older disk takes etcd back in time only through a new process. So whoever knows the record
// to be current notes in etcd which processes run it. While most of those still do, it has lost nothing
// since.
#pragma once

#include "shard/etcd.h"

namespace tideline {

// Whether each write that etcd acknowledged between the two is on a member that has not restarted.
[[nodiscard]] bool have_run_on(const EtcdProcesses& noted, const EtcdProcesses& present);

// The note is kept under `key`. Thread-safe.
class Continuity {
 public:
  Continuity(Etcd& etcd, std::string key) : etcd_(etcd), key_(std::move(key)) {}

  // The record must be known to be current at some time after `seen` was taken.
  [[nodiscard]] Result<> note(const EtcdProcesses& seen, const std::stop_token& stop) const;
  [[nodiscard]] bool holds(const std::stop_token& stop) const;

 private:
  Etcd& etcd_;
  const std::string key_;
};

}  // namespace tideline
