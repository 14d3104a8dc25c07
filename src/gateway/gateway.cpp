#include "gateway/gateway.h"

#include "base/logging.h"
#include "gateway/pipe.h"
#include "gateway/relay.h"
#include "pgwire/login.h"

namespace tideline::gateway {
namespace {

// Connections beyond the limit, so that a full gateway still takes cancels and says why it refuses.
constexpr std::size_t kSpareConnections = 100;
// When those are used up, one that has not said for this long what it wants gives way to a new one.
constexpr Duration kSlowOpening = 1s;
constexpr Duration kDrainInterval = 20ms;

class RunningGateway final : public Gateway {
 public:
  RunningGateway(Options options, std::unique_ptr<Listener> listener, std::unique_ptr<Listener> for_reads)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        read_listener_(std::move(for_reads)),
        address_(listener_->address()),
        read_address_(read_listener_ ? std::optional(read_listener_->address()) : std::nullopt),
        budget_(static_cast<std::int64_t>(options_.memory_bytes)),
        // The process has no files to speak of, so it can afford two descriptors for each.
        most_sessions_(std::min(
            options_.max_connections,
            affordable_connections() - std::min(affordable_connections() / 2, 2 * kSpareConnections))),
        nodes_(options_, budget_,
               {.on_new_primary =
                    [this](const Target& primary) {
                      for (const auto& passage : passages()) passage->heed_primary(primary);
                    },
                .on_silence =
                    [this](const Address& node) {
                      for (const auto& passage : passages()) passage->leave_if_reading_from(node);
                    }}) {
    if (most_sessions_ < options_.max_connections) {
      report_warning("gateway.few_descriptors",
                     "only {} clients can connect; raise the limit on open files to {}", most_sessions_,
                     2 * (options_.max_connections + 2 * kSpareConnections));
    }
    for (Listener* each : {listener_.get(), read_listener_.get()}) {
      if (each == nullptr) continue;
      acceptors_.push_back(
          start_task("gateway-accept", [this, each](const std::stop_token&) { accept_all(*each); }));
    }
  }

  ~RunningGateway() override {
    stop_listening();
    MutexLock lock(mutex_);
    for (Visit& visit : visits_) {
      visit.stop.request_stop();
      visit.client->stream().shutdown();
    }
    lock.unlock();
    tasks_.await_all();
  }

  bool drain(Instant deadline) override {
    stop_listening();
    for (;; sleep_for(kDrainInterval)) {
      for (const auto& passage : passages()) passage->close_when_at_rest();
      if (stats().connections == 0) return true;
      if (now() >= deadline) return false;
    }
  }

  [[nodiscard]] Address address() const override { return address_; }
  [[nodiscard]] std::optional<Address> read_address() const override { return read_address_; }

  [[nodiscard]] Stats stats() const override {
    const std::optional<Target> primary = nodes_.primary();
    Stats stats{.waiting = counters_.waiting,
                .memory_bytes = options_.memory_bytes - static_cast<std::uint64_t>(budget_.load()),
                .nodes_heard = nodes_.heard(),
                .primary = primary ? std::optional(primary->address) : std::nullopt,
                .timeline = primary ? primary->timeline : 0,
                .draining = is_draining_,
                .logins = counters_.logins,
                .refused = counters_.refused,
                .relayed = counters_.relayed,
                .moves = counters_.moves,
                .moves_with_receipt = counters_.moves_with_receipt,
                .unmoved = counters_.unmoved,
                .paused = Duration(counters_.paused)};
    const MutexLock lock(mutex_);
    stats.connections = visits_.size();
    return stats;
  }

 private:
  struct Visit {
    std::shared_ptr<pgwire::Link> client;
    std::stop_source stop;
    Instant stranger_since = now();
    std::shared_ptr<Passage> passage;  // Guarded by mutex_, as is the one before.
  };
  using Visits = std::list<Visit>;

  void stop_listening() {
    const MutexLock lock(listening_mutex_);
    if (is_draining_.exchange(true)) return;
    for (Listener* each : {listener_.get(), read_listener_.get()}) {
      if (each != nullptr) each->shutdown();
    }
    acceptors_.clear();
    listener_.reset();
    read_listener_.reset();
  }

  [[nodiscard]] std::vector<std::shared_ptr<Passage>> passages() const {
    std::vector<std::shared_ptr<Passage>> all;
    const MutexLock lock(mutex_);
    for (const Visit& visit : visits_) {
      if (visit.passage) all.push_back(visit.passage);
    }
    return all;
  }

  std::unexpected<sql::Diagnostic> too_many_clients() {
    ++counters_.refused;
    return pgwire::fatal(
        "53300", fmt::format("sorry, too many clients already: the gateway's limit is {}", most_sessions_),
        "Close idle connections, or raise its max_connections.");
  }

  // Connections that never say anything must not keep clients out.
  bool displace_stranger() REQUIRES(mutex_) {
    const auto oldest =
        std::ranges::find_if(visits_, [](const Visit& visit) { return visit.stranger_since != kNever; });
    if (oldest == visits_.end() || now() - oldest->stranger_since < kSlowOpening) return false;
    oldest->stranger_since = kNever;
    oldest->stop.request_stop();
    oldest->client->stream().shutdown();
    return true;
  }

  void accept_all(Listener& listener) {
    const bool for_reads = &listener == read_listener_.get();
    while (auto stream = listener.accept()) {
      const auto client = std::make_shared<pgwire::Link>(*std::move(stream), budget_);
      MutexLock lock(mutex_);
      const bool has_room = visits_.size() < most_sessions_ + kSpareConnections || displace_stranger();
      const auto visit = visits_.insert(visits_.end(), Visit{.client = client});
      lock.unlock();
      if (has_room && tasks_.start([this, visit, for_reads] { serve(visit, for_reads); })) continue;
      client->send_farewell(too_many_clients().error());
      leave(visit);
    }
  }

  void serve(Visits::iterator visit, bool for_reads) {
    try {
      if (const auto outcome = converse(*visit, for_reads); !outcome)
        visit->client->send_farewell(outcome.error());
    } catch (const std::bad_alloc&) {
      ++counters_.unmoved;
    }
    visit->stop.request_stop();
    visit->client->stream().shutdown();
    leave(visit);
  }

  void leave(Visits::iterator visit) {
    Visits gone;  // Its socket is closed after the lock is let go.
    const MutexLock lock(mutex_);
    if (visit->passage) --sessions_;
    gone.splice(gone.end(), visits_, visit);
  }

  sql::Outcome<> admit(Visit& visit, std::shared_ptr<Passage> passage) {
    const MutexLock lock(mutex_);
    if (sessions_ >= most_sessions_) return too_many_clients();
    ++sessions_;
    visit.passage = std::move(passage);
    visit.stranger_since = kNever;
    return {};
  }

  sql::Outcome<> converse(Visit& visit, bool for_reads) {
    const Commons commons{options_, budget_, nodes_, tasks_, counters_};
    pgwire::Link& client = *visit.client;
    const Instant patience = now() + options_.patience;
    // Who shakes hands with the client depends on the primary's release.
    const std::stop_token stop = visit.stop.get_token();
    const auto target = for_reads ? nodes_.primary() : nodes_.await_primary(patience, stop);
    if (target && target->is_old) {
      const auto relay = std::make_shared<PlainRelay>(commons, visit.client, *target);
      TRY(admit(visit, relay));
      relay->run();
      return {};
    }

    Instant deadline = now() + options_.login_timeout;
    const pgwire::Opening opening =
        TRY(pgwire::read_opening(client, options_.tls.get(), handshakes_, deadline));
    if (const auto* request = std::get_if<pgwire::CancelRequest>(&opening)) {
      for (const auto& passage : passages()) passage->cancel_if_matches(request->session_id, request->secret);
      return {};
    }
    const auto* startup = std::get_if<pgwire::StartupPacket>(&opening);
    if (startup == nullptr) return pgwire::fatal("08P01", "this is a gateway, and not a node");
    const auto pipe =
        std::make_shared<Pipe>(commons, visit.client,
                               pgwire::Hello{.purpose = pgwire::Hello::Purpose::kLogin,
                                             .startup = Bytes(startup->bytes),
                                             .client_address = client.stream().peer().to_string(),
                                             .client_has_tls = startup->encrypted,
                                             .is_for_reads = for_reads,
                                             .cancel_secret = client.cancel_secret()},
                               visit.stop);
    TRY(admit(visit, pipe));
    pipe->run(patience);
    return {};
  }

  const Options options_;
  Mutex listening_mutex_;  // Guards the acceptors and the listeners, which those use without it.
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> read_listener_;
  const Address address_;
  const std::optional<Address> read_address_;
  pgwire::MemoryBudget budget_;
  const std::size_t most_sessions_;
  pgwire::HandshakeQueue handshakes_;
  Counters counters_;
  std::atomic<bool> is_draining_ = false;
  TaskGroup tasks_;

  mutable Mutex mutex_;
  Visits visits_ GUARDED_BY(mutex_);  // Oldest first.
  std::size_t sessions_ GUARDED_BY(mutex_) = 0;

  Nodes nodes_;
  std::vector<Task> acceptors_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(Options options) {
  if (options.nodes.empty())
    return fail(ErrorCode::kInvalid, "a gateway needs the address of at least one node");
  auto listener = TRY(Listener::listen(options.listen));
  auto for_reads = options.read_listen ? TRY(Listener::listen(*options.read_listen)) : nullptr;
  return std::make_unique<RunningGateway>(std::move(options), std::move(listener), std::move(for_reads));
}

}  // namespace tideline::gateway
