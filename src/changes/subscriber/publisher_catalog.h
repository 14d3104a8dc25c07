// What a subscription asks its publisher about tables and slots.
#pragma once

#include "changes/subscriber/publisher_link.h"
#include "sql/catalog/subscriptions.h"
#include "sql/subscriber.h"

namespace tideline::changes {

// As all the subscription's publications together have it.
struct RemoteTable {
  sql::Oid oid = 0;
  std::vector<std::string> columns;
  std::string filter;  // Empty for all rows.
  bool is_partitioned = false;
};
using RemoteTables = std::map<sql::Subscriber::TableName, RemoteTable>;

[[nodiscard]] std::string quoted_name(const sql::Subscriber::TableName& name);
// "a", "b". Always in quotes, as the two sides may reserve different words.
[[nodiscard]] std::string quoted_list(std::span<const std::string> names);

// A condition on pg_inherits and the child's pg_class. One whose DETACH CONCURRENTLY is pending has left.
[[nodiscard]] std::string_view is_attached_partition(const PublisherLink& link);

// Throws if one does not exist. PostgreSQL would only warn, and send none of its changes.
void require_publications(PublisherLink& link, const sql::Subscription& subscription);
[[nodiscard]] RemoteTables read_published_tables(PublisherLink& link, const sql::Subscription& subscription);

// A table of the publisher with its partitions, at all levels.
[[nodiscard]] std::set<sql::Oid> read_tree_of(PublisherLink& link, sql::Oid table);
// The same with those whose partition it is.
[[nodiscard]] std::set<sql::Oid> read_lineage_of(PublisherLink& link, sql::Oid table);
// The columns of each primary key or identity index that one of the table's partitions has.
[[nodiscard]] std::set<std::set<std::string>> read_keys_of_partitions(PublisherLink& link, sql::Oid table);

// Before a question about that commit's tables. A balancer may lead each connection to another node.
void require_commit(PublisherLink& link, Lsn commit);
// PostgreSQL streams a commit before a synchronous standby has answered, but shows it only afterwards.
// Whether that may hold for this transaction, or for a change of a publication or of the table's parents.
[[nodiscard]] bool may_hide_commits(PublisherLink& link, std::uint32_t transaction, sql::Oid table);

// The end of its log. Needs a link for replication.
[[nodiscard]] sql::PublisherPosition identify_publisher(PublisherLink& link);
// How much of that timeline the publisher's log has. Zero stands for its present one.
[[nodiscard]] Lsn end_of_timeline(PublisherLink& link, std::uint32_t timeline);
[[nodiscard]] sql::SqlError missing_slot(const std::string& slot);
// The slot can no longer send commits before this.
[[nodiscard]] Lsn confirmed_position_of(PublisherLink& link, const std::string& slot);

}  // namespace tideline::changes
