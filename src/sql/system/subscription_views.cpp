#include "sql/system/subscription_views.h"

#include "sql/catalog/subscriptions.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "sql/subscriber.h"
#include "sql/types/log_position.h"

namespace tideline::sql {
namespace {

using enum TypeId;

bool reads_secrets(const Reader& reader) {
  return reader.environment.session().role(reader.catalog).superuser;
}

ViewValue position_if_any(Lsn position) { return only_if(position != Lsn(), position_value(position)); }

SystemView pg_subscription() {
  using R = const Subscription*;
  const auto all = [](const Catalog& catalog, Environment& /*environment*/) {
    std::vector<R> rows;
    rows.reserve(catalog.subscriptions.size());
    for (const auto& [oid, subscription] : catalog.subscriptions) rows.push_back(subscription.get());
    return rows;
  };
  return ViewBuilder<R>(kPgSubscriptionOid, "pg_subscription", all)
      .column("oid", kOid, &Subscription::oid)
      .column("subdbid", kOid, kDatabaseOid)
      .column("subskiplsn", kLsn, [](R r) { return position_value(Lsn(r->skipped_commit)); })
      .column("subname", kName, &Subscription::name)
      .column("subowner", kOid, &Subscription::owner)
      .column("subenabled", kBool, &Subscription::enabled)
      .column("subbinary", kBool, &Subscription::binary)
      .column("substream", kChar, &Subscription::streaming)
      .column("subtwophasestate", kChar, 'd')
      .column("subdisableonerr", kBool, &Subscription::disable_on_error)
      .column("subpasswordrequired", kBool, &Subscription::password_required)
      .column("subrunasowner", kBool, &Subscription::run_as_owner)
      .column("subfailover", kBool, &Subscription::failover)
      .column("subconninfo", kText,
              [](R r, const Reader& reader) { return only_if(reads_secrets(reader), r->conninfo); })
      .column("subslotname", kName, [](R r) { return only_if(!r->slot.empty(), r->slot); })
      .column("subsynccommit", kText, &Subscription::synchronous_commit)
      .column("subpublications", array_of(kText),
              [](R r) {
                ArrayBuilder names;
                for (const std::string& name : r->publications) names.add(Value::bytes(name));
                Arena arena;
                return ViewValue(names.finish(arena));
              })
      .column("suborigin", kText, &Subscription::origin)
      .build();
}

struct TableState {
  Oid subscription;
  Oid table;
  char state;
  Lsn copied_at;
};

std::vector<SubscriptionActivity> all_activities(const Catalog& catalog, Environment& environment) {
  const Subscriber* subscriber = environment.session().services.engine.subscriber();
  const auto known = subscriber != nullptr ? subscriber->activities() : std::vector<SubscriptionActivity>();
  std::vector<SubscriptionActivity> rows;
  for (const auto& [oid, subscription] : catalog.subscriptions) {
    const auto found = std::ranges::find(known, oid, &SubscriptionActivity::oid);
    rows.push_back(found != known.end() ? *found : SubscriptionActivity{.oid = oid});
    rows.back().name = subscription->name;
  }
  return rows;
}

std::vector<TableState> table_states(const Catalog& /*catalog*/, Environment& environment) {
  Runtime& runtime = environment.session();
  // The snapshot keeps the trees of a catalog that is no older.
  const txn::Snapshot held = must(runtime.transaction.latest_snapshot());
  const CatalogPtr catalog = runtime.latest_catalog();
  std::vector<TableState> rows;
  for (const SubscriptionActivity& activity : all_activities(*catalog, environment)) {
    const Subscription& subscription = *catalog->subscriptions.at(activity.oid);
    const auto position_of = [&](Oid entry) {
      return read_progress(runtime.transaction, held, subscription, entry)
          .value_or(PublisherPosition())
          .position;
    };
    for (const auto& [oid, table] : subscription.tables) {
      if (catalog->find_table(oid) == nullptr) continue;
      const Lsn copied_at = position_of(table.entry);
      char state = position_of(kStreamEntry) >= copied_at ? 'r' : 's';
      if (table.wants_copy && copied_at == Lsn()) state = activity.copying.contains(oid) ? 'd' : 'i';
      rows.push_back({subscription.oid, oid, state, copied_at});
    }
  }
  return rows;
}

SystemView pg_subscription_rel() {
  return ViewBuilder<TableState>(6102, "pg_subscription_rel", table_states)
      .column("srsubid", kOid, &TableState::subscription)
      .column("srrelid", kOid, &TableState::table)
      .column("srsubstate", kChar, &TableState::state)
      .column("srsublsn", kLsn, [](const TableState& row) { return position_if_any(row.copied_at); })
      .build();
}

SystemView pg_stat_subscription() {
  using R = const SubscriptionActivity&;
  const auto moment = [](std::int64_t SubscriptionActivity::* field) {
    return [field](R r) { return only_if(r.*field != 0, r.*field); };
  };
  return ViewBuilder<SubscriptionActivity>(12091, "pg_stat_subscription", all_activities)
      .column("subid", kOid, &SubscriptionActivity::oid)
      .column("subname", kName, &SubscriptionActivity::name)
      .column("worker_type", kText, [](R r) { return only_if(r.session != 0, "apply"); })
      .column("pid", kInt4, [](R r) { return only_if(r.session != 0, r.session); })
      .column("leader_pid", kInt4, Value())
      .column("relid", kOid, Value())
      .column("received_lsn", kLsn, [](R r) { return position_if_any(r.received); })
      .column("last_msg_send_time", kTimestampTz, moment(&SubscriptionActivity::sent_at))
      .column("last_msg_receipt_time", kTimestampTz, moment(&SubscriptionActivity::received_at))
      .column("latest_end_lsn", kLsn, [](R r) { return position_if_any(r.saved); })
      .column("latest_end_time", kTimestampTz, moment(&SubscriptionActivity::saved_at))
      .column("last_error", kText,
              [](R r, const Reader& reader) -> ViewValue {
                if (!r.error || !reads_secrets(reader)) return {};
                std::string text = r.error->sqlstate + ": " + r.error->message;
                for (const std::string& more : {r.error->detail, r.error->context, r.error->hint}) {
                  if (!more.empty()) text += "\n" + more;
                }
                return text;
              })
      .build();
}

SystemView pg_stat_subscription_stats() {
  return ViewBuilder<SubscriptionActivity>(12092, "pg_stat_subscription_stats", all_activities)
      .column("subid", kOid, &SubscriptionActivity::oid)
      .column("subname", kName, &SubscriptionActivity::name)
      .column("apply_error_count", kInt8, &SubscriptionActivity::apply_errors)
      .column("sync_error_count", kInt8, &SubscriptionActivity::copy_errors)
      .column("stats_reset", kTimestampTz, Value())
      .build();
}

}  // namespace

void add_subscription_views(std::vector<SystemView>& views) {
  for (const auto view :
       {pg_subscription, pg_subscription_rel, pg_stat_subscription, pg_stat_subscription_stats})
    views.push_back(view());
}

}  // namespace tideline::sql
