#include "replication/assembler.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kFullDiskRetry = 50ms;
constexpr Duration kHorizonRetry = 2ms;
constexpr std::uint64_t kLargestAppendBytes = 12 * kMiB;  // Enough for the log to use several threads.
constexpr std::uint64_t kBytesForEachMoved = 8;
constexpr std::size_t kUsualRecordBytes = kMostValueRecordBytes;  // At most.

}  // namespace

Result<> Assembler::deliver(stream::Chunk chunk, ByteView bytes, const std::stop_token& stop,
                            const std::function<Lsn()>& horizon) {
  const Lsn end = chunk.start + bytes.size();
  const bool has_room = end <= log_.buffer_end() && (!horizon || end + kMaxRecordBytes <= horizon());
  std::unique_lock lock(mutex_);
  CHECK(end <= window_end());
  const Lsn before = next_;
  if (has_room && bytes.size() >= 2 * kUsualRecordBytes && chunk.start == before && !appending_)
    TRY(append_directly(lock, bytes, stop));
  fill_gaps(lock, chunk.start, bytes);
  if (chunk.ends_at_record != 0) record_end_ = std::max(record_end_, end);
  for (Waiter* waiter : waiters_) {
    if (chunk.start <= waiter->position && waiter->position < end) waiter->arrived.notify_one();
  }
  if (std::exchange(appending_, true)) return {};
  for (Lsn until = before; until < next_;) {
    until = next_;
    const Lsn record_end = record_end_;
    lock.unlock();
    TRY(append(until, record_end, horizon, stop));
    lock.lock();
  }
  start_over();
  appending_ = false;
  return {};
}

// On a node that keeps up, the next chunk need not pass through the window. What this leaves of it does, and
// so meets any error again.
Result<> Assembler::append_directly(std::unique_lock<Mutex>& lock, ByteView bytes,
                                    const std::stop_token& stop) {
  const Lsn start = next_;
  appending_ = true;
  if (appended_.load() < start) {  // A record begins in the window.
    fill_gaps(lock, start, bytes.substr(0, kUsualRecordBytes));
    lock.unlock();
    TRY(append(start + kUsualRecordBytes, {}, {}, stop));
    lock.lock();
  }
  if (const Lsn from = appended_; from >= start && filling_.empty() && !stop.stop_requested()) {
    const ByteView rest = bytes.substr(from.bytes_since(start));
    const auto claim = filling_.insert(filling_.end(), {from, from + rest.size()});
    lock.unlock();
    (void)log_.receive(from, rest.substr(0, whole_prefix(rest)));
    lock.lock();
    const Lsn until = log_.end();
    while (next_.load() < until) note_arrival({next_, std::min(find_gap(next_).until, until)});
    appended_ = until;
    filling_.erase(claim);
    filled_.notify_all();
    start_over();
  }
  appending_ = false;
  return {};
}

// Conduits copy side by side, unless they bring the same log.
void Assembler::fill_gaps(std::unique_lock<Mutex>& lock, Lsn start, ByteView bytes) {
  const Lsn end = start + bytes.size();
  filled_.wait(lock, [&] {
    return std::ranges::none_of(filling_,
                                [&](LogRange other) { return other.from < end && start < other.until; });
  });
  const auto claim = filling_.insert(filling_.end(), {start, end});
  for (LogRange gap = find_gap(start); gap.from < end; gap = find_gap(gap.until)) {
    gap.until = std::min(gap.until, end);
    lock.unlock();
    store(gap.from, bytes.substr(gap.from.bytes_since(start), gap.until.bytes_since(gap.from)));
    lock.lock();
    note_arrival(gap);
  }
  filling_.erase(claim);
  filled_.notify_all();
}

LogRange Assembler::gap_from(Lsn position) const {
  const std::lock_guard lock(mutex_);
  return find_gap(position);
}

bool Assembler::await(Lsn position, Instant deadline, const std::stop_token& stop) {
  Waiter self{position};
  std::unique_lock lock(mutex_);
  waiters_.push_back(&self);
  const bool came =
      self.arrived.wait_until(lock, stop, deadline, [&] { return find_gap(position).from > position; });
  std::erase(waiters_, &self);
  return came;
}

std::size_t Assembler::copy_out(Lsn from, ByteSpan into) const {
  const std::lock_guard lock(mutex_);
  return from < appended_ ? 0 : view(from, find_gap(from).from).copy(into.data(), into.size());
}

LogRange Assembler::find_gap(Lsn position) const {
  position = std::max(position, next_.load());
  auto after = early_.upper_bound(position);
  if (after != early_.end() && after->second <= position) position = (after++)->first;
  return {position, after != early_.end() ? after->second : Lsn::max()};
}

void Assembler::store(Lsn start, ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t offset = start.bytes_since(base_) % kWindowBytes;
    const std::size_t size = bytes.copy(window_.data() + offset, kWindowBytes - offset);
    if (offset < kMaxRecordBytes)
      bytes.copy(window_.data() + kWindowBytes + offset, kMaxRecordBytes - offset);
    bytes.remove_prefix(size);
    start = start + size;
  }
}

void Assembler::note_arrival(LogRange range) {
  if (const auto before = early_.extract(range.from)) range.from = before.mapped();
  const auto after = early_.upper_bound(range.until);
  if (after != early_.end() && after->second == range.until) range.until = early_.extract(after).key();
  if (range.from == next_) {
    next_ = range.until;
  } else {
    early_.emplace(range.until, range.from);
  }
}

// While little waits, that is moved to the window's start. The rest of the window is then never touched, and
// the start stays in the processor's cache.
void Assembler::start_over() {
  if (!filling_.empty()) return;
  const Lsn from = appended_;
  const std::uint64_t waiting = (early_.empty() ? next_.load() : early_.rbegin()->first).bytes_since(from);
  const std::uint64_t offset = from.bytes_since(base_) % kWindowBytes;
  if (offset < std::max(kMaxRecordBytes, kBytesForEachMoved * waiting) || offset + waiting > kWindowBytes)
    return;
  const ByteView bytes = view(from, from + waiting);
  base_ = from;
  store(from, bytes);
}

ByteView Assembler::view(Lsn from, Lsn until) const {
  return view_of(window_.span()).substr(from.bytes_since(base_) % kWindowBytes, until.bytes_since(from));
}

Result<> Assembler::append(Lsn until, Lsn record_end, const std::function<Lsn()>& horizon,
                           const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Lsn from = log_.end();
    const Lsn limit =
        std::max(from, std::min(horizon ? horizon() : Lsn::max(), disk_limit_ ? disk_limit_() : Lsn::max()));
    if (limit < std::min(until, from + kMaxRecordBytes)) {
      sleep_for(kHorizonRetry, stop);
      continue;
    }
    // A nearly full disk may have room for a little, and so get on.
    const bool roomy = from + kLargestAppendBytes < log_.disk_room().for_writes;
    const ByteView bytes =
        view(from, std::min({until, limit, from + (roomy ? kLargestAppendBytes : stream::kChunkBytes)}));
    // Else a damaged length would look like a record of which more is to come.
    const bool all_whole = from + bytes.size() == record_end;
    const ByteView records = all_whole ? bytes : bytes.substr(0, whole_prefix(bytes));
    if (records.empty() && bytes.size() < kMaxRecordBytes) return {};
    if (records.empty()) return fail(ErrorCode::kCorrupt, "received a damaged log record at {}", from);
    const Result<> taken = log_.receive(from, records);
    if (!taken && taken.error().code != ErrorCode::kDiskFull) return taken;
    if (!taken) sleep_for(kFullDiskRetry, stop);
    const std::lock_guard lock(mutex_);
    appended_ = log_.end();
  }
  return fail(ErrorCode::kStopped, "the stream was closed");
}

}  // namespace tideline
