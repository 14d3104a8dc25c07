// Numbers the frames of a session that has a ticket, knows its Place, and makes its commits' receipts.
#pragma once

#include "pgwire/link.h"
#include "sql/tickets.h"

namespace tideline::pgwire {

// What a node needs to take a session up again.
struct Resumption {
  // Puts the frames of the receipt that the gateway lacks on top of what it has said.
  [[nodiscard]] static Result<Resumption> of(const Hello& hello, ByteView state, const sql::Ticket& ticket);

  sql::SessionState state;
  Bytes missing;  // Whole frames.
  std::uint64_t received = 0;
  std::uint64_t last_number = 0;  // With those.
  Place place;                    // After those.
  std::uint64_t requested = 0;
  bool suspects_request = false;
};

// THE RULE: when a commit is logged, every frame up to one that tells of it is either acknowledged by the
// gateway, or stored by the commit's own record. A session without a page can keep that only by having the
// gateway acknowledge, once, that any request may commit unseen.
class Resumable final : public sql::Relay {
 public:
  // `flush` sends a frame through send(), even an empty one, once the session lets it go.
  Resumable(Link& link, sql::Ticket& ticket, std::function<Result<>()> flush)
      : link_(link), gateway_(*link.gateway()), ticket_(ticket), flush_(std::move(flush)) {}

  // After the login. When it resumes, the missing frames count as sent.
  void start(sql::Session& session, const Resumption* resumption);

  void begin_request(bool owes_ready, bool is_query);
  // Takes the flags of Place that the conversation knows.
  void end_request(bool at_rest, bool skips_to_sync, bool repeats_syncs);
  void set_copying_in(bool copies) { copies_in_ = copies; }
  // The error that this request gets for the move, if any. `starts_work` is false for a Sync.
  [[nodiscard]] std::optional<sql::Diagnostic> take_error(bool starts_work);
  [[nodiscard]] sql::Diagnostic error_for_interruption() const;
  [[nodiscard]] sql::Tie tie() const { return tie_ != sql::Tie::kNone ? tie_ : movable_->tie(); }
  // Whether a commit has no receipt and no frame yet, so that the session must not move.
  [[nodiscard]] bool owes_word_of_commit() const { return owes_word_of_commit_; }
  // Between transactions, after the gateway has been sent a ticket with a page.
  [[nodiscard]] Result<> begin_receipts();

  // Sends the link's replies as the next frame.
  [[nodiscard]] Result<> send(Instant deadline);
  // Whether the gateway may be holding requests back until it gets a frame.
  [[nodiscard]] bool fills_window() const {
    return link_.inbox().consumed() - told_answered_ >= kRequestWindow / 2;
  }
  // Whether a pipeline's next receipts may not fit. It is better to make room before it takes row locks.
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }
  [[nodiscard]] Result<> flush_until_acknowledged();

  Result<Receipt> before_commit(std::optional<std::string_view> last_tag, bool may_be_secret) override;
  void committed() override { is_partly_done_ = true; }  // Until its request ends.
  Result<> before_lasting_effect(sql::Tie gained) override;

 private:
  // Whether the present request has shown nothing and done nothing lasting.
  [[nodiscard]] bool can_repeat_request() const;
  [[nodiscard]] Place place() const;
  [[nodiscard]] Place place_in_request() const;
  void gather_changes();
  // False if it does not fit.
  [[nodiscard]] bool make_receipt(std::optional<std::string_view> last_tag);
  void keep(const FrameHead& head, ByteView changes, ByteView body);
  void forget_acknowledged();

  Link& link_;
  GatewayEnd& gateway_;
  sql::Ticket& ticket_;
  std::function<Result<>()> flush_;
  sql::Session* session_ = nullptr;
  sql::Movable* movable_ = nullptr;

  Place boundary_;  // After the last request that has ended.
  bool in_request_ = false;
  bool owes_ready_ = false;
  bool is_fresh_query_ = false;  // It began outside any transaction, so a move may run it a second time.
  bool copies_in_ = false;
  bool has_shown_ = false;  // A frame has told of this request.
  std::size_t earlier_reply_bytes_ = 0;
  bool is_partly_done_ = false;
  bool is_known_as_partly_done_ = false;
  bool has_lost_pipeline_ = false;
  bool lacks_receipts_ = false;  // As the gateway knows.
  bool owes_word_of_commit_ = false;
  std::uint64_t suspected_until_ = 0;  // An offset in the requests.
  sql::Tie tie_{};

  std::uint64_t last_number_ = 0;
  std::uint64_t told_answered_ = 0;
  bool wants_acknowledgement_ = false;
  bool is_crowded_ = false;
  // The newest frames, from number `first_kept_` on, as far as a receipt could hold them.
  Bytes kept_;
  std::uint64_t first_kept_ = 1;
  Bytes changes_;  // Gathered for the next frame.
  Bytes receipt_;
};

}  // namespace tideline::pgwire
