// Ends a primary's sessions before it hands over.
#pragma once

#include <stop_token>

#include "base/result.h"
#include "runtime/clock.h"

namespace tideline {

class Service;
class Storage;

struct Drain {
  // For open transactions to finish once no new one may begin, before they are rolled back.
  static constexpr Duration kShortest = 500ms;
  static constexpr Duration kLongest = 1h;

  Duration time{};       // For the transactions that are open when it begins.
  std::stop_token stop;  // Calls it off, until only kShortest is left.
};

// Waits for the transactions that are open now, while others go on: one long report must not stop payments.
// Gives the deadline for close_sessions().
[[nodiscard]] Result<Instant> await_open_transactions(Service& service, const Drain& drain,
                                                      const std::stop_token& stop);

// Lets no new transaction begin. After a failure, clients must be let in again.
[[nodiscard]] Result<> close_sessions(Storage& storage, Service& service, const std::string& reason,
                                      const Drain& drain, Instant deadline, const std::stop_token& stop);

}  // namespace tideline
