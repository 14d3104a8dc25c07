#include "log/kept/pack.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/bad_sectors.h"
#include "runtime/device.h"

namespace tideline {
namespace {

constexpr Format kBlockFormat{"TLKEPTIX", 1};
constexpr std::size_t kBlockBytes = kDirectAlignment;
constexpr std::size_t kBlockEntries = 250;
constexpr std::size_t kCopies = 2;  // Or one bad sector would cost thousands of pages.
// Roots are small, and have places of their own.
constexpr std::size_t kCachedRoots = 32768;
constexpr std::size_t kCachedLeaves = 4093;
constexpr std::size_t kRowBytes = kMiB;  // No write is longer, so the parity makes up for any one.
// No write of a full row is shorter, so each has a sample. Two that lacked one might share their columns.
constexpr std::size_t kSampledBytes = 128 * kKiB;
static_assert(kSampledBytes <= Device::kLeastWindowBytes / 2);
static_assert(kRowBytes % kSampledBytes == 0);

// No CRC: a block of sealed data has the same one whatever it holds.
std::size_t hash_of(ByteView bytes) { return std::hash<ByteView>()(bytes); }

void xor_into(ByteSpan sum, ByteView bytes) {
  using Lanes = std::uint64_t __attribute__((vector_size(16)));
  std::size_t at = 0;
  for (; at + sizeof(Lanes) <= bytes.size(); at += sizeof(Lanes))
    store(&sum[at], load<Lanes>(&sum[at]) ^ load<Lanes>(&bytes[at]));
  for (; at < bytes.size(); ++at) sum[at] = static_cast<char>(sum[at] ^ bytes[at]);
}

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
    : file_(std::move(file)), number_(number), records_start_(index_bytes(records)) {
  std::ranges::fill(parity_.span(), 0);
  CHECK(records <= kMostRecords);
}

std::uint64_t PackWriter::bytes_for(std::uint64_t records, std::uint64_t record_bytes) {
  const std::uint64_t blocks = round_up_to_block(record_bytes);
  return records == 0 ? 0 : index_bytes(records) + blocks + (blocks >= kLeastBytesWithParity ? kRowBytes : 0);
}

Result<> PackWriter::flush() {
  const ByteSpan blocks = buffer_.span().first(round_up_to_block(buffered_));
  std::ranges::fill(blocks.subspan(std::exchange(buffered_, 0)), 0);
  if (blocks.empty()) return {};
  const ByteView bytes = view_of(blocks);
  if (takes_records_) add_to_parity(bytes);
  if (!takes_records_ || offset_ - records_start_ < kLeastBytesWithParity)
    to_check_.emplace_back(offset_, bytes.size(), hash_of(bytes));
  return file_.write_at(std::exchange(offset_, offset_ + bytes.size()), bytes);
}

void PackWriter::add_to_parity(ByteView row) {
  xor_into(parity_.span(), row);
  // The end of each stretch, so that a write that was cut short shows too. A value's bytes may be what the
  // file held anyway, as zeros are. So the sample reaches back to a record's checksum, which comes first.
  for (std::size_t at = 0; at < row.size(); at += kSampledBytes) {
    const std::uint64_t end = offset_ + std::min(at + kSampledBytes, row.size());
    const auto after =
        std::ranges::upper_bound(entries_, end - sizeof(std::uint32_t), {}, &PackEntry::offset);
    const std::uint64_t begin = std::max(offset_ + at, std::prev(after)->offset / kBlockBytes * kBlockBytes);
    samples_.emplace_back(begin, end - begin, hash_of(row.substr(begin - offset_, end - begin)));
  }
}

Result<> PackWriter::put_parity() {
  takes_records_ = false;
  if (offset_ - records_start_ < kLeastBytesWithParity) return {};
  to_check_ = std::move(samples_);
  // Its columns go on from the last row's, so no damage of up to a row meets the same one in both.
  const ByteView parity = view_of(parity_.span()).substr(0, kRowBytes);
  const std::size_t column = (offset_ - records_start_) % kRowBytes;
  TRY(put(parity.substr(column)));
  return put(parity.substr(0, column));
}

// The pack is about to become the only copy, and a disk may confirm a write that it drops. What the samples
// can miss is a short stretch, for which the parity makes up.
Result<> PackWriter::read_back() const {
  for (std::span<const Written> rest = to_check_; !rest.empty();) {
    std::vector<iovec> parts;
    for (std::size_t at = 0; parts.size() < rest.size() && at + rest[parts.size()].size <= kRowBytes;
         at += parts.back().iov_len)
      parts.push_back({buffer_.data() + at, rest[parts.size()].size});
    std::vector<Transfer> transfers;
    for (const iovec& part : parts) transfers.push_back({&file_, rest[transfers.size()].offset, {&part, 1}});
    TRY(read_all(transfers));
    for (const iovec& part : parts) {
      if (hash_of({static_cast<const char*>(part.iov_base), part.iov_len}) != rest.front().hash)
        return fail(ErrorCode::kIo, "{} does not read back as it was written; check its disk",
                    file_.path().string());
      rest = rest.subspan(1);
    }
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

Result<std::uint64_t> PackWriter::finish(std::uint64_t kept_bytes) {
  TRY(flush());
  TRY(put_parity());
  used_bytes_ = std::exchange(offset_, 0);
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
  if (TRY(file_.size()) > std::max(kept_bytes, used_bytes_ + used_bytes_ / 16))
    TRY(file_.truncate(used_bytes_));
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

Result<Bytes> rebuild_from_parity(const File& pack, std::uint64_t number, std::uint64_t offset,
                                  std::size_t size, const std::function<bool(ByteView)>& is_right) {
  const std::vector<PackEntry> entries = TRY(list_pack(pack, number));
  if (entries.empty() || size > kMostValueRecordBytes) return Bytes();
  const std::uint64_t start = entries.front().offset;
  const std::uint64_t end = round_up_to_block(std::uint64_t{entries.back().offset} + entries.back().size);
  if (offset < start || offset + size > end || end - start < PackWriter::kLeastBytesWithParity ||
      TRY(pack.size()) < end + kRowBytes)
    return Bytes();
  // Block by block, since a record may reach from the end of one row into the next.
  const std::uint64_t first = offset / kBlockBytes * kBlockBytes;
  Bytes rebuilt(round_up_to_block(offset + size) - first, '\0');
  Bytes stored;
  const AlignedBuffer other(kBlockBytes, AlignedBuffer::Pages::kSmall);
  const ByteSpan block = other.span().first(kBlockBytes);
  for (std::uint64_t lost = first; lost < offset + size; lost += kBlockBytes) {
    const std::uint64_t column = (lost - start) % kRowBytes;
    for (std::uint64_t place = start + column; place < end + kRowBytes; place += kRowBytes) {
      TRY(read_past_bad_blocks(pack, place, block));
      if (place == lost) {
        stored += view_of(block);
      } else {
        xor_into(ByteSpan(rebuilt).subspan(lost - first, kBlockBytes), view_of(block));
      }
    }
  }
  // A block that is intact may share its column with a damaged one.
  const std::size_t blocks = stored.size() / kBlockBytes;
  for (unsigned damaged = 1; damaged < 1U << blocks; ++damaged) {
    Bytes tried;
    for (std::size_t index = 0; index < blocks; ++index)
      tried.append((damaged >> index & 1) != 0 ? rebuilt : stored, index * kBlockBytes, kBlockBytes);
    if (is_right(ByteView(tried).substr(offset - first, size))) return tried.substr(offset - first, size);
  }
  return Bytes();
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
