#include "runtime/stack.h"

#include <sys/mman.h>

#include <array>

#include "base/bytes.h"
#include "runtime/sanitizers.h"
#include "runtime/task_local.h"

namespace tideline {
namespace {

constexpr std::size_t kLargestPageBytes = 64 * kKiB;

struct DeepPartOfStack {
  ByteSpan bytes;
};

}  // namespace

void note_top_of_stack(std::size_t stack_bytes) {
  constexpr std::size_t kKeptBytes = 256 * kKiB;
  if (TIDELINE_ASAN + TIDELINE_TSAN != 0) return;  // A sanitizer forbids a look below the last frame.
  char* const here = static_cast<char*>(__builtin_frame_address(0));
  char* const end = here - reinterpret_cast<std::uintptr_t>(here) % kLargestPageBytes - kKeptBytes;
  task_local<DeepPartOfStack>().bytes = {end - stack_bytes / 4 * 3, end};
}

void trim_stack() {
  static constexpr std::array<char, kKiB> kUntouched{};
  const ByteSpan deep = task_local<DeepPartOfStack>().bytes;
  if (deep.empty() || view_of(deep).ends_with(view_of(kUntouched))) return;
  if (__builtin_frame_address(0) > deep.data() + deep.size() + kLargestPageBytes)
    (void)madvise(deep.data(), deep.size(), MADV_DONTNEED);
}

}  // namespace tideline
