// A snapshot or an older disk takes etcd back in time only through a new process. So whoever knows the record
// to be current notes in etcd which processes run it. Those that still do have forgotten nothing since. That
// speaks only for each one's own machine: one member on an older disk and one that lags outvote a third.
#pragma once

#include <functional>
#include <set>

#include "shard/etcd.h"

namespace tideline {

// The members of etcd that have not restarted. None count unless they are a majority.
struct RanOn {
  bool all = false;
  std::set<std::string> members;
};
[[nodiscard]] RanOn ran_on_between(const EtcdProcesses& noted, const EtcdProcesses& present);

// The note is kept under `key`. Thread-safe.
class Continuity {
 public:
  Continuity(Etcd& etcd, std::string key) : etcd_(etcd), key_(std::move(key)) {}

  using Step = std::function<Result<>()>;

  // Notes the present processes, if they are not noted yet, and `prove` then shows the record to be current.
  [[nodiscard]] Result<> note(const Step& prove, const std::stop_token& stop) const;
  // Those that were noted before `read_record` ran, and still run after it.
  [[nodiscard]] RanOn ran_on(const Step& read_record, const std::stop_token& stop) const;
  // A sign that note() may have work to do, which costs etcd nothing. See Etcd::connections().
  [[nodiscard]] std::uint64_t connections() const { return etcd_.connections(); }

 private:
  Etcd& etcd_;
  const std::string key_;
};

}  // namespace tideline
