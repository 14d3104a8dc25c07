#include "sql/spill/run.h"

#include "base/checksum.h"
#include "sql/error.h"

namespace tideline::sql {
namespace {

struct BlockHeader {
  std::uint32_t size;  // With this header.
  std::uint32_t checksum;
};

}  // namespace

void RunFile::add(const SpillRecord& record) {
  const std::size_t at = buffer_.size() + (at_block_start() ? sizeof(BlockHeader) : 0);
  buffer_.resize(at + record.size());
  record.write(buffer_.data() + at);
  if (buffer_.size() - block_start_ >= block_bytes_) {
    seal_block();
    if (buffer_.size() >= kWriteBytes) flush();
  }
}

Run RunFile::finish_run() {
  if (!at_block_start()) seal_block();
  flush();
  return {std::exchange(run_begin_, written_), written_};
}

void RunFile::seal_block() {
  const ByteView block = ByteView(buffer_).substr(block_start_);
  store(buffer_.data() + block_start_,
        BlockHeader{static_cast<std::uint32_t>(block.size()), crc32c(block.substr(sizeof(BlockHeader)))});
  block_start_ = buffer_.size();
}

void RunFile::flush() {
  workspace_.require_disk_space();
  must(file_->write_at(written_, buffer_));
  written_ += buffer_.size();
  buffer_.clear();
  block_start_ = 0;
}

void RunReader::jump(std::uint64_t position) {
  if (!block_.empty() && position + block_.size() == rest_of_run_.begin) {
    offset_ = sizeof(BlockHeader);
  } else {
    block_.clear();
    offset_ = 0;
    rest_of_run_.begin = position;
  }
}

bool RunReader::read_block() {
  const std::uint64_t start = rest_of_run_.begin;
  if (start == rest_of_run_.end) return false;
  // A block ends with the record that fills it, so one read of a little more usually has it all.
  block_.resize(file_->block_bytes_ + kKiB);
  std::size_t got = must(file_->file_->read_at(start, block_));
  const auto header = load<BlockHeader>(block_.data());
  const bool plausible = header.size > sizeof header && header.size <= rest_of_run_.end - start;
  if (plausible) {
    block_.resize(header.size);
    if (got < header.size) got += must(file_->file_->read_at(start + got, ByteSpan(block_).subspan(got)));
  }
  if (!plausible || got < header.size || crc32c(ByteView(block_).substr(sizeof header)) != header.checksum) {
    throw SqlError(sqlstate::kDataCorrupted, "a temporary file of this statement is damaged")
        .with_hint("Check the node's disk, and run the statement again.");
  }
  rest_of_run_.begin += header.size;
  offset_ = sizeof header;
  return true;
}

}  // namespace tideline::sql
