#pragma once

#include <atomic>

#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// The newest notice that this node is a witness of. See shard/notice.h. Thread-safe.
class NoticeFile {
 public:
  explicit NoticeFile(const Path& data_dir);

  // Zero if there is none.
  [[nodiscard]] std::uint64_t newest() const { return newest_; }
  // Durable on return.
  [[nodiscard]] Result<> store(std::uint64_t generation);

 private:
  const Path file_;
  Mutex writing_;
  std::atomic<std::uint64_t> newest_;
};

}  // namespace tideline
