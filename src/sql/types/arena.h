#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "sql/memory.h"

namespace tideline::sql {

// Holds the bytes that Values point to. Nothing is allocated until it is used, and addresses are
// stable until reset(), across moves too. For one thread.
class Arena {
 public:
  Arena() = default;
  // Its allocations may then throw 53200.
  explicit Arena(MemoryAccount* account) : reserved_(account) {}
  Arena(Arena&& other) noexcept { swap(other); }
  Arena& operator=(Arena&& other) noexcept {
    swap(other);
    return *this;
  }
  ~Arena() = default;

  // Uninitialised and unaligned.
  char* allocate(std::size_t size) {
    if (size > static_cast<std::size_t>(end_ - next_)) [[unlikely]]
      add_block(size);
    char* bytes = next_;
    next_ += size;
    return bytes;
  }
  ByteView copy(ByteView bytes) {
    if (bytes.empty()) return {};
    char* to = allocate(bytes.size());
    std::memcpy(to, bytes.data(), bytes.size());
    return {to, bytes.size()};
  }

  // Frees everything, but keeps one modest block. Cheap enough to call for each row.
  void reset() {
    if (!earlier_.empty() || reserved_bytes() > kMaxKeptBytes) [[unlikely]]
      release_blocks();
    next_ = last_.get();
  }
  [[nodiscard]] std::size_t reserved_bytes() const { return reserved_.bytes(); }

 private:
  static constexpr std::size_t kMaxKeptBytes = 64 * kKiB;

  void add_block(std::size_t at_least);
  void release_blocks();
  void swap(Arena& other) noexcept;

  using Block = std::unique_ptr<char[]>;  // NOLINT(*-avoid-c-arrays)

  Block last_;
  std::vector<Block> earlier_;
  char* next_ = nullptr;
  char* end_ = nullptr;
  MemoryCharge reserved_;
};

}  // namespace tideline::sql
