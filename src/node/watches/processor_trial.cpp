#include "node/watches/processor_trial.h"

#include "runtime/clock.h"
#include "runtime/fault.h"

namespace tideline {

double try_processor() {
  constexpr std::uint64_t kSteps = 40'000'000;
  const Instant began = now();
  const Duration used = processor_time();
  (void)fault_point("processor.trial");
  volatile std::uint64_t state = 1;
  for (std::uint64_t step = 0; step < kSteps; ++step) state = state * 3 + step;
  const Duration took = now() - began;
  return took > Duration() ? to_seconds(processor_time() - used) / to_seconds(took) : 1;
}

}  // namespace tideline
