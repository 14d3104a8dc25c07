#include "base/thread.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <vector>

namespace tideline {

std::jthread start_thread(std::string name, std::function<void(std::stop_token)> body) {
  name.resize(std::min<std::size_t>(name.size(), 15));  // The kernel's limit.
  return std::jthread([name = std::move(name), body = std::move(body)](std::stop_token stop) {
    pthread_setname_np(pthread_self(), name.c_str());
    body(std::move(stop));
  });
}

Result<> parallel_for(const std::string& name, std::size_t threads, std::size_t count,
                      const std::function<Result<>(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  std::atomic<bool> failed = false;
  Result<> outcome;
  const auto work = [&](const std::stop_token&) {
    for (std::size_t index = next++; index < count && !failed; index = next++) {
      if (auto done = task(index); !done && !failed.exchange(true)) outcome = std::move(done);
    }
  };
  std::vector<std::jthread> helpers;
  for (std::size_t i = 1; i < std::min(threads, count); ++i) helpers.push_back(start_thread(name, work));
  work({});
  helpers.clear();
  return outcome;
}

std::size_t cpu_count() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) == 0) return CPU_COUNT(&allowed);
  return std::max(1U, std::thread::hardware_concurrency());
}

}  // namespace tideline
