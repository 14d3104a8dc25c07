#include "changes/subscriber/coverage.h"

#include "changes/subscriber/publisher_catalog.h"
#include "sql/catalog/partitions.h"

namespace tideline::changes {
namespace {

using sql::SqlError;
using sql::sqlstate::kNotInPrerequisiteState;
using TableName = sql::Subscriber::TableName;

SqlError missing_here(const TableName& name) {
  return SqlError(sql::sqlstate::kUndefinedTable, "table {} is published, but does not exist here",
                  quoted_name(name))
      .with_hint("Create it, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
}

SqlError not_subscribed(const TableName& name) {
  return SqlError(kNotInPrerequisiteState, "table {} is published, but is new to the subscription",
                  quoted_name(name))
      .with_hint(
          "Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION. If the table has all earlier rows, add WITH "
          "(copy_data = false).");
}

SqlError moved(const TableName& from, const TableName& to) {
  return SqlError(kNotInPrerequisiteState, "table {} has changes, but its rows are now published as {}",
                  quoted_name(from), quoted_name(to))
      .with_hint(
          "If one is a partition of the other, attach it here too. Otherwise drop the second here, create it "
          "again, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
}

SqlError perhaps_copied(const TableName& part, const TableName& whole) {
  return SqlError(kNotInPrerequisiteState,
                  "table {} has changes that the copy of {} may have brought already", quoted_name(part),
                  quoted_name(whole))
      .with_hint(
          "Drop the second here, create it again, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
}

}  // namespace

std::optional<Lsn> Coverage::copied_at(const sql::Table* table) const {
  const auto& tables = assignment_.subscription.tables;
  if (table == nullptr || !tables.contains(table->oid)) return std::nullopt;
  const auto copy = progress_.find(tables.at(table->oid).entry);
  return copy != progress_.end() ? copy->second.position : Lsn();
}

bool Coverage::has_unknown_sources(const sql::Table& table) const {
  const auto copy = progress_.find(assignment_.subscription.tables.at(table.oid).entry);
  return copy != progress_.end() && copy->second.sources.empty() &&
         copy->second.position > progress_.at(sql::kStreamEntry).position;
}

Lsn Coverage::last_copy_from(sql::Oid source) const {
  Lsn last;
  for (const auto& [entry, copy] : progress_) {
    if (copy.sources.contains(source)) last = std::max(last, copy.position);
  }
  return last;
}

Coverage::Need Coverage::need_of(const incoming::Relation& relation, const sql::Catalog& catalog,
                                 const sql::Table* table, const incoming::Begin& begin) const {
  if (const std::optional<Lsn> copied = copied_at(table)) return {*copied};
  return need_under_other_name(relation, catalog, table, begin);
}

// A change bears the name of its time. The table may since have left the publications, or its rows may be
// published under another name: a new one, its parent's, or those of its partitions.
Coverage::Need Coverage::need_under_other_name(const incoming::Relation& relation,
                                               const sql::Catalog& catalog, const sql::Table* table,
                                               const incoming::Begin& begin) const {
  const TableName sent{relation.schema, relation.name};
  PublisherLink link = assignment_.connect(PublisherLink::Kind::kPlain, session_.ended());
  require_commit(link, begin.commit);
  const bool may_be_old = may_hide_commits(link, begin.id, relation.id);
  // The kin is read on both sides of the list, which no snapshot holds still.
  std::set<sql::Oid> above = read_lineage_of(link, relation.id);
  std::set<sql::Oid> below = read_tree_of(link, relation.id);
  const RemoteTables published = read_published_tables(link, assignment_.subscription);
  above.merge(read_lineage_of(link, relation.id));
  below.merge(read_tree_of(link, relation.id));

  const Lsn copied_whole = last_copy_from(relation.id);
  Need need{Lsn::max()};
  for (const auto& [name, remote] : published) {
    const bool holds_all = above.contains(remote.oid);
    if (!holds_all && !below.contains(remote.oid) && name != sent) continue;
    const sql::Table* const heir = session_.find_table(catalog, name);
    const std::optional<Lsn> copied = copied_at(heir);
    if (!copied) throw heir == nullptr ? missing_here(name) : not_subscribed(name);
    const Lsn from = holds_all ? copied_whole : std::max(copied_whole, *copied);
    const bool is_kin_here =
        table != nullptr && (holds_all ? sql::is_at_or_under(catalog, *table, heir->oid)
                                       : sql::is_at_or_under(catalog, *heir, table->oid));
    if (!is_kin_here) {
      need.hindrance = moved(sent, name);
    } else if (holds_all && has_unknown_sources(*heir)) {
      need.hindrance = perhaps_copied(sent, name);
    } else if (need.from != Lsn::max() && need.from != from) {
      need.hindrance =
          SqlError(kNotInPrerequisiteState, "table {} has changes that only some of its partitions lack",
                   quoted_name(sent))
              .with_hint(
                  "Drop it here, create it again, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
    }
    need.from = std::min(need.from, from);
  }
  if (need.from == Lsn::max() && table == nullptr) throw missing_here(sent);
  if (need.from == Lsn::max() && may_be_old) {
    throw SqlError(kConnectionFailure, "the publisher does not show yet whether table {} is published",
                   quoted_name(sent))
        .with_detail(
            "A transaction there waits for a synchronous standby, or is changing a publication or a parent "
            "of the table.");
  }
  return need;
}

}  // namespace tideline::changes
