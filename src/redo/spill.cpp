// A file is a run of blocks: the length of a list (8 bytes), the list, and padding for direct I/O.
#include "redo/spill.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

using ListLength = std::uint64_t;

std::size_t block_bytes(ListLength length) { return round_up_to_block(sizeof length + length); }

}  // namespace

Result<> Spill::prepare(std::uint64_t max_bytes) {
  TRY(make_directories(folder_));
  max_bytes_ = std::min(max_bytes, (TRY(disk_space(folder_)).free_bytes + file_bytes_) / 2);
  return {};
}

Result<> Spill::release() {
  file_bytes_ = 0;
  TRY(remove_tree(folder_));
  return sync_directory(folder_.parent_path());  // Some file systems reuse the space only after this.
}

Result<bool> Spill::append(Account& waiting, std::span<const ByteView> lists, ByteSpan buffer) {
  ListLength length = 0;
  for (const ByteView list : lists) length += list.size();
  const std::size_t end = waiting.bytes + block_bytes(length);
  if (end > buffer.size()) return false;
  if (end > waiting.file_bytes) {
    const std::size_t growth = end - waiting.file_bytes;
    if (file_bytes_.fetch_add(growth) + growth > max_bytes_) {
      file_bytes_ -= growth;
      return false;
    }
    waiting.file_bytes = end;
  }

  store(buffer.data(), length);
  char* next = buffer.data() + sizeof length;
  for (const ByteView list : lists) next = store_raw(next, list);
  const ByteView block(buffer.data(), block_bytes(length));
  const auto written = [&]() -> Result<> {
    TRY(fault_point("replay.spill"));
    return TRY(File::open(path_of(waiting), {.create = true, .direct = true})).write_at(waiting.bytes, block);
  }();
  if (!written && written.error().code == ErrorCode::kDiskFull) return false;
  TRY(written);
  waiting.bytes = end;
  waiting.crc = crc32c(block, waiting.crc);
  return true;
}

Result<std::vector<ByteView>> Spill::take(Account& waiting, ByteSpan buffer) {
  std::vector<ByteView> lists;
  if (waiting.bytes == 0) return lists;
  const ByteSpan blocks = buffer.first(std::exchange(waiting.bytes, 0));
  const File file = TRY(File::open(path_of(waiting), {.direct = true}));
  if (TRY(file.read_at(0, blocks)) != blocks.size() ||
      crc32c(view_of(blocks)) != std::exchange(waiting.crc, 0)) {
    return fail(ErrorCode::kIo, "{} does not hold what was written to it; check the disk",
                file.path().string());
  }
  for (std::size_t at = 0; at < blocks.size(); at += block_bytes(lists.back().size())) {
    lists.emplace_back(&blocks[at] + sizeof(ListLength), load<ListLength>(&blocks[at]));
  }
  return lists;
}

}  // namespace tideline
