#include "pages/packed_pages.h"

#include <lz4.h>
#include <sys/mman.h>

#include <array>

namespace tideline {
namespace {

constexpr std::size_t kMostPackedBytes = kPageBytes / 8 * 7;
// Once it is full, one page in so many gets in. So a read pays little for compression, busy pages get in
// sooner than others, and a scan pushes out few.
constexpr unsigned kAdmittedOneIn = 8;
constexpr std::size_t kSteps = 64;

using Packed = std::array<char, ChunkStore::bytes_for(kMostPackedBytes)>;

// Empty if it does not compress enough.
ByteView pack(const char* page, Packed& into) {
  const int size = LZ4_compress_default(page, into.data(), kPageBytes, kMostPackedBytes);
  return {into.data(), static_cast<std::size_t>(size)};
}

std::size_t stripes_for(std::size_t bytes) { return std::clamp<std::size_t>(bytes / (8 * kMiB), 1, 4096); }

// The index takes about 32 bytes for a copy.
constexpr std::size_t with_index(std::size_t bytes) { return bytes + bytes / 32; }

}  // namespace

std::size_t PackedPages::bytes_for(const char* page) {
  Packed buffer;  // NOLINT(*-member-init)
  return with_index(ChunkStore::bytes_for(pack(page, buffer).size()));
}

PackedPages::PackedPages(std::size_t most_bytes, std::function<void()> grew)
    : stride_(stripes_for(most_bytes) * ChunkStore::kRowBytes),
      row_cost_(with_index(stride_)),
      most_rows_(most_bytes / row_cost_),
      grew_(std::move(grew)),
      memory_(std::max<std::size_t>(most_rows_, 1) * stride_) {
  for (std::size_t at = 0; at < stride_; at += ChunkStore::kRowBytes)
    stripes_.emplace_back(memory_.data() + at, stride_);
}

PackedPages::Stripe& PackedPages::stripe_of(PageId id) {
  return stripes_[(number_of(id) * 0x9E3779B97F4A7C15 >> 32) * stripes_.size() >> 32];
}

void PackedPages::offer(PageId id, const char* page) {
  if (allowed_rows_.load(std::memory_order_relaxed) != 0 && admits(stripe_of(id))) keep(id, page);
}

bool PackedPages::admits(Stripe& stripe) {
  {
    const MutexLock lock(stripe.mutex);
    // With less to spare, what one eviction left over would let the next page in too.
    if (stripe.store.has_room(2 * kPageBytes)) return true;
    if (rows_ >= allowed_rows_) return ++stripe.offers % kAdmittedOneIn == 0;
  }
  grow();
  return true;
}

void PackedPages::refresh(PageId id, const char* page) {
  if (memory() == 0) return;
  Stripe& stripe = stripe_of(id);
  {
    const MutexLock lock(stripe.mutex);
    if (!stripe.store.holds(id)) return;
  }
  keep(id, page);
}

void PackedPages::keep(PageId id, const char* page) {
  Packed buffer;  // NOLINT(*-member-init)
  const ByteView packed = pack(page, buffer);
  if (packed.empty()) return forget(id);
  Stripe& stripe = stripe_of(id);
  const MutexLock lock(stripe.mutex);
  stripe.store.put(id, packed);
}

bool PackedPages::unpack(PageId id, char* page) {
  if (memory() == 0) return false;
  Packed buffer;  // NOLINT(*-member-init)
  Stripe& stripe = stripe_of(id);
  MutexLock lock(stripe.mutex);
  const ByteView packed = stripe.store.get(id, buffer.data());
  lock.unlock();
  if (packed.empty()) return false;
  // Its short writes would each wait for a frame's cold memory, which one long copy does not.
  alignas(64) std::array<char, kPageBytes> whole;  // NOLINT(*-member-init)
  if (LZ4_decompress_safe(packed.data(), whole.data(), static_cast<int>(packed.size()), kPageBytes) !=
      kPageBytes)
    return false;
  std::memcpy(page, whole.data(), kPageBytes);
  return true;
}

void PackedPages::warm(PageId id) {
  Stripe& stripe = stripe_of(id);
  const MutexLock lock(stripe.mutex);
  stripe.store.warm(id);
}

void PackedPages::forget(PageId id) {
  Stripe& stripe = stripe_of(id);
  const MutexLock lock(stripe.mutex);
  stripe.store.erase(id);
}

void PackedPages::grow() {
  const std::size_t found_full = rows_;
  {
    const MutexLock lock(resize_mutex_);
    if (rows_ != found_full || rows_ >= allowed_rows_) return;
    resize(std::min<std::size_t>(rows_ + most_rows_ / kSteps + 1, allowed_rows_));
  }
  grew_();
}

void PackedPages::set_limit(std::size_t bytes) {
  const MutexLock lock(resize_mutex_);
  const std::size_t allowed = std::min(bytes / row_cost_, most_rows_);
  const std::size_t had = rows_;
  allowed_rows_ = allowed;
  if (had <= allowed) return;
  resize(allowed);
  // To the end, since a huge page may reach past the rows that were used.
  madvise(memory_.data() + allowed * stride_, memory_.size() - allowed * stride_, MADV_DONTNEED);
}

void PackedPages::resize(std::size_t rows) {
  for (Stripe& stripe : stripes_) {
    const MutexLock lock(stripe.mutex);
    stripe.store.resize(rows);
  }
  rows_ = rows;
}

}  // namespace tideline
