// The log is a gapless run of records. A record's checksum also covers its position and its
// timeline's id, so leftovers of a recycled segment or an abandoned timeline never parse.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "log/history.h"
#include "runtime/clock.h"

namespace tideline {

inline constexpr std::size_t kMaxRecordBytes = 256 * kKiB;

enum class RecordKind : std::uint8_t {
  kPages = 1,          // A payload says which numbers a sequence may give; sql's encoding.
  kCommit = 2,         // The payload is a CommitPayload.
  kTimelineStart = 3,  // The payload is the wall time.
  kRestorePoint = 4,   // The payload is the name.
};

// Views into the bytes that were parsed.
struct Record {
  RecordKind kind;
  Lsn start;
  Lsn end;
  ByteView payload;
  ByteView edits;  // Page edits, in the encoding of pages/edit.h. The log does not look inside.
};

struct CommitPayload {
  WallTime time;
  std::uint64_t transaction = 0;
  ByteView summary;  // What it wrote, for people; txn's encoding.
  ByteView author;   // Who made it; sql's encoding. Empty before release 0.7.0, and for a node's own work.

  void encode(Bytes& out) const;
  static void set_time(Bytes& encoded, WallTime time);
  static Result<CommitPayload> decode(ByteView payload);
};

// Walks whole records that were verified when they were read or received.
class RecordCursor {
 public:
  RecordCursor(ByteView records, Lsn start) : rest_(records), position_(start) {}
  [[nodiscard]] std::optional<Record> next();
  [[nodiscard]] Lsn position() const { return position_; }

 private:
  ByteView rest_;
  Lsn position_;
};

// The bytes that a record takes in the log.
std::size_t record_bytes(std::size_t payload_bytes, std::size_t edit_bytes);
// Stores a record's edits from this address on. It must not wait.
using EditWriter = std::function<void(char*)>;
// Fills `out`, of record_bytes(), with a record as it stands at `start` of `timeline`.
void encode_record(ByteSpan out, Lsn start, Timeline timeline, RecordKind kind, ByteView payload,
                   const EditWriter& write_edits);

// The length of the longest prefix of verified `records` that ends at a record boundary.
std::size_t whole_prefix(ByteView records);
// The length of the longest prefix of `bytes` that is whole, intact records of `history`.
std::size_t intact_prefix(ByteView bytes, Lsn start, const History& history);

// A record of at most this size can be found by its end alone, and so can stand for a large value's page.
inline constexpr std::size_t kMostValueRecordBytes = 8704;
// As whole_prefix(), and calls `visit` with each record of a size that is usual for those.
std::size_t for_each_bulky_record(ByteView records, Lsn start,
                                  const std::function<void(const Record&)>& visit);
// The shortest intact record of `history` with which `bytes` end. They end at `end`.
std::optional<Record> record_ending_at(ByteView bytes, Lsn end, const History& history);
// Whether `bytes` end with what is a record but for its checksum. A client could forge that in a value, and
// record_ending_at() would then give the forgery.
bool may_end_with_record(ByteView bytes);

}  // namespace tideline
