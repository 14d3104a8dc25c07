#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "base/result.h"

namespace tideline {

// A stack of its own, which runs until it suspends itself. Any thread may resume it, one at a time.
class Fiber {
 public:
  // Untouched stack costs no memory.
  static Result<std::unique_ptr<Fiber>> create(std::size_t stack_bytes, std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Unwinds nothing: what an unfinished body holds is lost.
  ~Fiber();

  // Returns when the body suspends or ends.
  void resume();
  // Starts loading the part of its stack that it will use next into the processor's cache.
  void warm() const;
  // For the body alone.
  void suspend();
  [[nodiscard]] bool finished() const { return finished_; }

 private:
  struct Stack {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };
  // The C++ runtime's record of the exceptions in flight, as the Itanium ABI lays it out.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  Fiber(void* mapping, std::size_t mapped_bytes, std::function<void()> body);
  void arrive(void* from, void* fake_stack);
  void swap_exceptions();

  void* const mapping_;
  const std::size_t mapped_bytes_;
  std::function<void()> body_;
  void* other_side_;  // Where the next switch lands.
  Exceptions exceptions_;
  bool finished_ = false;

  // For the sanitizers.
  Stack resumer_stack_;
  [[maybe_unused]] void* identity_ = nullptr;
  [[maybe_unused]] void* resumer_identity_ = nullptr;
};

}  // namespace tideline
