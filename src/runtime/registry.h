// For this folder.
#pragma once

#include <vector>

#include "runtime/sync.h"

namespace tideline {

// The process's one list of such entries.
template <class Entry>
struct Registry {
  static Registry& get() {
    static auto* const one = new Registry;  // Abandoned calls outlive main().
    return *one;
  }

  Mutex mutex;
  std::vector<Entry> entries;  // Guarded by mutex.
};

}  // namespace tideline
