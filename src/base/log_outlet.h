// Where the lines of report() go, for a process that must not wait for standard error.
#pragma once

#include <string_view>

namespace tideline {

class LogOutlet {
 public:
  virtual ~LogOutlet() = default;
  virtual void write(std::string_view line) = 0;
  // Gives up if the lines are not taken.
  virtual void flush() = 0;
};

// It must last as long as the process.
void send_reports_to(LogOutlet& outlet);
// Before the process ends.
void flush_reports();

}  // namespace tideline
