#pragma once

#include "pgwire/link.h"
#include "runtime/promise.h"

namespace tideline::pgwire {

// A second task of a session that listens. It sends notifications while the first one waits for a request.
class Courier {
 public:
  Courier(Link& link, sql::Mailbox& mailbox);
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  ~Courier();  // Only while it is paused, as it is at first.

  // In between, the connection's own task must not write.
  void resume();
  // Waits for a write that is under way. Past the deadline it breaks the connection.
  void pause(Instant deadline);
  // Then the client would miss notifications, so the link closes once it is at rest.
  [[nodiscard]] bool has_given_up() const { return given_up_; }

 private:
  void run();
  void give_up();
  [[nodiscard]] bool take_turn();
  void deliver();

  Link& link_;
  sql::Mailbox& mailbox_;
  std::stop_source stop_;
  Promise<bool> finished_;
  std::atomic<bool> given_up_ = false;
  Mutex mutex_;
  CondVar changed_;
  bool paused_ GUARDED_BY(mutex_) = true;
  bool writing_ GUARDED_BY(mutex_) = false;
};

}  // namespace tideline::pgwire
