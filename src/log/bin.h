#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// Files on their way out. Freeing gigabytes at once can hold up a disk, and so every commit, for
// hundreds of milliseconds; here they are renamed at once and freed a slice at a time. Thread-safe.
class Bin {
 public:
  // While `readers` is above zero, its files stay as they are.
  explicit Bin(Path folder, const std::atomic<int>* readers = nullptr)
      : folder_(std::move(folder)), readers_(readers) {}

  // The old name is gone for good once the folder is synced.
  [[nodiscard]] Result<> discard(const Path& file);
  // Whether a name in the folder is of a discarded file, such as one that a crash left behind.
  [[nodiscard]] static bool holds(std::string_view name);
  // Frees up to `bytes`.
  [[nodiscard]] Result<> empty(std::uint64_t bytes);
  // Gives its largest file back for reuse, if that has more than this size.
  [[nodiscard]] std::optional<Path> take(std::uint64_t least_bytes);
  // The same for the smallest file that holds `bytes` and has at most `most_bytes`, or else the largest that
  // is smaller.
  [[nodiscard]] std::optional<Path> take_near(std::uint64_t bytes, std::uint64_t most_bytes);
  [[nodiscard]] std::uint64_t bytes() const;
  // Whether its files take memory, and no disk.
  [[nodiscard]] bool in_memory() const { return in_memory_; }

 private:
  struct Item {
    Path path;
    std::uint64_t size;
  };

  // The first of those whose size has the most merit, unless that is zero.
  std::optional<Path> take_best(const std::function<std::uint64_t(std::uint64_t size)>& merit);
  [[nodiscard]] bool is_read() const { return readers_ != nullptr && *readers_ > 0; }
  Result<> sync_renames();
  Result<> shorten(const Item& item);

  const Path folder_;
  const std::atomic<int>* const readers_;
  Mutex sync_mutex_;
  std::atomic<bool> renames_unsynced_ = false;
  std::atomic<bool> in_memory_ = false;
  mutable Mutex mutex_;
  std::deque<Item> items_ GUARDED_BY(mutex_);
  std::uint64_t bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tideline
