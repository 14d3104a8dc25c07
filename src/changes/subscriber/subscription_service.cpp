#include "changes/subscriber/subscription_service.h"

#include <ranges>

#include "changes/subscriber/publisher_catalog.h"
#include "changes/subscriber/slot_identity.h"
#include "changes/subscriber/subscription_worker.h"
#include "runtime/either_stop.h"
#include "sql/exec/runtime.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

constexpr Duration kCatalogGap = 50ms;
constexpr Duration kPatienceWithStandby = 10s;

// libpq needs a thread. The session waits in a way that a cancel or a timeout can end.
void visit_publisher(sql::Runtime& session, const sql::Subscription& subscription,
                     const std::function<void(PublisherLink&)>& work) {
  std::exception_ptr failure;
  std::atomic<bool> done = false;
  Task task = start_task("sub-command", [&](const std::stop_token& stop) {
    try {
      PublisherLink link(subscription.conninfo, subscription.name, PublisherLink::Kind::kReplication, stop);
      work(link);
    } catch (...) {
      failure = std::current_exception();
    }
    done = true;
  });
  while (!done) session.sleep(2ms);
  task.join();
  if (failure) std::rethrow_exception(failure);
}

void drop_slot_over(PublisherLink& link, const std::string& slot) {
  link.query(fmt::format("DROP_REPLICATION_SLOT \"{}\" WAIT", slot));
}

// A standby may still show no slot of that name, or an older one, which has not come as far.
void await_new_slot(PublisherLink& link, const std::string& slot, Lsn start) {
  const std::string shows =
      fmt::format("SELECT 1 FROM pg_replication_slots WHERE slot_name = {} AND confirmed_flush_lsn >= '{}'",
                  sql::quote_literal(slot), start);
  for (const Instant deadline = now() + kPatienceWithStandby; link.query(shows).empty(); sleep_for(10ms)) {
    if (now() < deadline) continue;
    drop_slot_over(link, slot);
    throw sql::SqlError(sql::sqlstate::kNotInPrerequisiteState,
                        "the publisher's node is too far behind to show the new slot \"{}\"", slot)
        .with_hint("Try again once it has caught up, or connect to the primary.");
  }
}

}  // namespace

std::vector<sql::Subscriber::TableName> SubscriptionService::published_tables(
    sql::Runtime& session, const sql::Subscription& subscription) {
  RemoteTables tables;
  visit_publisher(session, subscription,
                  [&](PublisherLink& link) { tables = read_published_tables(link, subscription); });
  const auto names = std::views::keys(tables);
  return {names.begin(), names.end()};
}

sql::PublisherPosition SubscriptionService::create_slot(sql::Runtime& session,
                                                        const sql::Subscription& subscription) {
  sql::PublisherPosition start;
  visit_publisher(session, subscription, [&](PublisherLink& link) {
    if (link.is_tideline()) require_telling_shard(link);
    start = identify_publisher(link);
    const std::string command =
        fmt::format("CREATE_REPLICATION_SLOT \"{}\" LOGICAL pgoutput {}", subscription.slot,
                    subscription.failover ? "(SNAPSHOT 'nothing', FAILOVER)" : "NOEXPORT_SNAPSHOT");
    start.position = sql::must(Lsn::parse(link.query_row(command, 2)[1]));
    if (!link.is_tideline()) return;
    // By the first start, the slot may be another.
    await_new_slot(link, subscription.slot, start.position);
    adopt(read_shard_slot(link, subscription.slot), start);
  });
  return start;
}

sql::PublisherPosition SubscriptionService::locate_slot(sql::Runtime& session,
                                                        const sql::Subscription& subscription) {
  sql::PublisherPosition start;
  visit_publisher(session, subscription,
                  [&](PublisherLink& link) { start = start_of_slot(link, subscription.slot); });
  return start;
}

void SubscriptionService::drop_slot(sql::Runtime& session, const sql::Subscription& subscription) try {
  visit_publisher(session, subscription,
                  [&](PublisherLink& link) { drop_slot_over(link, subscription.slot); });
} catch (sql::SqlError& error) {
  if (error.state == sql::sqlstate::kUndefinedObject) return;  // An earlier try came that far.
  error.hint = "To leave the slot there, first DISABLE the subscription and SET (slot_name = NONE).";
  throw;
}

void SubscriptionService::resume(sql::Engine& engine) {
  const MutexLock turn(turn_);
  if (supervisor_.joinable()) return;
  supervisor_ =
      start_task("subscriptions", [this, &engine](const std::stop_token& stop) { supervise(engine, stop); });
}

void SubscriptionService::pause() {
  const MutexLock turn(turn_);
  supervisor_ = {};
}

std::shared_ptr<void> SubscriptionService::hold_back(std::uint32_t subscription) {
  const MutexLock lock(mutex_);
  return {nullptr, [this, entry = held_back_.insert(subscription)](void*) {
            const MutexLock releasing(mutex_);
            held_back_.erase(entry);
          }};
}

std::vector<sql::SubscriptionActivity> SubscriptionService::activities() const {
  const MutexLock lock(mutex_);
  std::vector<sql::SubscriptionActivity> all;
  all.reserve(activities_.size());
  for (const auto& [oid, activity] : activities_) all.push_back(activity);
  return all;
}

void SubscriptionService::supervise(sql::Engine& engine, const std::stop_token& stop) {
  Workers workers;
  do {
    const Result<sql::CatalogPtr> catalog = engine.saved_catalog(kCatalogGap);
    if (!catalog) continue;
    follow_catalog(engine, **catalog, workers);
    // Most shards never have one.
    if (!(*catalog)->subscriptions.empty()) expect_subscriptions();
    const EitherStop woken(stop, expected_.get_token());
    while (sleep_for(1h, woken.token())) {
    }
  } while (sleep_for(kCatalogGap, stop));
  for (const auto& [oid, worker] : workers) worker.task.request_stop();
}

void SubscriptionService::follow_catalog(sql::Engine& engine, const sql::Catalog& catalog, Workers& workers) {
  std::map<sql::Oid, const sql::Subscription*> wanted;
  MutexLock lock(mutex_);
  std::erase_if(activities_, [&](const auto& entry) { return !catalog.subscriptions.contains(entry.first); });
  for (const auto& [oid, subscription] : catalog.subscriptions) {
    sql::SubscriptionActivity& shown = activities_[oid];
    std::tie(shown.oid, shown.name, shown.enabled) = std::tie(oid, subscription->name, subscription->enabled);
    if (subscription->enabled && !held_back_.contains(oid)) wanted[oid] = subscription.get();
  }
  lock.unlock();
  std::erase_if(workers, [&](const auto& entry) {
    return !wanted.contains(entry.first) || wanted.at(entry.first)->revision != entry.second.revision;
  });
  for (const auto& [oid, subscription] : wanted) {
    if (workers.contains(oid)) continue;
    workers[oid] = {subscription->revision,
                    start_worker(engine, *subscription, catalog.find_role(subscription->owner)->name)};
  }
}

Task SubscriptionService::start_worker(sql::Engine& engine, const sql::Subscription& subscription,
                                       std::string owner) {
  const auto show = [this, oid = subscription.oid](const Assignment::Update& update) {
    const MutexLock lock(mutex_);
    if (const auto found = activities_.find(oid); found != activities_.end()) update(found->second);
  };
  return start_task("subscription", std::bind_front(follow_publisher, Assignment{engine, subscription,
                                                                                 std::move(owner), show}));
}

}  // namespace tideline::changes
