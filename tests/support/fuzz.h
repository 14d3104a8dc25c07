#pragma once

#include <random>

#include "base/bytes.h"

namespace tideline {

// Cuts, stretches or alters `bytes` in one to three places.
inline Bytes mutate(Bytes bytes, std::mt19937_64& random) {
  for (std::uint64_t edits = 1 + random() % 3; edits > 0 && !bytes.empty(); --edits) {
    const std::size_t at = random() % bytes.size();
    switch (random() % 4) {
      case 0:
        bytes.resize(at);
        break;
      case 1:
        bytes.insert(at, 1 + random() % 9, static_cast<char>(random()));
        break;
      default:
        bytes[at] = static_cast<char>(bytes[at] ^ (1 + random() % 255));
    }
  }
  return bytes;
}

}  // namespace tideline
