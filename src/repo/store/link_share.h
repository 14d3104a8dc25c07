#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/sync.h"

namespace tideline::repo {

// Keeps a background job's reads from filling a slow link, where every other read would queue behind them.
// That job has only as much under way as the link carries in a second, or else one read. Thread-safe.
class LinkShare {
 public:
  // A job is known by its stop token, which all its threads pass on.
  void put_in_background(std::stop_token job);
  // Calls `transfer`, which moves about so many bytes.
  [[nodiscard]] Result<> read(std::uint64_t bytes, const std::stop_token& stop,
                              const std::function<Result<>()>& transfer);

 private:
  Mutex mutex_;
  CondVar read_ended_;
  std::optional<std::stop_token> background_ GUARDED_BY(mutex_);
  std::uint64_t under_way_ GUARDED_BY(mutex_) = 0;
  std::uint64_t carried_ GUARDED_BY(mutex_) = 0;
  std::uint64_t bytes_a_second_ GUARDED_BY(mutex_) = kMiB;
};

}  // namespace tideline::repo
