#pragma once

#include <poll.h>

#include "runtime/clock.h"

namespace tideline {

// Waits for a socket that a library owns. It blocks the thread, so it is not for light tasks. False if the
// time ran out.
inline bool await_foreign_socket(int descriptor, bool also_to_write, Duration patience) {
  pollfd wanted{descriptor, static_cast<short>(also_to_write ? POLLIN | POLLOUT : POLLIN), 0};
  return ::poll(&wanted, 1, static_cast<int>(patience / 1ms)) > 0;
}

}  // namespace tideline
