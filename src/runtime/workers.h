// What other folders may ask of, and tell, the threads that run light tasks.
#pragma once

#include <cstddef>

#include "runtime/clock.h"

namespace tideline {

// How long new requests have lately waited for a processor, on average. Zero while the workers find time to
// sleep.
[[nodiscard]] Duration queueing_delay();

// Below cpu_count(), and zero for a task that has a thread. Tasks with different numbers run side by side.
[[nodiscard]] std::size_t worker_number();

// While a task holds rows, it goes before new requests for a few milliseconds.
void note_holding_rows(bool holds);

}  // namespace tideline
