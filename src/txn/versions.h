// Version pages: chains of append-only pages that hold each transaction's status, how to undo its
// writes, and what space it took or gave up.
//
//   page   = kind (4), next page (4), records, zeros
//   record = size (2), type (1), fields
#pragma once

#include <optional>

#include "pages/pages.h"
#include "tree/node.h"
#include "txn/row.h"

namespace tideline::txn {

inline constexpr std::size_t kNextPageOffset = 4;
inline constexpr std::uint16_t kFirstRecordOffset = 8;
// RowHeader::life stops here, so that any lower count names one row among those that have had the key.
inline constexpr std::uint8_t kCountlessLives = 255;

enum class RecordType : std::uint8_t {
  kStatus = 1,
  kRow,
  kRowToTidy,  // The version written or the one replaced is erased, or the row has shrunk much.
  // A SpaceRecord's type changes in place when it is rolled back to a savepoint or carried out.
  kFreeIfAborted,
  kFreeIfCommitted,
  kFreeAlways,
  kFreeNothing,
  kShortcut,  // Belongs to the row record just before it.
};

struct [[gnu::packed]] RecordHead {
  std::uint16_t size;
  RecordType type;
};

// A transaction's first record.
struct [[gnu::packed]] StatusRecord {
  RecordHead head{sizeof(StatusRecord), RecordType::kStatus};
  TransactionId transaction{};
  std::uint64_t commit = 0;  // The commit record's position, once there is one.
};

struct [[gnu::packed]] SpaceRecord {
  RecordHead head{};
  TreeId tree{};
  PageNumber page = 0;  // 0 is the whole tree.

  static SpaceRecord of(RecordType type, TreeId tree, PageNumber page) {
    return {{sizeof(SpaceRecord), type}, tree, page};
  }
};

// A version of a row, told by how it differs from a later one. Its view points into what it was made from.
struct EarlierVersion {
  RowHeader header;
  std::size_t same_prefix = 0;  // The values differ only between these two.
  std::size_t same_suffix = 0;
  ByteView middle;

  static EarlierVersion between(ByteView earlier_stored, ByteView later_value);
  // It is always the last field of its record.
  static EarlierVersion decode(Decoder& in);
  // Turns the later version's header and value into these.
  [[nodiscard]] Result<> restore(Bytes& stored) const;
};

// How to get from a version of a row to the one before. Its views point into what was decoded.
struct RowRecord {
  VersionRef status;
  std::uint64_t write_number = 0;  // Within its transaction, from 1.
  TreeId tree{};
  ByteView key;
  std::optional<EarlierVersion> previous;  // Empty if the key was absent.

  [[nodiscard]] std::optional<RowHeader> previous_header() const {
    return previous ? std::optional(previous->header) : std::nullopt;
  }
  void encode(RecordType type, Bytes& out) const;
  // Ignores whatever follows the record.
  static Result<RowRecord> decode(ByteView records);
};

// How to get to a much earlier version, which was the newest at some moment after `position`.
struct Shortcut {
  // One transaction wrote both ends and held the row in between, so whoever does not see it may skip.
  static constexpr Lsn kWithinOneHold = Lsn::max();

  Lsn position;
  EarlierVersion version;

  void append_to(Bytes& records) const;
  // The one that follows the first of these records, if any.
  static std::optional<Shortcut> after(ByteView records);
};

inline RowHeader header_of(ByteView stored) { return load<RowHeader>(stored.data()); }
inline ByteView value_of(ByteView stored) { return stored.substr(sizeof(RowHeader)); }
inline RecordType type_of(ByteView record) { return load<RecordHead>(record.data()).type; }
inline bool is_row_record(ByteView record) {
  return type_of(record) == RecordType::kRow || type_of(record) == RecordType::kRowToTidy;
}

// The record at `offset` of a page that might be anything; empty where there is none.
ByteView record_at(const char* body, std::size_t offset);

// Copies one record with its shortcut, and gives its page's position. The copy is empty if there is no such
// record.
[[nodiscard]] Result<Lsn> copy_record(PageCache& cache, VersionRef at, Bytes& record);

[[nodiscard]] std::unexpected<Error> malformed_version();

// A copy of the records of one page of a chain, so that they can be acted on without a latch.
class RecordBatch {
 public:
  struct Entry {
    VersionRef at;
    ByteView record;
  };

  // Those from `from` to the end of its page, or to `end` if that is on the same page.
  [[nodiscard]] Result<> read(PageCache& cache, VersionRef from, VersionRef end);
  [[nodiscard]] std::optional<Entry> next();
  // Where the next batch starts, once next() is empty.
  [[nodiscard]] VersionRef following() const { return following_; }

 private:
  VersionRef at_;
  VersionRef following_;
  std::size_t end_offset_ = 0;
  Bytes image_;
};

}  // namespace tideline::txn
