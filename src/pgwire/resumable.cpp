#include "pgwire/resumable.h"

#include "runtime/fault.h"

namespace tideline::pgwire {
namespace {

using sql::OpenWork;

std::size_t size_of_frame(const FrameHead& head) { return sizeof head + head.change_bytes + head.body_bytes; }

}  // namespace

Result<Resumption> Resumption::of(const Hello& hello, ByteView state, const sql::Ticket& ticket) {
  Resumption found{.received = hello.received,
                   .last_number = hello.received,
                   .place = hello.place,
                   .requested = hello.requested};
  const auto apply = [&](ByteView key, ByteView value) {
    value.empty() ? void(found.state.erase(Bytes(key))) : void(found.state[Bytes(key)] = value);
  };
  bool is_sound = sql::for_each_change(state, apply);
  for (Decoder in(ticket.receipt); is_sound && !in.rest().empty();) {
    auto head = in.get<FrameHead>();
    head.seen = ticket.position;  // A receipt is made before its commit has a position.
    const ByteView changes = in.get_raw(head.change_bytes);
    const ByteView body = in.get_raw(head.body_bytes);
    if (in.ok() && head.number <= hello.received) continue;
    is_sound = in.ok() && head.number == ++found.last_number && sql::for_each_change(changes, apply);
    Encoder(found.missing).put(head).put_raw(changes).put_raw(body);
    found.place = head.place;
  }
  if (!is_sound) return fail(ErrorCode::kInvalid, "its receipt does not follow on what the gateway has");
  found.suspects_request = hello.suspects_request && found.missing.empty();
  return found;
}

void Resumable::start(sql::Session& session, const Resumption* resumption) {
  session_ = &session;
  movable_ = session.movable();
  if (resumption == nullptr) return;
  const Place& place = boundary_ = resumption->place;
  boundary_.flags &= ~Place::kLacksReceipts;
  in_request_ = has_shown_ = place.has(Place::kInterrupted);
  owes_ready_ = place.has(Place::kOwesReady);
  copies_in_ = place.has(Place::kCopiesIn);
  is_partly_done_ = place.has(Place::kPartlyDone);
  has_lost_pipeline_ = !in_request_ && place.open == OpenWork::kPipeline;
  // All that was sent must fail. After a BEGIN that failed alone, the next statement would commit by itself.
  const bool suspects = resumption->suspects_request && !in_request_ && place.open == OpenWork::kNone;
  suspected_until_ = suspects ? resumption->requested : place.answered + place.suspected;
  tie_ = place.tie;
  told_answered_ = place.answered;
  kept_ = resumption->missing;
  first_kept_ = resumption->received + 1;
  last_number_ = resumption->last_number;
}

void Resumable::begin_request(bool owes_ready, bool is_query) {
  in_request_ = true;
  owes_ready_ = owes_ready;
  has_shown_ = false;
  earlier_reply_bytes_ = link_.replies().bytes().size();
  is_fresh_query_ = is_query && boundary_.open == OpenWork::kNone;
  if (!is_fresh_query_ || earlier_reply_bytes_ == 0) return;
  gather_changes();
  if (changes_.size() > sql::Ticket::kReceiptBytes / 2) is_crowded_ = true;
}

void Resumable::gather_changes() {
  movable_->put_changes(false, changes_);
  movable_->forget_changes();
}

void Resumable::end_request(bool at_rest, bool skips_to_sync, bool repeats_syncs) {
  in_request_ = copies_in_ = is_known_as_partly_done_ = false;
  boundary_ = {.answered = link_.inbox().consumed(),
               .open = has_lost_pipeline_ ? OpenWork::kPipeline : movable_->open_work()};
  // Until its Sync, an error would pass for that of the procedure that has committed.
  is_partly_done_ = is_partly_done_ && boundary_.open == OpenWork::kPipeline;
  boundary_.set(Place::kPartlyDone, is_partly_done_);
  boundary_.set(Place::kAtRest, at_rest);
  boundary_.set(Place::kSkipsToSync, skips_to_sync);
  boundary_.set(Place::kRepeatsSyncs, repeats_syncs);
}

sql::Diagnostic Resumable::error_for_interruption() const {
  if (!is_partly_done_) return sql::lost_in_move();
  return {.sqlstate = "40003",
          .message = "the gateway lost its link to the primary in a request that may have been done in part",
          .hint = "Find out how far it came before you repeat it. This connection goes on."};
}

std::optional<sql::Diagnostic> Resumable::take_error(bool starts_work) {
  if (std::exchange(has_lost_pipeline_, false)) return error_for_interruption();
  // Never for a Sync, which may follow a COMMIT that has succeeded.
  if (starts_work && boundary_.answered < suspected_until_) return sql::lost_in_move();
  return std::nullopt;
}

Place Resumable::place_in_request() const {
  Place place{.answered = link_.inbox().consumed(),
              .flags = Place::kInterrupted,
              .open = movable_->open_work(),
              .tie = tie()};
  place.set(Place::kOwesReady, owes_ready_);
  place.set(Place::kCopiesIn, copies_in_);
  place.set(Place::kPartlyDone, is_partly_done_);
  return place;
}

bool Resumable::can_repeat_request() const {
  if (has_shown_ || is_partly_done_ || link_.replies().bytes().size() > earlier_reply_bytes_) return false;
  // A COMMIT that is under way has ended its block. Sent again, it might find no portal, and end nothing.
  return boundary_.open != OpenWork::kBlock || movable_->open_work() != OpenWork::kPipeline;
}

Place Resumable::place() const {
  if (in_request_ && !can_repeat_request()) return place_in_request();
  Place place = boundary_;
  if (place.tie == sql::Tie::kNone) place.tie = tie();
  place.suspected = static_cast<std::uint32_t>(suspected_until_ - std::min(suspected_until_, place.answered));
  return place;
}

void Resumable::forget_acknowledged() {
  std::size_t bytes = 0;
  for (; first_kept_ <= gateway_.acknowledged() && bytes < kept_.size(); ++first_kept_)
    bytes += size_of_frame(load<FrameHead>(&kept_[bytes]));
  kept_.erase(0, bytes);
}

void Resumable::keep(const FrameHead& head, ByteView changes, ByteView body) {
  forget_acknowledged();
  if (kept_.size() + size_of_frame(head) <= sql::Ticket::kReceiptBytes) {
    Encoder(kept_).put(head).put_raw(changes).put_raw(body);
  } else {
    kept_.clear();
    first_kept_ = head.number + 1;
  }
}

Result<> Resumable::send(Instant deadline) {
  Replies& replies = link_.replies();
  // A second run of a query must not start from what the first has changed, such as lastval().
  if (!in_request_ || !is_fresh_query_ || !can_repeat_request()) gather_changes();
  FrameHead head{.change_bytes = static_cast<std::uint32_t>(changes_.size()),
                 .body_bytes = replies.bytes().size(),
                 .number = ++last_number_,
                 .place = place(),
                 .seen = movable_->seen()};
  head.place.set(Place::kLacksReceipts, lacks_receipts_);
  if (!in_request_) owes_word_of_commit_ = false;
  keep(head, changes_, replies.bytes());
  has_shown_ = head.place.has(Place::kInterrupted);
  told_answered_ = head.place.answered;
  earlier_reply_bytes_ = 0;
  is_crowded_ = false;
  head.wants_acknowledgement = wants_acknowledgement_ ? 1 : 0;
  Result<> sent = fault_point("gateway.frame");
  if (sent) sent = gateway_.send(head, changes_, replies.bytes(), deadline);
  replies.clear();
  changes_.clear();
  if (changes_.capacity() > sql::Ticket::kReceiptBytes) Bytes().swap(changes_);
  if (!sent) link_.stream().shutdown();
  return sent;
}

Result<> Resumable::flush_until_acknowledged() {
  wants_acknowledgement_ = true;
  Result<> done = flush_();
  wants_acknowledgement_ = false;
  if (done) done = gateway_.await_acknowledgement(last_number_, session_->stall_deadline());
  if (done) return {};
  link_.stream().shutdown();
  return fail(ErrorCode::kStopped, "the link to the gateway is closed");
}

// With its old ticket, the gateway would not be shown the receipts.
Result<> Resumable::begin_receipts() {
  lacks_receipts_ = false;
  return flush_until_acknowledged();
}

bool Resumable::make_receipt(std::optional<std::string_view> last_tag) {
  const ByteView replies = link_.replies().bytes();
  forget_acknowledged();
  if (gateway_.acknowledged() + 1 < first_kept_ || replies.size() > sql::Ticket::kReceiptBytes) return false;

  // This frame is sent only if the session resumes without the true one of its number, which tells no less.
  FrameHead head{.number = last_number_ + 1};
  receipt_ = kept_;
  const std::size_t head_at = receipt_.size();
  receipt_.append(sizeof head, '\0');
  receipt_ += changes_;
  movable_->put_changes(true, receipt_);
  const std::size_t body_at = receipt_.size();
  receipt_ += replies;
  if (last_tag) {
    if (!last_tag->empty()) MessageWriter(receipt_, 'C').text(*last_tag);
    if (owes_ready_) MessageWriter(receipt_, 'Z').byte(static_cast<char>(sql::TransactionStatus::kIdle));
    head.place = {.answered = link_.inbox().consumed(), .tie = tie()};
    head.place.set(Place::kAtRest, owes_ready_);
  } else {
    head.place = place_in_request();
    head.place.set(Place::kPartlyDone, true);
  }
  head.change_bytes = static_cast<std::uint32_t>(body_at - head_at - sizeof head);
  head.body_bytes = receipt_.size() - body_at;
  store(&receipt_[head_at], head);
  if (receipt_.size() <= sql::Ticket::kReceiptBytes) return true;
  Bytes().swap(receipt_);
  return false;
}

Result<sql::Relay::Receipt> Resumable::before_commit(std::optional<std::string_view> last_tag,
                                                     bool may_be_secret) {
  if (ticket_.page() == 0) {
    if (!std::exchange(lacks_receipts_, true)) {
      const Result<> known = flush_until_acknowledged();
      lacks_receipts_ = known.has_value();
      TRY(known);
    }
    owes_word_of_commit_ = true;
    return Receipt{};
  }
  // Prepared statements travel as changes, which no receipt has once they are acknowledged.
  const auto has_changes = [&] {
    return !kept_.empty() || load<FrameHead>(receipt_.data()).change_bytes > 0;
  };
  if (!make_receipt(last_tag) || (may_be_secret && has_changes())) {
    TRY(flush_until_acknowledged());
    // Then the settings that the transaction has made fill a page by themselves.
    if (!make_receipt(last_tag)) {
      TRY(before_lasting_effect(sql::Tie::kNone));
      return Receipt{};
    }
  }
  is_crowded_ = receipt_.size() > sql::Ticket::kReceiptBytes / 2;
  return Receipt{ticket_.page(), receipt_};
}

Result<> Resumable::before_lasting_effect(sql::Tie gained) {
  if (gained != sql::Tie::kNone) tie_ = gained;
  if (is_known_as_partly_done_ && gained == sql::Tie::kNone) return {};
  is_partly_done_ = true;
  TRY(flush_until_acknowledged());
  is_known_as_partly_done_ = true;
  return {};
}

}  // namespace tideline::pgwire
