#include "node/parts/log_leases.h"

namespace tideline {
namespace {
constexpr Duration kLeaseTime = 20s;
}

Result<> LogLeases::renew(Retention& retention, const std::string& reader, std::optional<Lsn> from) {
  const MutexLock lock(mutex_);
  if (from) {
    leases_.insert_or_assign(reader,
                             Lease{TRY(retention.hold("standby " + reader, *from)), now() + kLeaseTime});
  } else {
    leases_.erase(reader);
  }
  return {};
}

void LogLeases::expire(Instant time) {
  const MutexLock lock(mutex_);
  std::erase_if(leases_, [time](const auto& lease) { return lease.second.until <= time; });
}

}  // namespace tideline
