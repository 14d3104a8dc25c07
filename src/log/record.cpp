#include "log/record.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/cache_lines.h"
#include "base/checksum.h"

namespace tideline {
namespace {

// A record is this header, a 32-bit payload length if the payload is long, the payload, and the edits. The
// format's version is in the header of the segment, archive object or connection that carries it.
struct RecordHeader {
  std::uint32_t crc;  // Of all that follows it.
  std::uint32_t size : 19;
  std::uint32_t kind : 3;
  std::uint32_t payload_size : 10;
};
static_assert(sizeof(RecordHeader) == 8 && kMaxRecordBytes < (1U << 19));

constexpr std::size_t kLongPayload = (1U << 10) - 1;
constexpr std::size_t kLeastBulkyBytes = 2 * kKiB;

std::uint32_t checksum_of(ByteView record, Lsn start, Timeline timeline) {
  const std::uint64_t mixed = (start.offset() ^ timeline.id) * 0x9E3779B97F4A7C15 + timeline.number;
  const auto seed = static_cast<std::uint32_t>((mixed >> 32) ^ mixed);
  return crc32c(record.substr(sizeof(RecordHeader::crc)), seed);
}

// Zero unless `bytes` begins with a whole record of a possible size.
std::size_t leading_size(ByteView bytes) {
  if (bytes.size() < sizeof(RecordHeader)) return 0;
  const std::size_t size = load<RecordHeader>(bytes.data()).size;
  return size >= sizeof(RecordHeader) && size <= std::min(bytes.size(), kMaxRecordBytes) ? size : 0;
}

// Gives the length of the whole records, and calls `on_bulky` with the offset and size of the large ones.
template <class OnBulky>
std::size_t walk_by_sizes(ByteView records, OnBulky on_bulky) {
  std::size_t length = 0;
  while (const std::size_t size = leading_size(records.substr(length))) {
    if (size >= kLeastBulkyBytes) {
      warm_lines(records.substr(length + size, kKiB));  // The processor does not foresee such a leap.
      on_bulky(length, size);
    }
    length += size;
  }
  return length;
}

std::optional<Record> parse(ByteView bytes, Lsn start) {
  const std::size_t size = leading_size(bytes);
  if (size == 0) return std::nullopt;
  Decoder in(bytes.substr(0, size));
  const auto header = in.get<RecordHeader>();
  const auto kind = static_cast<RecordKind>(header.kind);
  const ByteView payload =
      in.get_raw(header.payload_size == kLongPayload ? in.get<std::uint32_t>() : header.payload_size);
  if (!in.ok() || kind < RecordKind::kPages || kind > RecordKind::kRestorePoint) return std::nullopt;
  return Record{kind, start, start + size, payload, in.rest()};
}

#ifdef __x86_64__
[[gnu::target("avx2")]] bool holds_countdown(const char* first, std::uint8_t high) {
  using Lanes = std::uint8_t __attribute__((vector_size(32)));
  Lanes low{31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16,
            15, 14, 13, 12, 11, 10, 9,  8,  7,  6,  5,  4,  3,  2,  1,  0};
  decltype(low == high) hits{};
#pragma GCC unroll 8
  for (int at = 224; at >= 0; at -= 32, low += 32) {
    Lanes one;
    Lanes next;
    std::memcpy(&one, first + at, sizeof one);
    std::memcpy(&next, first + at + 1, sizeof next);
    hits |= (one == low) & (next == high);
  }
  const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(hits);
  return (words[0] | words[1] | words[2] | words[3]) != 0;
}
#endif

// False only if none of 256 places holds a size that counts down with it: 255 and `high` at the first, and 0
// and `high` at the last.
bool may_hold_countdown([[maybe_unused]] const char* first, [[maybe_unused]] std::uint8_t high) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return holds_countdown(first, high);
#endif
  return true;
}

// Calls `accept` with each record of pages that ends with `bytes`, shortest first, until it gives true.
template <class Accept>
bool search_backwards(ByteView bytes, Accept accept) {
  constexpr std::size_t kHighAt = sizeof(RecordHeader::crc) + 1;
  constexpr char kPagesMark = std::to_underlying(RecordKind::kPages) << 3;
  const std::size_t most = std::min(bytes.size(), kMostValueRecordBytes);
  const char* const end = bytes.data() + bytes.size();
  // The size's second byte is the same for 256 places in a row, so the library's search finds those to try.
  for (std::size_t high = 0; high * 256 <= most && most >= sizeof(RecordHeader); ++high) {
    const char* const first = end - std::min(most, high * 256 + 255) + kHighAt;
    if (high > 0 && high * 256 + 255 <= most && !may_hold_countdown(first - 1, high)) continue;
    const char* at = end - std::max(sizeof(RecordHeader), high * 256) + kHighAt + 1;
    while ((at = static_cast<const char*>(memrchr(first, static_cast<int>(high), at - first))) != nullptr) {
      const auto size = static_cast<std::size_t>(end - at) + kHighAt;
      if (at[-1] == static_cast<char>(size) && (at[1] & 0x3F) == kPagesMark &&
          accept(bytes.substr(bytes.size() - size)))
        return true;
    }
  }
  return false;
}

}  // namespace

// Comes before an author, where older commits have their transaction. No varint is written like this.
constexpr ByteView kAuthorMark{"\x80\0", 2};

void CommitPayload::encode(Bytes& out) const {
  Encoder encoder(out);
  encoder.put(time);
  if (!author.empty()) encoder.put_raw(kAuthorMark).put_sized(author);
  encoder.put_varint(transaction).put_raw(summary);
}

void CommitPayload::set_time(Bytes& encoded, WallTime time) { store(encoded.data(), time); }

Result<CommitPayload> CommitPayload::decode(ByteView payload) {
  Decoder in(payload);
  CommitPayload decoded{in.get<WallTime>()};
  if (in.rest().starts_with(kAuthorMark)) {
    (void)in.get_raw(kAuthorMark.size());
    decoded.author = in.get_sized();
  }
  decoded.transaction = in.get_varint();
  decoded.summary = in.rest();
  if (!in.ok()) return fail(ErrorCode::kCorrupt, "a commit record is damaged: its payload is too short");
  return decoded;
}

std::optional<Record> RecordCursor::next() {
  auto record = parse(rest_, position_);
  if (record) {
    rest_.remove_prefix(record->end.bytes_since(position_));
    position_ = record->end;
    if (record->edits.size() >= kLeastBulkyBytes)
      warm_lines(rest_.substr(0, kKiB));  // As in walk_by_sizes().
  }
  return record;
}

std::size_t record_bytes(std::size_t payload_bytes, std::size_t edit_bytes) {
  return sizeof(RecordHeader) + (payload_bytes >= kLongPayload ? sizeof(std::uint32_t) : 0) + payload_bytes +
         edit_bytes;
}

void encode_record(ByteSpan out, Lsn start, Timeline timeline, RecordKind kind, ByteView payload,
                   const EditWriter& write_edits) {
  RecordHeader header{};
  header.size = out.size();
  header.kind = static_cast<std::uint32_t>(kind);
  header.payload_size = std::min(payload.size(), kLongPayload);
  store(out.data(), header);
  char* next = out.data() + sizeof header;
  if (payload.size() >= kLongPayload) {
    store(next, static_cast<std::uint32_t>(payload.size()));
    next += sizeof(std::uint32_t);
  }
  write_edits(store_raw(next, payload));
  store(out.data(), checksum_of(view_of(out), start, timeline));
}

std::size_t whole_prefix(ByteView records) {
  return walk_by_sizes(records, [](std::size_t, std::size_t) {});
}

std::size_t intact_prefix(ByteView bytes, Lsn start, const History& history) {
  Timeline timeline;
  Lsn timeline_end = start;
  std::size_t length = 0;
  while (const auto record = parse(bytes.substr(length), start + length)) {
    if (record->start == timeline_end) {
      timeline = history.timeline_from(record->start);
      timeline_end = history.next_branch_after(record->start);
    }
    const ByteView whole = bytes.substr(length, record->end.bytes_since(record->start));
    if (record->end > timeline_end) break;
    if (load<std::uint32_t>(whole.data()) != checksum_of(whole, record->start, timeline)) break;
    length += whole.size();
  }
  return length;
}

std::optional<Record> record_ending_at(ByteView bytes, Lsn end, const History& history) {
  std::optional<Record> found;
  search_backwards(bytes, [&](ByteView whole) {
    if (whole.size() > end.offset()) return false;
    const Lsn start(end.offset() - whole.size());
    if (load<std::uint32_t>(whole.data()) == checksum_of(whole, start, history.timeline_until(end)))
      found = parse(whole, start);
    return found.has_value();
  });
  return found;
}

std::size_t for_each_bulky_record(ByteView records, Lsn start,
                                  const std::function<void(const Record&)>& visit) {
  return walk_by_sizes(records, [&](std::size_t offset, std::size_t size) {
    const std::optional<Record> record = parse(records.substr(offset), start + offset);
    if (record && size <= kMostValueRecordBytes) visit(*record);
  });
}

bool may_end_with_record(ByteView bytes) {
  return search_backwards(bytes, [](ByteView whole) { return parse(whole, Lsn()).has_value(); });
}

}  // namespace tideline
