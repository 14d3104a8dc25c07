#include "runtime/task.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/logging.h"
#include "runtime/address_space.h"
#include "runtime/control_groups.h"
#include "runtime/crash_report.h"
#include "runtime/fault.h"
#include "runtime/file.h"
#include "runtime/futex.h"
#include "runtime/spare_task.h"
#include "runtime/stack.h"
#include "runtime/stand_in.h"
#include "runtime/worker.h"

namespace tideline {

namespace {

// Twice what a session asks for, since sanitizers enlarge frames. The default follows `ulimit -s`.
constexpr std::size_t kStackBytes = 16 * kMiB;

// Empty when the process may have no more threads.
std::optional<pthread_t> start_thread(std::string name, std::function<void()> body) {
  name.resize(std::min<std::size_t>(name.size(), 15));  // The kernel's limit.
  using Work = std::pair<std::string, std::function<void()>>;
  auto* const handed_over = new Work(std::move(name), std::move(body));
  const auto run = [](void* raw) -> void* {
    const std::unique_ptr<Work> work(static_cast<Work*>(raw));
    pthread_setname_np(pthread_self(), work->first.c_str());
    const CrashStack crash_stack;
    work->second();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_t thread{};
  const int status = pthread_create(&thread, &attributes, run, handed_over);
  pthread_attr_destroy(&attributes);
  if (status == 0) return thread;
  delete handed_over;
  return std::nullopt;
}

std::atomic<std::int64_t> light_stack_bytes = 0;

// Several times what a payment takes. It is the thread's count, since finding the task would cost more.
constexpr unsigned kStepsPerShare = 256;
constinit thread_local unsigned steps_left = kStepsPerShare;

// Where stacks count against a limit, they leave the rest of the node as much as they take, up to this.
constexpr std::int64_t kMostLeftByStacks = 2 * kGiB;

// A stack takes two, its task's buffers as many, and one is left for the rest of the node.
constexpr std::int64_t kMappingsForEachStack = 5;

Result<> check_room_for_stack() {
  if (light_stack_bytes / std::int64_t{kStackBytes} >= most_mappings() / kMappingsForEachStack)
    return fail(ErrorCode::kUnavailable, "there is no mapping for another stack; raise vm.max_map_count");
  const std::int64_t wanted = kStackBytes + std::min<std::int64_t>(light_stack_bytes, kMostLeftByStacks);
  if (mappable_bytes().value_or(wanted) >= wanted) return {};
  return fail(ErrorCode::kUnavailable,
              "there is no memory for another stack; see ulimit -d, ulimit -v and vm.overcommit_memory");
}

}  // namespace

struct Task::State {
  std::stop_source stop;
  std::function<void(std::stop_token)> body;
  std::atomic<std::uint32_t> ended = 0;
  std::optional<pthread_t> thread;  // None under a stand-in.
  // Set by the body's end and by detach(); the second of them frees the thread. glibc's pthread_detach()
  // can crash when it races with the end of the thread, so a thread only ever detaches itself.
  std::atomic<bool> one_side_left = false;
};

Task& Task::operator=(Task&& other) noexcept {
  end();
  state_ = std::move(other.state_);
  return *this;
}

Task::~Task() { end(); }

void Task::end() {
  if (!joinable()) return;
  request_stop();
  join();
}

std::stop_source Task::get_stop_source() const {
  return joinable() ? state_->stop : std::stop_source(std::nostopstate);
}

void Task::request_stop() const {
  if (joinable()) state_->stop.request_stop();
}

void Task::join() {
  while (state_->ended.load() == 0) futex_wait(state_->ended, 0);
  if (state_->thread) pthread_join(*state_->thread, nullptr);
  state_.reset();
}

void Task::detach() {
  if (state_->thread && state_->one_side_left.exchange(true)) pthread_join(*state_->thread, nullptr);
  state_.reset();
}

namespace {

std::optional<Task> start(std::string name, std::function<void(std::stop_token)> body, bool waits) {
  auto state = std::make_shared<Task::State>();
  state->body = std::move(body);
  const auto run = [state] {
    std::exchange(state->body, {})(state->stop.get_token());
    if (state->one_side_left.exchange(true)) pthread_detach(pthread_self());
    state->ended.store(1);
    futex_wake(&state->ended);
  };
  if (stand_in != nullptr) {
    stand_in->start_task(std::move(name), run);
    return Task(std::move(state));
  }
  // A shortage passes as connections end, and is no reason to end the node.
  for (bool first = true;; first = false) {
    state->thread = fault_point("task.start") ? start_thread(name, run) : std::nullopt;
    if (state->thread) return Task(std::move(state));
    if (!waits) return std::nullopt;
    if (first) report_warning("task.delayed", "no thread for {}; raise the limit on tasks", name);
    sleep_for(50ms);
  }
}

}  // namespace

Task start_task(std::string name, std::function<void(std::stop_token)> body) {
  return start(std::move(name), std::move(body), true).value_or(Task());
}

std::optional<Task> start_spare_task(std::string name, std::function<void(std::stop_token)> body) {
  return start(std::move(name), std::move(body), false);
}

Result<> start_light_task(std::function<void()> body) {
  if (stand_in != nullptr) {
    stand_in->start_task("light", std::move(body));
    return {};
  }
  TRY(check_room_for_stack());
  light_stack_bytes += kStackBytes;
  const std::shared_ptr<void> counted(nullptr, [](void*) { light_stack_bytes -= kStackBytes; });
  body = [counted, work = std::move(body)] {
    note_top_of_stack(kStackBytes);
    work();
  };
  Result<> started = LightStrand::start(kStackBytes, body);
  if (started || started.error().code != ErrorCode::kUnsupported) return started;
  const std::optional<pthread_t> thread = start_thread("light", [body = std::move(body)] {
    pthread_detach(pthread_self());
    set_disk_urgency(Urgency::kMiss);
    body();
  });
  if (!thread) return fail(ErrorCode::kUnavailable, "cannot start a thread; raise the limit on tasks");
  return {};
}

const void* current_task() { return &Strand::current(); }

void yield_task() { Strand::current().yield(); }

[[gnu::noinline]] void begin_request(bool holds_locks) {
  steps_left = kStepsPerShare;
  if (LightStrand* light = Strand::current().light()) light->begin_request(holds_locks);
}

void share_processor() {
  if (LightStrand* light = Strand::current().light()) light->share_processor();
}

[[gnu::noinline]] void count_step() {
  if (--steps_left > 0) [[likely]]
    return;
  steps_left = kStepsPerShare;
  share_processor();
}

void step_aside() {
  if (LightStrand* light = Strand::current().light()) light->step_aside();
}

void run_aside(const std::function<void()>& work) {
  LightStrand* const light = Strand::current().light();
  if (light == nullptr || light->aside()) return work();
  light->step_aside();
  work();  // If it throws, the next request brings the task back.
  light->step_back();
}

// It waits for no thread, since the sessions that wait for this work may hold all that there can be. So no
// task may wait for one with a higher index.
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
  std::vector<Task> helpers;
  while (helpers.size() + 1 < std::min(threads, count)) {
    std::optional<Task> helper = start_spare_task(name, work);
    if (!helper) break;
    helpers.push_back(*std::move(helper));
  }
  work({});
  helpers.clear();
  return outcome;
}

std::size_t cpu_count() {
  if (stand_in != nullptr) return stand_in->cpu_count();
  // More threads would use a quota up early in each period, and then all stand still.
  static const std::uint64_t by_quota = ControlGroups().processors();
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return std::clamp<std::uint64_t>(known ? CPU_COUNT(&allowed) : std::thread::hardware_concurrency(), 1,
                                   by_quota);
}

}  // namespace tideline
