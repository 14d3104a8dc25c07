#include "changes/subscriber/tail_check.h"

#include "base/checksum.h"
#include "changes/message.h"
#include "changes/subscriber/publisher_catalog.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

sql::SqlError other_log(std::string_view difference, Lsn position) {
  return sql::SqlError(kPublisherWentBack, "the publisher's log is not the one that was followed: {} at {}",
                       difference, position)
      .with_hint(std::string(kCopyAnew));
}

sql::StreamFilter filter_of(const sql::Subscription& subscription) {
  return {quoted_list(subscription.publications), subscription.origin == "none"};
}

std::string options_of_stream(const sql::StreamFilter& filter, int major_version) {
  std::string names;
  // Replication commands know no backslashes.
  for (const char letter : filter.publications) names.append(letter == '\'' ? 2 : 1, letter);
  if (filter.only_own && major_version < 16) throw sql::unsupported("origin = none before PostgreSQL 16");
  return fmt::format("publication_names '{}'{}", names, filter.only_own ? ", origin 'none'" : "");
}

// A stream would read on past `end`, where those publications may be gone.
void peek_at_tail(PublisherLink& link, const std::string& slot, const sql::StreamTail& tail, Lsn end) {
  TailCheck check(tail, end, confirmed_position_of(link, slot));
  const std::string begins = fmt::format(
      "SELECT ('x' || encode(substr(data, 2, 8), 'hex'))::bit(64)::int8,"
      " ('x' || encode(substr(data, 10, 8), 'hex'))::bit(64)::int8"
      " FROM pg_logical_slot_peek_binary_changes({}, '{}', NULL, 'proto_version', '1',"
      " 'publication_names', {}{}) WHERE substr(data, 1, 1) = 'B'",
      sql::quote_literal(slot), end, sql::quote_literal(tail.filter.publications),
      tail.filter.only_own ? ", 'origin', 'none'" : "");
  for (const std::vector<std::string>& row : link.query(begins, 2))
    (void)check.is_repeated(incoming::Begin::of(Lsn(std::stoull(row[0])), std::stoll(row[1])));
  check.pass(end);
}

sql::StreamTail skim_stream(PublisherLink link, const sql::Subscription& subscription, Lsn from, Lsn to) {
  sql::StreamTail tail;
  start_stream(link, subscription, from, tail);
  Instant heard_at = now();
  for (Instant asked_at = now(); now() < heard_at + link.longest_silence();) {
    if (now() > asked_at + 100ms) {
      Bytes question;
      constexpr std::uint64_t kNone = 0;
      put_fields(question, 'r', kNone, kNone, kNone, kNone, char{1});
      link.send(question);
      asked_at = now();
    }
    const std::optional<ByteView> bytes = link.receive(1s);
    if (!bytes) break;
    if (bytes->empty()) continue;
    heard_at = now();
    const incoming::Message message = incoming::parse(*bytes);
    if (std::holds_alternative<incoming::Keepalive>(message.content) && message.position >= to) return tail;
    if (const auto* begin = std::get_if<incoming::Begin>(&message.content)) {
      if (begin->commit >= to) return tail;
      tail = {tail.filter, begin->commit, begin->time};
    }
  }
  throw sql::SqlError(kConnectionFailure, "the publisher's stream has ended, or fallen silent");
}

}  // namespace

void set_former_tail_aside(const sql::Subscription& subscription, sql::PublisherPosition& reached) {
  const sql::StreamTail& tail = reached.tail;
  if (!tail.filter.publications.empty() && tail.filter != filter_of(subscription) &&
      tail.start < reached.position)
    reached.former_tails[reached.position] = tail;
}

void check_former_tails(const Assignment& assignment, const std::map<Lsn, sql::StreamTail>& tails,
                        Lsn slot_position, const std::stop_token& stop) {
  for (const auto& [end, tail] : tails) {
    if (end <= slot_position) continue;
    PublisherLink link = assignment.connect(PublisherLink::Kind::kPlain, stop);
    peek_at_tail(link, assignment.subscription.slot, tail, end);
  }
}

void start_stream(PublisherLink& link, const sql::Subscription& subscription, Lsn position,
                  sql::StreamTail& tail) {
  const sql::StreamFilter filter = filter_of(subscription);
  const std::string options = options_of_stream(filter, link.major_version());
  // A shard that gives up commits gives up their slots.
  if (tail.filter != filter || link.is_tideline()) tail = {filter, position};
  link.start_copy(fmt::format("START_REPLICATION SLOT \"{}\" LOGICAL {} (proto_version '1', {}{})",
                              subscription.slot, tail.start, options,
                              subscription.binary && link.major_version() >= 14 ? ", binary 'true'" : ""));
}

sql::StreamTail read_tail(const Assignment& assignment, PublisherLink stream, Lsn from, Lsn to,
                          const std::stop_token& stop) {
  const std::string holds_slot = "SELECT FROM pg_replication_slots WHERE active_pid = " +
                                 sql::quote_literal(stream.query_row("SELECT pg_backend_pid()", 1)[0]);
  const sql::StreamTail tail = skim_stream(std::move(stream), assignment.subscription, from, to);
  PublisherLink link = assignment.connect(PublisherLink::Kind::kPlain, stop);
  while (!link.query(holds_slot).empty() && sleep_for(10ms, stop)) {
  }
  return tail;
}

bool TailCheck::is_repeated(const incoming::Begin& begin) {
  pass(begin.commit);
  if (begin.commit < tail_.start || begin.commit >= end_) return false;
  if (!std::exchange(awaits_commit_, false) || begin.commit != tail_.start || begin.time != tail_.commit_time)
    throw other_log("it has another commit", begin.commit);
  return true;
}

void TailCheck::pass(Lsn position) {
  if (awaits_commit_ && position > tail_.start) throw other_log("it lacks the commit", tail_.start);
  checked_ = std::max(checked_, position);
}

}  // namespace tideline::changes
