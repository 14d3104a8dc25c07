#include "replication/sender.h"

#include <deque>
#include <shared_mutex>

#include "base/logging.h"
#include "replication/echo.h"
#include "replication/feed.h"
#include "replication/quorum.h"
#include "replication/router.h"
#include "replication/stream_messages.h"
#include "runtime/latch.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kStartTime = 60s;     // For a greeted standby to get its log in order.
constexpr Duration kSavedNewsGap = 2ms;  // A rising saved position is told at most this often.
constexpr Duration kBystanderNewsGap = 10ms;
constexpr Duration kPlanGap = 100ms;
constexpr std::size_t kMostProbesInFlight = 8;

std::unexpected<Error> displaced() {
  return fail(ErrorCode::kConflict, "a newer stream has taken its place");
}

// One standby's stream.
struct Subscriber {
  Subscriber(std::uint64_t id, PeerConnection& connection, Lineage admitted)
      : id(id),
        name(connection.peer_name()),
        lineage(std::move(admitted)),
        seat(seat_of(name, lineage.back())),
        round_trip(connection.round_trip()),
        control(&connection) {}

  const std::uint64_t id;
  const std::string name;
  const Lineage lineage;
  const std::string seat;
  const Duration round_trip;
  std::atomic<bool> awaited = true;
  std::atomic<Lsn> flushed{};

  std::string zone;  // These two are set before it is started.
  Lsn verified_until;

  Mutex mutex;              // Guards all below.
  PeerConnection* control;  // Null once its handler has returned.
  bool started = false;
  std::optional<Route> route;
  std::uint64_t probe_sent = 0;
  std::deque<std::uint64_t> unanswered_probes;
};

class Sender final : public LogSender, LogObserver {
 public:
  Sender(PeerServer& server, Log& log, SenderOptions options)
      : log_(log), options_(std::move(options)), quorum_(log) {
    log_.observe(this);
    feed_.emplace(server, log, FeedOptions{.open_archive = options_.open_archive});
    echo_lines_ = server.serve(
        Purpose::kStreamEcho, [this](PeerConnection& connection, const std::stop_token& stop) -> Result<> {
          return echoes_.serve(connection, TRY(receive_join(connection)).stream_id, stop);
        });
    streams_ = server.serve(Purpose::kStream,
                            [this](PeerConnection& connection, const std::stop_token& stop) -> Result<> {
                              if (options_.admit) TRY(options_.admit(connection, stop));
                              return serve_stream(connection);
                            });
    planner_ = start_task("stream-routes", [this](const std::stop_token& stop) {
      while (sleep_for(kPlanGap, stop)) reroute();
    });
  }
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;

  ~Sender() override {
    quorum_.close();
    streams_.reset();
    planner_ = {};
    echo_lines_.reset();
    feed_.reset();
    log_.observe(nullptr);
  }

  void count(std::vector<std::string> members) override {
    quorum_.count(std::move(members), nullptr);
    (void)quorum_.take_ticket();  // A new member may have answered the last probe before it counted.
    for (const auto& subscriber : subscribers()) refresh(*subscriber);
    reroute();
  }
  void count_only_self(std::function<void(Lsn)> before_saving) override {
    quorum_.count({}, std::move(before_saving));
  }
  void allow_late_marks(bool allowed) override { quorum_.allow_late_marks(allowed); }
  void rule_out(std::vector<std::string> streams) override { quorum_.rule_out(std::move(streams)); }
  void close() override { quorum_.close(); }

  bool wait_for_flush(const std::vector<std::string>& members, Lsn position, Instant deadline,
                      const std::stop_token& stop) override {
    return quorum_.wait_for_flush(members, position, deadline, stop);
  }

  std::uint64_t ask_leadership() override {
    const std::uint64_t ticket = quorum_.take_ticket();
    if (!quorum_.confirmed(ticket) && !echoes_.probe()) probe_all();
    return ticket;
  }

  Result<> confirm_leadership(std::uint64_t ticket, Instant deadline, const std::stop_token& stop) override {
    if (!quorum_.confirmed(ticket) && !echoes_.await(ticket)) probe_all();
    return quorum_.await_confirmation(ticket, deadline, stop);
  }

  void announce(Lsn archived, Lsn retention_floor) override {
    archived_ = archived;
    retention_floor_ = retention_floor;
  }
  void spare_from_relaying(std::vector<std::string> names) override { router_.spare(std::move(names)); }
  void set_needs(std::map<std::string, Lsn> needs) override {
    const std::lock_guard lock(needs_mutex_);
    needs_ = std::move(needs);
  }
  std::vector<StandbyProgress> standbys() const override {
    std::vector<StandbyProgress> all = progress();
    for (StandbyProgress& standby : all) router_.describe(standby);
    return all;
  }

 private:
  using Subscribers = std::vector<std::shared_ptr<Subscriber>>;

  void on_flushed(Lsn /*flushed*/) override { quorum_.on_local_flush(); }

  std::vector<StandbyProgress> progress() const {
    std::vector<StandbyProgress> all = quorum_.standbys();
    table_.judge(all, log_.written().get(), log_.saved().get(), now());
    return all;
  }

  Lsn needed_by_all_but(const std::string& name) const {
    const std::lock_guard lock(needs_mutex_);
    Lsn oldest = Lsn::max();
    for (const auto& [other, from] : needs_) {
      if (other != name) oldest = std::min(oldest, from);
    }
    return oldest;
  }

  Subscribers subscribers() const {
    const std::shared_lock lock(subscribers_latch_);
    return subscribers_;
  }

  void refresh(Subscriber& subscriber) {
    {
      const std::lock_guard lock(subscriber.mutex);
      subscriber.awaited = quorum_.awaits(subscriber.seat);
    }
    probe(subscriber);
  }

  // Tells each standby whose route has changed.
  void reroute() {
    const std::lock_guard routing(routing_mutex_);
    std::map<std::string, std::shared_ptr<Subscriber>> newest;
    for (const auto& subscriber : subscribers()) {
      const std::lock_guard lock(subscriber->mutex);
      if (subscriber->started) newest[subscriber->name] = subscriber;
    }
    std::vector<Place> places;
    for (const auto& [name, subscriber] : newest) {
      places.push_back({.name = name,
                        .zone = subscriber->zone,
                        .awaited = subscriber->awaited,
                        .round_trip = subscriber->round_trip});
    }
    for (const auto& [name, route] : router_.plan(std::move(places), progress(), log_.written().get())) {
      Subscriber& subscriber = *newest.at(name);
      const std::lock_guard lock(subscriber.mutex);
      if (subscriber.control == nullptr || std::exchange(subscriber.route, route) == route) continue;
      Bytes message;
      Encoder(message).put(subscriber.verified_until).put_raw(route.encode());
      (void)subscriber.control->send(stream::kRouteType, message, now() + options_.silence_limit);
    }
  }

  void probe_all() {
    for (const auto& subscriber : subscribers()) probe(*subscriber);
  }

  // Once too many probes are in flight, tickets share the next, which an answer sets off.
  void probe(Subscriber& subscriber, std::uint64_t answered = 0) {
    if (answered == 0 && !subscriber.awaited) return;
    const std::lock_guard lock(subscriber.mutex);
    std::erase_if(subscriber.unanswered_probes, [&](std::uint64_t sent) { return sent <= answered; });
    const std::uint64_t ticket = quorum_.newest_ticket();
    if (!subscriber.awaited || !subscriber.started || subscriber.control == nullptr) return;
    if (subscriber.unanswered_probes.size() == kMostProbesInFlight || ticket == subscriber.probe_sent) return;
    subscriber.probe_sent = subscriber.unanswered_probes.emplace_back(ticket);
    (void)stream::send(*subscriber.control, stream::Probe{ticket}, now() + options_.silence_limit);
  }

  Result<> serve_stream(PeerConnection& connection) {
    // First, so that the greeting's log end covers all that an earlier incarnation has saved.
    Lineage lineage = quorum_.admit(connection.peer_name(), connection.peer_incarnation());
    std::shared_ptr<Subscriber> subscriber;
    {
      const std::lock_guard lock(subscribers_latch_);
      subscriber =
          subscribers_.emplace_back(std::make_shared<Subscriber>(++last_id_, connection, std::move(lineage)));
      subscriber->verified_until = damage_before_[subscriber->name];
    }
    Result<> outcome = converse(*subscriber, connection);
    {
      const std::lock_guard lock(subscriber->mutex);
      subscriber->control = nullptr;
    }
    {
      const std::lock_guard lock(subscribers_latch_);
      std::erase(subscribers_, subscriber);
      if (outcome.error().code == ErrorCode::kCorrupt)
        damage_before_[subscriber->name] = log_.written().get();
    }
    reroute();
    return outcome;
  }

  // Ends only in an error.
  Result<> converse(Subscriber& subscriber, PeerConnection& connection) {
    Bytes greeting;
    Encoder(greeting)
        .put(stream::Greeting{subscriber.id, log_.start(), log_.written().get(), log_.saved().get(),
                              needed_by_all_but(subscriber.name)})
        .put_raw(log_.history().encode());
    TRY(connection.send(stream::kGreetingType, greeting, now() + options_.silence_limit));
    Bytes lineage;
    for (const Incarnation each : subscriber.lineage) Encoder(lineage).put(each);
    TRY(connection.send(stream::kLineageType, lineage, now() + options_.silence_limit));
    Message zone = TRY(connection.receive(now() + kStartTime));
    if (zone.type != stream::kZoneType) return fail(ErrorCode::kCorrupt, "{} named no zone", subscriber.name);
    subscriber.zone = std::move(zone.payload);
    const auto start = TRY(stream::decode<stream::Start>(TRY(connection.receive(now() + kStartTime))));
    if (start.from > log_.written().get()) {
      return fail(ErrorCode::kInvalid, "{} has log up to {}, past the primary's; resync it", subscriber.name,
                  start.from);
    }
    const auto first = TRY(
        stream::decode<stream::Ack>(TRY(stream::receive_unless_silent(connection, options_.silence_limit))));
    TRY(check_ack(connection, first));
    if (!quorum_.join(subscriber.name, subscriber.lineage.back(), subscriber.id, first)) return displaced();
    {
      const std::lock_guard lock(subscriber.mutex);
      subscriber.verified_until = std::max(subscriber.verified_until, log_.start());
      subscriber.awaited = quorum_.awaits(subscriber.seat);
      subscriber.started = true;
    }
    probe(subscriber);
    reroute();
    report_info("stream.started", "{} streams from {}", subscriber.name, start.from);
    if (options_.on_change) options_.on_change();

    const Task heart =
        start_task("stream-heart", [&](const std::stop_token& stop) { beat(subscriber, connection, stop); });
    Result<> outcome = hear_acks(subscriber, connection);
    quorum_.leave(subscriber.name, subscriber.id);
    connection.shutdown();
    report_info("stream.ended", "{}: {}", subscriber.name, outcome.error().message);
    if (options_.on_change) options_.on_change();
    return outcome;
  }

  static Result<stream::PartlyMarkedAck> decode_ack(const Message& message) {
    if (message.type == stream::PartlyMarkedAck::kType)
      return stream::decode<stream::PartlyMarkedAck>(message);
    const auto ack = TRY(stream::decode<stream::Ack>(message));
    return stream::PartlyMarkedAck{ack, ack.flushed};
  }

  Result<> check_ack(const PeerConnection& connection, const stream::Ack& ack) const {
    if (ack.flushed > log_.written().get() || ack.probe > quorum_.newest_ticket()) {
      return fail(ErrorCode::kInvalid, "{} acknowledged what was never sent", connection.peer_name());
    }
    return {};
  }

  Result<> hear_acks(Subscriber& subscriber, PeerConnection& connection) {
    for (std::uint64_t answered = 0;;) {
      const Message message = TRY(stream::receive_unless_silent(connection, options_.silence_limit));
      if (message.type == stream::Room::kType) {
        const auto room = TRY(stream::decode<stream::Room>(message));
        quorum_.hear_room(subscriber.name, subscriber.id, {room.for_writes, room.for_deletions});
        continue;
      }
      const auto [ack, marked] = TRY(decode_ack(message));
      TRY(check_ack(connection, ack));
      subscriber.flushed = ack.flushed;
      // Left open, it would never count again, even after the newer one has ended.
      if (!quorum_.hear(subscriber.name, subscriber.id, ack, std::min(marked, ack.flushed)))
        return displaced();
      if (std::exchange(answered, ack.probe) != ack.probe) probe(subscriber, answered);
    }
  }

  void beat(const Subscriber& subscriber, PeerConnection& connection, const std::stop_token& stop) {
    Instant clocks_due = now();
    bool told_late = false;
    while (true) {
      // Standbys must not go on hearing a primary that has given up, however long it takes to stop.
      if (quorum_.closed()) return connection.shutdown();
      if (now() >= clocks_due) {
        if (!stream::send(connection, stream::Clocks{wall_now(), now()}, now() + options_.silence_limit))
          return;
        clocks_due = now() + options_.heartbeat;
      }
      if (const bool late = quorum_.marks_late(subscriber.awaited); std::exchange(told_late, late) != late) {
        if (!stream::send(connection, stream::Marks{late}, now() + options_.silence_limit)) return;
      }
      const stream::Tip tip{log_.saved().get(), archived_, retention_floor_, log_.written().get()};
      if (!stream::send(connection, tip, now() + options_.silence_limit)) return;
      const Instant next = now() + options_.heartbeat;
      if (!sleep_for(subscriber.awaited ? kSavedNewsGap : kBystanderNewsGap, stop)) return;
      // A standby judges its sources at each tip, so they go on while it lacks log, even if commits stand
      // still.
      if (subscriber.flushed.load() < tip.written) continue;
      (void)(tip.saved < tip.written ? log_.saved() : log_.written()).wait(tip.saved + 1, next, stop);
    }
  }

  Result<stream::JoinEcho> receive_join(PeerConnection& connection) const {
    return stream::decode<stream::JoinEcho>(TRY(connection.receive(now() + options_.silence_limit)));
  }

  Log& log_;
  const SenderOptions options_;
  Quorum quorum_;
  mutable ProgressTable table_{options_.lag_limit, options_.limps};
  EchoLines echoes_{quorum_};
  std::atomic<Lsn> archived_{};
  std::atomic<Lsn> retention_floor_{};

  mutable Mutex needs_mutex_;
  std::map<std::string, Lsn> needs_{{"", Lsn()}};  // Guarded by needs_mutex_.

  mutable Latch subscribers_latch_;  // Guards the next three.
  Subscribers subscribers_;
  std::uint64_t last_id_ = random_id() / 2;   // Rises, and matches no stream of an earlier sender.
  std::map<std::string, Lsn> damage_before_;  // Where the log ended when that standby reported damage.

  Router router_{options_};
  Mutex routing_mutex_;  // Keeps routes in the order in which they were planned.
  Task planner_;

  std::optional<Feed> feed_;
  std::unique_ptr<PeerService> echo_lines_;
  std::unique_ptr<PeerService> streams_;
};

}  // namespace

std::unique_ptr<LogSender> LogSender::start(PeerServer& server, Log& log, SenderOptions options) {
  return std::make_unique<Sender>(server, log, std::move(options));
}

}  // namespace tideline
