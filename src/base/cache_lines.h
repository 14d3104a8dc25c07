// Loading memory into the processor's cache ahead of its use. Any address will do.
#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace tideline {

inline constexpr std::size_t kCacheLineBytes = 64;

inline void warm_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Or GCC drops a loop that does nothing else.
}

inline void warm_lines(ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kCacheLineBytes) warm_line(bytes.data() + at);
  if (!bytes.empty()) warm_line(&bytes.back());
}

}  // namespace tideline
