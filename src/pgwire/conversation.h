// A logged-in client's requests, turned into calls on its session, and the answers on their way back.
#pragma once

#include <functional>
#include <optional>

#include "pgwire/courier.h"
#include "pgwire/link.h"
#include "pgwire/requests.h"
#include "pgwire/resumable.h"

namespace tideline::pgwire {

class Conversation final : public sql::Client {
 public:
  // `closing_reason` is asked when the link is closed from outside.
  Conversation(Link& link, std::function<std::string()> closing_reason)
      : link_(link), replies_(link.replies()), closing_reason_(std::move(closing_reason)) {}

  Conversation(const Conversation&) = delete;
  Conversation& operator=(const Conversation&) = delete;
  ~Conversation() override;  // Destroys the session.

  // Returns when the client or the server has ended the session. With a ticket, it can resume later.
  // `give_page` is tried now and then, while that has none.
  void run(sql::Engine& engine, const sql::Login& login, sql::Ticket* ticket = nullptr,
           std::function<Result<>()> give_page = nullptr, const Resumption* resumption = nullptr);

  Result<> row_description(std::span<const sql::ColumnDescription> columns) override;
  Result<> data_row(ByteView body) override;
  Result<> command_complete(std::string_view tag) override;
  Result<> empty_query() override;
  void notice(const Diagnostic& notice) override;
  void parameter_status(std::string_view name, std::string_view value) override {
    replies_.parameter_status(name, value);
  }
  Result<> copy_in_start(sql::WireFormat format, std::size_t columns) override;
  Result<std::optional<ByteView>> copy_in_read() override;
  Result<> copy_out_start(sql::WireFormat format, std::size_t columns) override;
  Result<> copy_out_data(ByteView data) override;
  Result<> copy_out_done() override;
  Result<> copy_both_start(Duration patience) override;
  void copy_both_listen(const std::function<bool(ByteView)>& hear) override;
  Result<> copy_both_flush() override { return flush(); }
  bool copy_both_poll() override { return link_.inbox().poll(); }
  [[nodiscard]] bool copy_both_must_end() const override { return link_.closing() != Link::Closing::kNo; }
  Result<> copy_both_hang_up() override;
  [[nodiscard]] std::uint64_t arrivals() const override { return link_.inbox().arrivals(); }
  void send_overdue(Instant working_since) override;
  [[nodiscard]] sql::Relay* relay() override { return session_ ? resumable_.get() : nullptr; }
  void disconnect() override;

 private:
  std::optional<Message> next_request();
  void serve(const Message& request);
  void finish_request(bool owes_ready, bool succeeded);
  Outcome<> admit_through_gateway(char type);
  Outcome<> dispatch(const Message& request);
  void look_ahead(ByteView bind);
  Outcome<> describe(ByteView body);
  Outcome<> execute(ByteView body);
  void describe_rows(const std::vector<sql::ColumnDescription>* columns);
  // For errors that the session has not seen.
  template <class T>
  Outcome<T> abort_on_error(Outcome<T> outcome);
  void report(const Diagnostic& error);
  void ready();
  void add_notifications();

  // The only way for a session's replies to reach the socket (I7).
  Result<> flush();
  Result<> flush_even_if_empty();
  Result<> flush_if_full();
  [[nodiscard]] Instant stall_deadline() const;
  Result<> send_to_stream(Instant deadline);
  Result<> hear_while_blocked();
  void send_owed();
  // False when the replies could not be released, and were replaced by the reason.
  bool release_replies();
  void end(const Diagnostic& why);
  // Whether the client could take the next error for the answer to a commit that succeeded.
  [[nodiscard]] bool may_await_commit() const;
  void end_for_closing();
  void end_for_read_failure(const Error& failure);

  // These are in conversation_moves.cpp.
  Result<> welcome(const sql::Ticket* ticket);
  [[nodiscard]] FrameHead head_without_ticket() const;
  Outcome<> resume(const Resumption& resumption);
  void seek_page();
  void end_for_tie(const Resumption& resumption);
  // True if the session is to resume elsewhere, so that its client hears nothing of `why`.
  bool moves_instead(const Diagnostic& why);
  void end_link();

  Link& link_;
  Replies& replies_;
  std::function<std::string()> closing_reason_;
  bool streams_ = false;  // A copy in both directions is under way.
  std::function<bool(ByteView)> hear_;
  // While such a copy writes: when it gives up on a silent client, and on any once the doors have closed.
  struct WriteLimits {
    Instant silence;
    Instant closing = kNever;
  };
  std::optional<WriteLimits> write_limits_;
  sql::Ticket* ticket_ = nullptr;
  std::function<Result<>()> give_page_;
  Instant seeks_page_at_;
  std::unique_ptr<Resumable> resumable_;  // With a ticket.
  bool is_over_ = false;                  // It must not resume.
  std::atomic<bool> was_killed_ = false;  // By an operator, and so likewise.
  std::unique_ptr<sql::Session> session_;
  std::unique_ptr<Courier> courier_;  // Once the session has listened.
  ParseRequest parse_;
  BindRequest bind_;
  Duration stream_patience_{};  // Zero outside a copy in both directions.
  bool at_rest_ = false;
  int anticipated_ = 0;  // Binds that the session was told of, counting the present one.
  char last_request_ = 0;
  bool repeats_syncs_ = false;  // It has sent one Sync right after another.
  bool has_moved_on_ = false;   // A further statement has arrived, and was not started.
  bool skipping_to_sync_ = false;
  bool owed_ = false;   // The client may be waiting for the buffered replies.
  bool ended_ = false;  // Nothing more is sent.
};

}  // namespace tideline::pgwire
