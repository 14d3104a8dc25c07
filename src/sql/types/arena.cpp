#include "sql/types/arena.h"

#include <algorithm>
#include <utility>

namespace tideline::sql {

void Arena::add_block(std::size_t at_least) {
  constexpr std::size_t kFirstBytes = 1 * kKiB;
  constexpr std::size_t kMaxGrowthBytes = 1 * kMiB;
  const std::size_t size = std::max(at_least, std::clamp(2 * reserved_bytes(), kFirstBytes, kMaxGrowthBytes));
  reserved_.add(size);
  Block block = std::make_unique_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
  if (last_) earlier_.push_back(std::move(last_));
  last_ = std::move(block);
  next_ = last_.get();
  end_ = next_ + size;
}

void Arena::release_blocks() {
  const auto last_size = static_cast<std::size_t>(end_ - last_.get());
  earlier_.clear();
  if (last_size <= kMaxKeptBytes) return reserved_.force(last_size);
  last_.reset();
  end_ = nullptr;
  reserved_.release();
}

void Arena::swap(Arena& other) noexcept {
  last_.swap(other.last_);
  earlier_.swap(other.earlier_);
  std::swap(next_, other.next_);
  std::swap(end_, other.end_);
  std::swap(reserved_, other.reserved_);
}

}  // namespace tideline::sql
