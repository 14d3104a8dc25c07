#include <algorithm>

#include "repo/store/store.h"
#include "runtime/file.h"

namespace tideline::repo {

Blob::Blob(ByteView contents) { append(contents); }

void Blob::reserve(std::size_t capacity) {
  if (memory_ && memory_->size() >= capacity) return;
  // Spare room costs nothing until it is touched, and saves mapping anew for a slightly larger object.
  auto larger = std::make_shared<AlignedBuffer>(round_up_to_block(capacity + capacity / 4 + 1));
  store_raw(larger->data(), view());
  memory_ = std::move(larger);
}

void Blob::resize(std::size_t size) {
  reserve(size);
  size_ = size;
}

void Blob::append(ByteView bytes) {
  resize(size_ + bytes.size());
  store_raw(data() + size_ - bytes.size(), bytes);
}

void Blob::cut_to(ByteRange range) {
  const ByteView kept = view().substr(std::min(range.offset, size_), range.bytes);
  if (!kept.empty() && kept.data() != data()) std::memmove(data(), kept.data(), kept.size());
  size_ = kept.size();
}

ByteSpan Blob::padded_span() const { return {data(), round_up_to_block(size_)}; }

}  // namespace tideline::repo
