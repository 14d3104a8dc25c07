#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "runtime/file.h"

namespace tideline {

// Lists of edits that wait on disk, in a file for each section. Nothing is synced, since nothing outlives the
// replay. Calls for different sections may run at once; the others run alone.
class Spill {
 public:
  // What one section has there.
  struct Account {
    std::uint64_t section = 0;
    std::uint32_t bytes = 0;
    std::uint32_t file_bytes = 0;  // Files are used again, since overwriting is faster than allocating.
    std::uint32_t crc = 0;
  };

  explicit Spill(Path folder) : folder_(std::move(folder)) {}
  Spill(const Spill&) = delete;
  Spill& operator=(const Spill&) = delete;
  ~Spill() { (void)remove_tree(folder_); }

  // Until the next call the files take at most `max_bytes`, and no more than half of what the disk has left.
  [[nodiscard]] Result<> prepare(std::uint64_t max_bytes);
  // Removes the files. No edits may be waiting, and all accounts begin anew.
  [[nodiscard]] Result<> release();

  // False if there is no room: on the disk, or for all the section's edits in `buffer`, which is aligned.
  [[nodiscard]] Result<bool> append(Account& waiting, std::span<const ByteView> lists, ByteSpan buffer);
  // Moves the section's lists into `buffer`.
  [[nodiscard]] Result<std::vector<ByteView>> take(Account& waiting, ByteSpan buffer);

 private:
  [[nodiscard]] Path path_of(const Account& account) const {
    return folder_ / std::to_string(account.section);
  }

  const Path folder_;
  std::uint64_t max_bytes_ = 0;
  std::atomic<std::uint64_t> file_bytes_ = 0;
};

}  // namespace tideline
