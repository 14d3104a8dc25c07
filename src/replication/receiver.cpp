#include "replication/receiver.h"

#include <algorithm>

#include "replication/echo.h"
#include "replication/feed.h"
#include "replication/intake.h"
#include "replication/stream_messages.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kReportGap = 10ms;
constexpr Duration kEchoRetry = 5s;

class Receiver final : public LogReceiver, LogObserver {
 public:
  Receiver(PeerIdentity self, Address primary, const ReceiverOptions& options,
           std::unique_ptr<PeerConnection> control, std::uint64_t stream_id, PrimaryGreeting greeting)
      : self_(std::move(self)),
        address_(std::move(primary)),
        options_(options),
        control_(std::move(control)),
        stream_id_(stream_id),
        greeting_(std::move(greeting)),
        primary_{.last_heard = now(), .saved = greeting_.saved} {}
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;

  ~Receiver() override {
    fence();
    threads_.clear();
    feed_.reset();
    intake_.reset();
    if (log_ == nullptr) return;
    log_->observe(nullptr);
    log_->let_marks_wait(false);
  }

  const PrimaryGreeting& greeting() const override { return greeting_; }

  Result<> start(Log& log, ReceiverHooks hooks) override {
    if (log.history() != greeting_.history) {
      return fail(ErrorCode::kInvalid, "the log must adopt the primary's history before it streams");
    }
    {
      const std::lock_guard lock(mutex_);
      CHECK(log_ == nullptr);
      if (fenced_) return fail(ErrorCode::kStopped, "the stream was fenced");
      log_ = &log;
      hooks_ = std::move(hooks);
    }
    assembler_.emplace(log, hooks_.disk_limit);
    if (options_.server != nullptr)
      feed_.emplace(*options_.server, log, FeedOptions{.arrivals = &*assembler_});
    TRY(control_->send(stream::kZoneType, options_.zone, send_deadline()));
    TRY(stream::send(*control_, stream::Start{log.end()}, send_deadline()));
    log.observe(this);
    report();
    intake_.emplace(*assembler_,
                    Intake::Origin{self_, address_, greeting_.history.newest(), greeting_.log_end}, options_,
                    closing_.get_token(), std::bind_front(&Receiver::give_up, this), hooks_.horizon);
    threads_.push_back(
        start_task("stream-control", [this](const std::stop_token&) { give_up(listen().error()); }));
    // The stream does without it.
    threads_.push_back(start_task("stream-echo", [this](const std::stop_token&) {
      do {
        (void)run_echo();
      } while (sleep_for(kEchoRetry, closing_.get_token()));
    }));
    return {};
  }

  void fence() override {
    fenced_ = true;
    closing_.request_stop();
    control_->shutdown();
    const std::lock_guard lock(mutex_);  // Waits out an acknowledgement that is on its way.
  }

  PrimaryProgress primary() const override {
    const std::lock_guard lock(mutex_);
    return primary_;
  }
  std::optional<Error> failure() const override {
    const std::lock_guard lock(mutex_);
    return failure_;
  }

 private:
  Instant send_deadline() const { return now() + options_.silence_limit; }

  void give_up(const Error& error) {
    {
      const std::lock_guard lock(mutex_);
      if (fenced_ || failure_) return;
      failure_ = error;
    }
    // The primary then verifies what it sends this node.
    if (error.code == ErrorCode::kCorrupt) (void)control_->send_error(error, send_deadline());
    fence();
    if (hooks_.on_lost) hooks_.on_lost(error);
  }

  void on_flushed(Lsn /*flushed*/) override {
    const std::lock_guard lock(mutex_);
    acknowledge();
  }

  // Requires mutex_. A send that fails breaks the connection, which listen() notices.
  void acknowledge() {
    if (fenced_) return;
    if (fault_point("stream.before_ack")) (void)send_ack();
    raise_saved();
  }

  // A primary that has not asked for late marks hears only of what is marked.
  Result<> send_ack() {
    const Lsn flushed = log_->flushed().get();
    const Lsn marked = std::min(log_->marked(), flushed);
    ack_.flushed = knows_late_marks_ ? flushed : marked;
    if (ack_.flushed == marked) return stream::send(*control_, ack_, send_deadline());
    return stream::send(*control_, stream::PartlyMarkedAck{ack_, marked}, send_deadline());
  }

  void raise_saved() {
    if (!fenced_) log_->saved().raise(std::min(primary_.saved, log_->flushed().get()));
  }

  void report() {
    const StandbyReport state = hooks_.report ? hooks_.report() : StandbyReport{};
    next_report_ = now() + kReportGap;
    const std::lock_guard lock(mutex_);
    ack_.replayed = state.replayed;
    ack_.oldest_snapshot = state.oldest_snapshot;
    ack_.serving = state.unread ? stream::Ack::kServesUnread : static_cast<std::uint64_t>(state.serving);
    acknowledge();
    if (!fenced_) report_room(state);
  }

  // Log that is not replayed yet may take as much again in pages.
  void report_room(const StandbyReport& state) {
    const std::uint64_t owed = state.serving ? log_->saved().get().bytes_since(state.replayed) : 0;
    const LogRoom room = log_->disk_room().less(owed);
    (void)stream::send(*control_, stream::Room{room.for_writes, room.for_deletions}, send_deadline());
  }

  Result<> listen() {
    PrimaryClock clock;
    while (true) {
      const Message message = TRY(stream::receive_unless_silent(*control_, options_.silence_limit));
      if (message.type == stream::Probe::kType) {
        const auto probe = TRY(stream::decode<stream::Probe>(message));
        const std::lock_guard lock(mutex_);
        ack_.probe = probe.number;
        acknowledge();
        continue;
      }
      if (message.type == stream::kRouteType) {
        Decoder in(message.payload);
        const auto verified_until = in.get<Lsn>();
        intake_->follow(TRY(Route::decode(in.rest())), verified_until);
        continue;
      }
      if (message.type == stream::Clocks::kType) {
        const auto clocks = TRY(stream::decode<stream::Clocks>(message));
        clock.hear(clocks.wall, clocks.steady);
        continue;
      }
      if (message.type == stream::Marks::kType) {
        knows_late_marks_ = true;
        log_->let_marks_wait(TRY(stream::decode<stream::Marks>(message)).late != 0);
        continue;
      }
      const auto tip = TRY(stream::decode<stream::Tip>(message));
      TRY(fault_point("stream.tip"));
      intake_->note(tip);
      const PrimaryProgress progress{now(), tip.saved, tip.archived, tip.retention_floor, clock};
      {
        const std::lock_guard lock(mutex_);
        primary_ = progress;
        raise_saved();
      }
      if (progress.last_heard < next_report_) continue;
      if (hooks_.on_progress) hooks_.on_progress(progress);
      report();
    }
  }

  Result<> run_echo() {
    const auto connection = TRY(PeerConnection::connect(self_, address_, Purpose::kStreamEcho,
                                                        send_deadline(), closing_.get_token()));
    const OnStop on_close(closing_.get_token(), [&] { connection->shutdown(); });
    TRY(stream::send(*connection, stream::JoinEcho{stream_id_}, send_deadline()));
    return echo_probes(*connection, fenced_);
  }

  const PeerIdentity self_;
  const Address address_;
  const ReceiverOptions options_;
  const std::unique_ptr<PeerConnection> control_;
  const std::uint64_t stream_id_;
  const PrimaryGreeting greeting_;

  Log* log_ = nullptr;  // These five are set once, by start().
  ReceiverHooks hooks_;
  std::optional<Assembler> assembler_;
  std::optional<Feed> feed_;
  std::optional<Intake> intake_;
  Instant next_report_;
  std::atomic<bool> fenced_ = false;
  std::atomic<bool> knows_late_marks_ = false;  // The primary does.
  std::stop_source closing_;

  mutable Mutex mutex_;  // Guards the next three, and is held while an acknowledgement is sent.
  PrimaryProgress primary_;
  stream::Ack ack_{};
  std::optional<Error> failure_;

  std::vector<Task> threads_;
};

}  // namespace

Result<std::unique_ptr<LogReceiver>> LogReceiver::connect(const PeerIdentity& self, const Address& primary,
                                                          const ReceiverOptions& options, Instant deadline) {
  if (options.conduits < 1 || options.conduits > stream::kMostConduits) {
    return fail(ErrorCode::kInvalid, "a stream has 1 to {} conduits, not {}", stream::kMostConduits,
                options.conduits);
  }
  auto control = TRY(PeerConnection::connect(self, primary, Purpose::kStream, deadline));
  const Message message = TRY(control->receive(deadline));
  Decoder in(message.payload);
  const auto fixed = in.get<stream::Greeting>();
  if (message.type != stream::kGreetingType) return fail(ErrorCode::kCorrupt, "the primary sent no greeting");
  PrimaryGreeting greeting{TRY(History::decode(in.rest())), fixed.log_start, fixed.log_end, fixed.saved,
                           fixed.needed_by_others};
  const Message lineage = TRY(control->receive(deadline));
  if (lineage.type != stream::kLineageType) return fail(ErrorCode::kCorrupt, "the primary sent no lineage");
  for (Decoder listed(lineage.payload); listed.rest().size() >= sizeof(Incarnation);)
    greeting.lineage.push_back(listed.get<Incarnation>());
  return std::make_unique<Receiver>(self, primary, options, std::move(control), fixed.stream_id,
                                    std::move(greeting));
}

}  // namespace tideline
