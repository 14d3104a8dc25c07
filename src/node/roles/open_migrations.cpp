#include "node/roles/open_migrations.h"

#include <algorithm>

#include "log/each_record.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/archive_reader.h"
#include "txn/summary.h"

namespace tideline {
namespace {

using Write = txn::CommitSummary::Write;

// The serial of the tree whose empty root this edit makes, or zero.
std::uint32_t tree_made_by(const Edit& edit) {
  if (!edit.clears) return 0;
  std::array<char, kEmptyNodeBytes> head{};
  bool is_empty = true;
  for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    is_empty = is_empty && offset + bytes.size() <= head.size();
    if (is_empty) std::ranges::copy(bytes, head.begin() + offset);
  });
  const auto header = load<NodeHeader>(head.data());
  return is_empty && header.kind == PageKind::kNode ? header.tree_serial : 0;
}

bool may_define_sequence(const Write& write) {
  return write.tree_serial == serial_of(sql::kObjectTree) && write.operation != txn::Operation::kErase &&
         (write.key.empty() || write.key.front() == static_cast<char>(sql::ObjectKind::kSequence));
}

// What the sequences among some trees gave in a stretch of log.
struct TreeReader {
  Result<> take(const Record& record) {
    bool counts = false;
    TRY(for_each_edit(record.edits, [&](const Edit& edit) {
      if (unmet.erase(tree_made_by(edit)) > 0) roots.insert(edit.page);
      counts = counts || roots.contains(edit.page);
    }));
    return counts ? numbers.add(record) : numbers.add_names(record);
  }

  std::set<std::uint32_t> unmet;
  std::set<PageId> roots;
  sql::GivenNumbers numbers;
};

}  // namespace

Result<> OpenMigrations::add(const Record& record) {
  TRY(for_each_edit(record.edits, [&](const Edit& edit) {
    if (const std::uint32_t tree = tree_made_by(edit); tree != 0) made_since_.insert(tree);
  }));
  if (record.kind != RecordKind::kCommit) return {};
  auto summary = TRY(txn::CommitSummary::decode(TRY(CommitPayload::decode(record.payload)).summary));
  std::vector<Write>& writes = summary.writes;
  writes.insert(writes.end(), summary.later_kinds.begin(), summary.later_kinds.end());
  const bool counts = std::ranges::any_of(writes, may_define_sequence);
  for (const Write& write : writes) {
    if (write.operation == txn::Operation::kCreateTree && made_since_.erase(write.tree_serial) == 0 && counts)
      made_before_.insert(write.tree_serial);
  }
  return {};
}

Result<> OpenMigrations::add_their_numbers(sql::GivenNumbers& numbers,
                                           const std::shared_ptr<repo::Repository>& repository,
                                           const History& history, Lsn target, const std::stop_token& stop) {
  const std::set<std::uint32_t> trees = std::exchange(made_before_, {});
  if (trees.empty()) return {};
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository, history, stop));
  TreeReader found{trees};
  for (Lsn from = target; !found.unmet.empty();) {
    const std::uint64_t further = std::min(target.bytes_since(from) + 1, from.offset());
    const auto chunk = TRY(archive.at_or_after(Lsn(from.offset() - further)));
    if (!chunk || chunk->start >= from) break;
    from = chunk->start;
    TreeReader reader{trees};
    const Result<> read = for_each_record(*repo::read_archive(repository, history, stop), from, target,
                                          std::bind_front(&TreeReader::take, &reader));
    if (!read && read.error().code != ErrorCode::kCorrupt && read.error().code != ErrorCode::kNotFound)
      return read;
    if (!read) break;
    found = std::move(reader);
  }
  numbers.add_earlier(found.numbers);
  if (!found.unmet.empty()) numbers.note_missing();
  return {};
}

}  // namespace tideline
