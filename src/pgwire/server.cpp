#include "pgwire/server.h"

#include <list>
#include <vector>

#include "base/ids.h"
#include "base/logging.h"
#include "pgwire/conversation.h"
#include "pgwire/gateway_door.h"
#include "pgwire/login.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::pgwire {
namespace {

// Connections beyond the limit on sessions that may be logging in, or cancelling.
constexpr std::size_t kMaxLoggingIn = 1000;
// Superusers can have this many sessions, however many others there are.
constexpr std::size_t kSuperuserSessions = 3;
// When connections are short, one that has been logging in for this long gives way to a new one.
constexpr Duration kSlowLogin = 1s;
// A session whose client has hung up ends at the second look. So a short statement that a client sent just
// before it closed still runs, as in PostgreSQL.
constexpr Duration kHangUpGap = 500ms;
// How long drain() waits, past its deadline, for the answers that are still owed.
constexpr Duration kAnswerGrace = 500ms;
// An interruption can fall just before the wait that it was meant for, so it is repeated.
constexpr Duration kInterruptInterval = 10ms;
// After a failover thousands connect at once, and each needs a stack. On a busy machine one thread gets
// through only about a thousand a second.
constexpr std::size_t kAcceptors = 4;
constexpr Duration kPatienceForLatePage = 1s;
constexpr std::size_t kMaxWatchers = kMaxLoggingIn / 2;
// How often the shard's record is looked at for a gateway. A change of this node's own role is told at once.
constexpr Duration kWatchInterval = 100ms;

class ClientServer final : public Server {
 public:
  ClientServer(ServerOptions options, std::unique_ptr<Listener> listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        budget_(static_cast<std::int64_t>(options_.large_message_memory_bytes)),
        most_sessions_(std::min(options_.max_connections, affordable_connections())),
        most_links_(std::max(std::min(options_.max_connections + kMaxLoggingIn, affordable_connections()),
                             most_sessions_ + kSuperuserSessions)) {
    if (most_sessions_ < options_.max_connections) {
      report_warning("client.few_descriptors",
                     "only {} clients can connect; raise the limit on open files to {}", most_sessions_,
                     2 * (options_.max_connections + kMaxLoggingIn));
    }
    while (acceptors_.size() < kAcceptors)
      acceptors_.push_back(start_task("client-accept", [this](const std::stop_token&) { accept_all(); }));
    watchman_ =
        start_task("client-watch", [this](const std::stop_token& stop) { end_deserted_sessions(stop); });
  }

  ~ClientServer() override {
    listener_->shutdown();
    acceptors_.clear();
    detach("the node is shutting down");
    std::unique_lock lock(mutex_);
    for (Visit& visit : visits_) visit.link.cut_off();
    hold_changed_.notify_all();
    no_users_.wait(lock, [&] { return visits_.empty(); });
    lock.unlock();
    while (leaving_ > 0) sleep_for(1ms);
  }

  void attach(sql::Engine& engine) override {
    const std::scoped_lock lock(transition_mutex_, mutex_);
    CHECK(engine_ == nullptr || engine_ == &engine);
    engine_ = &engine;
    open_ = true;
    hold_changed_.notify_all();
  }

  void describe_shard_by(std::function<ShardFacts()> facts) override {
    const std::scoped_lock lock(mutex_);
    facts_ = std::move(facts);
  }

  void hold_logins(Instant until) override {
    const std::scoped_lock lock(mutex_);
    held_until_ = until;
    hold_changed_.notify_all();
  }

  bool await_rest(std::string reason, Instant deadline) override {
    std::unique_lock lock = close_doors(std::move(reason));
    for (Visit* user : engine_users_) {
      // Ending thousands takes longer than an election. These start nothing more, and move when they must.
      if (user->has_page && user->link.close_at_next_request()) {
        stop_awaiting(*user);
      } else {
        user->link.close_when_at_rest();
      }
    }
    return wait_for_rest(lock, deadline);
  }

  bool drain(std::string reason, Instant deadline) override {
    const std::scoped_lock transition(transition_mutex_);
    if (await_rest(std::move(reason), deadline)) return true;
    std::unique_lock lock(mutex_);
    // By rounds and not by the clock, so that a stall of this thread leaves no session untold.
    for (auto rounds = kAnswerGrace / kInterruptInterval; rounds > 0; --rounds) {
      for (Visit* user : engine_users_) {
        if (user->is_awaited) user->link.close_after_answers();
      }
      if (wait_for_rest(lock, now() + kInterruptInterval)) return true;
    }
    return false;
  }

  void detach(std::string reason) override {
    const std::scoped_lock transition(transition_mutex_);
    std::unique_lock lock = close_doors(std::move(reason));
    while (!engine_users_.empty()) {
      for (Visit* user : engine_users_) {
        user->link.let_move();  // Not before, or an operator's kill would pass for this one.
        user->link.cut_off();
      }
      sql::Engine* engine = engine_;
      lock.unlock();
      engine->kill_all_sessions();
      lock.lock();
      no_users_.wait_for(lock, kInterruptInterval, [&] { return engine_users_.empty(); });
    }
    engine_ = nullptr;
  }

  [[nodiscard]] Address address() const override { return listener_->address(); }

  [[nodiscard]] ServerStats stats() const override {
    const std::scoped_lock lock(mutex_);
    ServerStats stats = stats_;
    stats.open = open_;
    return stats;
  }

 private:
  struct Visit {
    Visit(std::unique_ptr<Stream> stream, MemoryBudget& budget) : link(std::move(stream), budget) {}

    Link link;
    Instant stranger_since = now();  // kNever once it has logged in or given way. Guarded by mutex_.
    bool has_session = false;
    bool is_superuser = false;
    bool watches = false;
    bool is_awaited = false;  // By a drain.
    std::atomic<bool> has_page = false;
  };
  using Visits = std::list<Visit>;

  std::unique_lock<Mutex> close_doors(std::string reason) {
    std::unique_lock lock(mutex_);
    open_ = false;
    reason_ = std::move(reason);
    hold_changed_.notify_all();
    return lock;
  }

  bool wait_for_rest(std::unique_lock<Mutex>& lock, Instant deadline) {
    return no_users_.wait_until(lock, deadline, [&] { return awaited_ == 0; });
  }

  void stop_awaiting(Visit& visit) {  // Needs mutex_.
    if (std::exchange(visit.is_awaited, false) && --awaited_ == 0) no_users_.notify_all();
  }

  void accept_all() {
    while (auto stream = listener_->accept()) {
      Visits arrived;
      const auto visit = arrived.emplace(arrived.end(), *std::move(stream), budget_);
      std::unique_lock lock(mutex_);
      const bool has_room = visits_.size() < most_links_ || displace_stranger();
      visits_.splice(visits_.end(), arrived);
      lock.unlock();
      const Result<> started = has_room ? start_light_task([this, visit] { serve(visit); }) : Result<>();
      if (has_room && started) continue;
      lock.lock();
      if (has_room) displace_stranger();
      Diagnostic why = too_many_clients().error();
      if (!started) why.detail = started.error().message;
      lock.unlock();
      visit->link.send_farewell(why);
      leave(visit);
    }
  }

  // Connections that never log in must not keep clients out. Needs mutex_.
  bool displace_stranger() {
    const auto oldest =
        std::ranges::find_if(visits_, [](const Visit& visit) { return visit.stranger_since != kNever; });
    if (oldest == visits_.end() || now() - oldest->stranger_since < kSlowLogin) return false;
    oldest->stranger_since = kNever;
    oldest->link.cut_off();
    return true;
  }

  // A session that waits or computes does not read its socket. So it would keep its locks and its place long
  // after its client has gone, and clients that give up and connect again would fill the node.
  void end_deserted_sessions(const std::stop_token& stop) {
    const Duration silence_gap = options_.silence_limit / 6;
    for (Instant silence_due = now() + silence_gap; sleep_for(std::min(kHangUpGap, silence_gap), stop);) {
      const bool looks_for_silence = now() >= silence_due;
      if (looks_for_silence) silence_due = now() + silence_gap;
      const std::scoped_lock transition(transition_mutex_);  // Keeps the engine.
      std::vector<std::uint32_t> deserted;
      std::unique_lock lock(mutex_);
      for (Visit* user : engine_users_) {
        Link* link = &user->link;
        const bool vanished = looks_for_silence && link->stream().silence() >= options_.silence_limit;
        if (!vanished && !link->stays_hung_up()) continue;
        link->let_move();
        link->stream().shutdown();
        if (const auto id = link->session_id()) deserted.push_back(*id);
      }
      sql::Engine* engine = engine_;
      lock.unlock();
      for (const std::uint32_t id : deserted) engine->kill_session(id);
    }
  }

  void serve(Visits::iterator visit) {
    try {
      if (const Outcome<> outcome = converse(*visit); !outcome) visit->link.send_farewell(outcome.error());
    } catch (const std::bad_alloc&) {
      // Its replies may be half made or unproven, so the client gets none.
      visit->link.stream().shutdown();
    }
    leave(visit);
  }

  void leave(Visits::iterator visit) {
    Visits gone;  // Thousands leave at once, so the socket is closed after the lock is let go.
    ++leaving_;
    std::unique_lock lock(mutex_);
    if (visit->watches) --watchers_;
    if (visit->has_session) --stats_.sessions;
    if (visit->is_superuser) --superuser_sessions_;
    stop_awaiting(*visit);
    std::erase(engine_users_, &*visit);
    gone.splice(gone.end(), visits_, visit);
    if (engine_users_.empty()) no_users_.notify_all();
    lock.unlock();
    gone.clear();
    --leaving_;
  }

  Outcome<> converse(Visit& visit) {
    Link& link = visit.link;
    Instant deadline = now() + options_.login_timeout;
    const Opening opening = TRY(read_opening(link, options_.tls.get(), handshakes_, deadline));
    if (const auto* request = std::get_if<CancelRequest>(&opening)) return cancel(*request);
    if (const auto* request = std::get_if<GatewayRequest>(&opening))
      return serve_gateway(visit, request->proof, deadline);
    const sql::Login login =
        TRY(accept_startup(link, std::get<StartupPacket>(opening).bytes, link.stream().peer().to_string()));
    sql::Engine* engine = TRY(use_engine(visit));
    const Outcome<sql::Role> role = authenticate(link, *engine, login.user, link.stream().channel_binding(),
                                                 options_.decoy_secret, deadline);
    TRY(admit(visit, login, role));
    wait_out_hold();
    Conversation(link, [this] { return closing_reason(); }).run(*engine, login);
    return {};
  }

  Outcome<> cancel(const CancelRequest& request) {
    const std::scoped_lock lock(mutex_);
    for (Visit* other : engine_users_) other->link.cancel_if_matches(request.session_id, request.secret);
    return {};
  }

  Outcome<> serve_gateway(Visit& visit, GatewayProof proof, Instant deadline) {
    using enum Hello::Purpose;
    Link& link = visit.link;
    const auto [gateway, hello] = TRY(greet_gateway(link, proof, options_.tls.get(), handshakes_, deadline));
    if (hello.purpose == kCancel) return cancel({hello.session_id, hello.cancel_secret});
    if (const std::scoped_lock lock(mutex_); !facts_) return not_now(reason_);
    if (hello.purpose == kWatch) return keep_informed(visit, gateway.pass);
    if (hello.purpose > kWatch)
      return fatal(sql::sqlstate::kFeatureNotSupported, "the gateway is of a later release");

    sql::Login login = TRY(accept_startup(link, hello.startup, hello.client_address));
    // A drain lets this login finish, and then moves the session.
    link.set_activity(Link::Activity::kWorking);
    sql::Engine& engine = *TRY(use_engine(visit));
    const bool may_write = !hello.is_for_reads;
    if (may_write && timeline_led_by(engine) == 0) return not_now("this node is not the primary");
    sql::Tickets::Holder holder{
        .gateway = gateway.name,
        .is_for_reads = hello.is_for_reads,
        .era_of_reader = hello.is_for_reads ? facts_().era : Bytes(),
        .session = hello.cancel_secret,
        .shard_secret = options_.decoy_secret,
        .evict =
            [&link, &engine] {
              link.let_move();
              link.cut_off();
              if (const auto id = link.session_id()) engine.kill_session(*id);
            },
        .waits = [&link] { return link.closing() != Link::Closing::kNow && !link.stream().hung_up(); },
        .deadline = deadline};
    const auto give_page = [&](sql::Ticket& ticket) -> Result<> {
      if (!may_write || !facts_().may_keep_receipts) return fail(ErrorCode::kUnsupported, "it gets no page");
      return engine.tickets()->give_page(ticket, holder);
    };
    const auto converse_with = [&](sql::Ticket* ticket, const Resumption* resumption) {
      visit.has_page = ticket != nullptr && ticket->page() != 0;
      const auto give_page_later = [&] {
        holder.deadline = now() + kPatienceForLatePage;
        return give_page(*ticket);
      };
      Conversation(link, [this] { return closing_reason(); })
          .run(engine, login, ticket, ticket != nullptr ? give_page_later : std::function<Result<>()>(),
               resumption);
    };

    if (hello.purpose == kResume) {
      const Redeemed redeemed = TRY(redeem(link, engine, hello, holder));
      login = {.user = redeemed.ticket->user,
               .database = login.database,
               .client_address = login.client_address,
               .resumes = true};
      if (const Outcome<> admitted =
              admit(visit, login, sql::Role{.superuser = redeemed.ticket->is_superuser});
          !admitted) {
        return not_now(admitted.error().message);
      }
      converse_with(redeemed.ticket.get(), &redeemed.resumption);
      return {};
    }
    // The client has the gateway's certificate before it, so only what the handshake proved can bind it.
    TRY(admit(visit, login,
              authenticate(link, engine, login.user, hello.client_has_tls ? gateway.channel_binding : Bytes(),
                           options_.decoy_secret, deadline)));
    auto ticket = login.replicates ? nullptr : engine.tickets()->issue(login.user, holder);
    Result<> is_ready = ticket ? Result<>() : fail(ticket.error());
    if (ticket && *ticket) is_ready = give_page(**ticket);
    // These last, so the session does without a page meanwhile.
    constexpr std::array kLasting{ErrorCode::kUnsupported, ErrorCode::kDiskFull, ErrorCode::kReadOnly};
    if (!is_ready && (!ticket || std::ranges::count(kLasting, is_ready.error().code) == 0)) {
      link.replies().clear();
      return not_now(is_ready.error().message);
    }
    converse_with(ticket->get(), nullptr);
    return {};
  }

  static std::uint64_t timeline_led_by(sql::Engine& engine) {
    return engine.tickets() != nullptr ? engine.tickets()->timeline_led() : 0;
  }

  Outcome<> keep_informed(Visit& visit, const Bytes& pass) {
    std::unique_lock lock(mutex_);
    if (watchers_ >= std::min(kMaxWatchers, (most_links_ - most_sessions_) / 2))
      return not_now("too many gateways are watching this node");
    ++watchers_;
    visit.watches = true;
    visit.stranger_since = kNever;
    Word told;
    for (Instant due; visit.link.closing() == Link::Closing::kNo;) {
      lock.unlock();
      const ShardFacts facts = facts_();
      Word word{.timeline = facts.timeline, .primary = facts.primary.to_string(), .pass = pass};
      for (const Address& member : facts.members) word.members.push_back(member.to_string());
      lock.lock();
      word.serves = open_;
      word.timeline_led = open_ ? timeline_led_by(*engine_) : 0;
      if (word == told && now() < due) {
        hold_changed_.wait_for(lock, kWatchInterval);
        continue;
      }
      told = word;
      if (word.timeline_led != 0) word.log_end = engine_->tickets()->log_end();
      lock.unlock();
      due = now() + kWordInterval;
      if (!visit.link.gateway()->send(FrameHead::kWord, encode_fields(word), due)) break;
      lock.lock();
    }
    return {};
  }

  void wait_out_hold() {
    std::unique_lock lock(mutex_);
    const Instant until = held_until_;  // A later hold does not prolong this wait.
    hold_changed_.wait_until(lock, until, [&] { return !open_ || held_until_ < until; });
  }

  // The engine stays until serve() is done with this link.
  Outcome<sql::Engine*> use_engine(Visit& visit) {
    const std::scoped_lock lock(mutex_);
    if (!open_) {
      ++stats_.refused;
      return fatal(sql::sqlstate::kCannotConnectNow,
                   "the database system is not accepting connections: " + reason_,
                   "Try again, or connect to another node.");
    }
    engine_users_.push_back(&visit);
    visit.is_awaited = true;
    ++awaited_;
    return engine_;
  }

  Outcome<> admit(Visit& visit, const sql::Login& login, const Outcome<sql::Role>& authenticated) {
    const bool wrong_password = !authenticated && authenticated.error().sqlstate == kInvalidPassword;
    if (wrong_password) {
      report_warning("client.login_failed", "wrong password or unknown user \"{}\", from {}",
                     login.user.substr(0, 64), login.client_address);
    }
    const std::scoped_lock lock(mutex_);
    if (wrong_password) ++stats_.failed_logins;
    if (wrong_password && engine_ != nullptr) engine_->note_wrong_password(login);
    const bool superuser = TRY(authenticated).superuser;
    const bool reserved = superuser && superuser_sessions_ < kSuperuserSessions;
    // One that resumes may owe its client word of a commit, and readers were here before the promotion.
    const std::size_t limit = most_sessions_ + (login.resumes ? (most_links_ - most_sessions_) / 4 : 0);
    if (stats_.sessions >= limit && !reserved) return too_many_clients();
    if (superuser) ++superuser_sessions_;
    visit.stranger_since = kNever;
    visit.has_session = true;
    visit.is_superuser = superuser;
    ++stats_.sessions;
    ++(login.resumes ? stats_.resumed : stats_.logins);
    return {};
  }

  std::unexpected<Diagnostic> too_many_clients() {  // Needs mutex_.
    ++stats_.refused;
    return fatal("53300", fmt::format("sorry, too many clients already: the limit is {}", most_sessions_),
                 "Close idle connections, or raise max_connections.");
  }

  std::string closing_reason() {
    const std::scoped_lock lock(mutex_);
    return open_ ? "an administrator ended this session" : reason_;
  }

  const ServerOptions options_;
  const std::unique_ptr<Listener> listener_;
  MemoryBudget budget_;
  HandshakeQueue handshakes_;
  const std::size_t most_sessions_;  // But for those that are kept for superusers.
  const std::size_t most_links_;

  std::atomic<std::size_t> leaving_ = 0;  // Visits that are no longer listed, but still use the budget.

  Mutex transition_mutex_;  // Held through attach(), drain() and detach().
  mutable Mutex mutex_;
  CondVar no_users_;
  CondVar hold_changed_;
  // Guarded by mutex_.
  sql::Engine* engine_ = nullptr;
  bool open_ = false;
  Instant held_until_;
  std::string reason_ = "the node is starting";
  Visits visits_;                     // Oldest first.
  std::vector<Visit*> engine_users_;  // Not by address, so that a simulation repeats.
  std::size_t awaited_ = 0;
  ServerStats stats_;
  std::size_t superuser_sessions_ = 0;
  std::size_t watchers_ = 0;
  std::function<ShardFacts()> facts_;  // Set once.

  std::vector<Task> acceptors_;
  Task watchman_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options) {
  if (options.decoy_secret.empty()) options.decoy_secret = random_hex(32);
  auto listener = TRY(Listener::listen(options.listen));
  return std::make_unique<ClientServer>(std::move(options), std::move(listener));
}

}  // namespace tideline::pgwire
