// Which kept files to collect: arithmetic alone. Internal to the log.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "log/record.h"
#include "log/tightest_disk.h"

namespace tideline {

struct FileUse {
  std::uint64_t bytes = 0;
  std::uint64_t records = 0;  // That are needed.
  std::uint64_t record_bytes =
      records * kMostValueRecordBytes;  // Of them all; the most, unless known better.
  double heat = 1;                      // See FileHeat.
};

// Neighbouring files, whose needed records make one pack.
struct FileRun {
  std::size_t first;
  std::size_t end;
  bool operator==(const FileRun&) const = default;
};

// In records of the largest size.
struct PackRecords {
  std::uint64_t usual;
  std::uint64_t most;         // A file with more is left alone.
  bool may_be_loose = false;  // Then it may leave a quarter of a reused file empty.
};

// What the files may take. It rises with the log's rate, and falls to their least as the disk fills.
[[nodiscard]] std::uint64_t kept_budget(FileUse all, ReservedDisk disk, bool catching_up,
                                        std::uint64_t log_bytes_per_second = 0);

[[nodiscard]] bool is_short_of_room(FileUse all, ReservedDisk disk);

struct KeptGoal {
  std::uint64_t bytes;
  std::uint64_t most_bytes;  // Up to this, collection takes only the disk's spare time.
  bool hurried;
};

// Giving way to other work must not let the files grow without bound. But what a catch-up left is no reason
// to hurry, so long as it shrinks. See journal/collecting-after-rejoin.md.
class KeptPace {
 public:
  explicit KeptPace(std::uint64_t slack_bytes) : slack_bytes_(slack_bytes) {}
  // The `freed_bytes` await their reuse, and count among the disk's free ones.
  [[nodiscard]] KeptGoal judge(FileUse all, ReservedDisk disk, bool catching_up,
                               std::uint64_t log_bytes_per_second = 0, std::uint64_t freed_bytes = 0);

 private:
  const std::uint64_t slack_bytes_;
  std::uint64_t put_off_bytes_ = 0;  // The least that the files have taken since the node caught up.
};

// The runs that would gain least by waiting, in that order, that together free `wanted_bytes`, as far as that
// is worth the copying.
[[nodiscard]] std::vector<FileRun> choose_runs(std::span<const FileUse> files, std::uint64_t wanted_bytes,
                                               PackRecords pack);

}  // namespace tideline
