#include "repo/archive/archive_reader.h"

#include <algorithm>
#include <deque>

#include "repo/archive/archive_index.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

// A chunk in memory.
class LoadedChunk {
 public:
  Chunk chunk;

  Result<> load(Repository& repository, const History& history, Blob& scratch, const std::stop_token& stop) {
    TRY(load_chunk(repository, chunk, history, records_, scratch, stop));
    landmarks_.assign(1, chunk.start);
    for (RecordCursor cursor(records_.view(), chunk.start); const auto record = cursor.next();) {
      if (record->end.bytes_since(landmarks_.back()) >= kLandmarkBytes) landmarks_.push_back(record->end);
    }
    return {};
  }

  // The last record boundary at or before `position`, which is not before the chunk.
  [[nodiscard]] Lsn boundary(Lsn position) const {
    Lsn found = std::ranges::upper_bound(landmarks_, position)[-1];
    for (RecordCursor cursor(between(found, chunk.usable_end), found); const auto record = cursor.next();) {
      if (record->end > position) break;
      found = record->end;
    }
    return found;
  }

  [[nodiscard]] ByteView between(Lsn from, Lsn to) const {
    return records_.view().substr(from.bytes_since(chunk.start), to.bytes_since(from));
  }

 private:
  static constexpr std::size_t kLandmarkBytes = 16 * kKiB;

  Blob records_;
  std::vector<Lsn> landmarks_;  // Some record boundaries, so that the one reading thread walks little.
};

class ArchiveReader final : public LogSource {
 public:
  ArchiveReader(std::shared_ptr<Repository> repository, History history, const std::stop_token& stop,
                std::size_t chunks_ahead)
      : repository_(std::move(repository)),
        history_(std::move(history)),
        chunks_ahead_(std::max<std::size_t>(chunks_ahead, 1)),
        on_stop_(stop, [this] { stopping_.request_stop(); }) {}

  ~ArchiveReader() override { stopping_.request_stop(); }

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    if (limit <= from) return 0;
    const std::lock_guard turn(read_mutex_);
    auto outcome = read_in_turn(from, limit, into);
    if (!outcome) {
      // A later call starts afresh, since the repository may have come back.
      while (!window_.empty()) drop_first();
      index_.reset();
    }
    return outcome;
  }

 private:
  struct Slot {
    LoadedChunk loaded;
    std::optional<Result<>> outcome;  // Guarded by mutex_.
  };

  Result<std::size_t> read_in_turn(Lsn from, Lsn limit, ByteSpan into) {
    const auto holds_from = [&](const Chunk& chunk) {
      return chunk.start <= from && from < chunk.usable_end;
    };
    while (!window_.empty() && !holds_from(window_.front()->loaded.chunk)) drop_first();
    if (index_) TRY(fetch_ahead(from));
    if (window_.empty()) {
      index_ = TRY(ArchiveIndex::open(*repository_, history_, stopping_.get_token()));
      const bool in_archive = from < TRY(index_->end());
      TRY(fetch_ahead(from));
      if (window_.empty() && !in_archive) return 0;
      if (window_.empty()) return fail(ErrorCode::kNotFound, "the archive lacks the log at {}", from);
    }

    const Slot& slot = *window_.front();
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stopping_.get_token(), [&] { return slot.outcome.has_value(); })) {
      return fail(ErrorCode::kStopped, "stopped");
    }
    TRY(*slot.outcome);
    lock.unlock();
    if (slot.loaded.boundary(from) != from) return fail(ErrorCode::kInvalid, "no record begins at {}", from);
    const Lsn to = slot.loaded.boundary(std::min(limit, from + into.size()));
    return slot.loaded.between(from, to).copy(into.data(), into.size());
  }

  Result<> fetch_ahead(Lsn from) {
    while (window_.size() < chunks_ahead_) {
      auto chunk = TRY(index_->covering(window_.empty() ? from : window_.back()->loaded.chunk.usable_end));
      if (!chunk) break;
      auto slot = spare_ ? std::move(spare_) : std::make_shared<Slot>();
      slot->loaded.chunk = *std::move(chunk);
      window_.push_back(slot);
      if (threads_.size() < window_.size()) {
        threads_.push_back(start_task("archive-read", [this](const std::stop_token&) { fetch(); }));
      }
      const std::lock_guard lock(mutex_);
      slot->outcome.reset();
      wanted_.push_back(std::move(slot));
      changed_.notify_all();
    }
    return {};
  }

  void drop_first() {
    const std::lock_guard lock(mutex_);
    std::erase(wanted_, window_.front());
    if (window_.front()->outcome) spare_ = std::move(window_.front());
    window_.pop_front();
  }

  void fetch() {
    const std::stop_token stop = stopping_.get_token();
    Blob scratch;
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return !wanted_.empty(); }) && !stop.stop_requested()) {
      const std::shared_ptr<Slot> slot = std::move(wanted_.front());
      wanted_.pop_front();
      lock.unlock();
      auto outcome = slot->loaded.load(*repository_, history_, scratch, stop);
      lock.lock();
      slot->outcome = std::move(outcome);
      changed_.notify_all();
    }
  }

  const std::shared_ptr<Repository> repository_;
  const History history_;
  const std::size_t chunks_ahead_;
  std::stop_source stopping_;
  OnStop<std::function<void()>> on_stop_;

  Mutex mutex_;
  CondVar changed_;
  std::deque<std::shared_ptr<Slot>> wanted_;  // Guarded by mutex_.

  Mutex read_mutex_;  // Guards the rest.
  std::optional<ArchiveIndex> index_;
  std::deque<std::shared_ptr<Slot>> window_;  // Consecutive chunks, from the one being read.
  std::shared_ptr<Slot> spare_;               // Its memory is used again.
  std::vector<Task> threads_;
};

}  // namespace

std::unique_ptr<LogSource> read_archive(std::shared_ptr<Repository> repository, History history,
                                        const std::stop_token& stop, std::size_t chunks_ahead) {
  return std::make_unique<ArchiveReader>(std::move(repository), std::move(history), stop, chunks_ahead);
}

}  // namespace tideline::repo
