#include "txn/commit_rows.h"

#include <ranges>
#include <set>

#include "pages/edit.h"

namespace tideline::txn {
namespace {

constexpr std::uint8_t kListingMark = 7;  // No Operation.
constexpr int kStaleFencesPassed = 16;

const char* body_of(const char* page) { return page + sizeof(PageHeader); }

std::optional<Bytes> value_in(ByteView stored) {
  if (header_of(stored).has(RowHeader::kErased | RowHeader::kLarge)) return std::nullopt;
  return Bytes(value_of(stored));
}

}  // namespace

Bytes CommitRow::encode(const std::vector<CommitRow>& rows) {
  Bytes bytes;
  Encoder out(bytes);
  out.put(kListingMark);
  for (const auto& [write, certain, before, after, large_after] : rows) {
    out.put(write.tree_serial).put(std::to_underlying(write.operation)).put_sized(write.key);
    out.put(static_cast<std::uint8_t>(certain));
    for (const auto* value : {&before, &after})
      out.put(static_cast<std::uint8_t>(value->has_value())).put_sized(value->value_or(""));
  }
  return bytes;
}

std::optional<std::vector<CommitRow>> CommitRow::decode(ByteView listing) {
  Decoder in(listing);
  if (in.get<std::uint8_t>() != kListingMark) return std::nullopt;
  std::vector<CommitRow> rows;
  while (in.ok() && !in.finished()) {
    CommitRow& row = rows.emplace_back();
    row.write = {in.get<std::uint32_t>(), static_cast<Operation>(in.get<std::uint8_t>()),
                 Bytes(in.get_sized())};
    row.certain = in.get<std::uint8_t>() != 0;
    for (auto* value : {&row.before, &row.after}) {
      const bool known = in.get<std::uint8_t>() != 0;
      if (const ByteView bytes = in.get_sized(); known) value->emplace(bytes);
    }
  }
  return in.ok() ? std::optional(std::move(rows)) : std::nullopt;
}

void CommitRowFinder::note(PageId id) {
  const char* page = pages_(id);
  if (page == nullptr || kind_of(body_of(page)) != PageKind::kNode) return;
  const TreeNode node(body_of(page));
  if (node.level() != 0) return;
  Place& place = places_[id];
  if (const auto former = leaves_.find(place); former != leaves_.end() && former->second == id)
    leaves_.erase(former);
  place = {node.header().tree_serial, Bytes(node.low())};
  leaves_[place] = id;
}

const char* CommitRowFinder::version_page(PageNumber page) const {
  const char* found = pages_(page_id(page));
  return found != nullptr && kind_of(body_of(found)) == PageKind::kVersions ? found : nullptr;
}

const char* CommitRowFinder::leaf_of(TreeId tree, ByteView key) const {
  auto next = leaves_.upper_bound({serial_of(tree), Bytes(key)});
  for (int passed = 0; passed < kStaleFencesPassed && next != leaves_.begin(); ++passed) {
    const char* page = pages_((--next)->second);
    if (page == nullptr) continue;
    const TreeNode node(body_of(page));
    if (node.belongs_to(tree) && node.level() == 0 && node.covers({key})) return page;
  }
  return nullptr;
}

std::optional<VersionRef> CommitRowFinder::status_stamped(Lsn position, ByteView edits) const {
  std::optional<VersionRef> found;
  (void)for_each_edit(edits, [&](const Edit& edit) {
    const auto number = static_cast<PageNumber>(edit.page);
    const char* page = version_page(number);
    for (std::size_t offset = kFirstRecordOffset; page != nullptr && !found;) {
      const ByteView record = record_at(body_of(page), offset);
      if (record.empty()) break;
      if (type_of(record) == RecordType::kStatus &&
          load<StatusRecord>(record.data()).commit == position.offset())
        found = VersionRef{number, static_cast<std::uint16_t>(offset)};
      offset += record.size();
    }
  });
  return found;
}

// A lane's records run on to the next status. A page of a later moment may have been reused.
std::optional<std::vector<CommitRowFinder::Version>> CommitRowFinder::versions_from(VersionRef status,
                                                                                    Lsn position) const {
  std::vector<Version> versions;
  std::set<PageNumber> seen = {status.page};
  for (VersionRef at = status;;) {
    const char* page = version_page(at.page);
    if (page == nullptr || (at.page != status.page && page_position(page) > position)) return std::nullopt;
    const ByteView record = record_at(body_of(page), at.offset);
    if (record.empty()) {
      at = {load<PageNumber>(body_of(page) + kNextPageOffset), kFirstRecordOffset};
      if (at.page == 0) return versions;
      if (!seen.insert(at.page).second) return std::nullopt;
      continue;
    }
    if (type_of(record) == RecordType::kStatus && at != status) return versions;
    if (is_row_record(record)) {
      const auto row = RowRecord::decode(record);
      if (!row || row->status != status) return std::nullopt;
      versions.push_back({at, *row});
    }
    at.offset = static_cast<std::uint16_t>(at.offset + record.size());
  }
}

// Nothing if the row was only locked, or a savepoint took the change back.
std::optional<CommitRow> CommitRowFinder::net_change(std::span<const Version> versions, TransactionId writer,
                                                     Lsn position) const {
  const RowRecord& first = versions.front().record;
  const bool existed = first.previous && !first.previous->header.has(RowHeader::kErased);
  CommitRow row{
      .write = {serial_of(first.tree), existed ? Operation::kUpdate : Operation::kInsert, Bytes(first.key)}};
  const char* page = leaf_of(first.tree, first.key);
  const auto index = page != nullptr ? TreeNode(body_of(page)).find(first.key) : std::nullopt;
  Bytes stored(index ? TreeNode(body_of(page)).value(*index) : ByteView());
  if (stored.empty() || header_of(stored).writer != writer) {
    if (page != nullptr && page_position(page) <= position) return std::nullopt;
    row.certain = false;
    return row;
  }
  const RowHeader last = header_of(stored);
  if (last.has(RowHeader::kLockOnly) || (last.has(RowHeader::kErased) && !existed)) return std::nullopt;
  if (last.has(RowHeader::kErased)) row.write.operation = Operation::kErase;
  row.after = value_in(stored);
  if (last.has(RowHeader::kLarge) && !last.has(RowHeader::kErased)) row.large_after = value_of(stored);
  for (const auto& [at, record] : std::views::reverse(versions)) {
    if (at != header_of(stored).undo) continue;
    if (!record.previous || !record.previous->restore(stored)) return row;
  }
  if (header_of(stored).writer != writer) row.before = value_in(stored);
  return row;
}

std::optional<std::vector<CommitRow>> CommitRowFinder::rows_of(Lsn position, ByteView edits) const {
  const auto status = status_stamped(position, edits);
  const auto versions = status ? versions_from(*status, position) : std::nullopt;
  if (!versions) return std::nullopt;
  const auto writer = load<StatusRecord>(body_of(version_page(status->page)) + status->offset).transaction;
  std::map<std::pair<TreeId, ByteView>, std::vector<Version>> by_row;
  for (const Version& version : *versions)
    by_row[{version.record.tree, version.record.key}].push_back(version);
  std::vector<CommitRow> rows;
  for (const auto& [row, of_row] : by_row) {
    if (auto changed = net_change(of_row, writer, position)) rows.push_back(*std::move(changed));
  }
  return rows;
}

}  // namespace tideline::txn
