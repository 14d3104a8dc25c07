#include "gateway/requests.h"

#include "runtime/task.h"

namespace tideline::gateway {

// A length that no message can have is the node's to refuse.
void Requests::find_ends(ByteView bytes) {
  const std::uint64_t start = end_ - bytes.size();
  while (unfinished_ < end_) {
    const std::size_t known = start > unfinished_ ? start - unfinished_ : 0;
    if (known < head_.size()) bytes.copy(&head_[known], head_.size() - known, unfinished_ + known - start);
    if (end_ - unfinished_ < head_.size()) return;
    const std::uint64_t size = 1 + std::max<std::uint64_t>(std::byteswap(load<std::uint32_t>(&head_[1])), 4);
    if (end_ - unfinished_ < size) return;
    unfinished_ += size;
  }
}

Result<> Requests::append(ByteView bytes) {
  TRY(charge_.resize(bytes_.size() + bytes.size()));
  if (bytes_.size() > 4 * kMiB && bytes_.size() + bytes.size() > bytes_.capacity())
    run_aside([this] { bytes_.reserve(2 * bytes_.capacity()); });
  bytes_ += bytes;
  end_ += bytes.size();
  find_ends(bytes);
  return {};
}

void Requests::forget_before(std::uint64_t offset) {
  begin_ = std::clamp(offset, begin_, end_);
  if (2 * (end_ - begin_) > bytes_.size()) return;
  bytes_.erase(0, bytes_.size() - (end_ - begin_));
  if (bytes_.capacity() > std::max(kFreeBufferBytes, 4 * bytes_.size())) bytes_.shrink_to_fit();
  std::ignore = charge_.resize(bytes_.size());
}

}  // namespace tideline::gateway
