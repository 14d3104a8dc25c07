#include <algorithm>

#include "repo/store.h"

namespace tideline::repo {
namespace {

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Blob::Blob(ByteView contents) { append(contents); }

void Blob::reserve(std::size_t capacity) {
  if (memory_ && memory_->size() >= capacity) return;
  // Spare room costs nothing until it is touched, and saves mapping anew for a slightly larger object.
  auto larger = std::make_shared<AlignedBuffer>(round_up(capacity + capacity / 4 + 1, kDirectAlignment));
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

ByteSpan Blob::padded_span() const { return {data(), round_up(size_, kDirectAlignment)}; }

}  // namespace tideline::repo
