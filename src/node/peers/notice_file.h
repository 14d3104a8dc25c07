#pragma once

#include "runtime/file.h"
#include "runtime/sync.h"
#include "shard/notice.h"

namespace tideline {

// The notices that this node is a witness of. See shard/notice.h. Thread-safe.
class NoticeFile {
 public:
  // Stands for a file that cannot be read. It is open under every record.
  static constexpr std::uint64_t kUnreadable = UINT64_MAX;

  explicit NoticeFile(const Path& data_dir);

  [[nodiscard]] Notices held() const;
  // Durable on return.
  [[nodiscard]] Result<> store(std::uint64_t notice);
  // Call it with each generation that etcd gives. An unreadable notice becomes one of that generation: either
  // it was no newer, or etcd has gone back in time and this is the record to doubt.
  void mend(std::uint64_t generation);

 private:
  [[nodiscard]] Result<> write(Notices notices) REQUIRES(writing_);
  void hold(Notices notices) REQUIRES(writing_);

  const Path file_;
  Mutex writing_;
  mutable Mutex mutex_;  // Never held while the disk is awaited.
  Notices held_ GUARDED_BY(mutex_);
};

}  // namespace tideline
