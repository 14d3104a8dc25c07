// The parts of an object that can be read one by one; see codec.h.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "repo/store/crypto.h"
#include "repo/store/store.h"

namespace tideline::repo {

inline constexpr std::size_t kFrameBytes = 32 * kKiB;

// How a writer wants its contents cut.
struct Framing {
  std::vector<std::uint32_t> ends;  // Of each frame. Empty: every kFrameBytes.
  Bytes note;                       // What a reader needs in order to choose frames.

  // With the header before it, if `ends` are given.
  [[nodiscard]] std::size_t most_directory_bytes() const { return 128 + 8 * ends.size() + note.size(); }
};

// Where an object's frames lie.
struct FrameDirectory {
  // Each has one entry more than there are frames.
  std::vector<std::uint32_t> content_starts;
  std::vector<std::uint32_t> stored_starts;
  Bytes note;
  Bytes header;

  struct Span {
    std::size_t first;
    std::size_t end;
  };
  [[nodiscard]] Span all() const { return {0, content_starts.size() - 1}; }
  // For a range within the contents.
  [[nodiscard]] Span holding(ByteRange contents) const;
  [[nodiscard]] ByteRange stored(Span frames) const {
    return {stored_starts[frames.first], stored_starts[frames.end] - stored_starts[frames.first]};
  }
};

// Binds bytes to their object and their place in it: by AES-256-GCM with the place as the nonce, or without a
// key by a CRC32C. For one thread.
class FrameSeal {
 public:
  // `object` must never come twice.
  FrameSeal(ByteView master_key, ByteView object);

  [[nodiscard]] std::size_t extra_bytes() const { return cipher_ ? sizeof(Tag) : sizeof object_crc_; }
  // Gives the end of what it wrote. `body` may begin at `out`.
  char* close(std::uint32_t place, ByteView body, char* out);
  // `sealed` may begin at `out`.
  [[nodiscard]] bool open(std::uint32_t place, ByteView sealed, char* out);

 private:
  [[nodiscard]] std::uint32_t checksum(std::uint32_t place, ByteView body) const;

  std::optional<Cipher> cipher_;
  std::uint32_t object_crc_;
};

}  // namespace tideline::repo
