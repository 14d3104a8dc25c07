#include "runtime/wait_times.h"

#include <algorithm>
#include <utility>

#include "runtime/strand.h"

namespace tideline {
namespace {

struct alignas(64) Totals {
  std::array<std::atomic<Duration::rep>, kWaits.size()> ticks{};
};

// Apart, so that workers do not pass a cache line around.
std::array<Totals, 64> all_totals;

void add_waited(Wait wait, Duration time) {
  static std::atomic<std::size_t> threads = 0;
  thread_local Totals& own = all_totals[threads++ % all_totals.size()];
  own.ticks[std::to_underlying(wait)].fetch_add(std::max<Duration::rep>(time.count(), 0),
                                                std::memory_order_relaxed);
}

}  // namespace

std::string_view name_of(Wait wait) {
  constexpr std::array<std::string_view, kWaits.size()> kNames{"read",  "frame",   "worker",
                                                               "flush", "standby", "flow_control"};
  return kNames[std::to_underlying(wait)];
}

Duration total_waited(Wait wait) {
  Duration sum{};
  for (const Totals& totals : all_totals) sum += Duration(totals.ticks[std::to_underlying(wait)].load());
  return sum;
}

std::shared_ptr<const TaskWaits> TaskWaits::watch_this_task() {
  std::shared_ptr<TaskWaits>& waits = Strand::current().waits;
  if (!waits) waits = std::make_shared<TaskWaits>();
  return waits;
}

std::optional<Wait> TaskWaits::current() const {
  if (in_line_since_.load(std::memory_order_relaxed) != kNever) return Wait::kWorker;
  return awaited_.load(std::memory_order_relaxed);
}

void TaskWaits::add_lock_wait(Duration time) {
  if (TaskWaits* own = Strand::current().waits.get()) own->so_far_.for_locks += time;
}

void TaskWaits::resumed(Instant time) {
  const Instant since = in_line_since_.load(std::memory_order_relaxed);
  in_line_since_.store(kNever, std::memory_order_relaxed);
  if (since >= time) return;
  in_line_ += time - since;
  so_far_.by_kind[std::to_underlying(Wait::kWorker)] = in_line_;
  add_waited(Wait::kWorker, time - since);
}

Waiting::Waiting(Wait wait, int weight) : task_(Strand::current().waits.get()), wait_(wait), weight_(weight) {
  if (task_ != nullptr && task_->awaited_.load(std::memory_order_relaxed)) task_ = nullptr;
  if (task_ == nullptr) return;
  task_->awaited_.store(wait, std::memory_order_relaxed);
  began_ = now() - task_->in_line_;
}

Waiting::~Waiting() {
  if (task_ == nullptr) return;
  task_->awaited_.store(std::nullopt, std::memory_order_relaxed);
  const Duration time = now() - task_->in_line_ - began_;
  task_->so_far_.by_kind[std::to_underlying(wait_)] += time;
  add_waited(wait_, weight_ * time);
}

}  // namespace tideline
