#pragma once

#include <map>
#include <optional>
#include <string>

#include "log/retention.h"
#include "runtime/clock.h"

namespace tideline {

// Log that other nodes are reading, though no member needs it any more. A reader may vanish, so its hold
// lapses unless it is renewed. Thread-safe.
class LogLeases {
 public:
  // Nothing ends the lease. kNotFound if that log is gone.
  [[nodiscard]] Result<> renew(Retention& retention, const std::string& reader, std::optional<Lsn> from);
  // Ends those that have lapsed by then.
  void expire(Instant time);

 private:
  struct Lease {
    Retention::Hold hold;
    Instant until;
  };

  Mutex mutex_;
  std::map<std::string, Lease> leases_ GUARDED_BY(mutex_);
};

}  // namespace tideline
