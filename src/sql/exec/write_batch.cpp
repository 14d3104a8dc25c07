#include "sql/exec/write_batch.h"

#include <algorithm>

namespace tideline::sql {
namespace {

ByteView join(std::uint8_t first, ByteView rest, Arena& arena) {
  char* bytes = arena.allocate(1 + rest.size());
  store(bytes, first);
  return {bytes, store_raw(bytes + 1, rest)};
}

}  // namespace

SqlError damaged_index(const Index& index) {
  return SqlError(sqlstate::kDataCorrupted, "index \"{}\" does not match its table", index.name)
      .with_hint("Drop the index and create it again.");
}

void WriteBuffer::flush(txn::Transaction& transaction, const txn::Snapshot& snapshot, TreeId tree,
                        const Fallback& fallback, const Observer& observer) {
  for (std::size_t done = 0; done < writes_.size(); ++done) {
    const std::size_t written =
        must(transaction.write_batch(snapshot, tree, std::span(writes_).subspan(done)));
    if (observer) observer(std::span(writes_).subspan(done, written));
    done += written;
    if (done < writes_.size()) fallback(done, writes_[done]);
  }
  writes_.clear();
  arena_.reset();
  bytes_ = 0;
}

void DeferredEntries::propose(std::size_t row, const Index& index, const IndexEntry& entry,
                              txn::BatchWrite::Action action) {
  if (!entry.present) return;
  // Now, so that the error names the right line of a COPY.
  if (entry.key.size() > kMaxKeyBytes) {
    throw SqlError(sqlstate::kLimitExceeded, "a key of {} bytes in index \"{}\" exceeds the limit of {}",
                   entry.key.size(), index.name, kMaxKeyBytes);
  }
  const auto position = static_cast<std::uint8_t>(&index - table_.indexes.data());
  const ByteView value = action == txn::BatchWrite::kErase ? ByteView() : entry.value;
  Proposal& proposal = proposals_.emplace_back();
  proposal.row = row;
  proposal.key = join(position, entry.key, arena_);
  proposal.payload = join(action, value, arena_);
}

void DeferredEntries::withdraw(std::size_t row) {
  for (Proposal& proposal : std::ranges::equal_range(proposals_, row, {}, &Proposal::row))
    proposal.withdrawn = true;
}

void DeferredEntries::accept() {
  for (const Proposal& proposal : proposals_) {
    if (!proposal.withdrawn) sorter_.add(proposal.key, proposal.payload);
  }
  proposals_.clear();
  arena_.reset();
}

void DeferredEntries::apply(const txn::Snapshot& snapshot) {
  const Index* current = nullptr;
  for (sorter_.finish(); sorter_.next();) {
    const auto& [key, payload] = sorter_.record();
    const Index* index = &table_.indexes[static_cast<std::uint8_t>(key[0])];
    if (current != nullptr && (index != current || buffer_.full())) flush(snapshot, *current);
    current = index;
    buffer_.add(static_cast<txn::BatchWrite::Action>(payload[0]), key.substr(1), payload.substr(1));
  }
  if (current != nullptr) flush(snapshot, *current);
  sorter_.reset();
}

void DeferredEntries::flush(const txn::Snapshot& snapshot, const Index& index) {
  buffer_.flush(runtime_, snapshot, index.tree, [&](std::size_t, const txn::BatchWrite& write) {
    txn::Transaction& transaction = runtime_.transaction;
    const bool erases = write.action != txn::BatchWrite::kInsert;
    const bool inserts = write.action != txn::BatchWrite::kErase;
    if ((erases && !must(transaction.erase_key(snapshot, index.tree, write.key))) ||
        (inserts && !must(transaction.insert(snapshot, index.tree, write.key, write.value)))) {
      throw damaged_index(index);
    }
  });
}

}  // namespace tideline::sql
