// Notes: bytes that a transaction leaves in the log for those who decode it. Replay ignores them.
//
// One transaction's notes form a stream of entries. Each log record holds a piece of that stream and says at
// which offset it belongs. A piece replaces all that followed its offset, which is how savepoints show.
//
//   entry = kPlace, log position (8)  |  kNote or kLargeValue, size (varint), bytes
//   piece = kind, transaction (varint), offset (varint), bytes in the page (varint), bytes
#pragma once

#include <optional>

#include "log/record.h"
#include "txn/row.h"

namespace tideline {
class Log;
}

namespace tideline::txn {

class LaneWriter;

enum class NoteEntry : char {
  kPlace,  // Stands for the start of the record that holds the next entries. It counts, but is not logged.
  kNote,
  kLargeValue,
};
inline constexpr std::size_t kNotePlaceBytes = sizeof(NoteEntry) + sizeof(Lsn);

// The payload of a RecordKind::kPages. That of a sequence begins with a lower byte.
struct NotePiece {
  enum class Kind : std::uint8_t { kAfterPlace = 16, kContinued, kAborted };

  static Result<NotePiece> of(const Record& record);
  static bool is_one(ByteView payload) {
    return !payload.empty() && static_cast<Kind>(payload[0]) >= Kind::kAfterPlace &&
           static_cast<Kind>(payload[0]) <= Kind::kAborted;
  }

  Kind kind = Kind::kContinued;
  TransactionId transaction{};
  std::uint64_t offset = 0;
  std::size_t page_bytes = 0;  // So many follow `bytes`, from the large value's page that the record fills.
  ByteView bytes;
};

// Gathers a transaction's notes, so that a short one logs them all in one record, just before its commit.
class NoteWriter {
 public:
  NoteWriter(Log& log, const LaneWriter& lane) : log_(log), lane_(lane) {}

  [[nodiscard]] std::uint64_t size() const { return logged_ + pending_.size(); }
  [[nodiscard]] bool in_use() const { return has_logged_ || !pending_.empty(); }
  void add(ByteView head, ByteView rest);
  void truncate(std::uint64_t size);

  // Call the second for each of the value's pages, and log what it gives with that page at once.
  void begin_large_value(std::size_t size);
  [[nodiscard]] ByteView payload_for_page(std::size_t page_bytes);

  // Before the commit is logged.
  void flush();
  // After that, or else for a rollback.
  void end(bool committed);

 private:
  void begin_entry(NoteEntry entry, std::size_t size);
  ByteView take_pending(std::size_t page_bytes);
  ByteView encode(NotePiece::Kind kind, ByteView bytes, std::size_t page_bytes = 0);

  Log& log_;
  const LaneWriter& lane_;
  std::uint64_t logged_ = 0;  // Of the stream.
  Bytes pending_;             // The rest of it, which begins with a place.
  bool has_logged_ = false;
  bool owes_cut_ = false;  // The log has more than `logged_`.
  Bytes payload_;
};

}  // namespace tideline::txn
