#pragma once

#include "log/record.h"
#include "txn/meta.h"

namespace tideline::txn {

// Reads the horizon of clean-up (X6) from log that is yet to be replayed.
class LoggedHorizon {
 public:
  // Requires that replay has reached the first record that will be given.
  static Result<LoggedHorizon> from(PageCache& cache);

  // Takes every record in order. Gives the new horizon if this one raises it.
  [[nodiscard]] std::optional<Lsn> raised_by(const Record& record);

 private:
  std::array<char, sizeof(Meta)> meta_{};
};

}  // namespace tideline::txn
