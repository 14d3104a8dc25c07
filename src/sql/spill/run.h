// Runs of records in a temporary file, in checksummed blocks. Only the process that wrote them
// ever reads them.
#pragma once

#include <cstdint>

#include "sql/spill/workspace.h"

namespace tideline::sql {

struct SpillRecord {
  static constexpr std::size_t kHeaderBytes = 2 * sizeof(std::uint32_t);

  static SpillRecord read(const char* from) {
    const auto key_size = load<std::uint32_t>(from);
    const auto payload_size = load<std::uint32_t>(from + sizeof(std::uint32_t));
    return {{from + kHeaderBytes, key_size}, {from + kHeaderBytes + key_size, payload_size}};
  }
  void write(char* to) const {
    store(to, static_cast<std::uint32_t>(key.size()));
    store(to + sizeof(std::uint32_t), static_cast<std::uint32_t>(payload.size()));
    store_raw(store_raw(to + kHeaderBytes, key), payload);
  }
  [[nodiscard]] std::size_t size() const { return kHeaderBytes + key.size() + payload.size(); }

  ByteView key;
  ByteView payload;
};

struct Run {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Writes runs one after another into a file of its own.
class RunFile {
 public:
  static constexpr std::size_t kWriteBytes = 128 * kKiB;

  RunFile(Workspace& workspace, std::size_t block_bytes)
      : workspace_(workspace), file_(workspace), block_bytes_(block_bytes) {}

  void add(const SpillRecord& record);
  // Whether the next record starts a block, and where that block will lie.
  [[nodiscard]] bool at_block_start() const { return block_start_ == buffer_.size(); }
  [[nodiscard]] std::uint64_t position() const { return written_ + buffer_.size(); }
  Run finish_run();

 private:
  friend class RunReader;

  void seal_block();
  void flush();

  Workspace& workspace_;
  TemporaryFile file_;
  std::size_t block_bytes_;
  Bytes buffer_;
  std::size_t block_start_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t run_begin_ = 0;
};

class RunReader {
 public:
  RunReader(const RunFile& file, Run run) : file_(&file), rest_of_run_(run) {}

  bool next() {
    if (offset_ == block_.size() && !read_block()) return false;
    record_ = SpillRecord::read(block_.data() + offset_);
    offset_ += record_.size();
    return true;
  }
  // Valid until the next call of next() or jump().
  [[nodiscard]] const SpillRecord& record() const { return record_; }
  // Continues from the start of the block at `position`.
  void jump(std::uint64_t position);

 private:
  bool read_block();

  const RunFile* file_;
  Run rest_of_run_;
  Bytes block_;
  std::size_t offset_ = 0;
  SpillRecord record_;
};

}  // namespace tideline::sql
