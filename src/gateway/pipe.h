// One client's session. It passes requests up and replies down, and resumes at another primary.
#pragma once

#include "gateway/passage.h"
#include "gateway/requests.h"
#include "pgwire/link.h"

namespace tideline::gateway {

// run() reads the node and is alone in writing to the client, so only whole messages go there. A second task
// reads the client.
class Pipe final : public Passage, public std::enable_shared_from_this<Pipe> {
 public:
  // `hello` is that of the login. A stop ends the session.
  Pipe(Commons commons, std::shared_ptr<pgwire::Link> client, pgwire::Hello hello, std::stop_source stop)
      : commons_(commons),
        client_(std::move(client)),
        login_(std::move(hello)),
        stop_(std::move(stop)),
        state_charge_(commons.budget),
        requests_(commons.budget) {}

  // Returns when the session is over. It waits for a node to log in to until the deadline.
  void run(Instant deadline);

  void heed_primary(const Target& primary) override;
  void leave_if_reading_from(const Address& node) override;
  void close_when_at_rest() override;
  void cancel_if_matches(std::uint32_t session_id, std::uint32_t secret) override;

 private:
  // How a link has ended.
  enum class End : std::uint8_t {
    kNotNow,   // Before it had the session.
    kBroken,   // After that.
    kMoved,    // The same, on purpose.
    kForGood,  // The client has been told, or has gone.
  };

  [[nodiscard]] bool is_for_reads() const { return login_.is_for_reads; }
  // Until a link has had the session and has ended. kNotNow at the deadline.
  [[nodiscard]] End find_node(Instant deadline);
  [[nodiscard]] End use(const Target& target);
  [[nodiscard]] Result<End> converse(NodeLink& link, ByteView pass);
  [[nodiscard]] bool suspects_request() const REQUIRES(mutex_);
  [[nodiscard]] Result<> greet(NodeLink& link, ByteView pass, Instant deadline);
  [[nodiscard]] Result<> take(const Frame& frame);
  [[nodiscard]] Result<> welcome(ByteView body);
  [[nodiscard]] Result<> change_state(ByteView changes);
  void let_busy_sessions_go_first();
  // What the client is told, if the session cannot go on after that link.
  [[nodiscard]] std::optional<sql::Diagnostic> last_words(End end);

  void read_client();
  // Sends all that the node lacks, unless another task is doing so.
  void pump(MutexLock& lock, std::uint64_t most_frames = UINT64_MAX) REQUIRES(mutex_);
  // For run()'s task, which must not wait for a node that is waiting for it to read.
  void pump_aside() REQUIRES(mutex_);
  // The same, when the link is new or the node is reading. A little then needs no task of its own.
  void pump_soon(MutexLock& lock) REQUIRES(mutex_);
  void hang_up(std::optional<sql::Diagnostic> farewell) REQUIRES(mutex_);
  [[nodiscard]] bool is_at_rest() const REQUIRES(mutex_);

  const Commons commons_;
  const std::shared_ptr<pgwire::Link> client_;
  const pgwire::Hello login_;
  std::stop_source stop_;

  // These are run()'s alone.
  Bytes ticket_;
  sql::SessionState state_;
  std::size_t state_bytes_ = 0;
  Charge state_charge_;
  bool has_begun_ = false;    // The client has heard from a node.
  bool is_welcome_ = false;   // On this link.
  bool had_receipt_ = false;  // In this move.
  Instant paused_since_ = kNever;
  std::uint64_t broken_at_ = 0;           // The request at which links have broken,
  std::vector<std::uint64_t> broken_on_;  // and their timelines.
  int runs_ = 0;                          // Links that have ended at it, also on purpose.
  std::optional<Address> broken_from_;    // Only that node knows whether an operator ended a reader there.
  std::string trouble_;                   // Why the last node would not have it.

  Mutex mutex_;
  CondVar changed_;
  Requests requests_ GUARDED_BY(mutex_);
  pgwire::Place place_ GUARDED_BY(mutex_);
  std::uint64_t received_ GUARDED_BY(mutex_) = 0;
  std::shared_ptr<NodeLink> link_ GUARDED_BY(mutex_);
  std::uint64_t timeline_ GUARDED_BY(mutex_) = 0;
  bool takes_requests_ GUARDED_BY(mutex_) = false;  // That link.
  bool is_logged_in_ GUARDED_BY(mutex_) = false;
  bool keeps_requests_ GUARDED_BY(mutex_) = true;
  std::uint64_t sent_ GUARDED_BY(mutex_) = 0;
  bool owes_frame_ GUARDED_BY(mutex_) = false;  // Even without requests.
  bool is_pumping_ GUARDED_BY(mutex_) = false;
  Bytes outgoing_;                                   // Of whoever pumps.
  std::uint32_t client_id_ GUARDED_BY(mutex_) = 0;   // The session's, as the client knows it,
  std::uint32_t session_id_ GUARDED_BY(mutex_) = 0;  // and on its present node.
  bool is_draining_ GUARDED_BY(mutex_) = false;
  std::pair<std::uint64_t, Instant> quiet_since_ GUARDED_BY(mutex_){0, kNever};
  bool has_hung_up_ GUARDED_BY(mutex_) = false;  // No more is read from the client.
  std::optional<sql::Diagnostic> farewell_ GUARDED_BY(mutex_);
};

}  // namespace tideline::gateway
