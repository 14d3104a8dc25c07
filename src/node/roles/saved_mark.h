// How far a primary that saves on one disk has acknowledged writes, kept in its machine's memory. After a
// crash, nothing else may show that a folder is an older copy, or that damage has cut its log short. A reboot
// loses it; log/flush_mark.h has what is left then.
#pragma once

#include "node/config/config.h"
#include "runtime/run_file.h"
#include "shard/record.h"

namespace tideline {

// Only the primary changes it, from one thread at a time. Copies share the mark.
class SavedMark {
 public:
  static Result<SavedMark> open(const ShardRecord& record, const Config& config);
  static void remove(const ShardRecord& record, const Config& config);

  // Zero if nothing was saved alone since the machine started.
  [[nodiscard]] LogTip read() const;
  void begin(Timeline timeline) const;
  void raise(Lsn saved) const;

 private:
  explicit SavedMark(std::shared_ptr<RunFile> file) : file_(std::move(file)) {}

  std::shared_ptr<RunFile> file_;
};

}  // namespace tideline
