#include "changes/subscriber/stream_receiver.h"

#include <deque>

#include "base/logging.h"
#include "changes/message.h"
#include "changes/subscriber/row_applier.h"
#include "changes/subscriber/tail_check.h"
#include "pages/pages.h"

namespace tideline::changes {
namespace {

using sql::SqlError;

constexpr Duration kLookGap = 20ms;
constexpr Duration kIdleStoreGap = 200ms;
constexpr Duration kReportGap = 1s;
constexpr Duration kBusyReportGap = 200ms;  // The publisher's question may be queued behind slow rows.
// Rows of so many messages are fetched from the disk together.
constexpr std::size_t kBatchMessages = 128;
constexpr std::size_t kBatchBytes = kMiB;

class StreamReceiver {
 public:
  StreamReceiver(const Assignment& assignment, LocalSession& session, PublisherLink& link,
                 const sql::PublisherPosition& stored, Lsn slot_position)
      : assignment_(assignment),
        session_(session),
        link_(link),
        rows_(session, assignment, session.progress()),
        tail_(stored.tail, stored.position, slot_position),
        stored_(stored),
        passed_(stored_.position),
        stored_by_(session.runtime().transaction.dependency()) {
    for (const auto& [entry, copy] : session.progress()) {
      if (copy.position > stored.position && copy.tail.filter == stored.tail.filter)
        tails_of_copies_.try_emplace(copy.position, copy.tail, copy.position,
                                     std::max(slot_position, stored.tail.start));
    }
  }

  [[noreturn]] void run() try {
    while (true) {
      receive_batch();
      for (const incoming::Message& message : batch_) {
        if (const auto* change = std::get_if<incoming::RowChange>(&message.content))
          rows_.anticipate(*change);
      }
      session_.sql().read_anticipated();
      for (const incoming::Message& message : batch_) {
        position_ = message.position;
        received_ = std::max(received_, position_);
        sent_at_ = message.sent_at;
        std::visit([this](const auto& content) { this->take(content); }, message.content);
        if (open_commit_ && now() >= confirmed_at_ + kBusyReportGap) confirm();
      }
      if (!batch_.empty()) heard_at_ = now();
      if (owes_reply_ || now() >= looked_at_ + kLookGap) look_around();
    }
  } catch (SqlError& error) {
    if (open_commit_)
      error.message += fmt::format(", in the publisher's transaction that commits at {}", *open_commit_);
    if (error.state != kConnectionFailure && error.state != sql::sqlstate::kAdminShutdown) {
      assignment_.show([&](sql::SubscriptionActivity& shown) {
        shown.failed_before = open_commit_ ? *open_commit_ + 1 : Lsn::max();
      });
    }
    throw;
  }

 private:
  void receive_batch() {
    batch_.clear();
    if (bytes_.capacity() > 4 * kBatchBytes) Bytes().swap(bytes_);
    bytes_.clear();
    for (std::size_t count = 0; count < kBatchMessages && bytes_.size() < kBatchBytes; ++count) {
      const std::optional<ByteView> message = link_.receive(count == 0 ? kLookGap : Duration());
      if (!message) throw SqlError(kConnectionFailure, "the publisher ended the stream");
      if (message->empty()) break;
      Encoder(bytes_).put_sized(*message);
    }
    for (Decoder in(bytes_); !in.finished();) batch_.push_back(incoming::parse(in.get_sized()));
  }

  static void require_order(bool holds) {
    if (!holds)
      throw SqlError(sql::sqlstate::kProtocolViolation, "the publisher sent a message out of order");
  }
  [[nodiscard]] bool skips() const {
    return repeats_ || open_commit_ == Lsn(assignment_.subscription.skipped_commit);
  }

  void take(const incoming::Remark& /*remark*/) {}
  void take(const incoming::Relation& relation) { rows_.learn(relation); }

  void take(const incoming::Keepalive& keepalive) {
    owes_reply_ = owes_reply_ || keepalive.wants_reply;
    if (open_commit_) return;
    pass(position_);
    passed_ = std::max(passed_, position_);
  }

  void take(const incoming::Begin& begin) {
    require_order(!open_commit_);
    repeats_ = tail_.is_repeated(begin);
    for (auto& [end, tail] : tails_of_copies_) (void)tail.is_repeated(begin);
    require_order(repeats_ || begin.commit >= stored_.position);
    open_commit_ = begin.commit;
    rows_.learn(begin);
    stored_.tail.start = begin.commit;
    stored_.tail.commit_time = begin.time;
    stored_.former_tails.clear();
    if (!repeats_) session_.begin_applying();
  }

  // A row's change, or a truncation.
  void take(const auto& change) {
    require_order(open_commit_.has_value());
    rows_.learn(change);
    if (!skips()) rows_.apply(change, open_commit_.value_or(Lsn()));
  }

  void take(const incoming::Commit& commit) {
    require_order(open_commit_ && commit.end > *open_commit_);
    pass(commit.end);
    if (repeats_) return open_commit_.reset();
    store(commit.end);
    if (skips()) {
      report_warning("subscription.skipped",
                     "subscription {} has skipped the transaction that commits at {}, as told",
                     assignment_.subscription.name, Lsn(assignment_.subscription.skipped_commit));
    }
    open_commit_.reset();
    last_commit_time_ = commit.time;
    applied_at_ = stored_at_;
  }

  void pass(Lsn position) {
    tail_.pass(position);
    for (auto& [end, tail] : tails_of_copies_) tail.pass(position);
  }

  void store(Lsn position) {
    stored_.position = position;
    stored_by_ = session_.commit(sql::kStreamEntry, stored_);
    stored_at_ = now();
  }

  void look_around() {
    looked_at_ = now();
    if (looked_at_ > heard_at_ + link_.longest_silence())
      throw SqlError(kConnectionFailure, "the publisher has been silent for a minute or more");
    // Even log without changes is confirmed only once that is stored. So a slot that is ahead proves a gap.
    if (!open_commit_ && passed_ > stored_.position && looked_at_ >= stored_at_ + kIdleStoreGap) {
      session_.begin();
      store(passed_);
    }
    if (tail_.is_done() && stored_.position > (unsaved_.empty() ? saved_ : unsaved_.back().second))
      unsaved_.emplace_back(stored_by_, stored_.position);
    const Lsn saved_here = session_.runtime().services.database.cache().log().saved().get();
    const Lsn before = saved_;
    for (; !unsaved_.empty() && unsaved_.front().first <= saved_here; unsaved_.pop_front())
      saved_ = unsaved_.front().second;
    if (std::exchange(owes_reply_, false) || saved_ > before || looked_at_ >= confirmed_at_ + kReportGap)
      confirm();
    assignment_.show(std::bind_front(&StreamReceiver::describe, this));
  }

  void confirm() {
    Bytes message;
    const bool asks_for_reply = now() >= heard_at_ + kReportGap;
    put_fields(message, 'r', saved_.offset(), saved_.offset(), saved_.offset(), sql::timestamp_of(wall_now()),
               static_cast<char>(asks_for_reply));
    link_.send(message);
    confirmed_at_ = now();
  }

  void describe(sql::SubscriptionActivity& shown) const {
    const std::int64_t time = sql::timestamp_of(wall_now());
    const bool is_idle = !open_commit_ && now() >= applied_at_ + kReportGap;
    shown.streams = true;
    shown.received = received_;
    if (std::exchange(shown.sent_at, sent_at_) != sent_at_) shown.received_at = time;
    if (saved_ > shown.saved) std::tie(shown.saved, shown.saved_at) = std::tie(saved_, time);
    const bool has_applied = last_commit_time_ > 0;
    shown.lag =
        is_idle || !has_applied ? Duration() : 1us * std::max<std::int64_t>(0, time - last_commit_time_);
    if ((has_applied || is_idle) && tail_.is_done() && stored_.position >= shown.failed_before)
      shown.error.reset();
  }

  const Assignment& assignment_;
  LocalSession& session_;
  PublisherLink& link_;
  RowApplier rows_;
  TailCheck tail_;
  std::map<Lsn, TailCheck> tails_of_copies_;
  Bytes bytes_;
  std::vector<incoming::Message> batch_;

  // Positions of the publisher: saved_ <= stored_. Every commit before passed_ has been applied.
  sql::PublisherPosition stored_;
  Lsn passed_;
  Lsn saved_;
  Lsn received_;
  Lsn position_;  // Of the present message.
  std::optional<Lsn> open_commit_;
  bool repeats_ = false;                     // That commit is here already.
  Lsn stored_by_;                            // The commit of this shard that wrote stored_.
  std::deque<std::pair<Lsn, Lsn>> unsaved_;  // Some such commits, each with what it stored.

  bool owes_reply_ = false;
  std::int64_t sent_at_ = 0;
  std::int64_t last_commit_time_ = 0;
  Instant heard_at_ = now();
  Instant applied_at_ = now();
  Instant looked_at_;
  Instant stored_at_;
  Instant confirmed_at_;
};

}  // namespace

void receive_stream(const Assignment& assignment, LocalSession& session, PublisherLink& link,
                    const sql::PublisherPosition& stored, Lsn slot_position) {
  StreamReceiver(assignment, session, link, stored, slot_position).run();
}

}  // namespace tideline::changes
