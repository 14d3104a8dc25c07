#pragma once

#include <condition_variable>
#include <cstddef>
#include <mutex>

#include "base/bytes.h"

namespace tideline {

// Keeps bulk work from filling a disk's queue. A disk serves requests about in order, so a commit's
// flush waits for all that was sent before it. Bulk transfers therefore go in pieces, a few at a time
// and in turn; small ones, which somebody is waiting for, skip the line.
class DiskQueue {
 public:
  static constexpr std::size_t kSmallBytes = 64 * kKiB;
  static constexpr std::size_t kPieceBytes = 512 * kKiB;

  // Null for what is not a block device, such as a memory or network file system.
  static DiskQueue* of_file(int descriptor);

  // For a command that is in a hurry and has no commits to protect: files opened from now on have no queue.
  static void lift_for_this_process();

  // Permission for one piece.
  class Turn {
   public:
    Turn(DiskQueue* queue, std::size_t bytes);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    DiskQueue* queue_;
  };

 private:
  std::mutex mutex_;  // Guards the next two.
  std::uint64_t asked_ = 0;
  std::uint64_t finished_ = 0;
  std::condition_variable moved_;
};

}  // namespace tideline
