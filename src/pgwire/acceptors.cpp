#include "pgwire/acceptors.h"

namespace tideline::pgwire {
namespace {

// Twice what sql::Session asks for, since sanitizers enlarge frames. Untouched stack costs no memory.
constexpr std::size_t kStackBytes = 16 * kMiB;
constexpr std::size_t kSpareThreads = 16;

}  // namespace

Acceptors::Acceptors(Listener& listener, std::size_t max_serving, Handler serve, Handler refuse)
    : listener_(listener), max_serving_(max_serving), serve_(std::move(serve)), refuse_(std::move(refuse)) {}

Acceptors::~Acceptors() {
  listener_.shutdown();
  std::unique_lock lock(mutex_);
  thread_ended_.wait(lock, [&] { return threads_ == 0; });
  if (last_ended_) pthread_join(*last_ended_, nullptr);
}

Result<> Acceptors::start() {
  const std::scoped_lock lock(mutex_);
  if (add_thread()) return {};
  return fail(ErrorCode::kUnavailable, "cannot start a thread; raise the limits on tasks and memory");
}

bool Acceptors::add_thread() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  const auto body = [](void* self) -> void* {
    static_cast<Acceptors*>(self)->work();
    return nullptr;
  };
  pthread_t thread{};
  const bool started = pthread_create(&thread, &attributes, body, this) == 0;
  pthread_attr_destroy(&attributes);
  if (started) {
    ++threads_;
    ++accepting_;
  }
  return started;
}

bool Acceptors::leave_accepting() {
  const std::scoped_lock lock(mutex_);
  if (threads_ - accepting_ >= max_serving_ || (accepting_ == 1 && !add_thread())) return false;
  --accepting_;
  return true;
}

void Acceptors::work() {
  pthread_setname_np(pthread_self(), "client");
  std::unique_lock lock(mutex_, std::defer_lock);
  while (true) {
    auto stream = listener_.accept();
    if (stream && !leave_accepting()) {
      refuse_(std::move(*stream));
      continue;
    }
    if (stream) serve_(std::move(*stream));
    lock.lock();
    if (stream) ++accepting_;
    if (!stream || accepting_ > kSpareThreads) break;
    lock.unlock();
  }
  --accepting_;
  --threads_;
  const std::optional<pthread_t> previous = std::exchange(last_ended_, pthread_self());
  thread_ended_.notify_all();
  lock.unlock();
  if (previous) pthread_join(*previous, nullptr);
}

}  // namespace tideline::pgwire
