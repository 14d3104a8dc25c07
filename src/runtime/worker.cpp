#include "runtime/worker.h"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/holds.h"
#include "runtime/sanitizers.h"
#include "runtime/stand_in.h"
#include "runtime/task.h"
#include "runtime/wait_times.h"
#include "runtime/worker_balance.h"
#include "runtime/workers.h"

#if TIDELINE_ASAN
#include <sanitizer/lsan_interface.h>
#endif

namespace tideline {
namespace {

namespace intrusive = boost::intrusive;

constexpr unsigned kRingEntries = 256;
// A busy worker visits the kernel this often, which is about the time that a read takes.
constexpr Duration kExchangeInterval = 50us;
constexpr Duration kSlice = 1ms;
// One slice may have gone to another thread, so it takes several to make a request long.
constexpr unsigned kSlicesOfLongRequest = 3;
// So long may a task run before it goes behind the new requests, and twice as long while it holds rows.
constexpr Duration kMostAhead = 4 * kSlice;
constexpr int kDelaySamples = 8;
// Against a busy worker, one that is set aside gets a quarter of the processor.
constexpr int kNicenessAside = 5;

// The leak checker finds a thread by its id, and overlooks one whose id an ended thread had before. A worker
// never ends, so it names what it holds: itself, and its stack, at whose top its thread-local variables lie.
void show_to_leak_checker([[maybe_unused]] const void* worker, [[maybe_unused]] std::size_t bytes) {
#if TIDELINE_ASAN
  __lsan_register_root_region(worker, bytes);
  pthread_attr_t attributes;
  void* stack = nullptr;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return;
  if (pthread_attr_getstack(&attributes, &stack, &bytes) == 0) __lsan_register_root_region(stack, bytes);
  pthread_attr_destroy(&attributes);
#endif
}

}  // namespace

class Worker {
  using Line = LightStrand::Line;

 public:
  // Those that are not set aside. The list only grows, so it is read without a lock.
  [[nodiscard]] static std::span<Worker* const> homes() { return pool_of(false).started(); }
  [[nodiscard]] static std::span<Worker* const> open_homes() {
    const std::span<Worker* const> all = homes();
    return all.first(std::min(all.size(), pool_of(false).balance.open()));
  }

  // Workers live as long as the process. Null if none can be started.
  static Worker* least_loaded(bool aside) {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    const std::span<Worker* const> pool = pool_of(aside).started();
    // Aside, one task may keep its worker for long, while many others there are idle.
    const auto least = std::ranges::min_element(
        pool, {}, [&](const Worker* one) { return std::pair(aside && !one->asleep_, one->load_.load()); });
    Worker* chosen = least != pool.end() ? *least : nullptr;
    if (Pool& all = pool_of(aside);
        (chosen == nullptr || chosen->load_ > 0) && pool.size() < all.places.size()) {
      if (Worker* fresh = start(aside, pool.size())) {
        chosen = all.places[pool.size()] = fresh;
        ++all.count;
      }
    }
    if (chosen != nullptr) ++chosen->load_;
    return chosen;
  }
  void unload() { --load_; }
  [[nodiscard]] Duration delay() const { return delay_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t number() const { return number_; }

  // From any thread: the strand was unparked, or is new here.
  void post(LightStrand& strand) {
    WorkerBells bells;
    post(strand, bells);
  }
  void post(LightStrand& strand, WorkerBells& bells) {
    LightStrand* head = inbox_.load(std::memory_order_relaxed);
    do {
      strand.next_in_inbox_ = head;
    } while (!inbox_.compare_exchange_weak(head, &strand));
    if (asleep_.load() && asleep_.exchange(false)) bells.add(bell_);
  }

  // The rest is for this worker's thread.

  Uring& ring() { return *ring_; }
  [[nodiscard]] Instant resumed_at() const { return resumed_at_; }
  void add_timer(LightStrand& strand) { timers_.insert(strand); }

  void line_up(LightStrand& strand, Line line) {
    strand.line_ = line;
    strand.lined_up_at_ = gathered_at_;
    if (strand.waits) strand.waits->lined_up(gathered_at_);
    lines_[std::to_underlying(line)].push_back(strand);
  }

  // A worker that should take one of this one's tasks for good, which is then counted there.
  [[nodiscard]] Worker* shed_one(Instant time) {
    Worker* const other = better_home(time);
    if (other == nullptr) return nullptr;
    ++other->load_;
    unload();
    return other;
  }

  [[nodiscard]] bool has_work_under_way(Instant time) {
    gather(time);
    return !lines_[std::to_underlying(Line::kUnderWay)].empty();
  }

 private:
  struct Pool {
    [[nodiscard]] std::span<Worker* const> started() const { return std::span(places).first(count.load()); }

    std::vector<Worker*> places = std::vector<Worker*>(cpu_count());
    std::atomic<std::size_t> count = 0;
    WorkerBalance balance{places.size(), now()};
  };
  static Pool& pool_of(bool aside) {
    static auto* const pools = new std::array<Pool, 2>;
    return (*pools)[aside ? 1 : 0];
  }

  struct ByDeadline {
    bool operator()(const LightStrand& a, const LightStrand& b) const { return a.deadline_ < b.deadline_; }
  };
  using Queue =
      intrusive::list<LightStrand, intrusive::member_hook<LightStrand, intrusive::list_member_hook<>,
                                                          &LightStrand::in_line_>>;
  using Timers = intrusive::multiset<
      LightStrand,
      intrusive::member_hook<LightStrand, intrusive::set_member_hook<>, &LightStrand::in_timers_>,
      intrusive::compare<ByDeadline>>;

  // Values of a request's user_data that are not addresses.
  static constexpr std::uint64_t kBell = 1;

  static Worker* start(bool aside, std::size_t number) try {
    std::promise<Worker*> started;
    std::future<Worker*> outcome = started.get_future();
    std::thread thread([aside, number, started = std::move(started)]() mutable {
      pthread_setname_np(pthread_self(), aside ? "worker-aside" : "worker");
      // On Linux this concerns the calling thread alone.
      if (aside) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNicenessAside);
      Worker worker;
      worker.number_ = number;
      const bool usable = worker.ring_ && (worker.bell_ = eventfd(0, EFD_CLOEXEC)) >= 0;
      started.set_value(usable ? &worker : nullptr);
      if (!usable) return;
      show_to_leak_checker(&worker, sizeof worker);
      worker.run(aside);
    });
    Worker* const worker = outcome.get();
    if (worker == nullptr) {
      thread.join();
    } else {
      thread.detach();  // It never ends.
    }
    return worker;
  } catch (const std::system_error&) {
    return nullptr;
  }

  Worker* better_home(Instant time) {
    WorkerBalance& balance = pool_of(false).balance;
    balance.review(time);
    const std::span<Worker* const> open = open_homes();
    if (number_ >= open.size())
      return *std::ranges::min_element(open, {}, [](const Worker* one) { return one->load_.load(); });
    if (time < next_shedding_ || std::ranges::all_of(lines_, &Queue::empty)) return nullptr;
    next_shedding_ = time + kSlice;
    const std::optional<std::size_t> other = balance.relieve(number_, load_);
    return other && *other < open.size() ? open[*other] : nullptr;
  }

  [[noreturn]] void run(bool aside) {
    WorkerBalance& balance = pool_of(aside).balance;
    balance.note_awake(number_, now());
    HoldMeter holds;
    listen_for_bell();
    for (Instant time = now();;) {
      gather(time);
      const auto line = std::ranges::find_if(lines_, [](const Queue& queue) { return !queue.empty(); });
      if (line == lines_.end()) {
        delay_.store({}, std::memory_order_relaxed);
        balance.note_asleep(number_, time);
        sleep(time);
        exchanged_at_ = time = now();
        balance.note_awake(number_, time);
        continue;
      }
      LightStrand& strand = line->front();
      line->pop_front();
      if (!line->empty()) line->front().fiber_->warm();
      resumed_at_ = time;
      if (strand.line_ == Line::kNew) {
        delay_.store(delay() + (time - strand.lined_up_at_ - delay()) / kDelaySamples,
                     std::memory_order_relaxed);
        strand.used_ahead_ = {};
      }
      if (strand.waits) strand.waits->resumed(time);
      Strand::set_current(&strand);
      strand.fiber_->resume();
      Strand::set_current(nullptr);
      time = now();
      strand.slice_used_ += time - resumed_at_;
      strand.used_ahead_ += time - resumed_at_;
      if (!aside) holds.turn_ended(resumed_at_, time);
      if (strand.fiber_->finished()) {
        if (strand.aside()) unload();
        strand.home_->unload();
        delete &strand;
      } else if (strand.worker_ != this) {
        strand.worker_->post(strand);
      }
    }
  }

  // Lines up whatever has become ready.
  void gather(Instant time) {
    gathered_at_ = time;
    if (time - exchanged_at_ >= kExchangeInterval && ring_->needs_exchange()) {
      ring_->exchange();
      exchanged_at_ = time;
    }
    ring_->collect([this](std::uint64_t tag, int result) {
      if (tag == kBell) return listen_for_bell();
      if (tag == 0) return;
      const auto* request =
          reinterpret_cast<LightStrand::Request*>(tag);  // NOLINT(performance-no-int-to-ptr)
      *request->result = result;
      if (--request->strand->unanswered_ == 0) wake(*request->strand);
    });
    if (inbox_.load(std::memory_order_relaxed) != nullptr) empty_inbox();
    while (!timers_.empty() && timers_.begin()->deadline_ <= time) wake(*timers_.begin());
  }

  void empty_inbox() {
    LightStrand* oldest = nullptr;
    for (LightStrand* next = inbox_.exchange(nullptr); next != nullptr;) {
      LightStrand* const strand = std::exchange(next, next->next_in_inbox_);
      strand->next_in_inbox_ = std::exchange(oldest, strand);
    }
    for (; oldest != nullptr; oldest = oldest->next_in_inbox_) {
      if (std::exchange(oldest->arriving_, false)) {
        line_up(*oldest, oldest->line_);
      } else {
        oldest->unparked_ = true;
        wake(*oldest);
      }
    }
  }

  void wake(LightStrand& strand) {
    if (!std::exchange(strand.asleep_, false)) return;
    if (strand.in_timers_.is_linked()) timers_.erase(timers_.iterator_to(strand));
    line_up(strand, strand.line_);
  }

  void sleep(Instant time) {
    asleep_.store(true);
    if (inbox_.load() == nullptr) {
      const std::int64_t left = timers_.empty() ? 0 : Duration(timers_.begin()->deadline_ - time).count();
      __kernel_timespec timeout{left / 1'000'000'000, left % 1'000'000'000};
      ring_->exchange(1, timers_.empty() ? nullptr : &timeout);
    }
    asleep_.store(false, std::memory_order_relaxed);
  }

  void listen_for_bell() {
    io_uring_sqe& request = ring_->new_request();
    io_uring_prep_read(&request, bell_, &rings_, sizeof rings_, 0);
    request.user_data = kBell;
  }

  const std::unique_ptr<Uring> ring_ = Uring::create(kRingEntries, Uring::Use::kThisThread);
  int bell_ = -1;
  std::uint64_t rings_ = 0;
  std::array<Queue, 3> lines_;
  Timers timers_;
  Instant exchanged_at_;
  Instant gathered_at_;
  Instant resumed_at_;
  Instant next_shedding_;
  std::size_t number_ = 0;

  alignas(64) std::atomic<Duration> delay_{};  // See queueing_delay().

  alignas(64) std::atomic<LightStrand*> inbox_ = nullptr;  // Newest first.
  std::atomic<bool> asleep_ = false;
  std::atomic<std::size_t> load_ = 0;
};

WorkerBells::~WorkerBells() {
  for (const int bell : bells_) eventfd_write(bell, 1);
}

Result<> LightStrand::start(std::size_t stack_bytes, std::function<void()> body) {
  static const bool has_rings = Uring::create(1, Uring::Use::kAnyThread) != nullptr;
  Worker* const home = has_rings ? Worker::least_loaded(false) : nullptr;
  if (home == nullptr) return fail(ErrorCode::kUnsupported, "io_uring is not available");
  auto fiber = Fiber::create(stack_bytes, [body = std::move(body)] {
    body();
    current().locals = {};
  });
  if (!fiber) {
    home->unload();
    return fail(fiber.error());
  }
  auto* const strand = new LightStrand(*home);  // Its worker deletes it.
  strand->fiber_ = *std::move(fiber);
  home->post(*strand);
  return {};
}

void LightStrand::sleep(Line on_waking, Instant deadline) {
  asleep_ = true;
  line_ = on_waking;
  deadline_ = deadline;
  if (deadline != kNever) worker_->add_timer(*this);
  fiber_->suspend();
}

bool LightStrand::park(Instant deadline) {
  if (!unparked_) sleep(Line::kUnderWay, deadline);
  return std::exchange(unparked_, false);
}

void LightStrand::unpark() { worker_->post(*this); }
void LightStrand::unpark(WorkerBells& bells) { worker_->post(*this, bells); }

void LightStrand::give_way(Line line) {
  worker_->line_up(*this, line);
  lined_up_at_ = now();
  if (waits) waits->lined_up(lined_up_at_);
  fiber_->suspend();
}

void LightStrand::yield() { give_way(Line::kNew); }

bool LightStrand::wait_until_ready(int descriptor, short events, Instant deadline) {
  const int result = poll_in_ring(descriptor, events, deadline);
  if (result < 0 || (result & ~POLLRDHUP) != 0) return result != -ECANCELED;
  // Unlike poll(), a ring reports unasked that the peer has stopped sending, and would at once again. Epoll
  // does not, so the ring waits for that.
  const int filter = epoll_create1(EPOLL_CLOEXEC);
  epoll_event wanted{.events = static_cast<std::uint32_t>(events)};
  const bool filters = filter >= 0 && epoll_ctl(filter, EPOLL_CTL_ADD, descriptor, &wanted) == 0;
  if (!filters) sleep_for(10ms);
  const bool ready = filters ? poll_in_ring(filter, POLLIN, deadline) != -ECANCELED : now() < deadline;
  if (filter >= 0) close(filter);
  return ready;
}

int LightStrand::poll_in_ring(int descriptor, short events, Instant deadline) {
  int result = 0;
  Request awaited{this, &result};
  const auto tag = reinterpret_cast<std::uint64_t>(&awaited);
  io_uring_sqe& request = worker_->ring().new_request();
  io_uring_prep_poll_add(&request, descriptor, events);
  request.user_data = tag;
  unanswered_ = 1;
  sleep(holds_rows_ ? line_after(now()) : Line::kNew, deadline);
  if (unanswered_ == 0) return result;
  io_uring_sqe& removal = worker_->ring().new_request();
  io_uring_prep_cancel64(&removal, tag, 0);
  removal.user_data = 0;
  sleep(Line::kNew, kNever);
  return result;
}

void LightStrand::run_requests(std::span<int> results,
                               const std::function<void(std::size_t, io_uring_sqe&)>& prepare) {
  boost::container::small_vector<Request, 16> awaited(results.size());
  for (std::size_t index = 0; index < results.size(); ++index) {
    awaited[index] = {this, &results[index]};
    io_uring_sqe& request = worker_->ring().new_request();
    prepare(index, request);
    request.user_data = reinterpret_cast<std::uint64_t>(&awaited[index]);
  }
  unanswered_ = results.size();
  if (unanswered_ > 0) sleep(Line::kUnderWay, kNever);
}

LightStrand::Line LightStrand::line_after(Instant time) const {
  const bool favoured = holds_rows_ && used_ahead_ + (time - worker_->resumed_at()) < 2 * kMostAhead;
  return favoured ? Line::kInterrupted : Line::kNew;
}

void LightStrand::begin_request(bool holds_locks) {
  step_back();
  holds_rows_ = holds_locks;
  slices_ = 0;
  const Instant time = now();
  const Duration turn = time - worker_->resumed_at();
  if (Worker* other = holds_locks ? nullptr : worker_->shed_one(time)) {
    move_to(*(home_ = other));
    slice_used_ = {};
  } else if (turn >= kSlice || (!holds_locks && used_ahead_ + turn >= kMostAhead)) {
    give_way(line_after(time));
    slice_used_ = {};
  } else if (!holds_locks && worker_->has_work_under_way(time)) {
    give_way(Line::kInterrupted);
    slice_used_ = {};
  } else {
    slice_used_ = -turn;
  }
}

void LightStrand::share_processor() {
  const Instant time = now();
  if (slice_used_ + (time - worker_->resumed_at()) < kSlice) return;
  if (++slices_ >= kSlicesOfLongRequest) step_aside();
  give_way(aside() ? Line::kNew : line_after(time));
  slice_used_ = {};
}

void LightStrand::step_aside() {
  if (Worker* other = aside() ? nullptr : Worker::least_loaded(true)) move_to(*other);
}

void LightStrand::step_back() {
  if (!aside()) return;
  worker_->unload();
  move_to(*home_);
}

// The old worker posts it, once it is off its stack.
void LightStrand::move_to(Worker& worker) {
  worker_ = &worker;
  arriving_ = true;
  line_ = Line::kUnderWay;
  fiber_->suspend();
}

Duration queueing_delay() {
  if (stand_in != nullptr) return {};
  const std::span<Worker* const> workers = Worker::open_homes();
  Duration sum{};
  for (const Worker* worker : workers) sum += worker->delay();
  return workers.empty() ? sum : sum / std::ssize(workers);
}

std::size_t worker_number() {
  const LightStrand* const light = Strand::current().light();
  return light != nullptr ? light->home().number() : 0;
}

void note_holding_rows(bool holds) {
  if (LightStrand* light = Strand::current().light()) light->note_holding_rows(holds);
}

}  // namespace tideline
