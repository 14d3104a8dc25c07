#include "changes/subscriber/subscription_worker.h"

#include "base/logging.h"
#include "changes/subscriber/first_copy.h"
#include "changes/subscriber/publisher_catalog.h"
#include "changes/subscriber/slot_identity.h"
#include "changes/subscriber/stream_receiver.h"
#include "changes/subscriber/tail_check.h"
#include "runtime/backoff.h"

namespace tideline::changes {
namespace {

using sql::SqlError;
using sql::sqlstate::kNotInPrerequisiteState;

constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 5s;

void require_own_slot(const sql::Subscription& subscription, const sql::Catalog& catalog) {
  if (subscription.shard_id == catalog.shard_id) return;
  throw SqlError(kNotInPrerequisiteState,
                 "this shard is a restored copy, and slot \"{}\" belongs to the original", subscription.slot)
      .with_hint(
          "If the original is gone for good, take the slot with ALTER SUBSCRIPTION ... SET (slot_name = "
          "...).");
}

void require_same_history(PublisherLink& link, const sql::PublisherPosition& stored,
                          const sql::PublisherPosition& present) {
  if (stored.system_id != present.system_id) {
    throw SqlError(kNotInPrerequisiteState,
                   "the publisher is system {}, but the subscription has followed {}", present.system_id,
                   stored.system_id);
  }
  const Lsn end = end_of_timeline(link, stored.timeline);
  if (end >= stored.position) return;
  throw SqlError(link.is_standby() ? kConnectionFailure : kPublisherWentBack,
                 "the publisher's log ends at {}{}, but this shard has its commits up to {}", end,
                 end < present.position ? " on the timeline that was followed" : "", stored.position);
}

// A publisher would begin at the slot's position without a word. Gives that position.
Lsn require_no_gap(const Assignment& assignment, const std::stop_token& stop, Lsn stored) {
  PublisherLink link = assignment.connect(PublisherLink::Kind::kPlain, stop);
  require_publications(link, assignment.subscription);
  const Lsn confirmed = confirmed_position_of(link, assignment.subscription.slot);
  if (confirmed <= stored) return confirmed;
  throw SqlError(kNotInPrerequisiteState,
                 "changes would be missed: this shard has them up to {}, but slot \"{}\" has moved on to {}",
                 stored, assignment.subscription.slot, confirmed)
      .with_detail(
          "The shard was rolled back or restored, or the slot was replaced, or another consumer has used it.")
      .with_hint(std::string(kCopyAnew));
}

[[noreturn]] void copy_and_apply(const Assignment& given, const std::stop_token& stop) {
  const sql::Subscription& subscription = given.subscription;
  LocalSession session(given, stop);
  given.show([&](sql::SubscriptionActivity& shown) { shown.session = session.sql().id(); });
  require_own_slot(subscription, *session.runtime().latest_catalog());

  PublisherLink link = given.connect(PublisherLink::Kind::kReplication, session.ended());
  const Assignment assignment = given.at_host_of(link);
  const sql::PublisherPosition present = identify_publisher(link);
  std::map<sql::Oid, sql::PublisherPosition> progress = session.progress();
  sql::PublisherPosition& stored = progress[sql::kStreamEntry];
  if (stored.system_id.empty()) {  // The user has made the slot.
    stored = start_of_slot(link, subscription.slot);
    session.begin();
    session.commit(sql::kStreamEntry, stored);
  }
  for (const auto& [entry, reached] : progress) {
    if (reached.position >= stored.position) require_same_history(link, reached, present);
  }
  const Lsn confirmed = require_no_gap(assignment, session.ended(), stored.position);
  // By now that node has the stored position, so it shows any slot that could pass for ours.
  std::optional<ShardSlot> shard_slot;
  if (link.is_tideline()) {
    shard_slot = read_shard_slot(link, subscription.slot);
    require_followed(*shard_slot, stored);
  }
  std::map<Lsn, sql::StreamTail> former_tails;
  for (auto& [entry, reached] : progress) {
    if (!link.is_tideline()) set_former_tail_aside(subscription, reached);
    former_tails.insert(reached.former_tails.begin(), reached.former_tails.end());
  }
  check_former_tails(assignment, former_tails, confirmed, session.ended());
  assignment.show([&](sql::SubscriptionActivity& shown) {
    shown.failed_before = std::min(shown.failed_before, present.position);
    if (shown.error && shown.error->sqlstate == kConnectionFailure) shown.error.reset();
  });
  copy_new_tables(assignment, session, link, stored);
  start_stream(link, subscription, stored.position, stored.tail);
  if (!shard_slot) stored.timeline = present.timeline;
  if (shard_slot && note_followed(*shard_slot, stored)) {
    session.begin();
    session.commit(sql::kStreamEntry, stored);
  }
  // Only now can nobody else move the slot.
  const Lsn slot_position = require_no_gap(assignment, session.ended(), stored.position);
  receive_stream(assignment, session, link, stored, slot_position);
}

sql::Diagnostic failure_of(const std::function<void()>& work) try {
  work();
  return {};
} catch (const SqlError& error) {
  return error.to_diagnostic("ERROR");
} catch (const std::exception& error) {
  return SqlError(sql::sqlstate::kInternalError, "{}", error.what()).to_diagnostic("ERROR");
}

// A lost connection, a deadlock, a cancel, or a slot that a former primary still holds.
bool passes_by_itself(std::string_view state) {
  return state.starts_with("08") || state.starts_with("40") || state.starts_with("57") || state == "55006";
}

void disable(const Assignment& assignment, const std::stop_token& stop) {
  LocalSession session(assignment, stop);
  session.begin();
  session.hold_definition();
  const std::string name =
      session.runtime().latest_catalog()->subscriptions.at(assignment.subscription.oid)->name;
  session.run("ALTER SUBSCRIPTION " + quoted_list({&name, 1}) + " DISABLE; COMMIT");
}

}  // namespace

void follow_publisher(const Assignment& assignment, const std::stop_token& stop) {
  Backoff pauses(kShortestPause, kLongestPause);
  do {
    const Instant began = now();
    const sql::Diagnostic error = failure_of([&] { copy_and_apply(assignment, stop); });
    const bool was_ended = stop.stop_requested() || error.sqlstate == sql::sqlstate::kAdminShutdown;
    bool is_news = false;
    assignment.show([&](sql::SubscriptionActivity& shown) {
      shown.session = 0;
      shown.streams = false;
      shown.copying.clear();
      if (was_ended) return;
      ++(shown.tables_to_copy > 0 ? shown.copy_errors : shown.apply_errors);
      is_news = !shown.error || shown.error->message != error.message;
      shown.error = error;
    });
    if (is_news)
      report_warning("subscription.failed", "subscription {} has stopped: {}", assignment.subscription.name,
                     error.message);
    const bool disables = error.sqlstate == kPublisherWentBack ||
                          (assignment.subscription.disable_on_error && !passes_by_itself(error.sqlstate));
    if (disables && !was_ended && failure_of([&] { disable(assignment, stop); }).sqlstate.empty()) return;
    if (now() > began + kLongestPause) pauses.reset();
  } while (sleep_for(pauses.next(), stop));
}

}  // namespace tideline::changes
