#pragma once

#include <cstddef>
#include <utility>

#include "base/bytes.h"

namespace tideline {

// Zeroed memory, aligned for direct I/O, that counts against the process only once touched.
class AlignedBuffer {
 public:
  // Huge pages speed up direct I/O, but first touching one can stall a virtual machine for milliseconds.
  enum class Pages : bool { kSmall, kHuge };

  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size, Pages pages = Pages::kHuge);
  AlignedBuffer(AlignedBuffer&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~AlignedBuffer();

  // Backs this stretch with memory now, without changing it.
  void populate(std::size_t offset, std::size_t length) const;

  [[nodiscard]] char* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] ByteSpan span() const { return bytes_; }

 private:
  ByteSpan bytes_;
};

// Gives freed heap memory back to the system. It takes milliseconds, so call it only after much was freed.
void trim_heap();

}  // namespace tideline
