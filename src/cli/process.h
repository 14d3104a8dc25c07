// A program that outlives the command that started it.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "runtime/clock.h"
#include "runtime/file.h"

namespace tideline::cli {

// Keeps NAME.pid and NAME.log in a folder. The pid file also holds the boot and the tick at which the
// process began, so a recycled pid is never taken for it.
class DetachedProcess {
 public:
  DetachedProcess(const Path& folder, std::string name);

  // Empty for a process that is gone, a zombie or being killed. A frozen one counts as running.
  [[nodiscard]] std::optional<pid_t> pid() const;
  [[nodiscard]] bool frozen() const;

  // Does nothing if it runs. It inherits the environment, less variables that start with `hidden_prefix`.
  [[nodiscard]] Result<> start(const std::vector<std::string>& command,
                               std::string_view hidden_prefix = {}) const;
  // Sends the signal, and thaws the process so that it can act on it.
  void ask_to_end(int signal) const;
  // Waits until it has released all that it held, and kills it at `patience`.
  [[nodiscard]] Result<> await_exit(Instant patience) const;

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] const Path& log_file() const { return log_file_; }
  // For a process that ended when it should not have: quotes the end of its log.
  [[nodiscard]] Error obituary() const;

 private:
  std::string name_;
  Path pid_file_;
  Path log_file_;
};

// For a server, before it starts any thread, so that only its sigwait() sees SIGTERM, SIGINT and SIGHUP.
[[nodiscard]] sigset_t block_stop_signals();
void raise_descriptor_limit();

[[nodiscard]] Path own_program();
// As exec() takes it. It points into `command`.
[[nodiscard]] std::vector<char*> argv_of(std::vector<std::string>& command);

}  // namespace tideline::cli
