// How much the needed records of each kept file take. A census gives only their ends, so a few are read.
// Internal to the log.
#pragma once

#include "log/kept/files.h"

namespace tideline {

// Counts a file's needed records, and picks some of them evenly.
class RecordSample {
 public:
  void add(Lsn end);
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] std::span<const Lsn> ends() const {
    return std::span(ends_).first(std::min(count_, ends_.size()));
  }

 private:
  std::uint64_t count_ = 0;
  std::array<Lsn, 16> ends_;
};

class RecordSizes {
 public:
  // What was last found, unless a good part of those records has died since.
  [[nodiscard]] std::optional<std::uint64_t> known(const RecordFile& file, std::uint64_t records) const;
  [[nodiscard]] Result<std::uint64_t> measure(KeptLog& kept, const RecordFile& file,
                                              const RecordSample& sample);
  // A new pack's is exact. So a sample that was too low costs one copy, and not one for each census.
  void note(const RecordFile& file, std::uint64_t records, std::uint64_t bytes);
  void forget(const RecordFile& file);

 private:
  struct Size {
    std::uint64_t pack;
    std::uint64_t records;
    std::uint64_t bytes;
  };

  mutable Mutex mutex_;
  std::map<Lsn, Size> sizes_ GUARDED_BY(mutex_);  // By the file's start.
};

}  // namespace tideline
