#include "runtime/background_log.h"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "base/bytes.h"
#include "base/log_outlet.h"
#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kMostWaitingBytes = kMiB;
constexpr Duration kFlushPatience = 1s;

// Line by line, so that those of other writers to a pipe come between lines.
void write_out(ByteView lines) {
  while (!lines.empty()) {
    const ssize_t written =
        ::write(STDERR_FILENO, lines.data(), std::min(lines.find('\n'), lines.size() - 1) + 1);
    if (written >= 0) {
      lines.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd wanted{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&wanted, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// Its lock is the thread's and not the task's, since the scheduler itself may panic.
class BackgroundLog final : public LogOutlet {
 public:
  void write(std::string_view line) override {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() >= kMostWaitingBytes) {
      ++dropped_;
      return;
    }
    waiting_.append(line);
    changed_.notify_all();
  }

  void flush() override {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kFlushPatience, [&] { return waiting_.empty() && !writing_; });
  }

  [[noreturn]] void run() {
    while (true) {
      std::unique_lock lock(mutex_);
      writing_ = false;
      changed_.notify_all();
      changed_.wait(lock, [&] { return !waiting_.empty(); });
      writing_ = true;
      const Bytes lines = std::exchange(waiting_, {});
      const std::uint64_t dropped = std::exchange(dropped_, 0);
      lock.unlock();
      if (dropped > 0)
        report_warning("log.dropped", "{} lines were dropped, because standard error was not read", dropped);
      write_out(lines);
    }
  }

 private:
  std::mutex mutex_;  // Guards all below.
  std::condition_variable changed_;
  Bytes waiting_;
  std::uint64_t dropped_ = 0;
  bool writing_ = false;
};

}  // namespace

void report_in_background() {
  static auto* const log = new BackgroundLog;  // Threads may report while the process exits.
  start_task("log-lines", [](const std::stop_token&) { log->run(); }).detach();
  send_reports_to(*log);
  (void)std::atexit(flush_reports);
}

}  // namespace tideline
