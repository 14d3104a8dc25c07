#include "redo/replayer.h"

#include <array>
#include <mutex>

#include "base/memory.h"
#include "pages/applier.h"
#include "pages/group_edits.h"
#include "pages/replay_target.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kBatchBytes = 2 * kMiB;
constexpr std::size_t kBatchesInFlight = 8;
// A node that keeps up gathers log for this long, and applies a small batch without waking anybody.
constexpr Duration kGatherTime = 2ms;
constexpr std::size_t kSmallBatchEdits = 4000;
constexpr int kShortBatchesWhenCaughtUp = 10;  // In a row.

struct Batch {
  AlignedBuffer records{kBatchBytes};
  Lsn start;
  Lsn end;
  std::vector<Lsn> omitted;                     // The starts of records whose large values were not copied.
  std::vector<std::vector<LoggedEdit>> shares;  // One for each worker.
  enum class State : std::uint8_t { kRead, kDealing, kDealt, kMalformed } state = State::kRead;
  std::size_t unfinished_shares = 0;
};

// One thread reads the log in batches, and whoever is free deals a batch's edits out by group. Every worker
// takes the batches in order, so a page's edits stay in order, and the last to finish a batch publishes its
// end.
class ParallelReplayer final : public Replayer {
 public:
  ParallelReplayer(PageCache& cache, LogSource& source, const Watermark& limit, std::size_t threads,
                   std::function<bool()> goes_on)
      : target_(cache),
        source_(source),
        limit_(limit),
        goes_on_(std::move(goes_on)),
        appliers_(threads, Applier(cache)) {
    for (Batch& batch : batches_) batch.shares.resize(threads);
    for (std::size_t share = 0; share < threads; ++share) {
      workers_.push_back(start_task("replay", [this, share](const std::stop_token& stop) {
        if (auto outcome = work(share, stop); !outcome) give_up(outcome.error());
      }));
    }
    dispatcher_ = start_task("replay-reader", [this](const std::stop_token& stop) {
      if (auto outcome = dispatch(stop); !outcome) give_up(outcome.error());
    });
  }

  [[nodiscard]] const Watermark& replayed() const override { return target_.replayed(); }

  [[nodiscard]] bool consistent() const override { return target_.consistent() && !failure(); }

  [[nodiscard]] std::optional<Error> failure() const override {
    if (const std::lock_guard lock(mutex_); failure_) return failure_;
    return target_.damage();
  }

 private:
  Result<> dispatch(const std::stop_token& stop) {
    Lsn next = replayed().get();
    int short_batches = 0;
    for (Lsn awaited = next + 1; limit_.wait(awaited, kNever, stop) && !stop.stop_requested();) {
      const Instant began = now();
      const Lsn admitted = target_.admit(next, stop);
      const Lsn limit = limit_.get();
      Batch* batch = free_batch();
      if (batch == nullptr) return {};
      TRY(fault_point("replay.batch"));
      const std::size_t size = TRY(read(*batch, next, std::min(limit, admitted)));
      if (size == 0) {  // The limit is inside a record, or ahead of the source.
        if (!sleep_for(kGatherTime, stop)) break;
        continue;
      }
      batch->start = next;
      next = batch->end = next + size;
      awaited = next + 1;
      target_.note_dispatched(next);
      short_batches = next == limit && size < kBatchBytes / 2 ? short_batches + 1 : 0;
      if (short_batches == kShortBatchesWhenCaughtUp) target_.note_caught_up();
      TRY(run(*batch, next == limit && fault_point("replay.reader_deals")));
      if (next == limit) sleep_for(began + kGatherTime - now(), stop);
    }
    return {};
  }

  Result<std::size_t> read(Batch& batch, Lsn from, Lsn limit) {
    batch.omitted.clear();
    return source_.skim(from, limit, batch.records.span(), [&](const Record& record) {
      if (!target_.may_omit(source_, record)) return false;
      batch.omitted.push_back(record.start);
      return true;
    });
  }

  // Starts over at the first batch whenever all are free, so a node that keeps up touches only that.
  Batch* free_batch() {
    std::unique_lock lock(mutex_);
    batch_finished_.wait(lock, [&] { return queued_ - finished_ < batches_.size() || failure_; });
    if (failure_) return nullptr;
    return &*std::ranges::find(batches_, std::size_t{0}, &Batch::unfinished_shares);
  }

  static Result<std::size_t> deal(Batch& batch) {
    for (auto& share : batch.shares) share.clear();
    std::size_t edits = 0;
    RecordCursor cursor({batch.records.data(), batch.end.bytes_since(batch.start)}, batch.start);
    auto next_omitted = batch.omitted.begin();
    while (const std::optional<Record> record = cursor.next()) {
      const bool omitted = next_omitted != batch.omitted.end() && *next_omitted == record->start;
      if (omitted) ++next_omitted;
      TRY(for_each_edit(record->edits, [&](const Edit& edit) {
        const std::uint64_t mixed = group_of(edit.page) * 0x9E3779B97F4A7C15 >> 32;
        batch.shares[mixed * batch.shares.size() >> 32].push_back(
            {edit, record->start, record->end, omitted});
        ++edits;
      }));
    }
    if (cursor.position() != batch.end)
      return fail(ErrorCode::kCorrupt, "the log record at {} is malformed", cursor.position());
    return edits;
  }

  Result<> run(Batch& batch, bool at_limit) {
    // With more to read, this thread leaves the dealing to a worker.
    const std::size_t edits = at_limit ? TRY(deal(batch)) : 0;
    std::unique_lock lock(mutex_);
    if (queued_ == finished_ && edits < kSmallBatchEdits && at_limit) {
      lock.unlock();
      for (std::size_t share = 0; share < appliers_.size(); ++share)
        TRY(appliers_[share].apply(batch.shares[share]));
      publish(batch.end);
      return {};
    }
    batch.state = at_limit ? Batch::State::kDealt : Batch::State::kRead;
    batch.unfinished_shares = batch.shares.size();
    queue_[queued_++ % queue_.size()] = &batch;
    lock.unlock();
    at_limit ? batch_queued_.notify_all() : batch_queued_.notify_one();
    return {};
  }

  // Requires mutex_.
  Batch* first_to_deal() const {
    for (std::uint64_t turn = finished_; turn < queued_; ++turn) {
      if (Batch* batch = queue_[turn % queue_.size()]; batch->state == Batch::State::kRead) return batch;
    }
    return nullptr;
  }

  // Null if the work is over. Dealing comes first, since all workers wait for that.
  Batch* await_turn(std::uint64_t turn, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!batch_queued_.wait(lock, stop, [&] { return turn < queued_; })) return nullptr;
    Batch* const own = queue_[turn % queue_.size()];
    while (true) {
      batch_queued_.wait(lock,
                         [&] { return own->state != Batch::State::kDealing || first_to_deal() != nullptr; });
      Batch* const batch = first_to_deal();
      if (batch == nullptr) return own->state == Batch::State::kDealt ? own : nullptr;
      batch->state = Batch::State::kDealing;
      lock.unlock();
      const Result<std::size_t> dealt = deal(*batch);
      if (!dealt) give_up(dealt.error());
      lock.lock();
      batch->state = dealt ? Batch::State::kDealt : Batch::State::kMalformed;
      batch_queued_.notify_all();
    }
  }

  // When asked to stop, it first finishes what was read, so the pages end at one position.
  Result<> work(std::size_t share, const std::stop_token& stop) {
    for (std::uint64_t turn = 0;; ++turn) {
      Batch* const batch = await_turn(turn, stop);
      if (batch == nullptr) return {};
      TRY(appliers_[share].apply(batch->shares[share]));
      std::unique_lock lock(mutex_);
      if (--batch->unfinished_shares > 0) continue;
      const Lsn end = batch->end;
      ++finished_;
      lock.unlock();
      batch_finished_.notify_one();
      publish(end);
    }
  }

  void publish(Lsn end) {
    target_.replayed().raise(end);
    if (auto damage = target_.damage(); damage && !(goes_on_ && goes_on_())) give_up(*damage);
  }

  void give_up(const Error& error) {
    if (const std::lock_guard lock(mutex_); !failure_) failure_ = error;
    batch_finished_.notify_one();
    target_.replayed().close();
  }

  const ReplayTarget target_;
  LogSource& source_;
  const Watermark& limit_;
  const std::function<bool()> goes_on_;
  std::vector<Applier> appliers_;  // One for each share.

  mutable Mutex mutex_;  // Guards what follows, and each batch's state and unfinished_shares.
  std::array<Batch, kBatchesInFlight> batches_;
  std::array<Batch*, kBatchesInFlight> queue_{};
  std::uint64_t queued_ = 0;
  std::uint64_t finished_ = 0;
  std::optional<Error> failure_;
  CondVar batch_queued_;
  CondVar batch_finished_;

  std::vector<Task> workers_;
  Task dispatcher_;  // Last, so that it stops first.
};

}  // namespace

std::unique_ptr<Replayer> Replayer::start(PageCache& cache, LogSource& source, const Watermark& limit,
                                          std::size_t threads, std::function<bool()> goes_on) {
  CHECK(!cache.writable());
  if (threads == 0) threads = std::clamp<std::size_t>(cpu_count() * 3 / 4, 2, 8);
  return std::make_unique<ParallelReplayer>(cache, source, limit, threads, std::move(goes_on));
}

}  // namespace tideline
