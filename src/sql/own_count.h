#pragma once

#include <memory>

namespace tideline::sql {

// An equal pointer whose copies are counted apart, so that they pass no memory between processors.
template <class T>
[[nodiscard]] std::shared_ptr<T> with_own_count(const std::shared_ptr<T>& shared) {
  return {std::make_shared<std::shared_ptr<T>>(shared), shared.get()};
}

}  // namespace tideline::sql
