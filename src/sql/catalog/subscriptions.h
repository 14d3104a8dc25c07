// Subscriptions. The catalog has their definitions. How far each has come is in a tree of its own, which is
// written in the same transactions as the rows, and so shares their fate.
#pragma once

#include <set>

#include "sql/catalog/records.h"

namespace tideline::sql {

struct SubscribedTable {
  Oid entry = 0;  // New each time that the table joins.
  bool wants_copy = true;
};

struct Subscription : Object {
  static constexpr ObjectKind kKind = ObjectKind::kSubscription;

  std::string conninfo;
  std::string slot;      // Empty for NONE.
  std::string shard_id;  // Only this shard may use the slot. A restored one has another id.
  std::vector<std::string> publications;
  std::map<Oid, SubscribedTable> tables;  // Some may have been dropped since.
  std::uint64_t revision = 0;             // Rises with each change that its worker must heed.
  std::uint64_t skipped_commit = 0;
  bool enabled = true;
  bool binary = false;
  bool disable_on_error = false;
  bool run_as_owner = false;
  bool failover = false;
  std::string origin = "any";
  // These three are only for display.
  char streaming = 'p';
  bool password_required = true;
  std::string synchronous_commit = "off";
};

void fields(auto& io, Is<SubscribedTable> auto& x) { io(x.entry, x.wants_copy); }

void fields(auto& io, Is<Subscription> auto& x) {
  io(x.oid, x.name, x.owner, x.comment, x.tree, x.conninfo, x.slot, x.shard_id, x.publications, x.tables,
     x.revision, x.skipped_commit, x.enabled, x.binary, x.disable_on_error, x.run_as_owner, x.failover,
     x.origin, x.streaming, x.password_required, x.synchronous_commit);
  io.optional();
}

// The options that choose which commits a stream has.
struct StreamFilter {
  std::string publications;  // Quoted, in a list. Empty if nothing is known.
  bool only_own = false;     // origin = none
  bool operator==(const StreamFilter&) const = default;
};

// The end of a stream, by which a publisher's log is known again. From `start` on there was at most one
// commit, which began just there.
struct StreamTail {
  StreamFilter filter;
  Lsn start;
  std::int64_t commit_time = 0;  // Zero if there was none.
};

// Every commit that begins before `position` in the log of that publisher is here.
struct PublisherPosition {
  std::string system_id;
  Lsn position;
  std::uint32_t timeline = 0;  // Its number, or zero if that is not known.
  // Of the stream from a shard: the ids of timelines on which it was followed. See slot_identity.h.
  std::set<std::uint64_t> timeline_ids;
  StreamTail tail;
  std::map<Lsn, StreamTail> former_tails;  // Under other filters, by their ends. Kept until the next commit.
  std::set<Oid> sources;                   // Of a copy: the publisher's table and its partitions, as of then.
  std::set<txn::TransactionId> parts;      // Of an unfinished copy: the writers of its rows.
};

// The stream's entry. A table's says as of when it was copied, or has no position if only a part was.
inline constexpr Oid kStreamEntry = 0;

[[nodiscard]] std::optional<PublisherPosition> read_progress(txn::Transaction& transaction,
                                                             const txn::Snapshot& snapshot,
                                                             const Subscription& subscription, Oid entry);
// By entry, with those of tables that have left.
[[nodiscard]] std::map<Oid, PublisherPosition> read_all_progress(txn::Transaction& transaction,
                                                                 const Subscription& subscription);
// The caller holds the subscription's lock, weakly at least.
void write_progress(txn::Transaction& transaction, const Subscription& subscription, Oid entry,
                    const PublisherPosition& reached);

// Null when absent.
[[nodiscard]] const Subscription* find_subscription(const Catalog& catalog, std::string_view name);

}  // namespace tideline::sql
