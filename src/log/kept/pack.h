// A pack holds the survivors of neighbouring kept files, in order. Internal to the log.
//
//   pack  = root, root again, each leaf twice, records
//   root  = a block with an entry for each leaf, which names the leaf's last record
//   leaf  = a block with an entry for each of its records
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
  // Syncs the file, reads it back, and gives its size.
  [[nodiscard]] Result<std::uint64_t> finish();

 private:
  struct Written {
    std::uint64_t offset;
    std::size_t size;
    std::size_t hash;
  };

  Result<> read_back() const;
  Result<> put(ByteView bytes);
  Result<> flush();
  Result<> put_block_twice(std::span<const PackEntry> entries);

  const File file_;
  const std::uint64_t number_;
  const AlignedBuffer buffer_{kMiB, AlignedBuffer::Pages::kSmall};
  std::uint64_t offset_;  // Of the buffer.
  std::size_t buffered_ = 0;
  std::vector<PackEntry> entries_;
  std::vector<Written> written_;
};

// In order, as far as its index can be read.
[[nodiscard]] Result<std::vector<PackEntry>> list_pack(const File& pack, std::uint64_t number);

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
