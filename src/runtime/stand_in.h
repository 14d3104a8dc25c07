// The seam between the runtime and the operating system. For this folder.
#pragma once

#include <functional>
#include <map>

#include "runtime/file_system.h"
#include "runtime/net.h"
#include "runtime/run_file.h"

namespace tideline {

// Takes the place of the operating system. Waiting needs nothing here, since it goes through Strand.
class StandIn {
 public:
  virtual ~StandIn() = default;

  virtual Instant now() = 0;
  virtual WallTime wall_now() = 0;
  virtual Duration processor_time() = 0;
  virtual std::size_t cpu_count() = 0;
  virtual void start_task(std::string name, std::function<void()> body) = 0;
  virtual FileSystem& file_system() = 0;
  virtual std::map<std::string, std::shared_ptr<RunFile>>& run_files() = 0;
  virtual Result<std::unique_ptr<Stream>> connect(const Address& to, Instant deadline) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& on) = 0;
  virtual Result<> fault_point(std::string_view name) = 0;
};

// Null, except in a simulation, which has one thread.
inline StandIn* stand_in = nullptr;

}  // namespace tideline
