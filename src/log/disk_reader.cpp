#include "log/disk_reader.h"

#include <algorithm>

#include "runtime/task.h"
#include "runtime/task_local.h"

namespace tideline {
namespace {

constexpr std::size_t kChunkBytes = 2 * kMiB;
constexpr std::size_t kAheadBytes = 8 * kChunkBytes;
constexpr std::size_t kFetchers = 8;

Lsn chunk_start(Lsn position) { return Lsn(position.offset() / kChunkBytes * kChunkBytes); }

}  // namespace

Result<std::size_t> read_unaligned(const Segments& segments, Lsn from, ByteSpan into) {
  struct Bounce {
    AlignedBuffer buffer{kChunkBytes, AlignedBuffer::Pages::kSmall};
  };
  std::size_t done = 0;
  if (from == block_start(from) && reinterpret_cast<std::uintptr_t>(into.data()) % kDirectAlignment == 0)
    done = TRY(segments.read(from, into.first(into.size() / kDirectAlignment * kDirectAlignment)));
  while (done < into.size()) {
    const AlignedBuffer& buffer = task_local<Bounce>().buffer;
    const Lsn first = block_start(from + done);
    const std::size_t size = std::min(block_end(from + into.size()).bytes_since(first), buffer.size());
    const ByteView got(buffer.data(), TRY(segments.read(first, buffer.span().first(size))));
    if (got.empty()) break;
    done += got.copy(&into[done], into.size() - done, (from + done).bytes_since(first));
  }
  return done;
}

Result<std::size_t> DiskReader::read(Lsn from, ByteSpan into, Lsn ahead_until) {
  request(chunk_start(from), std::min(ahead_until, from + into.size() + kAheadBytes));
  for (std::size_t done = 0; done < into.size();) {
    const Lsn position = from + done;
    const std::size_t in_chunk = (chunk_start(position) + kChunkBytes).bytes_since(position);
    const ByteSpan piece = into.subspan(done, std::min(into.size() - done, in_chunk));
    const std::size_t got =
        copy_fetched(position, piece) ? piece.size() : TRY(read_unaligned(segments_, position, piece));
    done += got;
    if (got < piece.size()) return done;
  }
  return into.size();
}

void DiskReader::forget() {
  const std::lock_guard lock(mutex_);
  for (Chunk& chunk : chunks_) {
    chunk.start = Lsn::max();
    if (chunk.state == State::kQueued) chunk.state = State::kEmpty;
  }
  loaded_.notify_all();
}

DiskReader::Chunk* DiskReader::find(Lsn start) {
  const auto found = std::ranges::find(chunks_, start, &Chunk::start);
  return found == chunks_.end() ? nullptr : &*found;
}

// Only chunks that are wholly flushed are kept, as only those never change.
void DiskReader::request(Lsn from, Lsn until) {
  const std::lock_guard lock(mutex_);
  for (Lsn start = from; start + kChunkBytes <= std::min(until, flushed_.get());
       start = start + kChunkBytes) {
    Chunk* chunk = find(start);
    if (chunk == nullptr) {
      for (Chunk& other : chunks_) {
        const bool idle =
            other.readers == 0 && (other.state == State::kEmpty || other.state == State::kReady);
        if (idle && (chunk == nullptr || other.last_use < chunk->last_use)) chunk = &other;
      }
      if (chunk == nullptr) return;
      chunk->start = start;
      chunk->state = State::kQueued;
      queued_.notify_one();
    }
    chunk->last_use = ++uses_;
    if (fetchers_.size() < kFetchers) {
      fetchers_.push_back(start_task("log-reader", [this](const std::stop_token& stop) { fetch(stop); }));
    }
  }
}

bool DiskReader::copy_fetched(Lsn from, ByteSpan into) {
  std::unique_lock lock(mutex_);
  Chunk* chunk = nullptr;
  loaded_.wait(lock, [&] {
    chunk = find(chunk_start(from));
    return chunk == nullptr || chunk->state == State::kReady;
  });
  if (chunk == nullptr) return false;
  ++chunk->readers;
  lock.unlock();
  std::memcpy(into.data(), chunk->bytes.data() + from.bytes_since(chunk_start(from)), into.size());
  lock.lock();
  --chunk->readers;
  return true;
}

void DiskReader::fetch(const std::stop_token& stop) {
  const auto oldest_queued = [&] {
    return &*std::ranges::min_element(chunks_, {}, [](const Chunk& chunk) {
      return std::pair(chunk.state != State::kQueued, chunk.last_use);
    });
  };
  std::unique_lock lock(mutex_);
  while (queued_.wait(lock, stop, [&] { return oldest_queued()->state == State::kQueued; })) {
    Chunk& chunk = *oldest_queued();
    const Lsn start = chunk.start;
    chunk.state = State::kLoading;
    lock.unlock();
    if (chunk.bytes.size() == 0) chunk.bytes = AlignedBuffer(kChunkBytes);
    // After a failure the caller reads for itself, and so learns the cause.
    const bool whole = segments_.read(start, chunk.bytes.span()).value_or(0) == kChunkBytes;
    lock.lock();
    chunk.state = whole ? State::kReady : State::kEmpty;
    if (!whole) chunk.start = Lsn::max();
    loaded_.notify_all();
  }
}

}  // namespace tideline
