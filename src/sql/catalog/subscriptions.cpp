#include "sql/catalog/subscriptions.h"

#include "base/checksum.h"

namespace tideline::sql {
namespace {

constexpr Format kProgressFormat{"TLSUBPOS", 1};

void put_tail(Encoder& out, const StreamTail& tail) {
  out.put_sized(tail.filter.publications).put(static_cast<std::uint8_t>(tail.filter.only_own));
  out.put(tail.start).put(tail.commit_time);
}

StreamTail get_tail(Decoder& in) {
  return {{std::string(in.get_sized()), in.get<std::uint8_t>() != 0}, in.get<Lsn>(), in.get<std::int64_t>()};
}

// A copy's entry lists its writers where the stream's lists its timelines.
PublisherPosition decode_progress(Oid entry, ByteView stored) {
  Decoder in(must(kProgressFormat.open(stored)));
  PublisherPosition read{std::string(in.get_sized()), in.get<Lsn>()};
  if (in.finished()) return read;  // As 0.5.0 writes it.
  read.timeline = in.get<std::uint32_t>();
  read.tail = get_tail(in);
  for (std::uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    const auto end = in.get<Lsn>();
    read.former_tails[end] = get_tail(in);
  }
  for (std::uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    if (entry == kStreamEntry) {
      read.timeline_ids.insert(in.get<std::uint64_t>());
    } else {
      read.parts.insert(in.get<txn::TransactionId>());
    }
  }
  while (in.ok() && !in.finished()) read.sources.insert(in.get<Oid>());
  return read;
}

}  // namespace

std::optional<PublisherPosition> read_progress(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                               const Subscription& subscription, Oid entry) {
  txn::Row row;
  if (!must(transaction.get(snapshot, subscription.tree, bytes_of(entry), row))) return std::nullopt;
  return decode_progress(entry, row.value);
}

std::map<Oid, PublisherPosition> read_all_progress(txn::Transaction& transaction,
                                                   const Subscription& subscription) {
  std::map<Oid, PublisherPosition> all;
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  txn::Cursor cursor = transaction.scan(snapshot, subscription.tree);
  while (const txn::Row* row = must(cursor.next())) {
    const auto entry = Decoder(row->key).get<Oid>();
    all[entry] = decode_progress(entry, row->value);
  }
  return all;
}

void write_progress(txn::Transaction& transaction, const Subscription& subscription, Oid entry,
                    const PublisherPosition& reached) {
  Bytes plain;
  Encoder out(plain);
  out.put_sized(reached.system_id).put(reached.position).put(reached.timeline);
  put_tail(out, reached.tail);
  out.put_varint(reached.former_tails.size());
  for (const auto& [end, tail] : reached.former_tails) put_tail(out.put(end), tail);
  out.put_varint(reached.timeline_ids.size() + reached.parts.size());
  for (const std::uint64_t id : reached.timeline_ids) out.put(id);
  for (const txn::TransactionId part : reached.parts) out.put(part);
  for (const Oid source : reached.sources) out.put(source);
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
