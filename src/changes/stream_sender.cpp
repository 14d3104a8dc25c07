#include "changes/stream_sender.h"

#include "changes/change_decoder.h"
#include "changes/message.h"
#include "runtime/promise.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/slot_tree.h"
#include "sql/exec/runtime.h"

namespace tideline::changes {
namespace {

using sql::must;
using sql::SqlError;

constexpr Duration kListeningGap = 50ms;
// A busy log is saved thousands of times a second, and each stream would wake and send for each time.
constexpr Duration kRoundTime = 5ms;
constexpr Duration kMemoryGap = 2ms;
constexpr Duration kLongestKeepaliveGap = 10s;
// For the confirmation of what was sent. Well within the time that a switchover leaves to sessions.
constexpr Duration kLastWordPatience = 250ms;
constexpr std::size_t kBytesBetweenLooks = 256 * kKiB;

// Not an error: the client has ended the copy, perhaps in the middle of a transaction.
struct CopyEnded : std::exception {};

ByteView require_read(const Result<ByteView>& records, Lsn from) {
  if (records) return *records;
  throw SqlError(sql::sqlstate::kIoError, "could not read the log at {} for the replication slot: {}", from,
                 records.error().message);
}

class StreamSender {
 public:
  StreamSender(sql::Runtime& session, SlotLease& lease, SavedLog& log, const StartReplication& command,
               StreamAccount account)
      : session_(session),
        client_(session.client),
        lease_(lease),
        log_(log),
        unreported_(command.publications),
        timeout_(1ms * sql::parse_milliseconds("wal_sender_timeout",
                                               session.setting("wal_sender_timeout").value_or(""))),
        confirmed_(lease.slot().confirmed),
        sent_(std::max(confirmed_, command.from)),
        decoder_(session.services, session,
                 {.publications = command.publications,
                  .binary = command.binary,
                  .messages = command.messages,
                  .only_own = command.only_own,
                  .restart = lease.slot().restart,
                  .confirmed = sent_,
                  .account = with_pause(std::move(account)),
                  .on_left_out = [this] { attend(); }}) {
    client_.copy_both_listen(std::bind_front(&StreamSender::hear_while_blocked, this));
  }
  StreamSender(const StreamSender&) = delete;
  StreamSender& operator=(const StreamSender&) = delete;
  ~StreamSender() { client_.copy_both_listen(nullptr); }

  void run() try {
    must(client_.copy_both_start(timeout_));
    const MessageSink sink = std::bind_front(&StreamSender::send_change, this);
    while (true) {
      const Instant began = now();
      const Lsn from = decoder_.position();
      send_until(log_.end(), sink);
      if (sent_ > announced_ && now() >= announced_at_ + kListeningGap) send_keepalive(false);
      must(client_.copy_both_flush());
      if (decoder_.position() == from) {
        log_.await_more(from, now() + kListeningGap);
      } else if (const Instant at = now(); at < began + kRoundTime) {
        sleep_for(began + kRoundTime - at, session_.killed());
      }
    }
  } catch (const CopyEnded&) {
    must(client_.copy_out_done());
  } catch (const SqlError&) {
    hear_leftovers();
    throw;
  }

 private:
  // Or until no more can be read.
  void send_until(Lsn end, const MessageSink& sink) {
    for (bool has_more = true; has_more;) {
      attend();
      const ByteView records = read_log();
      if (!records.empty()) watch_publications();
      decoder_.feed(records, sink);
      pass_decoded_log();
      has_more = !records.empty() && decoder_.position() < end;
    }
  }

  // The client is heard, and gets keepalives, while a row waits for memory.
  StreamAccount with_pause(StreamAccount account) {
    account.pause = [this] {
      attend();
      session_.sleep(kMemoryGap);
    };
    return account;
  }

  // The archive may stall, and confirmations must be heard meanwhile.
  ByteView read_log() {
    const Lsn from = decoder_.position();
    if (from >= session_.services.database.cache().log().start()) return read_for_slot(log_, from);
    const Promise<Result<ByteView>> records;
    const Task reader = start_task(
        "slot-archive", [&](const std::stop_token& /*stop*/) { records.keep(log_.read(from, Lsn::max())); });
    while (!records.wait_until(now() + kListeningGap)) hear_all();
    return require_read(records.get(), from);
  }

  // As PostgreSQL, it warns of a publication that did not exist when rows were written. Nothing in the log
  // shows that, so it goes by the catalog, which is at least as new as the records.
  void watch_publications() {
    txn::Transaction brief(session_.services.database);
    brief.begin();
    const sql::CatalogPtr catalog = session_.services.catalogs.get(brief, must(brief.latest_snapshot()));
    std::pair<Lsn, std::string> youngest;
    for (const std::string& name : unreported_) {
      const sql::Publication* found = sql::find_publication(*catalog, name);
      youngest = std::max(youngest, {found != nullptr ? Lsn(found->named_at) : Lsn::max(), name});
    }
    const std::optional<TreeId> slots = must(sql::find_slot_tree(brief, must(brief.latest_snapshot())));
    decoder_.watch_commits(youngest.first, slots ? serial_of(*slots) : 0, [this, name = youngest.second] {
      if (std::erase(unreported_, name) == 0) return;
      session_.warn(sql::sqlstate::kNotInPrerequisiteState,
                    fmt::format("publication \"{}\" is missing, or newer than some changes", name));
    });
  }

  // A timeline whose primary has let no client in may be abandoned, and its positions used again, while
  // slots stay valid. Such a primary renews no lease.
  void pass_decoded_log() {
    if (std::exchange(timeline_start_, decoder_.timeline_start()) != decoder_.timeline_start())
      timeline_met_at_ = now();
    if (lease_.renewed_at() >= timeline_met_at_) sent_ = std::max(sent_, decoder_.position());
  }

  void send_change(Lsn position, ByteView change) {
    message_.clear();
    put_fields(message_, 'w', position.offset(), position.offset(), clock_);
    must(client_.copy_out_data(message_.append(change)));
    // A message that is not transactional stands for its own commit.
    if (change.starts_with('C') || (change.starts_with('M') && change[1] == 0))
      sent_ = last_commit_ = position;
    bytes_since_look_ += message_.size();
    if (message_.size() > kBytesBetweenLooks) Bytes().swap(message_);
    if (bytes_since_look_ >= kBytesBetweenLooks) attend();
  }

  // Clients may confirm its position, so every commit up to there must have been sent.
  void send_keepalive(bool asks_for_reply) {
    message_.clear();
    put_fields(message_, 'k', sent_.offset(), clock_, static_cast<char>(asks_for_reply));
    owes_reply_ = false;
    must(client_.copy_out_data(message_));
    announced_ = sent_;
    announced_at_ = now();
  }

  // All that must go on, however long a transaction or a stretch without changes is. It returns only while
  // the slot is this session's.
  void attend() {
    bytes_since_look_ = 0;
    clock_ = sql::timestamp_of(wall_now());
    share_processor();
    if (now() < attended_at_ + kListeningGap / 2) return;
    for (converse(); !lease_.is_fresh(); converse()) session_.sleep(kListeningGap);
    attended_at_ = now();
  }

  void hear_all() {
    while (client_.copy_both_poll()) {
      const std::optional<ByteView> feedback = must(client_.copy_in_read());
      if (!feedback) throw CopyEnded();
      hear(*feedback);
    }
  }

  bool hear_while_blocked(ByteView feedback) try {
    hear(feedback);
    return true;
  } catch (const SqlError&) {
    return false;
  }

  // A client may confirm and hang up while it is being sent more.
  void hear_leftovers() try { hear_all(); } catch (const CopyEnded&) {
    return;
  } catch (const SqlError&) {
    return;
  }

  void take_leave() {
    send_keepalive(true);
    must(client_.copy_both_flush());
    const Instant deadline = now() + kLastWordPatience;
    for (; received_ < last_commit_ && now() < deadline; hear_all()) session_.sleep(1ms);
    must(client_.copy_both_hang_up());
  }

  void converse() {
    session_.check_interrupts();
    sql::require_replication_right(session_);
    hear_all();
    if (client_.copy_both_must_end()) take_leave();
    // Counted from the question, so that a stall of this node is not held against the client.
    if (asked_at_ && now() > *asked_at_ + timeout_ / 2)
      throw SqlError(sql::sqlstate::kAdminShutdown, "terminating connection due to wal_sender_timeout");
    const bool asks = !asked_at_ && timeout_ != Duration() && now() > heard_at_ + timeout_ / 2;
    if (asks || owes_reply_ || now() > announced_at_ + (sent_ > announced_ ? 1s : kLongestKeepaliveGap))
      send_keepalive(asks);
    must(client_.copy_both_flush());
    if (asks) asked_at_ = now();
  }

  void hear(ByteView feedback) {
    heard_at_ = now();
    asked_at_.reset();
    Decoder in(feedback);
    const char kind = in.get<char>();
    if (kind == 'h') return;  // A standby's oldest transaction, which means nothing here.
    const Lsn written(std::byteswap(in.get<std::uint64_t>()));
    const Lsn flushed(std::byteswap(in.get<std::uint64_t>()));
    in.get_raw(2 * sizeof(std::uint64_t));  // What it has applied, and its clock.
    const bool wants_reply = in.get<char>() != 0;
    if (kind != 'r' || !in.ok())
      throw SqlError(sql::sqlstate::kProtocolViolation, "unexpected message in a replication stream");
    received_ = std::max({received_, written, flushed});
    // It cannot have what was never sent.
    if (const Lsn confirmed = std::min(flushed, sent_); confirmed >= confirmed_) {
      lease_.advance(decoder_.restart_for(confirmed), confirmed, last_commit_ > confirmed_);
      confirmed_ = confirmed;
    }
    owes_reply_ = owes_reply_ || wants_reply;
  }

  sql::Runtime& session_;
  sql::Client& client_;
  SlotLease& lease_;
  SavedLog& log_;
  std::vector<std::string> unreported_;  // The publications of which it has not warned.
  const Duration timeout_;
  Lsn confirmed_;
  Lsn sent_;  // The client has been sent, or did not want, every commit up to here.
  ChangeDecoder decoder_;

  Lsn last_commit_ = sent_;  // A position that the client names may be past commits of an earlier connection.
  Lsn received_ = sent_;
  bool owes_reply_ = false;
  Lsn timeline_start_;
  Instant timeline_met_at_;
  Lsn announced_;
  Instant announced_at_;
  Instant attended_at_;
  Instant heard_at_ = now();
  std::optional<Instant> asked_at_;
  std::int64_t clock_ = 0;
  std::size_t bytes_since_look_ = 0;
  Bytes message_;
};

}  // namespace

ByteView read_for_slot(SavedLog& log, Lsn from, Lsn limit) {
  return require_read(log.read(from, limit), from);
}

void send_stream(sql::Runtime& session, SlotLease& lease, SavedLog& log, const StartReplication& command,
                 StreamAccount account) {
  StreamSender(session, lease, log, command, std::move(account)).run();
}

}  // namespace tideline::changes
