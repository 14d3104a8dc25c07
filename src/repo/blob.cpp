#include <algorithm>

#include "repo/store.h"

namespace tideline::repo {
namespace {

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Blob::Blob(ByteView contents) {
  resize(contents.size());
  std::ranges::copy(contents, data());
}

void Blob::resize(std::size_t size) {
  if (!memory_ || memory_->size() < size) {
    // Spare room costs nothing until it is touched, and saves mapping anew for a slightly larger object.
    memory_ = std::make_shared<AlignedBuffer>(round_up(size + size / 4 + 1, kDirectAlignment));
  }
  size_ = size;
}

ByteSpan Blob::padded_span() const { return {data(), round_up(size_, kDirectAlignment)}; }

}  // namespace tideline::repo
