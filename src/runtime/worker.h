// Light tasks: fibers that share a worker thread for each processor. For this folder.
//
// A worker runs its fibers until they wait, and waits for all their sockets and reads in one io_uring. So a
// busy node switches between sessions without the kernel, and one system call serves many of them.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <span>

#include "runtime/fiber.h"
#include "runtime/strand.h"
#include "runtime/uring.h"

namespace tideline {

class Worker;

// The workers that were asleep when a task was posted to them. Destruction wakes them.
class WorkerBells {
 public:
  WorkerBells() = default;
  WorkerBells(const WorkerBells&) = delete;
  WorkerBells& operator=(const WorkerBells&) = delete;
  ~WorkerBells();

  void add(int bell) { bells_.push_back(bell); }

 private:
  boost::container::small_vector<int, 32> bells_;
};

class LightStrand final : public Strand {
 public:
  // kUnsupported where there is no io_uring.
  [[nodiscard]] static Result<> start(std::size_t stack_bytes, std::function<void()> body);

  bool park(Instant deadline) override;
  void unpark() override;
  void unpark(WorkerBells& bells);
  void yield() override;
  [[nodiscard]] LightStrand* light() override { return this; }

  // As poll(): true when the descriptor has one of `events`, an error or a hang-up.
  [[nodiscard]] bool wait_until_ready(int descriptor, short events, Instant deadline);
  // Runs a request for each of `results`, all at once, and stores what the kernel answers.
  void run_requests(std::span<int> results, const std::function<void(std::size_t, io_uring_sqe&)>& prepare);

  // See task.h.
  void begin_request(bool holds_locks);
  void share_processor();
  void step_aside();
  void step_back();
  [[nodiscard]] bool aside() const { return worker_ != home_; }
  [[nodiscard]] const Worker& home() const { return *home_; }
  void note_holding_rows(bool holds) { holds_rows_ = holds; }

 private:
  friend class Worker;

  // Work that is under way may hold locks, so it goes before work that is new.
  enum class Line : std::uint8_t { kUnderWay, kInterrupted, kNew };
  struct Request {
    LightStrand* strand;
    int* result;
  };

  explicit LightStrand(Worker& home) : home_(&home), worker_(&home) {}
  void sleep(Line on_waking, Instant deadline);
  // The events, or -ECANCELED at the deadline.
  int poll_in_ring(int descriptor, short events, Instant deadline);
  // The line for a task that stops running at `time`.
  [[nodiscard]] Line line_after(Instant time) const;
  void give_way(Line line);
  void move_to(Worker& worker);

  Worker* home_;
  Worker* worker_;
  std::unique_ptr<Fiber> fiber_;
  LightStrand* next_in_inbox_ = nullptr;

  // The rest belongs to the thread of `worker_`.
  bool arriving_ = true;
  bool asleep_ = false;
  bool unparked_ = false;
  Line line_ = Line::kNew;
  std::size_t unanswered_ = 0;
  Instant deadline_ = kNever;
  Instant lined_up_at_;
  bool holds_rows_ = false;
  Duration used_ahead_{};  // Since it last stood among the new.
  Duration slice_used_{};
  unsigned slices_ = 0;  // Used up by the present request.
  boost::intrusive::list_member_hook<> in_line_;
  boost::intrusive::set_member_hook<> in_timers_;
};

}  // namespace tideline
