#pragma once

#include <map>

#include "log/control.h"
#include "log/source.h"

namespace tideline {

// A stretch of a node's log that stays readable when the log restarts past it. It has the segments open, and
// while it lasts the bin neither reuses nor shortens a file. So keep it only briefly. It must
// not outlive the Control.
class OldLog final : public LogSource {
 public:
  // The caller holds that log, up to the restart. Fails if it takes too many files.
  [[nodiscard]] static Result<std::unique_ptr<OldLog>> open(const Control& control, History history, Lsn from,
                                                            Lsn to);
  OldLog(const Control& control, History history, std::map<Lsn, File> segments);
  OldLog(const OldLog&) = delete;
  OldLog& operator=(const OldLog&) = delete;
  ~OldLog() override;

  [[nodiscard]] Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override;
  // As Log::read_raw().
  [[nodiscard]] Result<> read_raw(Lsn from, ByteSpan into) const;

 private:
  std::atomic<int>& readers_;
  const History history_;
  const std::map<Lsn, File> segments_;  // By start.
};

}  // namespace tideline
