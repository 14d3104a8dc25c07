// How a conversation behind a gateway begins, resumes, and ends so that it can resume.
#include "pgwire/conversation.h"
#include "sql/error.h"

namespace tideline::pgwire {
namespace {

// A session that cannot move waits so long for the Sync that completes its last commit's answer.
constexpr Duration kPatienceForSync = 1s;
constexpr Duration kPageSeekingGap = 1s;

}  // namespace

Result<> Conversation::welcome(const sql::Ticket* ticket) {
  const Welcome welcome{session_->id(), ticket != nullptr ? ticket->secret : Bytes()};
  return link_.gateway()->send(FrameHead::kWelcome, encode_fields(welcome), kNever);
}

// A gateway that drains must know when the session rests.
FrameHead Conversation::head_without_ticket() const {
  FrameHead head{.place = {.answered = link_.inbox().consumed()}, .seen = session_->movable()->seen()};
  head.place.set(Place::kAtRest, at_rest_);
  head.place.set(Place::kRepeatsSyncs, repeats_syncs_);
  return head;
}

Outcome<> Conversation::resume(const Resumption& resumption) {
  const Place& place = resumption.place;
  replies_.clear();  // The client has logged in long ago.
  if (const Outcome<> restored = session_->movable()->restore(resumption.state, place.open); !restored)
    return std::unexpected(cannot_resume(restored.error().message));
  at_rest_ = place.has(Place::kAtRest);
  skipping_to_sync_ = place.has(Place::kSkipsToSync);
  repeats_syncs_ = place.has(Place::kRepeatsSyncs);

  link_.set_activity(Link::Activity::kSending);
  ended_ = (!resumption.missing.empty() && !link_.stream().write(resumption.missing)) || !welcome(nullptr);
  link_.set_activity(Link::Activity::kWorking);
  if (place.has(Place::kInterrupted)) {
    // A Sync that the client sent before it knew of the COPY gets no answer.
    if (place.has(Place::kCopiesIn)) std::ignore = copy_in_read();
    session_->abort_transaction();
    report(resumable_->error_for_interruption());
    finish_request(place.has(Place::kOwesReady), false);
  }
  if (place.tie != sql::Tie::kNone) end_for_tie(resumption);
  return {};
}

void Conversation::seek_page() {
  if (now() < seeks_page_at_) return;
  if (give_page_() && !(welcome(ticket_) && resumable_->begin_receipts())) ended_ = true;
  seeks_page_at_ = now() + kPageSeekingGap;
}

// No further statement may run, as it would miss what the session has lost.
void Conversation::end_for_tie(const Resumption& resumption) {
  const bool was_busy = !resumption.missing.empty() || resumption.requested > resumption.place.answered ||
                        !at_rest_ || repeats_syncs_;
  while (was_busy && !has_moved_on_ && !ended_) {
    send_owed();
    const Result<Message> request = link_.inbox().read(now() + kPatienceForSync);
    if (!request) break;
    has_moved_on_ =
        !skipping_to_sync_ && request->type != 'S' && request->type != 'H' && request->type != 'C';
    if (!has_moved_on_) serve(*request);
  }
  const Place& place = resumption.place;
  const bool is_settled =
      at_rest_ || (!place.has(Place::kPartlyDone) && (has_moved_on_ || place.open != sql::OpenWork::kNone));
  // The ticket stays good, since this link too may break before the client has its answers.
  if (flush()) link_.send_farewell(cannot_move(place.tie, is_settled));
  ended_ = true;
}

// The replies that are still buffered go too. The receipt has those that the client must not miss.
bool Conversation::moves_instead(const Diagnostic& why) {
  if (!resumable_ || resumable_->owes_word_of_commit()) return false;
  const bool is_for_node = why.sqlstate == sql::sqlstate::kAdminShutdown ||
                           why.sqlstate == sql::sqlstate::kCannotConnectNow || why.sqlstate == "08006" ||
                           why.sqlstate == "08007";
  is_over_ = is_over_ || was_killed_ || !is_for_node;
  if (is_over_) return false;
  replies_.clear();
  std::ignore = link_.gateway()->send(FrameHead::kMove, {}, now() + 50ms);
  return true;
}

void Conversation::disconnect() {
  const bool lacks_page = ticket_ != nullptr && ticket_->page() == 0;
  // No page says that it is over, and its farewell may not get through. Its gateway then asks here first.
  if (!link_.may_move() && !was_killed_.exchange(true) && lacks_page) ticket_->refuse_here();
  link_.cut_off(lacks_page);
}

// So the gateway does not take the end of the link for a failure.
void Conversation::end_link() {
  const bool has_left = last_request_ == 'X' || link_.gateway()->client_has_gone();
  if (has_left) std::ignore = link_.gateway()->send(FrameHead::kFarewell, {}, now() + 50ms);
  if (ticket_ != nullptr && (has_left || is_over_ || was_killed_)) ticket_->revoke();
}

}  // namespace tideline::pgwire
