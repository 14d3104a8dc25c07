// One client's connection, as its own thread and the threads that interrupt it share it.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "pgwire/inbox.h"
#include "pgwire/replies.h"
#include "runtime/sync.h"

namespace tideline::pgwire {

// The connection's thread publishes its activity and then reads `closing`; an interrupter publishes
// `closing` and then reads the activity. So one of them sees the other: either a blocked read is
// woken, or the thread notices before it starts anything new.
class Link {
 public:
  enum class Activity : std::uint8_t {
    kAtRest,   // Logging in, or reading with no transaction open and every request answered.
    kReading,  // Reading, in a transaction.
    kWorking,
    kSending,  // Waiting for the log or for the socket.
  };
  enum class Closing : std::uint8_t { kNo, kWhenAtRest, kNow };

  Link(std::unique_ptr<Stream> accepted, MemoryBudget& budget);

  // For the connection's own thread.
  Stream& stream() { return *stream_; }
  Inbox& inbox() { return inbox_; }
  Replies& replies() { return replies_; }
  // For a gateway's link, whose client knows that secret.
  void speak_in_frames(std::uint32_t cancel_secret);
  [[nodiscard]] GatewayEnd* gateway() const { return gateway_.get(); }
  // Whole messages. `head` is for a gateway.
  [[nodiscard]] Result<> write(ByteView messages, Instant deadline = kNever, FrameHead head = {});
  // Writes the buffered replies. With a session, only Conversation::flush() may call this.
  [[nodiscard]] Result<> send(Instant deadline = kNever, const FrameHead& head = {});
  // What has arrived stays readable after a failure, and the caller must send no more.
  [[nodiscard]] Result<> send_and_keep_reading(Instant deadline);
  // The same, with a FATAL error last, and without waiting long for the client.
  void send_farewell(const sql::Diagnostic& why);
  void set_activity(Activity activity) { activity_ = activity; }
  [[nodiscard]] Closing closing() const { return closing_; }
  // Pass null before destroying the session.
  void set_session(sql::Session* session);
  [[nodiscard]] std::uint32_t cancel_secret() const { return cancel_secret_; }

  // For any thread.
  void cancel_if_matches(std::uint32_t session_id, std::uint32_t secret);
  void close_when_at_rest();
  // The same, but it is not woken. True if it is at rest, and so starts no further request.
  [[nodiscard]] bool close_at_next_request();
  // Rolls back what is open, but lets answers that are owed go out.
  void close_after_answers();
  void cut_off(bool lets_work_say_why = false);
  // Before it is closed for no fault of its own. A session that has a ticket may then resume.
  void let_move() { may_move_ = true; }
  [[nodiscard]] bool may_move() const { return may_move_; }
  [[nodiscard]] std::optional<std::uint32_t> session_id();
  // Whether the client had hung up at the last call already. For one thread, and false while the connection's
  // own is reading, since that notices by itself.
  [[nodiscard]] bool stays_hung_up();

 private:
  const std::unique_ptr<Stream> stream_;
  std::unique_ptr<GatewayEnd> gateway_;
  Inbox inbox_;
  Replies replies_;
  std::uint32_t cancel_secret_;  // Fixed before it has a session.
  std::atomic<bool> may_move_ = false;
  std::atomic<Activity> activity_ = Activity::kAtRest;
  std::atomic<Closing> closing_ = Closing::kNo;
  bool was_hung_up_ = false;
  Mutex mutex_;
  sql::Session* session_ = nullptr;  // Guarded by mutex_.
};

}  // namespace tideline::pgwire
