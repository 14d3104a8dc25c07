#include "log/ring.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <shared_mutex>

#include "base/cache_lines.h"
#include "log/segments.h"
#include "runtime/futex.h"

namespace tideline {
namespace {

// No record is shorter than a granule, so each starts in its own. Links are never cleared: one from
// another lap of the window is recognised by not ending within a record's length ahead.
constexpr std::uint64_t kLinkGranuleBytes = 8;
constexpr std::uint64_t kLinkWindowBytes = 4 * kMiB;
constexpr std::uint64_t kLinkCount = kLinkWindowBytes / kLinkGranuleBytes;
constexpr std::uint64_t kSmallestRingBytes = 16 * kMaxRecordBytes;

std::uint64_t raise(std::atomic<std::uint64_t>& value, std::uint64_t to) {
  std::uint64_t current = value.load();
  while (current < to && !value.compare_exchange_weak(current, to)) {
  }
  return std::max(current, to);
}

}  // namespace

LogRing::LogRing(std::uint64_t bytes) : bytes_(std::bit_ceil(std::max(bytes, kSmallestRingBytes))) {}

void LogRing::reset(Lsn end, ByteView last_block) {
  const std::lock_guard lock(floor_latch_);
  links_ = AlignedBuffer(kLinkCount * sizeof(std::uint64_t), AlignedBuffer::Pages::kSmall);
  floor_ = block_start(end);
  copy_in(floor_, last_block);
  room_.reset(floor_ + bytes_.size());
  end_ = urgent_ = filled_ = end.offset();
}

std::atomic_ref<std::uint64_t> LogRing::link_from(std::uint64_t start) const {
  return std::atomic_ref(
      reinterpret_cast<std::uint64_t*>(links_.data())[start / kLinkGranuleBytes % kLinkCount]);
}

std::array<ByteView, 2> LogRing::view(Lsn from, Lsn to) const {
  const ByteView all = view_of(bytes_.span());
  const ByteView first = all.substr(from.offset() & (all.size() - 1), to.bytes_since(from));
  return {first, all.substr(0, to.bytes_since(from) - first.size())};
}

void LogRing::copy_in(Lsn at, ByteView bytes) {
  for (const ByteView part : view(at, at + bytes.size())) {
    bytes.remove_prefix(bytes.copy(const_cast<char*>(part.data()), part.size()));
  }
}

bool LogRing::copy_out(Lsn from, ByteSpan into) {
  const std::shared_lock lock(floor_latch_);
  if (from < floor_) return false;
  char* next = into.data();
  for (const ByteView part : view(from, from + into.size())) next = store_raw(next, part);
  return true;
}

void LogRing::lend(Lsn from, Lsn to, const std::function<void(ByteView)>& use) {
  const std::shared_lock lock(floor_latch_);
  if (from >= floor_) use(view(from, to)[0]);
}

Reservation LogRing::reserve(std::size_t bytes) {
  const Lsn start(end_.fetch_add(bytes));
  await_room(start + bytes);
  return {start, start + bytes};
}

// The clock is read while the log ends where this record begins. A writer that was overtaken reads it again.
Reservation LogRing::reserve_with_time(std::size_t bytes, WallTime& time) {
  std::uint64_t start = end_.load();
  do {
    time = wall_now();
  } while (!end_.compare_exchange_strong(start, start + bytes));
  await_room(Lsn(start + bytes));
  return {Lsn(start), Lsn(start + bytes)};
}

void LogRing::await_room(Lsn until) {
  if (until > room_.get()) [[unlikely]] {
    wake(true);
    CHECK(room_.wait(until));
  }
}

// The ring and its links are far larger than the processor's cache, and writers hold latches meanwhile.
void LogRing::warm_after(Reservation place) const {
  constexpr std::uint64_t kAheadBytes = kKiB;
  const std::uint64_t end = place.end.offset();
  for (std::uint64_t at = std::max(place.start.offset() + kAheadBytes, end); at < end + kAheadBytes;
       at += kCacheLineBytes) {
    warm_line(bytes_.data() + (at & (bytes_.size() - 1)));
    warm_line(links_.data() + at % kLinkWindowBytes);
  }
}

void LogRing::fill(Reservation place, Timeline timeline, RecordKind kind, ByteView payload,
                   const EditWriter& write_edits) {
  warm_after(place);
  if (const auto [first, wrapped] = view(place.start, place.end); wrapped.empty()) [[likely]] {
    encode_record({const_cast<char*>(first.data()), first.size()}, place.start, timeline, kind, payload,
                  write_edits);
  } else {
    Bytes record(first.size() + wrapped.size(), '\0');
    encode_record(record, place.start, timeline, kind, payload, write_edits);
    copy_in(place.start, record);
  }
  // The link's slot is free once its last user, a window earlier, has been followed.
  const std::uint64_t start = place.start.offset();
  const auto slot_is_free = [&](std::uint64_t filled) {
    return start + kLinkGranuleBytes < filled + kLinkWindowBytes;
  };
  while (!slot_is_free(filled_.load()) && !slot_is_free(follow_links().offset())) sleep_for(50us);
  link_from(start).store(place.end.offset());

  wake(false);
}

void LogRing::urge(Lsn position) {
  raise(urgent_, position.offset());
  wake(true);
}

void LogRing::extend(std::size_t bytes) {
  const Reservation place = reserve(bytes);
  raise(filled_, place.end.offset());
  urge(place.end);
}

Lsn LogRing::follow_links() {
  const std::uint64_t known = filled_.load();
  std::uint64_t position = known;
  for (std::uint64_t next = link_from(position).load(); next > position && next <= position + kMaxRecordBytes;
       next = link_from(position).load()) {
    position = next;
  }
  return Lsn(position == known ? filled_.load() : raise(filled_, position));
}

void LogRing::release(Lsn flushed) {
  const Lsn target = block_start(Lsn(flushed.bytes_since(Lsn(bytes_.size() / 2))));
  const std::uint64_t gain = target.bytes_since(floor_);
  if (gain < bytes_.size() / 16) return;
  // A reader may have lost its processor, so wait for it only once writers could run short.
  std::unique_lock lock(floor_latch_, std::try_to_lock);
  if (!lock && gain < bytes_.size() / 4) return;
  if (!lock) lock.lock();
  floor_ = target;
  lock.unlock();
  room_.raise(target + bytes_.size());
}

void LogRing::sleep(WakeOn wake_on, Instant deadline, const std::function<bool()>& ready) {
  sleeper_.store(std::to_underlying(wake_on));
  if (!ready()) futex_wait(sleeper_, std::to_underlying(wake_on), deadline);
  sleeper_.store(std::to_underlying(WakeOn::kNothing));
}

void LogRing::wake(bool urgent) {
  const WakeOn needed = urgent ? WakeOn::kUrgentRecord : WakeOn::kAnyRecord;
  if (sleeper_.load() >= std::to_underlying(needed) && sleeper_.exchange(0) != 0) futex_wake(&sleeper_, 1);
}

}  // namespace tideline
