// A pack holds the survivors of neighbouring kept files, in order. Internal to the log.
//
//   pack  = root, root again, each leaf twice, records, and if those are many a parity
//   root  = a block with an entry for each leaf, which names the leaf's last record
//   leaf  = a block with an entry for each of its records
//   parity = from the next block on, the XOR of the records' rows, which are 1 MiB each. It begins
//            with the column after the last row's end
//
// The records are unchanged, so their own checksums vouch for them, and a wrong index can only lose one.
#pragma once

#include <optional>
#include <vector>

#include "base/memory.h"
#include "log/kept/files.h"

namespace tideline {

struct PackEntry {
  Lsn end;
  std::uint32_t offset;
  std::uint32_t size;
};

[[nodiscard]] inline ByteView stored_bytes(const Record& record) {
  const std::size_t size = record.end.bytes_since(record.start);
  return {record.edits.data() + record.edits.size() - size, size};
}

class PackWriter {
 public:
  // Overwrites `file`, with at most so many records.
  PackWriter(File file, std::uint64_t number, std::uint64_t records);
  [[nodiscard]] static std::uint64_t most_bytes(std::uint64_t records) {
    return bytes_for(records, records * kMostValueRecordBytes);
  }
  [[nodiscard]] static std::uint64_t bytes_for(std::uint64_t records, std::uint64_t record_bytes);
  static const std::uint64_t kMostRecords;

  // In the order of their ends.
  [[nodiscard]] Result<> add(Lsn end, ByteView record);
  // Syncs the file, checks what the disk has stored, and gives its size. A longer file is cut to what it
  // holds, unless that frees little, or it is at most `kept_bytes`.
  [[nodiscard]] Result<std::uint64_t> finish(std::uint64_t kept_bytes = 0);
  [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }  // After finish().

  // With fewer bytes of records, a pack has no parity and is read back whole.
  static constexpr std::uint64_t kLeastBytesWithParity = 8 * kMiB;

 private:
  struct Written {
    std::uint64_t offset;
    std::size_t size;
    std::size_t hash;
  };

  Result<> read_back() const;
  Result<> put(ByteView bytes);
  Result<> flush();
  void add_to_parity(ByteView row);
  Result<> put_parity();
  Result<> put_block_twice(std::span<const PackEntry> entries);

  const File file_;
  const std::uint64_t number_;
  const AlignedBuffer buffer_{kMiB, AlignedBuffer::Pages::kSmall};
  const AlignedBuffer parity_{kMiB, AlignedBuffer::Pages::kSmall};
  const std::uint64_t records_start_;
  bool takes_records_ = true;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t offset_ = records_start_;  // Of the buffer.
  std::size_t buffered_ = 0;
  std::vector<PackEntry> entries_;
  std::vector<Written> to_check_;
  std::vector<Written> samples_;  // Of the records. With a parity, only these are checked.
};

// In order, as far as its index can be read.
[[nodiscard]] Result<std::vector<PackEntry>> list_pack(const File& pack, std::uint64_t number);

// Rebuilds these bytes among the records from the parity and the other rows. Nothing says which blocks are
// damaged, so it tries until `is_right`. Empty if the pack has no parity, or that does not suffice.
[[nodiscard]] Result<Bytes> rebuild_from_parity(const File& pack, std::uint64_t number, std::uint64_t offset,
                                                std::size_t size,
                                                const std::function<bool(ByteView)>& is_right);

// Finds records in packs, and remembers up to 32 MB of their indexes. Thread-safe.
class PackIndexes {
 public:
  // Nothing if the pack lacks the record, or both copies of a block are damaged.
  [[nodiscard]] Result<std::optional<PackEntry>> find(const File& pack, std::uint64_t number, Lsn end);

 private:
  struct Block {
    std::uint64_t pack;
    std::uint64_t offset;
    std::vector<PackEntry> entries;
  };
  Result<std::optional<PackEntry>> first_from(const File& pack, std::uint64_t number, std::uint64_t offset,
                                              Lsn end);

  Mutex mutex_;
  std::vector<std::shared_ptr<const Block>> blocks_ GUARDED_BY(mutex_);
};

}  // namespace tideline
