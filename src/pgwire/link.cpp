#include "pgwire/link.h"

#include "base/ids.h"
#include "sql/error.h"

namespace tideline::pgwire {

Link::Link(std::unique_ptr<Stream> accepted, MemoryBudget& budget)
    : stream_(std::move(accepted)),
      inbox_(*stream_, budget),
      cancel_secret_(static_cast<std::uint32_t>(random_id())) {}

void Link::speak_in_frames(std::uint32_t cancel_secret) {
  gateway_ = std::make_unique<GatewayEnd>(*stream_, inbox_.budget());
  inbox_.read_through(*gateway_);
  cancel_secret_ = cancel_secret;
}

Result<> Link::write(ByteView messages, Instant deadline, FrameHead head) {
  head.kind = FrameHead::kAside;
  if (gateway_) return gateway_->send(head, {}, messages, deadline);
  return stream_->write(messages, deadline);
}

Result<> Link::send_and_keep_reading(Instant deadline) {
  auto written = write(replies_.bytes(), deadline);
  replies_.clear();
  return written;
}

Result<> Link::send(Instant deadline, const FrameHead& head) {
  auto written = write(replies_.bytes(), deadline, head);
  replies_.clear();
  // Nothing may follow half a message.
  if (!written) stream_->shutdown();
  return written;
}

void Link::send_farewell(const sql::Diagnostic& why) {
  replies_.error(why);
  const Instant deadline = now() + 50ms;
  if (!gateway_) return void(send(deadline));
  const bool may_retry = why.sqlstate == sql::sqlstate::kCannotConnectNow;
  if (!gateway_->send(may_retry ? FrameHead::kNotNow : FrameHead::kFarewell, replies_.bytes(), deadline))
    stream_->shutdown();
  replies_.clear();
}

void Link::set_session(sql::Session* session) {
  const std::scoped_lock lock(mutex_);
  session_ = session;
}

void Link::cancel_if_matches(std::uint32_t session_id, std::uint32_t secret) {
  const std::scoped_lock lock(mutex_);
  if (session_ != nullptr && session_->id() == session_id && secret == cancel_secret_) session_->cancel();
}

std::optional<std::uint32_t> Link::session_id() {
  const std::scoped_lock lock(mutex_);
  return session_ != nullptr ? std::optional(session_->id()) : std::nullopt;
}

bool Link::stays_hung_up() {
  const Activity activity = activity_;
  if (activity == Activity::kAtRest || activity == Activity::kReading) return false;
  return stream_->hung_up() && std::exchange(was_hung_up_, true);
}

bool Link::close_at_next_request() {
  Closing open = Closing::kNo;
  closing_.compare_exchange_strong(open, Closing::kWhenAtRest);
  return activity_ == Activity::kAtRest;
}

void Link::close_when_at_rest() {
  if (close_at_next_request()) stream_->shutdown_reads();
}

void Link::close_after_answers() {
  closing_ = Closing::kNow;
  stream_->shutdown_reads();
  const std::scoped_lock lock(mutex_);
  if (session_ != nullptr && activity_ == Activity::kWorking) session_->cancel();
}

void Link::cut_off(bool lets_work_say_why) {
  closing_ = Closing::kNow;
  // A thread that is only reading can still tell its client why.
  if (const Activity activity = activity_;
      activity != Activity::kSending && (activity != Activity::kWorking || lets_work_say_why)) {
    stream_->shutdown_reads();
  } else {
    stream_->shutdown();
  }
}

}  // namespace tideline::pgwire
