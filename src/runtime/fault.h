// Named places where a test can fail, delay or crash real code.
//
// TIDELINE_FAULTS arms them for a process: "backup.before_manifest=crash@3,log.sync=fail". The
// actions are `crash` (SIGKILL), `fail` and `sleep:MILLISECONDS`; `@N` acts on the Nth visit alone.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tideline {

// One relaxed load while nothing is armed.
[[nodiscard]] Result<> fault_point(std::string_view name);

// Runs `action` at each visit of a fault point, for as long as it lives. Destruction waits for the calls
// under way, since they may use what the test is about to destroy.
class ArmedFault {
 public:
  ArmedFault(std::string name, std::function<Result<>()> action);
  ArmedFault(const ArmedFault&) = delete;
  ArmedFault& operator=(const ArmedFault&) = delete;
  ~ArmedFault();

 private:
  std::string name_;
};

}  // namespace tideline
