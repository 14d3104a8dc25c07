// The memory and the temporary files that sorts, joins and groupings share.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/file.h"

namespace tideline::sql {

// One for each engine. Thread-safe.
class Workspace {
 public:
  Workspace(Path directory, std::uint64_t bytes_each, std::uint64_t bytes_in_all)
      : directory_(std::move(directory)),
        bytes_each_(bytes_each),
        unclaimed_bytes_(static_cast<std::int64_t>(bytes_in_all)) {}

  // It has no name, so it vanishes when closed or when the process dies.
  [[nodiscard]] File create_file() const;
  // Throws 53100 before temporary files take the space that the log needs.
  void require_disk_space() const;

 private:
  friend class MemoryGrant;

  Path directory_;
  std::uint64_t bytes_each_;
  std::atomic<std::int64_t> unclaimed_bytes_;
};

// One operator's share. Never waits: an operator that is refused spills instead.
class MemoryGrant {
 public:
  explicit MemoryGrant(Workspace& workspace) : workspace_(workspace) {}
  MemoryGrant(const MemoryGrant&) = delete;
  MemoryGrant& operator=(const MemoryGrant&) = delete;
  ~MemoryGrant() { release(); }

  // Whether the operator may hold this much in all.
  [[nodiscard]] bool allows(std::uint64_t bytes) { return bytes <= granted() || grow(bytes); }
  [[nodiscard]] std::uint64_t granted() const { return kUnclaimedBytes + claimed_; }
  void release();

 private:
  static constexpr std::uint64_t kUnclaimedBytes = 256 * kKiB;  // What every operator may use.

  bool grow(std::uint64_t bytes);

  Workspace& workspace_;
  std::uint64_t claimed_ = 0;
};

}  // namespace tideline::sql
