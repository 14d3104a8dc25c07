#include "sql/catalog/subscriptions.h"

#include "base/checksum.h"

namespace tideline::sql {
namespace {

constexpr Format kProgressFormat{"TLSUBPOS", 1};

}  // namespace

std::optional<PublisherPosition> read_progress(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                               const Subscription& subscription, Oid entry) {
  txn::Row row;
  if (!must(transaction.get(snapshot, subscription.tree, bytes_of(entry), row))) return std::nullopt;
  Decoder in(must(kProgressFormat.open(row.value)));
  return PublisherPosition{std::string(in.get_sized()), in.get<Lsn>(),
                           in.finished() ? 0 : in.get<std::uint32_t>()};
}

void write_progress(txn::Transaction& transaction, const Subscription& subscription, Oid entry,
                    const PublisherPosition& reached) {
  Bytes plain;
  Encoder(plain).put_sized(reached.system_id).put(reached.position).put(reached.timeline);
  const Bytes value = kProgressFormat.seal(plain);
  transaction.leave_out_of_summaries(subscription.tree);
  transaction.mark_as_unlisted();
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  txn::Row existing;
  if (must(transaction.insert(snapshot, subscription.tree, bytes_of(entry), value, &existing))) return;
  if (must(transaction.update(snapshot, subscription.tree, existing, value)) == txn::Outcome::kDone) return;
  throw SqlError(sqlstate::kSerializationFailure, "subscription \"{}\" moved concurrently",
                 subscription.name);
}

const Subscription* find_subscription(const Catalog& catalog, std::string_view name) {
  for (const auto& [oid, subscription] : catalog.subscriptions) {
    if (subscription->name == name) return subscription.get();
  }
  return nullptr;
}

}  // namespace tideline::sql
