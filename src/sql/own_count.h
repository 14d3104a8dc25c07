#pragma once

#include <memory>

namespace tideline::sql {

template <class T>
struct OriginalKeeper {
  void operator()(T* /*object*/) { original.reset(); }
  std::shared_ptr<T> original;
};

// What with_own_count() was given. A weak pointer to the result itself would expire too early.
template <class T>
[[nodiscard]] const std::shared_ptr<T>& original_of(const std::shared_ptr<T>& shared) {
  const auto* const keeper = std::get_deleter<OriginalKeeper<T>>(shared);
  return keeper != nullptr ? keeper->original : shared;  // NOLINT(bugprone-return-const-ref-from-parameter)
}

// An equal pointer whose copies are counted apart, so that they pass no memory between processors.
template <class T>
[[nodiscard]] std::shared_ptr<T> with_own_count(const std::shared_ptr<T>& shared) {
  // If one of these kept another, the chain would grow without end, and overflow the stack when it went.
  return {shared.get(), OriginalKeeper<T>{original_of(shared)}};
}

}  // namespace tideline::sql
