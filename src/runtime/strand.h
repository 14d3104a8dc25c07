// What runs a task: a thread of its own, or a fiber on a worker. For this folder, and for task_local.h.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "runtime/clock.h"

namespace tideline {

class LightStrand;
class TaskWaits;
struct Sleeper;

class Strand {
 public:
  // Never inlined, since a compiler would keep a thread-local's address across a move to another thread.
  [[nodiscard, gnu::noinline]] static Strand& current();
  // For whoever resumes fibers. Null is the thread itself.
  static void set_current(Strand* strand);

  virtual ~Strand() = default;

  // True once it has taken one unpark(), false at the deadline. Only one unpark() may be untaken.
  virtual bool park(Instant deadline) = 0;
  // From any strand. This one may be gone before the call returns.
  virtual void unpark() = 0;
  virtual void yield() = 0;
  [[nodiscard]] virtual LightStrand* light() { return nullptr; }

  [[nodiscard]] static std::size_t new_local_slot();
  std::vector<std::shared_ptr<void>> locals;
  std::shared_ptr<TaskWaits> waits;  // Null unless they are watched.
  int wake_batches = 0;              // See WakeBatch.
  Sleeper* to_wake = nullptr;        // The last that was chosen comes first.
};

}  // namespace tideline
