#include "log/kept/pack.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/bad_sectors.h"

namespace tideline {
namespace {

constexpr Format kBlockFormat{"TLKEPTIX", 1};
constexpr std::size_t kBlockBytes = kDirectAlignment;
constexpr std::size_t kBlockEntries = 250;
constexpr std::size_t kCopies = 2;  // Or one bad sector would cost thousands of pages.
// Roots are small, and have places of their own.
constexpr std::size_t kCachedRoots = 32768;
constexpr std::size_t kCachedLeaves = 4093;

constexpr std::uint64_t index_bytes(std::uint64_t records) {
  return (1 + (records + kBlockEntries - 1) / kBlockEntries) * kCopies * kBlockBytes;
}

Result<std::vector<PackEntry>> read_block(const File& pack, std::uint64_t number, std::uint64_t offset) {
  struct alignas(kDirectAlignment) Buffer {
    std::array<char, kBlockBytes> bytes;
  };
  const auto buffer = std::make_unique<Buffer>();
  std::vector<PackEntry> entries;
  for (std::size_t copy = 0; copy < kCopies && entries.empty(); ++copy) {
    TRY(read_past_bad_blocks(pack, offset + copy * kBlockBytes, buffer->bytes));
    Decoder in(kBlockFormat.open(view_of(buffer->bytes)).value_or(ByteView()));
    // Files are reused, so a lost write leaves a block of another pack.
    if (in.get<std::uint64_t>() != number || in.get<std::uint64_t>() != offset) continue;
    while (in.rest().size() >= sizeof(PackEntry)) entries.push_back(in.get<PackEntry>());
  }
  return entries;
}

}  // namespace

const std::uint64_t PackWriter::kMostRecords = kBlockEntries * kBlockEntries;

PackWriter::PackWriter(File file, std::uint64_t number, std::uint64_t records)
    : file_(std::move(file)), number_(number), offset_(index_bytes(records)) {
  CHECK(records <= kMostRecords);
}

std::uint64_t PackWriter::bytes_for(std::uint64_t records, std::uint64_t record_bytes) {
  return records == 0 ? 0 : index_bytes(records) + round_up_to_block(record_bytes);
}

Result<> PackWriter::flush() {
  const ByteSpan blocks = buffer_.span().first(round_up_to_block(buffered_));
  std::ranges::fill(blocks.subspan(std::exchange(buffered_, 0)), 0);
  if (blocks.empty()) return {};
  written_.emplace_back(offset_, blocks.size(), std::hash<ByteView>()(view_of(blocks)));
  return file_.write_at(std::exchange(offset_, offset_ + blocks.size()), view_of(blocks));
}

// The pack is about to become the only copy, and a disk may confirm a write that it drops.
Result<> PackWriter::read_back() const {
  for (const auto [offset, size, hash] : written_) {
    const ByteSpan blocks = buffer_.span().first(size);
    if (TRY(file_.read_at(offset, blocks)) != size || std::hash<ByteView>()(view_of(blocks)) != hash)
      return fail(ErrorCode::kIo, "{} does not read back as it was written; check its disk",
                  file_.path().string());
  }
  return {};
}

Result<> PackWriter::put(ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t copied = bytes.copy(buffer_.data() + buffered_, buffer_.size() - buffered_);
    bytes.remove_prefix(copied);
    buffered_ += copied;
    if (buffered_ == buffer_.size()) TRY(flush());
  }
  return {};
}

Result<> PackWriter::add(Lsn end, ByteView record) {
  entries_.emplace_back(end, offset_ + buffered_, record.size());
  return put(record);
}

Result<> PackWriter::put_block_twice(std::span<const PackEntry> entries) {
  Bytes payload;
  Encoder out(payload);
  out.put(number_).put(offset_ + buffered_);
  for (const PackEntry& entry : entries) out.put(entry);
  Bytes block = kBlockFormat.seal(payload);
  CHECK(block.size() <= kBlockBytes);
  block.resize(kBlockBytes);
  TRY(put(block));
  return put(block);
}

Result<std::uint64_t> PackWriter::finish() {
  TRY(flush());
  const std::uint64_t used = std::exchange(offset_, 0);
  std::vector<std::span<const PackEntry>> leaves;
  std::vector<PackEntry> root;
  for (std::size_t first = 0; first < entries_.size(); first += kBlockEntries) {
    leaves.push_back(std::span(entries_).subspan(first, std::min(kBlockEntries, entries_.size() - first)));
    root.emplace_back(leaves.back().back().end, index_bytes(first), kBlockBytes);
  }
  TRY(put_block_twice(root));
  for (const auto& leaf : leaves) TRY(put_block_twice(leaf));
  TRY(flush());
  // Freeing space can hold up the disk, so a reused file may stay a little too long.
  if (TRY(file_.size()) > used + used / 16) TRY(file_.truncate(used));
  TRY(file_.sync());
  TRY(read_back());
  return file_.size();
}

Result<std::vector<PackEntry>> list_pack(const File& pack, std::uint64_t number) {
  std::vector<PackEntry> entries;
  const std::vector<PackEntry> leaves = TRY(read_block(pack, number, 0));
  for (const PackEntry& leaf : leaves)
    std::ranges::copy(TRY(read_block(pack, number, leaf.offset)), std::back_inserter(entries));
  return entries;
}

Result<std::optional<PackEntry>> PackIndexes::first_from(const File& pack, std::uint64_t number,
                                                         std::uint64_t offset, Lsn end) {
  const std::size_t place = offset == 0 ? number % kCachedRoots
                                        : kCachedRoots + (number * 67 + offset / kBlockBytes) % kCachedLeaves;
  MutexLock lock(mutex_);
  blocks_.resize(kCachedRoots + kCachedLeaves);
  std::shared_ptr<const Block> block = blocks_[place];
  if (!block || block->pack != number || block->offset != offset) {
    lock.unlock();
    block = std::make_shared<const Block>(number, offset, TRY(read_block(pack, number, offset)));
    lock.lock();
    if (!block->entries.empty()) blocks_[place] = block;
  }
  lock.unlock();
  const auto found = std::ranges::lower_bound(block->entries, end, {}, &PackEntry::end);
  return found == block->entries.end() ? std::nullopt : std::optional(*found);
}

Result<std::optional<PackEntry>> PackIndexes::find(const File& pack, std::uint64_t number, Lsn end) {
  const std::optional<PackEntry> leaf = TRY(first_from(pack, number, 0, end));
  if (!leaf) return std::nullopt;
  const std::optional<PackEntry> record = TRY(first_from(pack, number, leaf->offset, end));
  return record && record->end == end ? record : std::nullopt;
}

}  // namespace tideline
