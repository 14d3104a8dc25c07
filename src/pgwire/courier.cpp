#include "pgwire/courier.h"

#include "runtime/task.h"

namespace tideline::pgwire {

Courier::Courier(Link& link, sql::Mailbox& mailbox) : link_(link), mailbox_(mailbox) {
  const Result<> started = start_light_task([this, finished = finished_] {
    run();
    finished.keep(true);
  });
  if (started) return;
  give_up();
  finished_.keep(true);
}

Courier::~Courier() {
  stop_.request_stop();
  std::ignore = finished_.get();
}

void Courier::resume() {
  const MutexLock lock(mutex_);
  paused_ = false;
  changed_.notify_all();
}

void Courier::pause(Instant deadline) {
  MutexLock lock(mutex_);
  paused_ = true;
  const auto is_done = [this]() REQUIRES(mutex_) { return !writing_; };
  if (!changed_.wait_until(lock, deadline, is_done)) link_.stream().shutdown();
  changed_.wait(lock, is_done);
}

void Courier::give_up() {
  given_up_ = true;
  link_.close_when_at_rest();
}

bool Courier::take_turn() {
  MutexLock lock(mutex_);
  return writing_ = changed_.wait(lock, stop_.get_token(), [this]() REQUIRES(mutex_) { return !paused_; });
}

void Courier::deliver() {
  constexpr std::size_t kWriteBytes = 32 * kKiB;
  Replies replies;
  const auto send = [&] {
    // Nothing may follow half a message.
    if (!replies.bytes().empty() && !link_.write(replies.bytes())) link_.stream().shutdown();
    replies.clear();
  };
  mailbox_.take_saved([&](const sql::Notification& notification) {
    replies.notification(notification);
    if (replies.bytes().size() >= kWriteBytes) send();
  });
  send();
}

void Courier::run() {
  while (mailbox_.await(stop_.get_token()) && take_turn()) {
    begin_request(false);
    try {
      deliver();
    } catch (const std::bad_alloc&) {
      link_.stream().shutdown();
    }
    const MutexLock lock(mutex_);
    writing_ = false;
    changed_.notify_all();
  }
  if (!stop_.stop_requested()) give_up();
}

}  // namespace tideline::pgwire
