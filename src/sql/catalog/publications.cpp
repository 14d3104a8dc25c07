#include "sql/catalog/publications.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include "sql/catalog/partitions.h"

namespace tideline::sql {
namespace {

void add_share(PublishedTable& published, const Table& table, const Membership& share, Actions actions) {
  published.table = &table;
  published.actions |= actions;
  const Actions of_old_rows = actions & (action::kUpdate | action::kDelete);
  if (of_old_rows == 0) return;
  published.old_columns = noted_old_columns(table);

  const bool is_full = table.replica_identity == ReplicaIdentity::kFull;
  const std::vector<std::uint16_t> identity = identity_columns(table);
  if (identity.empty() && !is_full) published.without_identity |= of_old_rows;
  if ((is_full && !share.columns.empty()) ||
      !std::ranges::includes(published_columns(table, share), identity))
    published.identity_left_out |= of_old_rows;
  std::vector<bool> read(table.columns.size());
  mark_columns(share.filter, read);
  for (const std::uint16_t column : identity) read[column] = false;
  if (std::ranges::count(read, true) > 0) published.filtered_beyond_identity |= of_old_rows;
}

}  // namespace

const Membership* Publication::listing_of(const Table& table) const {
  const auto found = std::ranges::find(table.memberships, oid, &Membership::publication);
  return found == table.memberships.end() ? nullptr : &*found;
}

std::optional<Membership> Publication::share_of(const Table& table) const {
  if (table.persistence != Persistence::kPermanent || table.materialized) return std::nullopt;
  if (covers_whole(table)) return Membership{.publication = oid};
  const Membership* listed = listing_of(table);
  return listed == nullptr ? std::nullopt : std::optional(*listed);
}

std::optional<std::pair<const Table*, Membership>> Publication::outlet_of(const Catalog& catalog,
                                                                          const Table& table) const {
  if (table.persistence != Persistence::kPermanent) return std::nullopt;
  for (const Table* above : lineage_of(catalog, table) | std::views::reverse) {
    const std::optional<Membership> share = share_of(*above);
    if (!share) continue;
    if (via_partition_root) return {{above, *share}};
    if (table.is_partitioned()) break;
    return {{&table, share_of(table).value_or(Membership{.publication = oid})}};
  }
  return std::nullopt;
}

void Publishing::find_tables(const Catalog& catalog) {
  for (const auto& [oid, table] : catalog.tables) {
    for (const auto& [_, publication] : publications) {
      if (const auto outlet = publication.outlet_of(catalog, *table))
        add_share(tables[oid], *table, outlet->second, publication.actions);
    }
  }
}

const std::map<Oid, Publication>& publications_of(const Catalog& catalog) {
  static const std::map<Oid, Publication> none;
  return catalog.publishing ? catalog.publishing->publications : none;
}

const Publication* find_publication(const Catalog& catalog, std::string_view name) {
  for (const auto& [oid, publication] : publications_of(catalog)) {
    if (publication.name == name) return &publication;
  }
  return nullptr;
}

const PublishedTable* find_published(const Catalog& catalog, Oid table) {
  if (!catalog.publishing) return nullptr;
  const auto found = catalog.publishing->tables.find(table);
  return found == catalog.publishing->tables.end() ? nullptr : &found->second;
}

const Index* identity_index_of(const Table& table) {
  if (table.replica_identity == ReplicaIdentity::kDefault) return table.primary_key();
  const auto found = std::ranges::find(table.indexes, table.identity_index, &Index::oid);
  return found == table.indexes.end() || !found->is_valid() ? nullptr : &*found;
}

std::vector<std::uint16_t> identity_columns(const Table& table) {
  std::vector<std::uint16_t> columns;
  if (table.replica_identity == ReplicaIdentity::kFull) {
    columns.resize(table.columns.size());
    std::iota(columns.begin(), columns.end(), 0);
    return columns;
  }
  if (const Index* index = identity_index_of(table))
    std::ranges::transform(index->parts, std::back_inserter(columns), &KeyPart::column);
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  return columns;
}

std::vector<std::uint16_t> noted_old_columns(const Table& table) {
  std::vector<std::uint16_t> columns = identity_columns(table);
  const Index* index = identity_index_of(table);
  if (index != nullptr && index->primary &&
      std::ranges::all_of(columns, [&](std::uint16_t column) { return table.in_key(column); }))
    columns.clear();
  return columns;
}

std::vector<std::uint16_t> published_columns(const Table& table, const Membership& share) {
  if (!share.columns.empty()) return share.columns;
  std::vector<std::uint16_t> all(table.columns.size());
  std::iota(all.begin(), all.end(), 0);
  std::erase_if(all, [&](std::uint16_t column) { return table.columns[column].generated; });
  return all;
}

}  // namespace tideline::sql
