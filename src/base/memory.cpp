#include "base/memory.h"

#include <malloc.h>
#include <sys/mman.h>

#include "base/result.h"

namespace tideline {

AlignedBuffer::AlignedBuffer(std::size_t size, Pages pages) {
  if (size == 0) return;
  void* memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) panic(fmt::format("cannot map {} bytes of memory", size));
  madvise(memory, size, pages == Pages::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  madvise(memory, size, MADV_DONTDUMP);
  bytes_ = {static_cast<char*>(memory), size};
}

// MADV_POPULATE_WRITE would hold the address space's lock meanwhile, and stall every thread whose heap grows.
void AlignedBuffer::populate([[maybe_unused]] std::size_t offset, [[maybe_unused]] std::size_t length) const {
#if defined(__x86_64__)
  constexpr std::size_t kSmallPageBytes = 4 * kKiB;
  for (std::size_t at = offset; at < offset + length; at += kSmallPageBytes)
    asm volatile("lock orb $0, %0" : "+m"(bytes_[at]) : : "cc");
#else
  madvise(bytes_.data() + offset, length, MADV_POPULATE_WRITE);
#endif
}

AlignedBuffer::~AlignedBuffer() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void trim_heap() { malloc_trim(0); }

}  // namespace tideline
