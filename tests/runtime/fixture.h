#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <array>

#include "runtime/strand.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "support/support.h"

namespace tideline {

// Runs `body` on `count` light tasks, and waits for them all.
inline void on_light_tasks(std::size_t count, const std::function<void(std::size_t)>& body) {
  Mutex mutex;
  CondVar ended;
  std::size_t running = count;
  for (std::size_t index = 0; index < count; ++index) {
    must(start_light_task([&, index] {
      body(index);
      const std::lock_guard lock(mutex);
      if (--running == 0) ended.notify_all();
    }));
  }
  std::unique_lock lock(mutex);
  ended.wait(lock, [&] { return running == 0; });
}

inline bool has_workers() {
  bool light = false;
  on_light_tasks(1, [&](std::size_t) { light = Strand::current().light() != nullptr; });
  return light;
}

// For this thread.
inline bool refuse_system_call(unsigned number, unsigned error) {
  std::array<sock_filter, 4> steps = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

}  // namespace tideline
