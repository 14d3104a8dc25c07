// What each of an Intake's conduits does on its own task.
#include <algorithm>

#include "base/memory.h"
#include "replication/intake.h"

namespace tideline {
namespace {

// Catching up fills every queue on its way, by as much as was asked for, and commits and the archive wait in
// those. So no more is claimed of a source than it brings in this time. They take what a link has to spare,
// and yield when it has less.
constexpr Duration kClaimTime = 16ms;
// One that never gains that way stops yielding.
constexpr Duration kClaimTimeIfStarved = 64ms;
constexpr Duration kFetcherIdleness = 5s;
constexpr int kPrimaryPatiences = 4;  // For a conduit to open. There is nobody else to turn to.

}  // namespace

void Intake::run(Conduit& conduit) {
  const Result<> outcome = connect_and_draw(conduit);
  Lock lock(mutex_);
  conduit.connected = false;
  if (!outcome && conduit.active() && !closing_.stop_requested()) {
    if (&conduit.source != &primary_) {
      put_to_rest(conduit.source, outcome.error());
    } else {
      lock.unlock();
      on_failure_(outcome.error());
      lock.lock();
    }
  }
  conduit.dismissal.request_stop();
  conduit.owed = {};
  steer();
  conduit.ended = true;
}

Result<> Intake::connect_and_draw(Conduit& conduit) {
  const OnStop on_close(closing_.get_token(), [&] { conduit.dismissal.request_stop(); });
  const std::stop_token stop = conduit.dismissal.get_token();
  Source& source = conduit.source;
  const bool direct = &source == &primary_;
  if (!direct && !options_.locate) return fail(ErrorCode::kNotFound, "its address is not known");
  const Address address = direct ? origin_.primary : TRY(options_.locate(source.name));
  const auto opened =
      PeerConnection::connect(origin_.self, address, Purpose::kFeed,
                              now() + options_.silence_limit * (direct ? kPrimaryPatiences : 1), stop);
  const AlignedBuffer buffer(stream::kChunkBytes, AlignedBuffer::Pages::kSmall);
  Lock lock(mutex_);
  if (!opened && !is_connected(source)) return fail(opened.error());
  if (!opened) {
    // Such as a new primary amid all its clients' logins. The other conduits will do meanwhile.
    lock.unlock();
    sleep_for(options_.feeder_patience, stop);
    return {};
  }
  PeerConnection& connection = **opened;
  const OnStop on_dismissal(stop, [&] { connection.shutdown(); });
  const Duration round_trip = connection.round_trip();
  if (source.round_trip == Duration() || round_trip < source.round_trip) source.round_trip = round_trip;
  conduit.connected = true;
  steer();
  if (!conduit.active()) return {};
  return conduit.subscription ? subscribe(lock, conduit, connection, buffer.span())
                              : fetch(lock, conduit, connection, buffer.span());
}

Result<> Intake::ask(Lock& lock, PeerConnection& connection, const auto& request) {
  lock.unlock();
  Result<> sent = stream::send(connection, request, kNever);
  lock.lock();
  return sent;
}

Result<> Intake::subscribe(Lock& lock, Conduit& conduit, PeerConnection& connection, ByteSpan buffer) {
  const auto [source, share, awaited] = conduit.subscription.value_or(Subscription{});
  Lsn& from = conduit.owed.from;
  from = first_missing(share);
  conduit.silence = conduit.lateness = {};
  TRY(ask(lock, connection, stream::Subscribe{origin_.timeline, from, share, awaited}));
  for (; conduit.active(); from = share.first_from(from))
    TRY(receive_until(lock, conduit, connection, share.stripe_end(from), buffer));
  return {};
}

Result<> Intake::fetch(Lock& lock, Conduit& conduit, PeerConnection& connection, ByteSpan buffer) {
  Source& source = conduit.source;
  while (conduit.active()) {
    LogRange claim;
    if (!work_for_fetchers_.wait_for(lock, conduit.dismissal.get_token(), kFetcherIdleness,
                                     [&] { return !(claim = next_claim(source)).empty(); })) {
      if (keeps_spares(source)) continue;
      break;
    }
    const bool verified = claim.from < verified_until_;
    conduit.owed = claim;
    conduit.asked_at = now();
    conduit.silence = conduit.lateness = {};
    TRY(ask(lock, connection, stream::Want{origin_.timeline, claim.from, claim.until, verified}));
    TRY(receive_until(lock, conduit, connection, claim.until, buffer));
    newest_answered_ = std::max(newest_answered_, conduit.asked_at);
    const double pace =
        to_seconds((route_->starved() ? kClaimTimeIfStarved : kClaimTime) + 2 * source.round_trip) /
        to_seconds(conduit.heard_at - conduit.asked_at + 1us);
    const auto change =
        static_cast<double>(claim.until.bytes_since(claim.from)) * (std::min(pace, 2.0) - 1) / 2;
    if (!verified)
      source.allowance =
          std::clamp<double>(source.allowance + change, kSmallestClaimBytes, kLargestAllowanceBytes);
    steer();
  }
  return {};
}

Result<> Intake::receive_until(Lock& lock, Conduit& conduit, PeerConnection& connection, Lsn until,
                               ByteSpan buffer) {
  while (conduit.owed.from < until && conduit.active()) {
    ByteSpan bytes = buffer;
    conduit.receiving = &connection;
    lock.unlock();
    auto message = connection.receive_with_bulk(bytes, kNever);
    lock.lock();
    conduit.receiving = nullptr;
    const auto chunk = TRY(stream::decode<stream::Chunk>(TRY(std::move(message))));
    const Lsn end = chunk.start + bytes.size();
    if (chunk.start != conduit.owed.from || end > until)
      return fail(ErrorCode::kCorrupt, "{} sent log that was not asked for", connection.peer_name());
    if (end > assembler_.window_end()) {
      written_ = std::max(written_, end);
      subscribed_from_ = Lsn::max();
      conduit.dismissal.request_stop();
      break;
    }
    conduit.note_news();
    conduit.delivering = true;
    lock.unlock();
    const Result<> delivered = assembler_.deliver(chunk, view_of(bytes), closing_.get_token(), [this] {
      return keeps_horizon_ ? horizon_() : Lsn::max();
    });
    // Before the conduit closes, or the primary's complaint about that may pass for the cause.
    if (!delivered) on_failure_(delivered.error());
    lock.lock();
    conduit.delivering = false;
    if (conduit.subscription) striping_.note_chunk(now() - connection.message_began());
    conduit.owed.from = end;
    TRY(Result<>(delivered));
  }
  return {};
}

}  // namespace tideline
