#include "log/kept/reader.h"

#include <algorithm>
#include <shared_mutex>

#include "base/logging.h"
#include "runtime/bad_sectors.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kBatchRecords = 128;
// Reading across such a gap costs a disk less than another transfer.
constexpr std::uint64_t kGapBytes = 4 * kKiB;
constexpr std::uint64_t kMostTransferBytes = 256 * kKiB;

// The bytes of some pieces. Neighbours share a transfer.
class PieceBuffer {
 public:
  // Whole blocks would make a record half as large again. But bad sectors are found by the block.
  Result<> read(std::span<const KeptReader::Piece> pieces) {
    std::size_t unit = 1;
    for (const KeptReader::Piece& piece : pieces) unit = std::max(unit, piece.file->read_alignment());
    if (read_all(lay_out(pieces, unit))) return {};
    for (const auto& [file, offset, part] : lay_out(pieces, kDirectAlignment)) {
      const ByteSpan into(static_cast<char*>(part[0].iov_base), part[0].iov_len);
      std::ranges::fill(into.subspan(TRY(read_past_bad_blocks(*file, offset, into))), 0);
    }
    return {};
  }
  [[nodiscard]] const char* piece(std::size_t index) const { return data() + places_[index]; }

 private:
  std::vector<Transfer> lay_out(std::span<const KeptReader::Piece> pieces, std::size_t unit) {
    std::vector<Transfer> transfers;
    parts_.clear();
    places_.clear();
    std::size_t total = 0;
    for (const KeptReader::Piece& piece : pieces) {
      const std::uint64_t first = piece.offset / unit * unit;
      if (transfers.empty() || transfers.back().file != piece.file.get() || first < transfers.back().offset ||
          first > transfers.back().offset + std::min(parts_.back().iov_len + kGapBytes, kMostTransferBytes)) {
        transfers.push_back({piece.file.get(), first, {}});
        parts_.push_back({});
      }
      std::size_t& length = parts_.back().iov_len;
      const std::size_t begins = total - length;
      const std::size_t within = piece.offset - transfers.back().offset;
      length = std::max(length, (within + piece.size + unit - 1) / unit * unit);
      total = begins + length;
      places_.push_back(begins + within);
    }
    blocks_ = std::make_unique_for_overwrite<Block[]>(total / sizeof(Block) + 1);  // NOLINT(*-c-arrays)
    for (std::size_t index = 0, at = 0; index < parts_.size(); at += parts_[index++].iov_len) {
      parts_[index].iov_base = data() + at;
      transfers[index].parts = {&parts_[index], 1};
    }
    return transfers;
  }

  struct alignas(kDirectAlignment) Block {
    std::array<char, kDirectAlignment> bytes;
  };
  [[nodiscard]] char* data() const { return reinterpret_cast<char*>(blocks_.get()); }

  std::unique_ptr<Block[]> blocks_;  // NOLINT(*-c-arrays)
  std::vector<iovec> parts_;
  std::vector<std::size_t> places_;
};

}  // namespace

// In a segment only a record's end is known, so this takes all the bytes that it may have. Those may reach
// into earlier files. If the record itself reaches into a pack, that pack has all of it. But its index may
// also list a record of an abandoned history with the same end, so the other pieces still count.
Result<> KeptReader::locate(std::size_t record, Lsn end, std::size_t most_bytes, Urgency urgency,
                            std::vector<Piece>& pieces) {
  const auto first = std::ssize(pieces);
  const Lsn earliest(end.bytes_since(Lsn(most_bytes)));
  for (Lsn until = end; until > earliest;) {
    const SharedRecordFile file = files_.ending_at(until);
    if (!file) break;
    const auto opened = files_.open(file, urgency);
    if (!opened && opened.error().code == ErrorCode::kNotFound) break;
    if (!opened) return fail(opened.error());
    if (file->is_pack()) {
      if (const std::optional<PackEntry> entry = TRY(indexes_.find(**opened, file->pack, end))) {
        pieces.push_back({record, *opened, entry->offset, entry->size, file->pack});
      }
      break;
    }
    const Lsn from = std::max(earliest, file->start);
    pieces.insert(pieces.begin() + first, {record, *opened, file->offset_of(from), until.bytes_since(from)});
    until = from;
  }
  return {};
}

Result<std::vector<std::size_t>> KeptReader::try_to_read(std::span<const std::size_t> wanted,
                                                         std::span<const Lsn> ends, std::size_t most_bytes,
                                                         const History& history, Urgency urgency,
                                                         const KeptLog::Found& found) {
  std::vector<Piece> pieces;
  for (const std::size_t index : wanted) TRY(locate(index, ends[index], most_bytes, urgency, pieces));
  PieceBuffer buffer;
  TRY(buffer.read(pieces));
  std::vector<std::size_t> missing;
  Bytes joined;
  std::size_t next = 0;
  std::size_t largest = 0;
  for (const std::size_t index : wanted) {
    ByteView bytes;
    std::optional<Record> record;
    for (; next < pieces.size() && pieces[next].record == index; ++next) {
      const ByteView piece(buffer.piece(next), pieces[next].size);
      if (pieces[next].pack != 0) {
        record = record_ending_at(piece, ends[index], history);
        continue;
      }
      if (!bytes.empty()) joined = Bytes(bytes).append(piece);
      bytes = bytes.empty() ? piece : ByteView(joined);
    }
    if (!record) record = record_ending_at(bytes, ends[index], history);
    if (record) {
      largest = std::max(largest, record->end.bytes_since(record->start));
      found(index, *record);
    } else {
      missing.push_back(index);
    }
  }
  if (largest != 0) usual_size_.note(wanted.size() - missing.size(), largest);
  return missing;
}

Result<std::optional<Record>> KeptReader::rebuild(Lsn end, const History& history, Urgency urgency,
                                                  Bytes& bytes) {
  std::vector<Piece> pieces;
  TRY(locate(0, end, kMostValueRecordBytes, urgency, pieces));
  const auto packed = std::ranges::find_if(pieces, [](const Piece& piece) { return piece.pack != 0; });
  if (packed == pieces.end()) return std::nullopt;
  bytes =
      TRY(rebuild_from_parity(*packed->file, packed->pack, packed->offset, packed->size, [&](ByteView tried) {
        return record_ending_at(tried, end, history).has_value();
      }));
  const std::optional<Record> record = record_ending_at(bytes, end, history);
  if (const MutexLock lock(mutex_); record && reported_packs_.insert(packed->pack).second) {
    report_warning("log.value_rebuilt",
                   "{} is damaged, and a large value was rebuilt from its parity; check its disk",
                   packed->file->path().string());
  }
  return record;
}

void KeptReader::set_recent_log(KeptLog::CopyRecent copy) {
  const std::lock_guard lock(recent_latch_);
  copy_recent_ = std::move(copy);
}

std::optional<Record> KeptReader::find_recent(Lsn end, const History& history, ByteSpan window) {
  window = window.first(std::min(window.size(), end.offset()));
  const std::shared_lock lock(recent_latch_);
  if (!copy_recent_ || !copy_recent_(Lsn(end.offset() - window.size()), window)) return std::nullopt;
  return record_ending_at(view_of(window), end, history);
}

Result<> KeptReader::read(std::span<const Lsn> ends, const History& history, Urgency urgency,
                          const KeptLog::Found& found) {
  TRY(files_.load());
  std::vector<std::size_t> order;
  Bytes window(kMostValueRecordBytes, '\0');
  for (std::size_t index = 0; index < ends.size(); ++index) {
    if (const std::optional<Record> record = find_recent(ends[index], history, window)) {
      found(index, *record);
    } else {
      order.push_back(index);
    }
  }
  std::ranges::sort(order, {}, [&](std::size_t index) { return ends[index]; });
  for (std::size_t first = 0; first < order.size(); first += kBatchRecords) {
    if (first > 0) yield_task();  // Or a commit that wakes on this processor would wait for milliseconds.
    const auto batch = std::span(order).subspan(first, std::min(kBatchRecords, order.size() - first));
    const std::size_t guess = usual_size_.get();
    std::vector<std::size_t> missing = TRY(try_to_read(batch, ends, guess, history, urgency, found));
    if (!missing.empty() && guess < kMostValueRecordBytes)
      missing = TRY(try_to_read(missing, ends, kMostValueRecordBytes, history, urgency, found));
    if (missing.empty()) continue;
    // Their file may have been renamed or reused under the read.
    const auto read_in_peace = [&](std::span<const std::size_t> wanted) {
      const auto still = files_.hold_still();
      return try_to_read(wanted, ends, kMostValueRecordBytes, history, urgency, found);
    };
    missing = TRY(read_in_peace(missing));
    // Rebuilding takes too long to hold all files still, so one may move under that too.
    std::vector<std::size_t> lost;
    for (Bytes bytes; const std::size_t index : missing) {
      const std::optional<Record> record = TRY(rebuild(ends[index], history, urgency, bytes));
      record ? found(index, *record) : lost.push_back(index);
    }
    if (!lost.empty()) TRY(read_in_peace(lost));
  }
  return {};
}

}  // namespace tideline
