#pragma once

#include "runtime/strand.h"

namespace tideline {

// This task's own T, made at first use. Tasks share threads, so a thread_local must not outlast a wait.
template <class T>
T& task_local() {
  static const std::size_t slot = Strand::new_local_slot();
  auto& locals = Strand::current().locals;
  if (slot >= locals.size() || !locals[slot]) [[unlikely]] {
    if (slot >= locals.size()) locals.resize(slot + 1);
    locals[slot] = std::make_shared<T>();
  }
  return *static_cast<T*>(locals[slot].get());
}

}  // namespace tideline
