#include "pgwire/conversation.h"

#include "runtime/stack.h"
#include "runtime/task.h"
#include "sql/error.h"

namespace tideline::pgwire {
namespace {

using Activity = Link::Activity;
using Closing = Link::Closing;
using sql::sqlstate::kProtocolViolation;

// A result larger than this streams.
constexpr std::size_t kFlushBytes = 64 * kKiB;
constexpr Duration kSlowRequest = 10ms;
constexpr int kMostAnticipated = 128;

enum Request : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSync = 'S',
  kTerminate = 'X',
};

std::unexpected<Error> session_over() {
  return fail(ErrorCode::kUnavailable, "the connection to the client is closed");
}

Outcome<> require_body(const Message& message) {
  if (message.dropped == Message::Dropped::kTooLarge) {
    return error(sql::sqlstate::kLimitExceeded,
                 fmt::format("a message may hold at most {} MiB", kMaxMessageBytes / kMiB),
                 "Send fewer or smaller values at a time.");
  }
  if (message.dropped == Message::Dropped::kNoMemory) {
    return error(sql::sqlstate::kOutOfMemory, "too many large messages are being received at once",
                 "Try again, or send fewer or smaller values at a time.");
  }
  return {};
}

bool executes_unnamed_next(const Inbox& inbox) {
  std::size_t offset = 0;
  std::optional<Message> next = inbox.peek(offset);
  if (next && next->type == kDescribe && next->body.starts_with('P')) next = inbox.peek(offset);
  return next && next->type == kExecute && next->body.starts_with('\0');
}

}  // namespace

Conversation::~Conversation() {
  if (courier_) courier_->pause(now());
  courier_.reset();
  link_.set_session(nullptr);
  session_.reset();
}

void Conversation::run(sql::Engine& engine, const sql::Login& login, sql::Ticket* ticket,
                       std::function<Result<>()> give_page, const Resumption* resumption) {
  ticket_ = ticket;
  give_page_ = std::move(give_page);
  if (ticket != nullptr)
    resumable_ = std::make_unique<Resumable>(link_, *ticket, [this] { return flush_even_if_empty(); });
  auto connected = engine.connect(login, *this);
  if (!connected) {
    connected.error().severity = "FATAL";
    if (resumption == nullptr && ticket != nullptr) ticket->revoke();
    if (resumption != nullptr && !connected.error().sqlstate.starts_with("57"))
      connected.error() = cannot_resume(connected.error().message);
    if (resumption != nullptr && connected.error().sqlstate.starts_with("57"))
      connected.error().sqlstate = sql::sqlstate::kCannotConnectNow;
    if (resumption != nullptr) replies_.clear();
    // libpq tries its next host only if this comes before AuthenticationOk, which is still in the buffer.
    if (connected.error().sqlstate == sql::sqlstate::kCannotConnectNow) replies_.clear();
    link_.send_farewell(connected.error());
    return;
  }
  session_ = std::move(*connected);
  link_.set_session(session_.get());
  if (resumable_) resumable_->start(*session_, resumption);
  if (resumption == nullptr) {
    ended_ = link_.gateway() != nullptr && !welcome(ticket);
    replies_.cancel_key(session_->id(), link_.cancel_secret());
    ready();
  } else if (const Outcome<> resumed = resume(*resumption); !resumed) {
    is_over_ = true;
    end(resumed.error());
  }
  send_owed();
  while (const std::optional<Message> request = next_request()) serve(*request);
  send_owed();
  if (link_.gateway() != nullptr) end_link();
}

std::optional<Message> Conversation::next_request() {
  Inbox& inbox = link_.inbox();
  inbox.release_message();
  const auto must_close = [&] {
    const Closing closing = link_.closing();
    return closing == Closing::kNow || (closing == Closing::kWhenAtRest && at_rest_);
  };
  const bool may_block = !inbox.has_message() && !(owed_ && inbox.top_up());
  if (may_block) {
    send_owed();
    if (resumable_ && resumable_->fills_window()) std::ignore = flush_even_if_empty();
    trim_stack();
  }
  if (ended_) return std::nullopt;

  if (may_block) link_.set_activity(at_rest_ ? Activity::kAtRest : Activity::kReading);
  if (may_block && must_close()) {
    end_for_closing();
    return std::nullopt;
  }
  // Writers do not poll: on a busy node that slows those who hold locks.
  if (may_block && session_->last_answer_was_a_read()) inbox.poll_briefly();
  const bool delivers = courier_ && may_block && at_rest_;
  if (delivers) courier_->resume();
  const auto request = inbox.read(may_block ? session_->idle_deadline() : kNever);
  // After a failure it only says why, which a second Link::cut_off() must still allow.
  if (may_block && request) link_.set_activity(Activity::kWorking);
  if (delivers) courier_->pause(request && request->type != kTerminate ? kNever : now() + 50ms);
  if (may_block) session_->client_paused();

  if (!request) {
    end_for_read_failure(request.error());
  } else if (request->type != kSync && must_close()) {  // A Sync completes the answer to earlier requests.
    has_moved_on_ = request->type != kFlush && request->type != kClose;
    end_for_closing();
  } else if (request->type != kTerminate) {
    return *request;
  }
  if (request && request->type == kTerminate && !ended_) last_request_ = kTerminate;
  return std::nullopt;
}

void Conversation::serve(const Message& request) {
  const char type = request.type;
  if (std::exchange(last_request_, type) == kSync && type == kSync) repeats_syncs_ = true;
  if (type == kBind && anticipated_ > 0) --anticipated_;
  // The last three are what is left of a COPY that failed.
  if ((skipping_to_sync_ && type != kSync) || type == kCopyData || type == kCopyDone || type == kCopyFail) {
    if (resumable_) resumable_->end_request(at_rest_, skipping_to_sync_, repeats_syncs_);
    return;
  }

  const bool owes_ready = type == kSync || type == kQuery || type == kFunctionCall;
  if (type == kQuery || type == kBind || type == kParse) {
    if (at_rest_ && give_page_ && ticket_->page() == 0) seek_page();
    if (ended_) return;
    if (resumable_ && resumable_->is_crowded() && !resumable_->flush_until_acknowledged()) {
      ended_ = true;
      return;
    }
    begin_request(session_->holds_row_locks());
  }
  if (resumable_) resumable_->begin_request(owes_ready, type == kQuery);
  if (type != kFlush) at_rest_ = false;
  const Outcome<> outcome = dispatch(request);
  if (!outcome) report(outcome.error());
  stream_patience_ = {};
  finish_request(owes_ready, outcome.has_value());
}

void Conversation::finish_request(bool owes_ready, bool succeeded) {
  if (owes_ready) return ready();
  skipping_to_sync_ = !succeeded;
  if (resumable_) resumable_->end_request(at_rest_, skipping_to_sync_, repeats_syncs_);
  std::ignore = last_request_ == kFlush ? flush() : flush_if_full();
}

Outcome<> Conversation::admit_through_gateway(char type) {
  if (type == kFlush || type == kClose) return {};
  if (std::optional<Diagnostic> lost = resumable_ ? resumable_->take_error(type != kSync) : std::nullopt)
    return abort_on_error<void>(std::unexpected(*std::move(lost)));
  const Lsn awaited = link_.gateway()->awaited();
  return awaited == Lsn() || type == kSync ? Outcome<>() : session_->movable()->await_replay(awaited);
}

Outcome<> Conversation::dispatch(const Message& request) {
  if (link_.gateway() != nullptr) TRY(admit_through_gateway(request.type));
  TRY(abort_on_error(require_body(request)));
  switch (request.type) {
    case kQuery: {
      Fields in(request.body);
      const std::string_view text = in.text();
      TRY(abort_on_error(in.finish()));
      return session_->query(text);
    }
    case kParse:
      TRY(abort_on_error(parse_.decode(request.body)));
      TRY(session_->parse(parse_.statement, parse_.text, parse_.parameter_types));
      replies_.parse_complete();
      return {};
    case kBind:
      if (anticipated_ == 0) look_ahead(request.body);
      TRY(abort_on_error(bind_.decode(request.body)));
      TRY(bind_.portal.empty() && executes_unnamed_next(link_.inbox())
              ? session_->bind_to_execute(bind_.statement, bind_.parameters, bind_.result_formats)
              : session_->bind(bind_.portal, bind_.statement, bind_.parameters, bind_.result_formats));
      replies_.bind_complete();
      return {};
    case kDescribe:
      return describe(request.body);
    case kExecute:
      return execute(request.body);
    case kClose: {
      const Target target = TRY(abort_on_error(decode_target(request.body)));
      target.is_portal ? session_->close_portal(target.name) : session_->close_statement(target.name);
      replies_.close_complete();
      return {};
    }
    case kSync:
      return session_->sync();
    case kFlush:
      return {};
    case kFunctionCall:
      return abort_on_error<void>(
          error(sql::sqlstate::kFeatureNotSupported, "the fast-path function call is not supported"));
    default:
      return fatal(kProtocolViolation,
                   fmt::format("invalid frontend message type {}", static_cast<unsigned char>(request.type)));
  }
}

// Tells the session of this statement, and of those that have already arrived behind it.
void Conversation::look_ahead(ByteView bind) {
  const auto tell = [this](ByteView body, bool alone = false) {
    ++anticipated_;
    if (bind_.decode(body)) session_->anticipate(bind_.statement, bind_.parameters, alone);
  };
  std::size_t offset = 0;
  while (const std::optional<Message> next = link_.inbox().peek(offset)) {
    if (next->type != kBind && next->type != kParse) continue;
    if (anticipated_ == 0) tell(bind);
    if (next->type == kBind) {
      tell(next->body);
    } else if (parse_.decode(next->body) && parse_.statement.empty()) {
      session_->anticipate_unnamed(parse_.text, parse_.parameter_types);
    }
    if (anticipated_ == kMostAnticipated) break;
  }
  if (anticipated_ == 0) tell(bind, true);
  session_->read_anticipated();
}

Outcome<> Conversation::describe(ByteView body) {
  const Target target = TRY(abort_on_error(decode_target(body)));
  if (target.is_portal) {
    describe_rows(TRY(session_->describe_portal(target.name)));
    return {};
  }
  const sql::StatementDescription statement = TRY(session_->describe_statement(target.name));
  replies_.parameter_description(statement.parameter_types);
  describe_rows(statement.columns ? &*statement.columns : nullptr);
  return {};
}

void Conversation::describe_rows(const std::vector<sql::ColumnDescription>* columns) {
  columns != nullptr ? replies_.row_description(*columns) : replies_.no_data();
}

Outcome<> Conversation::execute(ByteView body) {
  Fields in(body);
  const std::string_view portal = in.text();
  const auto row_limit = static_cast<std::uint32_t>(std::max(in.number<std::int32_t>(), 0));
  TRY(abort_on_error(in.finish()));
  if (TRY(session_->execute(portal, row_limit)) == sql::PortalState::kSuspended) replies_.portal_suspended();
  return {};
}

template <class T>
Outcome<T> Conversation::abort_on_error(Outcome<T> outcome) {
  if (!outcome) session_->abort_transaction();
  return outcome;
}

void Conversation::report(const Diagnostic& error) {
  if (error.fatal()) {
    end(error);
  } else if (link_.closing() == Closing::kNow && error.sqlstate == sql::sqlstate::kQueryCanceled) {
    end_for_closing();  // The client asked for no cancel, and would not know to retry after one.
  } else {
    replies_.error(error);
    owed_ = true;  // A client may wait for an error before it sends Sync.
  }
}

void Conversation::add_notifications() {
  sql::Mailbox* mailbox = session_->mailbox();
  if (mailbox == nullptr || ended_) return;
  if (!courier_) courier_ = std::make_unique<Courier>(link_, *mailbox);
  session_->take_notifications([this](const sql::Notification& notification) {
    // A frame here would pass for the middle of the request.
    if (resumable_ || flush_if_full()) replies_.notification(notification);
  });
}

void Conversation::ready() {
  const sql::TransactionStatus status = session_->status();
  if (status == sql::TransactionStatus::kIdle) add_notifications();
  replies_.ready(status);
  skipping_to_sync_ = false;
  at_rest_ = status == sql::TransactionStatus::kIdle;
  owed_ = true;
  if (resumable_) resumable_->end_request(at_rest_, false, repeats_syncs_);
  std::ignore = flush_if_full();
}

void Conversation::send_overdue(Instant working_since) {
  if (owed_ && now() - working_since >= kSlowRequest) send_owed();
}

void Conversation::send_owed() {
  if (owed_) std::ignore = flush();
}

Instant Conversation::stall_deadline() const {
  return stream_patience_ != Duration() ? now() + stream_patience_ : session_->stall_deadline();
}

Result<> Conversation::flush() {
  return ended_ || !replies_.bytes().empty() ? flush_even_if_empty() : Result<>();
}

Result<> Conversation::flush_even_if_empty() {
  if (ended_) return session_over();
  owed_ = false;
  link_.set_activity(Activity::kSending);
  // Link::cut_off() may have seen an earlier activity, and left writes open.
  const Instant deadline = link_.closing() == Closing::kNow ? now() + 1s : kNever;
  const Instant stalled_at = stall_deadline();
  const auto send = [&] {
    if (hear_) return send_to_stream(deadline);
    if (resumable_) return resumable_->send(std::min(deadline, stalled_at));
    return link_.send(std::min(deadline, stalled_at),
                      link_.gateway() != nullptr ? head_without_ticket() : FrameHead());
  };
  ended_ = !release_replies() || !send();
  link_.set_activity(Activity::kWorking);
  if (ended_) return session_over();
  return {};
}

Result<> Conversation::send_to_stream(Instant deadline) {
  write_limits_ = WriteLimits{.silence = stall_deadline()};
  Result<> sent = link_.send_and_keep_reading(deadline);
  write_limits_.reset();
  return sent;
}

// Half a message may have been written, so whatever needs an answer stays for copy_in_read().
Result<> Conversation::hear_while_blocked() {
  constexpr Duration kPatienceWhenClosing = 250ms;
  if (!write_limits_) return {};
  WriteLimits& limits = *write_limits_;
  for (Inbox& inbox = link_.inbox(); inbox.poll(); limits.silence = stall_deadline()) {
    std::size_t offset = 0;
    if (const std::optional<Message> next = inbox.peek(offset); !next || next->type != kCopyData) break;
    if (!hear_(TRY(inbox.read(Instant())).body)) return session_over();
  }
  if (link_.closing() != Closing::kNo)
    limits.closing = std::min(limits.closing, now() + kPatienceWhenClosing);
  if (now() >= std::min(limits.silence, limits.closing)) return session_over();
  return {};
}

Result<> Conversation::flush_if_full() {
  return ended_ || replies_.bytes().size() >= kFlushBytes ? flush() : Result<>();
}

bool Conversation::release_replies() {
  const Outcome<> released = session_->release_output();
  if (!released) {
    replies_.clear();
    if (!moves_instead(released.error())) link_.send_farewell(released.error());
  }
  return released.has_value();
}

void Conversation::end(const Diagnostic& why) {
  if (std::exchange(ended_, true) || moves_instead(why)) return;
  if (!replies_.bytes().empty()) {
    link_.set_activity(Activity::kSending);
    if (!release_replies()) return;
  }
  if (why.sqlstate.starts_with("08") || !may_await_commit()) return link_.send_farewell(why);
  // Any other class would say that the commit was rolled back.
  link_.send_farewell({.severity = "FATAL",
                       .sqlstate = "08007",
                       .message = why.message,
                       .detail = "The last commit was saved, and nothing after it.",
                       .hint = "Connect again."});
}

// Drivers report a commit once its Sync is answered. Psycopg's pipelines wait for a second Sync too.
bool Conversation::may_await_commit() const {
  return session_->has_just_committed() && !has_moved_on_ && last_request_ != kQuery &&
         (!at_rest_ || repeats_syncs_);
}

void Conversation::end_for_closing() {
  const bool fell_behind = courier_ && courier_->has_given_up();
  const std::string reason = fell_behind ? "its notifications could not be kept" : closing_reason_();
  if (fell_behind) is_over_ = true;
  if (resumable_ && resumable_->owes_word_of_commit() && at_rest_) std::ignore = flush();
  end(fatal(sql::sqlstate::kAdminShutdown, "terminating connection: " + reason,
            "A transaction that was still open is rolled back. Connect again.")
          .error());
}

void Conversation::end_for_read_failure(const Error& failure) {
  if (link_.closing() != Closing::kNo) {
    end_for_closing();
  } else if (failure.code == ErrorCode::kTimeout) {
    end(session_->idle_timeout());
  } else if (failure.code == ErrorCode::kInvalid) {
    end(fatal(kProtocolViolation, failure.message).error());
  }
  ended_ = true;
}

Result<> Conversation::row_description(std::span<const sql::ColumnDescription> columns) {
  replies_.row_description(columns);
  return flush_if_full();
}

Result<> Conversation::data_row(ByteView body) {
  replies_.data_row(body);
  return flush_if_full();
}

void Conversation::notice(const Diagnostic& notice) {
  if (ended_) return;
  replies_.notice(notice);
  owed_ = true;  // It may tell of the progress of a long function.
  if (!flush_if_full() && session_) session_->cancel();
}

Result<> Conversation::command_complete(std::string_view tag) {
  replies_.command_complete(tag);
  // A frame here would pass for the middle of the request, whose answer may be whole.
  return resumable_ && !ended_ ? Result<>() : flush_if_full();
}

Result<> Conversation::empty_query() {
  replies_.empty_query();
  return resumable_ && !ended_ ? Result<>() : flush_if_full();
}

Result<> Conversation::copy_in_start(sql::WireFormat format, std::size_t columns) {
  link_.inbox().keep_message();
  replies_.copy_in_start(format, columns);
  if (resumable_) resumable_->set_copying_in(true);
  return flush();
}

Result<std::optional<ByteView>> Conversation::copy_in_read() {
  while (!ended_ || streams_) {
    if (resumable_ && resumable_->fills_window() && !flush_even_if_empty()) break;
    const auto message = link_.inbox().read(stall_deadline());
    if (!message) {
      end_for_read_failure(message.error());
      break;
    }
    if (const Outcome<> whole = require_body(*message); !whole) {
      return fail(ErrorCode::kTooLarge, "{}", whole.error().message);
    }
    if (resumable_ && (message->type == kCopyDone || message->type == kCopyFail))
      resumable_->set_copying_in(false);
    switch (message->type) {
      case kCopyData:
        return message->body;
      case kCopyDone:
        return std::nullopt;
      case kCopyFail:
        return fail(ErrorCode::kCancelled, "{}", Fields(message->body).text());
      case kFlush:
      case kSync:  // Clients send these after Execute, before they know that it was a COPY.
        break;
      default:  // The client would wait forever for the answer to this one.
        end(fatal(kProtocolViolation, fmt::format("unexpected message type 0x{:02X} during COPY from stdin",
                                                  static_cast<unsigned char>(message->type)))
                .error());
        return session_over();
    }
  }
  return session_over();
}

Result<> Conversation::copy_out_start(sql::WireFormat format, std::size_t columns) {
  replies_.copy_out_start(format, columns);
  return flush_if_full();
}

Result<> Conversation::copy_out_data(ByteView data) {
  replies_.copy_data(data);
  return flush_if_full();
}

Result<> Conversation::copy_out_done() {
  streams_ = false;
  replies_.copy_done();
  return flush_if_full();
}

Result<> Conversation::copy_both_start(Duration patience) {
  link_.inbox().keep_message();
  streams_ = true;
  stream_patience_ = patience;
  replies_.copy_both_start();
  return flush();
}

void Conversation::copy_both_listen(const std::function<bool(ByteView)>& hear) {
  hear_ = hear;
  if (!hear_) return link_.stream().keep_reading(nullptr);
  link_.stream().keep_reading([this] { return hear_while_blocked(); });
}

Result<> Conversation::copy_both_hang_up() {
  end_for_closing();
  return session_over();
}

}  // namespace tideline::pgwire
