#include "gateway/pipe.h"

#include "pgwire/requests.h"
#include "runtime/backoff.h"
#include "sql/error.h"

namespace tideline::gateway {
namespace {

using pgwire::FrameHead;
using pgwire::Hello;
using pgwire::Place;

constexpr std::size_t kReadBytes = 64 * kKiB;
constexpr std::size_t kBytesThatNeverWait = 8 * kKiB;  // In an empty socket.
constexpr std::size_t kMostBytesBeforeLogin = 32 * kKiB;
constexpr std::size_t kBytesOfStateEntry = 128;
// For a node to answer the last requests of a client that has hung up, as it would without a gateway.
constexpr Duration kLastAnswerTime = 500ms;
// Some drivers await a second Sync, and would take an error before it for that of their commit.
constexpr Duration kQuietBeforeClosing = 200ms;
// A node forgets a cancel that comes before its request. So after a move it is repeated until the answer.
constexpr Duration kCancelInterval = 50ms;
constexpr Duration kCancelTime = 2s;

sql::Diagnostic shutting_down() {
  return pgwire::fatal(sql::sqlstate::kAdminShutdown, "terminating connection: the gateway is shutting down",
                       "Connect again.")
      .error();
}

}  // namespace

void Pipe::run(Instant deadline) {
  const OnStop on_stop(stop_.get_token(), [this] {
    const MutexLock lock(mutex_);
    if (link_) link_->stream().shutdown();
    changed_.notify_all();
  });
  std::optional<sql::Diagnostic> words;
  if (const Result<> started = commons_.tasks.start([self = shared_from_this()] { self->read_client(); });
      !started)
    words = pgwire::fatal("53300", started.error().message).error();
  for (End end = End::kNotNow; !words && end != End::kForGood; deadline = now() + commons_.options.patience) {
    end = find_node(deadline);
    words = last_words(end);
  }
  stop_.request_stop();
  if (words) client_->send_farewell(*words);
  client_->stream().shutdown();
}

std::optional<sql::Diagnostic> Pipe::last_words(End end) {
  const MutexLock lock(mutex_);
  if (end == End::kForGood || farewell_) return farewell_;
  if (has_hung_up_ || stop_.stop_requested()) return pgwire::cannot_resume("the connection is being closed");
  if (trouble_.empty()) trouble_ = "it has no ticket";
  const bool is_logged_in = ticket_.empty() ? is_logged_in_ : received_ > 0;
  if (!is_logged_in) {
    ++commons_.counters.refused;
    return pgwire::fatal(sql::sqlstate::kCannotConnectNow,
                         has_begun_ ? "the link to the node was lost during the login" : trouble_,
                         "Try again.")
        .error();
  }
  const bool is_settled = is_at_rest() && !place_.has(Place::kRepeatsSyncs);
  const bool is_tied = place_.tie != sql::Tie::kNone && is_settled;  // Its node need not be asked.
  const bool is_in_doubt = end == End::kBroken && place_.has(Place::kLacksReceipts) &&
                           (sent_ > requests_.begin() || place_.has(Place::kInterrupted));
  if (is_in_doubt) trouble_ = "its commits had no receipts, as on a full disk or during an upgrade";
  if (end != End::kNotNow && !ticket_.empty() && !is_tied && !is_in_doubt) {
    if (std::exchange(broken_at_, requests_.begin()) != requests_.begin() || requests_.empty()) {
      broken_on_.clear();
      runs_ = 0;
    }
    if (!requests_.empty()) ++runs_;
    if (end == End::kBroken && !requests_.empty()) broken_on_.push_back(timeline_);
    paused_since_ = now();
    return std::nullopt;
  }
  ++commons_.counters.unmoved;
  if (is_tied) return pgwire::cannot_move(place_.tie, true);
  sql::Diagnostic words = pgwire::cannot_resume(trouble_);
  if (is_settled) {
    words.sqlstate = sql::sqlstate::kAdminShutdown;
    words.hint = "Every request has been answered. Connect again.";
  }
  return words;
}

// A handshake takes as long as dozens of payments, and after a failover all sessions need one.
void Pipe::let_busy_sessions_go_first() {
  const Duration delay = 100ms + std::chrono::milliseconds(login_.cancel_secret % 1000);
  MutexLock lock(mutex_);
  const auto is_busy = [this]() REQUIRES(mutex_) {
    return !requests_.empty() || place_.has(Place::kInterrupted) || place_.tie != sql::Tie::kNone ||
           has_hung_up_;
  };
  if (is_busy()) return;
  changed_.wait_for(lock, stop_.get_token(), delay, is_busy);
  paused_since_ = now();
}

Pipe::End Pipe::find_node(Instant deadline) {
  Nodes& nodes = commons_.nodes;
  const std::stop_token stop = stop_.get_token();
  bool gives_way = has_begun_;
  trouble_.clear();
  for (Backoff pauses(5ms, 200ms); !stop.stop_requested();) {
    ++commons_.counters.waiting;
    const auto target = is_for_reads() ? nodes.await_standby(broken_from_, deadline, stop)
                                       : nodes.await_primary(deadline, stop);
    --commons_.counters.waiting;
    if (!target) {
      trouble_ = fmt::format("the gateway has found no primary ({})", nodes.describe());
      break;
    }
    if (target->is_old) {
      trouble_ = "the primary runs 0.6";
      break;
    }
    if (std::exchange(gives_way, false)) {
      let_busy_sessions_go_first();
      deadline = std::max(deadline, now() + commons_.options.login_timeout);
      continue;
    }
    const End end = use(*target);
    broken_from_ = end == End::kBroken ? std::optional(target->address) : std::nullopt;
    if (end != End::kNotNow) return end;
    if (now() >= deadline) break;
    nodes.await_other_than(*target, now() + pauses.next(), stop);
  }
  return End::kNotNow;
}

Pipe::End Pipe::use(const Target& target) {
  const auto link = NodeLink::connect(target.address, commons_.budget);
  if (!link) {
    trouble_ = link.error().message;
    return End::kNotNow;
  }
  MutexLock lock(mutex_);
  link_ = *link;
  timeline_ = target.timeline;
  lock.unlock();
  // News that came before the link was in place would have missed it.
  if (const std::optional<Target> primary = commons_.nodes.primary()) heed_primary(*primary);
  if (stop_.stop_requested()) (*link)->stream().shutdown();

  const bool resumes = has_begun_;
  is_welcome_ = false;
  const Result<End> end = converse(**link, target.pass);
  // Nothing more is read from it. So the next node's frames follow on exactly those that were taken.
  (*link)->stream().shutdown();
  lock.lock();
  link_.reset();
  takes_requests_ = false;
  if (!end && end.error().code == ErrorCode::kTooLarge) {
    ++commons_.counters.unmoved;
    farewell_ = pgwire::cannot_resume(end.error().message);
    return End::kForGood;
  }
  if (end) return *end;
  if (resumes ? is_welcome_ : has_begun_) return End::kBroken;
  trouble_ = fmt::format("{}: {}", target.address.to_string(), end.error().message);
  return End::kNotNow;
}

// A request that crashes its primary would crash each successor. Every crash is followed by a new timeline.
// One whose statement_timeout is too short for the standbys' word makes its node end each link on purpose.
bool Pipe::suspects_request() const {
  constexpr int kMostRuns = 10;
  if (broken_at_ != requests_.begin()) return false;
  const bool outlasted_two =
      !broken_on_.empty() && broken_on_.front() != broken_on_.back() && broken_on_.back() != timeline_;
  return outlasted_two || runs_ >= kMostRuns;
}

Result<> Pipe::greet(NodeLink& link, ByteView pass, Instant deadline) {
  Hello hello = login_;
  Bytes state;
  if (has_begun_) {
    for (const auto& [key, value] : state_) sql::put_change(state, key, value);
    hello.purpose = Hello::Purpose::kResume;
    hello.ticket = ticket_;
    hello.state_bytes = state.size();
    const MutexLock lock(mutex_);
    hello.received = received_;
    hello.place = place_;
    hello.requested = requests_.end();
    hello.suspects_request = suspects_request();
  }
  return link.greet(commons_.options.tls.get(), hello, deadline, state, has_begun_ ? pass : ByteView());
}

Result<Pipe::End> Pipe::converse(NodeLink& link, ByteView pass) {
  // The node has a limit of its own for a login. This one is for a node that has frozen.
  const Instant deadline = now() + 2 * commons_.options.login_timeout;
  const bool resumes = has_begun_;
  TRY(greet(link, pass, deadline));
  while (true) {
    const Frame frame = TRY(link.read(is_welcome_ ? kNever : deadline));
    const FrameHead::Kind kind = frame.head.kind;
    if (kind == FrameHead::kMove) return End::kMoved;
    if (kind == FrameHead::kNotNow && !is_welcome_ && (resumes || !has_begun_)) {
      constexpr std::size_t kMessageHeadBytes = 5;
      trouble_ = error_field(frame.body.substr(std::min(kMessageHeadBytes, frame.body.size())), 'M');
      return End::kNotNow;
    }
    if (kind == FrameHead::kWelcome) {
      TRY(welcome(frame.body));
      continue;
    }
    const bool is_last = kind == FrameHead::kFarewell || kind == FrameHead::kNotNow;
    if (!is_last) TRY(take(frame));
    if (is_last && resumes && !frame.body.empty() && !is_welcome_) ++commons_.counters.unmoved;
    if (!frame.body.empty() && !client_->stream().write(frame.body)) {
      MutexLock lock(mutex_);
      hang_up(std::nullopt);
      pump_aside();
    }
    if (!is_last) continue;
    const MutexLock lock(mutex_);
    if (!frame.body.empty()) farewell_.reset();
    return End::kForGood;
  }
}

Result<> Pipe::change_state(ByteView changes) {
  const bool is_sound = sql::for_each_change(changes, [this](ByteView key, ByteView value) {
    auto entry = state_.find(key);
    if (entry == state_.end()) {
      entry = state_.emplace(key, Bytes()).first;
      state_bytes_ += kBytesOfStateEntry + key.size();
    }
    state_bytes_ += value.size() - entry->second.size();
    if (entry->second.capacity() > 2 * value.size()) Bytes().swap(entry->second);
    entry->second = value;
    if (!value.empty()) return;
    state_bytes_ -= kBytesOfStateEntry + key.size();
    state_.erase(entry);
  });
  if (!is_sound) return fail(malformed_message());
  return state_charge_.resize(state_bytes_);
}

// Before the client hears of the frame, so that its next request acknowledges it.
Result<> Pipe::take(const Frame& frame) {
  const FrameHead& head = frame.head;
  const bool is_numbered = head.kind == FrameHead::kReplies;
  if (!is_numbered && head.kind != FrameHead::kAside) return fail(malformed_message());
  MutexLock lock(mutex_);
  if (is_numbered && (head.number != received_ + 1 || head.place.answered > requests_.end()))
    return fail(malformed_message());
  TRY(change_state(frame.changes));
  if (commons_.options.read_listen) raise_to(commons_.nodes.seen(), head.seen);
  if (is_numbered) {
    received_ = head.number;
    requests_.forget_before(head.place.answered);
    had_receipt_ = had_receipt_ || !is_welcome_;
    changed_.notify_all();
  }
  if (head.place.answered != 0) place_ = head.place;
  const bool is_first = !std::exchange(has_begun_, true);
  if (is_first) takes_requests_ = true;
  if (head.wants_acknowledgement != 0) owes_frame_ = true;
  if (is_first || head.wants_acknowledgement != 0) pump_soon(lock);
  return {};
}

Result<> Pipe::welcome(ByteView body) {
  pgwire::Welcome welcome = TRY(decode_fields<pgwire::Welcome>(body));
  if (!welcome.ticket.empty()) ticket_ = std::move(welcome.ticket);
  if (std::exchange(is_welcome_, true)) return {};
  Counters& counters = commons_.counters;
  MutexLock lock(mutex_);
  session_id_ = welcome.session_id;
  changed_.notify_all();
  if (!std::exchange(is_logged_in_, true)) {
    ++counters.logins;
    client_id_ = welcome.session_id;
    keeps_requests_ = !ticket_.empty();
    if (!keeps_requests_) requests_.forget_before(sent_);
    return {};
  }
  ++counters.moves;
  place_.flags &= ~Place::kLacksReceipts;  // This link's node says so itself.
  if (std::exchange(had_receipt_, false)) ++counters.moves_with_receipt;
  counters.paused += (now() - paused_since_).count();
  sent_ = requests_.begin();
  takes_requests_ = true;
  owes_frame_ = has_hung_up_;
  pump_soon(lock);
  return {};
}

void Pipe::pump(MutexLock& lock, std::uint64_t most_frames) NOT_ANALYSED {
  if (std::exchange(is_pumping_, true)) return;
  while (takes_requests_ && (sent_ < requests_.end() || owes_frame_) && most_frames-- != 0) {
    const ByteView bytes = requests_.from(std::max(sent_, requests_.begin())).substr(0, kReadBytes);
    sent_ += bytes.size();
    const pgwire::RequestHead head{.bytes = static_cast<std::uint32_t>(bytes.size()),
                                   .is_last = has_hung_up_ && sent_ == requests_.end() ? 1U : 0U,
                                   .acknowledged = received_,
                                   .awaited = is_for_reads() ? commons_.nodes.seen().load() : Lsn()};
    outgoing_.assign(bytes_of(head)).append(bytes);
    owes_frame_ = false;
    if (!keeps_requests_) {
      requests_.forget_before(sent_);
      changed_.notify_all();
    }
    const std::shared_ptr<NodeLink> link = link_;
    lock.unlock();
    const bool written = link->stream().write(outgoing_).has_value();
    lock.lock();
    // Its reader finds out by itself, after the frames that have arrived.
    if (!written && link == link_) takes_requests_ = false;
  }
  is_pumping_ = false;
}

void Pipe::pump_soon(MutexLock& lock) {
  if (requests_.end() - sent_ <= kBytesThatNeverWait) pump(lock, 1);
  pump_aside();
}

void Pipe::pump_aside() {
  if (is_pumping_ || !takes_requests_ || (sent_ == requests_.end() && !owes_frame_)) return;
  const Result<> started = commons_.tasks.start([self = shared_from_this()] {
    MutexLock lock(self->mutex_);
    self->pump(lock);
  });
  if (!started) link_->stream().shutdown();
}

bool Pipe::is_at_rest() const { return place_.has(Place::kAtRest) && place_.answered == requests_.end(); }

void Pipe::hang_up(std::optional<sql::Diagnostic> farewell) {
  if (std::exchange(has_hung_up_, true)) return;
  farewell_ = std::move(farewell);
  owes_frame_ = true;
  client_->stream().shutdown_reads();
  changed_.notify_all();
}

void Pipe::read_client() {
  const std::stop_token stop = stop_.get_token();
  const auto buffer = std::make_unique_for_overwrite<char[]>(kReadBytes);
  const auto has_room = [this]() REQUIRES(mutex_) {
    return has_hung_up_ ||
           (requests_.has_room() && (is_logged_in_ || requests_.end() < kMostBytesBeforeLogin));
  };
  ByteView bytes = client_->inbox().unread();
  MutexLock lock(mutex_);
  while (!has_hung_up_ && !stop.stop_requested()) {
    // This request is never started, so its client can be sure.
    if (is_draining_ && is_at_rest() && !bytes.empty() && bytes.front() != 'S') {
      hang_up(shutting_down());
    } else if (const Result<> kept = requests_.append(bytes); !kept) {
      ++commons_.counters.unmoved;
      hang_up(pgwire::cannot_resume(kept.error().message));
    } else {
      changed_.notify_all();
      pump(lock);
      while (!has_room() && !changed_.wait_for(lock, stop, 1s, has_room)) {
        if (stop.stop_requested() || client_->stream().hung_up()) hang_up(std::nullopt);
      }
      const bool is_large = requests_.end() - requests_.begin() > kFreeBufferBytes;
      lock.unlock();
      if (is_large) yield_task();  // A fast client never makes this read wait.
      const Result<std::size_t> got = client_->stream().read_some({buffer.get(), kReadBytes});
      lock.lock();
      if (!got) hang_up(std::nullopt);
      bytes = {buffer.get(), got.value_or(0)};
    }
  }
  pump_aside();
  changed_.wait_for(lock, stop, kLastAnswerTime, [this]() REQUIRES(mutex_) { return !link_; });
  lock.unlock();
  stop_.request_stop();
}

void Pipe::heed_primary(const Target& primary) {
  const MutexLock lock(mutex_);
  // A relay cannot see how far its writes go, so a standby would not wait for them.
  const bool misses_writes = is_for_reads() && primary.is_old;
  if (link_ && (misses_writes || (timeline_ != 0 && timeline_ < primary.timeline)))
    link_->stream().shutdown();
}

void Pipe::leave_if_reading_from(const Address& node) {
  const MutexLock lock(mutex_);
  if (link_ && is_for_reads() && link_->node() == node) link_->stream().shutdown();
}

void Pipe::close_when_at_rest() {
  const MutexLock lock(mutex_);
  is_draining_ = true;
  if (!is_at_rest() || quiet_since_.first != requests_.end()) {
    quiet_since_ = {is_at_rest() ? requests_.end() : 0, now()};
  } else if (now() - quiet_since_.second >= kQuietBeforeClosing) {
    hang_up(shutting_down());
  }
}

// A client takes the end of its cancel's connection to mean that no later request can be hit. So this waits.
void Pipe::cancel_if_matches(std::uint32_t session_id, std::uint32_t secret) {
  if (secret != login_.cancel_secret) return;
  MutexLock lock(mutex_);
  if (!is_logged_in_ || session_id != client_id_) return;
  const std::uint64_t meant_until = requests_.end();
  const auto has_link = [this]() REQUIRES(mutex_) { return takes_requests_; };
  const Instant gives_up = now() + commons_.options.patience;
  // A primary that has frozen takes no cancel, and the next one runs the request again.
  for (bool is_late = !has_link(); now() < gives_up; is_late = true) {
    if (is_late) {
      if (!changed_.wait(lock, stop_.get_token(), has_link)) return;
      changed_.wait_for(lock, stop_.get_token(), kCancelInterval, [] { return false; });
      if (stop_.stop_requested() || place_.answered >= meant_until) return;
      if (!has_link()) continue;
    }
    const Address node = link_->node();
    const Hello hello{.purpose = Hello::Purpose::kCancel, .cancel_secret = secret, .session_id = session_id_};
    lock.unlock();
    const auto link = NodeLink::connect(node, commons_.budget);
    const Instant deadline = now() + kCancelTime;
    const bool is_sent = link && (*link)->greet(commons_.options.tls.get(), hello, deadline);
    if (is_sent) std::ignore = (*link)->read(deadline);
    if (is_sent && !is_late) return;
    lock.lock();
  }
}

}  // namespace tideline::gateway
