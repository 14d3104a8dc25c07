#pragma once

#include <functional>

#include "log/log.h"
#include "repair/discarded_rows.h"

namespace tideline {

// What a repair works on: a control file, and a log that it may close and open.
class DataFolder {
 public:
  virtual ~DataFolder() = default;

  [[nodiscard]] virtual Control& control() const = 0;
  [[nodiscard]] virtual bool has_log() const = 0;
  [[nodiscard]] virtual Log& log() const = 0;
  // Does nothing if it is open.
  [[nodiscard]] virtual Result<> open_log() = 0;
  // Waits for `discarded_rows`.
  virtual void close_log() = 0;
  // Runs something that cuts or replaces the log, whose history and end do not change in one step.
  [[nodiscard]] virtual Result<> reshaping(const std::function<Result<>()>& work) = 0;
  // Log::restart_at() for any position, by closing and opening the log. Only for a folder that is not sound.
  [[nodiscard]] Result<> restart_log(Lsn start, const History& history);

  DiscardedRows discarded_rows;
};

}  // namespace tideline
