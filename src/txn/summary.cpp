#include "txn/summary.h"

#include <algorithm>

#include "txn/database.h"

namespace tideline::txn {
namespace {

std::uint64_t head_of(std::uint32_t tree_serial, Operation operation) {
  return std::uint64_t{tree_serial} << 3 | static_cast<std::uint8_t>(operation);
}

void put_write(Bytes& out, std::uint64_t head, ByteView key) {
  Encoder(out).put_varint(head).put_sized(key.substr(0, CommitSummary::kMaxKeyBytes));
}

CommitSummary::Write get_write(Decoder& in) {
  const std::uint64_t head = in.get_varint();
  return {static_cast<std::uint32_t>(head >> 3), static_cast<Operation>(head & 7), Bytes(in.get_sized())};
}

bool skip_and_see_drop(Decoder& in) {
  const std::uint64_t head = in.get_varint();
  in.get_sized();
  return static_cast<Operation>(head & 7) == Operation::kDropTree ||
         head == head_of(serial_of(catalog_tree(0)), Operation::kErase);
}

}  // namespace

// The listed writes. If there were more: the total, then the number of kinds among the rest and those kinds,
// which 0.3.0 did not write. The log's format version covers it.
void SummaryBuilder::add(TreeId tree, Operation operation, ByteView key) {
  const std::uint64_t head = head_of(serial_of(tree), operation);
  if (head == last_later_head_) {
    ++writes_;
    return;
  }
  if (left_out_.contains(tree)) return;
  if (++writes_ <= CommitSummary::kMaxWrites) return put_write(bytes_, head, key);
  const bool keeps_key =
      operation == Operation::kDropTree ||
      (tree == catalog_tree(0) && later_kinds_.size() < CommitSummary::kMaxLaterCatalogKeys);
  later_kinds_.try_emplace({head, Bytes(keeps_key ? key : ByteView())}, writes_);
  if (!keeps_key) last_later_head_ = head;
}

void SummaryBuilder::truncate(Mark to) {
  if (writes_ > CommitSummary::kMaxWrites)
    std::erase_if(later_kinds_, [&](const auto& kind) { return kind.second > to.writes; });
  last_later_head_.reset();
  bytes_.resize(to.bytes);
  writes_ = to.writes;
  unlisted_ = false;
}

ByteView SummaryBuilder::finish() {
  if (unlisted_ && writes_ == 0) return CommitSummary::kUnlisted;
  if (writes_ <= CommitSummary::kMaxWrites) return bytes_;
  Encoder(bytes_).put_varint(writes_).put_varint(later_kinds_.size());
  std::size_t listed = 0;
  for (const auto& [kind, first_write] : later_kinds_) {
    if (++listed > CommitSummary::kMaxLaterKinds) break;
    put_write(bytes_, kind.first, kind.second);
  }
  return bytes_;
}

bool CommitSummary::is_large(ByteView summary) {
  Decoder in(summary);
  for (std::size_t listed = 0; listed < kMaxWrites && in.ok() && !in.rest().empty(); ++listed) {
    if (skip_and_see_drop(in)) return true;
  }
  if (in.rest().empty()) return false;
  if (in.get_varint() >= kManyWrites) return true;
  for (in.get_varint(); in.ok() && !in.rest().empty();) {
    if (skip_and_see_drop(in)) return true;
  }
  return false;
}

Bytes CommitSummary::encode(std::span<const Write> writes) {
  CHECK(writes.size() <= kMaxWrites);
  Bytes bytes;
  for (const Write& write : writes) put_write(bytes, head_of(write.tree_serial, write.operation), write.key);
  return bytes;
}

Bytes CommitSummary::encode() const {
  Bytes bytes = encode(writes);
  if (total_writes > writes.size()) Encoder(bytes).put_varint(total_writes);
  if (later_kinds.empty()) return bytes;
  Encoder(bytes).put_varint(later_kinds.size() + (names_every_tree ? 0 : 1));
  for (const Write& kind : later_kinds) put_write(bytes, head_of(kind.tree_serial, kind.operation), kind.key);
  return bytes;
}

Result<CommitSummary> CommitSummary::decode(ByteView summary) {
  CommitSummary result;
  Decoder in(summary);
  while (!in.rest().empty() && result.writes.size() < kMaxWrites) result.writes.push_back(get_write(in));
  result.total_writes = in.rest().empty() ? result.writes.size() : in.get_varint();
  result.names_every_tree = result.total_writes == result.writes.size();
  if (!in.rest().empty()) {
    const std::uint64_t kinds = in.get_varint();
    result.names_every_tree = kinds <= kMaxLaterKinds;
    while (in.ok() && result.later_kinds.size() < std::min<std::uint64_t>(kinds, kMaxLaterKinds))
      result.later_kinds.push_back(get_write(in));
  }
  const auto unknown = [](const Write& write) { return write.operation > Operation::kDropTree; };
  if (!in.finished() || std::ranges::any_of(result.writes, unknown) ||
      std::ranges::any_of(result.later_kinds, unknown)) {
    return fail(ErrorCode::kCorrupt, "a commit's summary is malformed");
  }
  return result;
}

}  // namespace tideline::txn
