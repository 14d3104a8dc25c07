#pragma once

#include <memory>

namespace tideline::sql {

// An equal pointer whose copies are counted apart, so that they pass no memory between processors.
template <class T>
[[nodiscard]] std::shared_ptr<T> with_own_count(const std::shared_ptr<T>& shared) {
  struct Keeper {
    void operator()(T* /*object*/) { original.reset(); }
    std::shared_ptr<T> original;
  };
  // If one of these kept another, the chain would grow without end, and overflow the stack when it went.
  const Keeper* const earlier = std::get_deleter<Keeper>(shared);
  return {shared.get(), Keeper{earlier != nullptr ? earlier->original : shared}};
}

}  // namespace tideline::sql
