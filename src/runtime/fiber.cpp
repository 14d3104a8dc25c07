#include "runtime/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <atomic>
#include <boost/context/detail/fcontext.hpp>
#include <utility>

#include "base/bytes.h"
#include "base/cache_lines.h"
#include "runtime/sanitizers.h"

namespace tideline {
namespace {

using boost::context::detail::jump_fcontext;
using boost::context::detail::make_fcontext;
using boost::context::detail::transfer_t;

constexpr std::size_t kGuardBytes = 64 * kKiB;

// Stacks whose tops all had the same offset would compete for the same few lines of the processor's cache.
std::size_t next_stagger() {
  static std::atomic<std::size_t> made = 0;
  return made++ * 17 % 1024 * 64;
}

}  // namespace

Result<std::unique_ptr<Fiber>> Fiber::create(std::size_t stack_bytes, std::function<void()> body) {
  const std::size_t size = stack_bytes + 2 * kGuardBytes;
  void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (mapping != MAP_FAILED) {
    std::unique_ptr<Fiber> fiber(new Fiber(mapping, size, std::move(body)));
    if (mprotect(mapping, kGuardBytes, PROT_NONE) == 0) return fiber;
  }
  return fail(ErrorCode::kUnavailable, "there is no memory for another stack");
}

Fiber::Fiber(void* mapping, std::size_t mapped_bytes, std::function<void()> body)
    : mapping_(mapping), mapped_bytes_(mapped_bytes), body_(std::move(body)) {
  (void)madvise(mapping, mapped_bytes, MADV_NOHUGEPAGE);
  const std::size_t usable = mapped_bytes - next_stagger();
  other_side_ = make_fcontext(static_cast<char*>(mapping) + usable, usable, [](transfer_t from) {
    Fiber& self = *static_cast<Fiber*>(from.data);
    self.arrive(from.fctx, nullptr);
    std::exchange(self.body_, {})();
    self.finished_ = true;
    self.suspend();
  });
#if TIDELINE_TSAN
  identity_ = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {
#if TIDELINE_TSAN
  __tsan_destroy_fiber(identity_);
#elif TIDELINE_ASAN
  __asan_unpoison_memory_region(mapping_, mapped_bytes_);
#endif
  munmap(mapping_, mapped_bytes_);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

void Fiber::warm() const {
  constexpr std::size_t kDeeperBytes = 3 * kKiB;
  warm_lines({static_cast<const char*>(other_side_) - kDeeperBytes, kDeeperBytes + kKiB});
}

void Fiber::resume() {
  swap_exceptions();
#if TIDELINE_TSAN
  resumer_identity_ = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(identity_, 0);
#elif TIDELINE_ASAN
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, mapping_, mapped_bytes_);
#endif
  other_side_ = jump_fcontext(other_side_, this).fctx;
#if TIDELINE_ASAN
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
  swap_exceptions();
}

void Fiber::suspend() {
  void* fake_stack = nullptr;
  void* const resumer = other_side_;
#if TIDELINE_TSAN
  __tsan_switch_to_fiber(resumer_identity_, 0);
#elif TIDELINE_ASAN
  __sanitizer_start_switch_fiber(finished_ ? nullptr : &fake_stack, resumer_stack_.bottom,
                                 resumer_stack_.size);
#endif
  void* const from = jump_fcontext(resumer, nullptr).fctx;
  arrive(from, fake_stack);
}

void Fiber::arrive(void* from, [[maybe_unused]] void* fake_stack) {
#if TIDELINE_ASAN
  __sanitizer_finish_switch_fiber(fake_stack, &resumer_stack_.bottom, &resumer_stack_.size);
#endif
  other_side_ = from;
}

}  // namespace tideline
