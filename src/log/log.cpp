#include "log/log.h"

#include <algorithm>
#include <mutex>

#include "base/logging.h"
#include "log/disk_reader.h"
#include "log/keeper.h"
#include "log/kept/abandoned.h"
#include "log/parallel_check.h"
#include "log/ring.h"
#include "log/segments.h"
#include "runtime/fault.h"
#include "runtime/futex.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "runtime/workers.h"

namespace tideline {
namespace {

// Log that nobody waits for is flushed after this long, or once it has this much company.
constexpr Duration kLazyFlushDelay = 1ms;
constexpr std::uint64_t kLazyFlushBytes = 512 * kKiB;
// So much may be shipped without waiting for the flush that is under way.
constexpr std::uint64_t kShippingBytes = 128 * kKiB;
constexpr int kMarkSamples = 8;
constexpr Duration kFullDiskRetry = 50ms;
constexpr std::size_t kScanBytes = 2 * kMiB;
constexpr std::size_t kVerifyBytes = 2 * kMaxRecordBytes;  // Still in the processor's cache from the copy.
constexpr std::uint64_t kTimelineStartRoomBytes = 64 * kKiB;

// A sector that cannot be read does no harm past the log's end, where it is written before it is needed. So
// this gives the log up to such a sector, if the padding of a flush or a record that does not verify comes
// before it.
Result<std::size_t> read_tail(const Segments& segments, Lsn from, ByteSpan into, const History& history) {
  Result<std::size_t> got = read_unaligned(segments, from, into);
  if (got || got.error().code != ErrorCode::kCorrupt) return got;
  const Lsn bad = TRY(segments.find_bad_sector(block_start(from), block_end(from + into.size())));
  into = into.first(std::min(into.size(), bad.bytes_since(from)));
  const ByteView bytes(into.data(), TRY(read_unaligned(segments, from, into)));
  const ByteView rest = bytes.substr(intact_prefix(bytes, from, history));
  const bool ends = rest.starts_with(Bytes(record_bytes(0, 0), '\0')) || whole_prefix(rest) > 0;
  return ends ? bytes.size() : got;
}

std::unexpected<Error> files_end_early(const Segments& segments, Lsn reached) {
  return fail(ErrorCode::kCorrupt, "the log reached {}, but its files end at {}; resync this node", reached,
              segments.extent().end);
}

Lsn vouched_end(const ControlState& state) {
  return std::max({state.log_start, state.log_reached, state.redo, state.ceiling});
}

Result<Lsn> find_end(const Segments& segments, const ControlState& state) {
  const Lsn vouched = vouched_end(state);
  if (vouched > state.log_start && segments.extent().end < vouched) return files_end_early(segments, vouched);
  Lsn end = vouched;
  const AlignedBuffer buffer(kScanBytes, AlignedBuffer::Pages::kSmall);
  for (std::size_t size = 2 * kMaxRecordBytes;; size = std::min(2 * size, kScanBytes)) {
    const ByteView bytes(buffer.data(),
                         TRY(read_tail(segments, end, buffer.span().first(size), state.history)));
    const std::size_t intact = intact_prefix(bytes, end, state.history);
    end = end + intact;
    if (size - intact >= kMaxRecordBytes) break;
  }
  TRY(segments.sync(vouched, end));  // A process that crashed may have left it unsynced.
  return end;
}

Lsn reach_under(const History& history, FlushMark mark) {
  const auto& entries = history.entries();
  const auto entry = std::ranges::find(entries, mark.timeline, &History::Entry::timeline);
  if (entry == entries.end()) return {};
  return entry + 1 == entries.end() ? mark.durable : std::min(mark.durable, entry[1].start);
}

Result<> record_restart(Control& control, Lsn start, const History& history) {
  return control.update([&](ControlState& state) {
    state.history = history;
    state.log_start = state.log_reached = state.redo = state.ceiling = start;
    // A leap copies only the pages that changed, so the others need their patches.
    if (!state.gap_from || state.condition != Condition::kSound) state.patches.clear();
  });
}

Result<> cannot_flush() { return fail(ErrorCode::kDiskFull, "the log cannot be flushed: the disk is full"); }

class SegmentedLog final : public Log {
 public:
  SegmentedLog(Control& control, std::unique_ptr<Segments> segments, Lsn end, FlushMark found,
               const LogOptions& options)
      : control_(control),
        segments_(std::move(segments)),
        ring_(options.buffer_bytes),
        written_(end),
        flushed_(end, std::bind_front(&SegmentedLog::hurry, this)),
        note_flush_(options.note_flush),
        saved_(control.state().redo, std::bind_front(&SegmentedLog::hurry, this)),
        keeper_(control, *segments_, flushed_, options),
        once_flushed_(reach_under(control.state().history, found)) {}
  ~SegmentedLog() override { control_.kept().set_recent_log(nullptr); }

  Result<> begin() {
    continue_at(flushed_.get(), TRY(last_block(flushed_.get())));
    set_history(control_.state().history);
    control_.kept().set_recent_log([this](Lsn from, ByteSpan into) {
      return from + into.size() <= flushed_.get() && copy_recent(from, into);
    });
    flusher_ = start_task("log-flusher", [this](const std::stop_token& stop) { run_flusher(stop); });
    return {};
  }

  Result<> admit() const override { return admit(&LogRoom::for_writes); }
  Result<> admit_deletion() const override { return admit(&LogRoom::for_deletions); }
  Result<> admit_clean_up() const override {
    TRY(await_buffer_room());
    return keeper_.admit_clean_up(end());
  }
  Result<> await_buffer_room() const override {
    // Half the ring trails the flush, so this leaves writers a quarter.
    return await_flush(Lsn(written_.get().bytes_since(Lsn(ring_.size() / 4))));
  }
  LogRoom disk_room() const override { return keeper_.disk_room(); }
  void limit_to(LogRoom of_standbys) override { keeper_.limit_to(of_standbys); }
  void note_new_page(std::uint64_t bytes) override { keeper_.page_growth().add(bytes, end()); }
  std::uint64_t new_page_bytes_since(Lsn position) const override {
    return keeper_.page_growth().since(position);
  }

  Reservation reserve(std::size_t payload_bytes, std::size_t edit_bytes) override {
    const std::size_t size = record_bytes(payload_bytes, edit_bytes);
    CHECK(size <= kMaxRecordBytes);
    return ring_.reserve(size);
  }

  Reservation reserve_with_time(std::size_t payload_bytes, std::size_t edit_bytes, WallTime& time) override {
    const std::size_t size = record_bytes(payload_bytes, edit_bytes);
    CHECK(size <= kMaxRecordBytes);
    return ring_.reserve_with_time(size, time);
  }

  using Log::fill;
  void fill(Reservation place, RecordKind kind, ByteView payload, const EditWriter& write_edits) override {
    ring_.fill(place, timeline_, kind, payload, write_edits);
    if (place.start.offset() / kShippingBytes != place.end.offset() / kShippingBytes &&
        place.end >= written_.get() + kShippingBytes)
      written_.raise(ring_.follow_links());
  }

  Result<> receive(Lsn start, ByteView records) override {
    if (start != end()) {
      return fail(ErrorCode::kInvalid, "received log from {}, but this log ends at {}", start, end());
    }
    const auto history = shared_history();
    // Log is freed only under a primary, and a winner needs a standby to flush the start of its timeline.
    const Lsn newest = history->entries().empty() ? Lsn() : history->entries().back().start;
    const bool elects =
        !history->entries().empty() && start <= newest && keeper_.may_reserve_take(newest.bytes_since(start));
    if (!elects) TRY(keeper_.admit_received(start));
    TRY(keeper_.cover(start + records.size() + (elects ? 0 : kTimelineStartRoomBytes), elects));
    while (!records.empty()) {
      const std::size_t intact = copy_intact(records.substr(0, ring_.largest_extension()), *history);
      if (intact == 0) return fail(ErrorCode::kCorrupt, "received a damaged log record at {}", end());
      ring_.extend(intact);
      written_.raise(end());
      records.remove_prefix(intact);
    }
    return {};
  }

  using Log::adopt;
  Result<> adopt(const History& history, const std::function<void(ControlState&)>& also) override {
    TRY(drain());
    const auto frozen = keeper_.freeze_positions();
    const std::lock_guard lock(flush_mutex_);
    if (marked() < flushed_.get()) TRY(store_mark(flushed_.get()));
    ControlState before = control_.state();
    also(before);
    const Lsn cut = std::min(end(), before.history.fork_from(history));
    if (cut < start()) {
      return fail(ErrorCode::kCorrupt, "the log forks at {}, before its start at {}; resync this node", cut,
                  start());
    }
    if (cut < std::max(before.ceiling, before.redo)) {
      return fail(ErrorCode::kInvalid, "cannot cut the log at {}: pages on disk reach {}; rewind first", cut,
                  std::max(before.ceiling, before.redo));
    }
    const Bytes block = cut < end() ? TRY(last_block(cut)) : Bytes();
    // This update is the cut: under the new history, what lies past the fork no longer verifies.
    TRY(control_.update([&](ControlState& state) {
      also(state);
      state.history = history;
      state.log_reached = cut;
    }));
    if (cut < end()) continue_at(cut, block);
    once_flushed_ = std::min(once_flushed(), before.history.fork_from(history));
    set_history(history);
    return {};
  }

  Result<Lsn> start_timeline(Timeline timeline) override {
    const History before = history();
    // Bytes that were ever shipped under a timeline must never be written anew under it.
    if (timeline == before.newest() || timeline == before.timeline_until(end())) {
      return fail(ErrorCode::kInvalid, "timeline {} was started before; claim a new one", timeline.number);
    }
    TRY(adopt(before.branch(timeline, end())));
    keeper_.page_growth().forget_positions();
    unforged_from_ = Lsn::max();
    TRY(fault_point("log.before_timeline_record"));
    const Lsn started = append(RecordKind::kTimelineStart, bytes_of(wall_now()));
    TRY(drain());
    return started;
  }

  Result<> restart_at(Lsn start, const History& history) override {
    const auto paused = keeper_.pause();
    const std::lock_guard lock(flush_mutex_);
    TRY(record_restart(control_, start, history));
    keeper_.restart_at(start);
    continue_at(start, {});
    set_history(history);
    saved_.reset(start);
    once_flushed_ = Lsn();
    TRY(fault_point("log.restart.before_removal"));
    return segments_->restart_at(start);
  }

  Result<> set_witness(Witness witness) override {
    const std::lock_guard lock(flush_mutex_);
    if (witness) TRY(witness(mark_at(flushed_.get())));
    witness_ = std::move(witness);
    return {};
  }

  void let_marks_wait(bool late) override {
    if (late_marks_.exchange(late) && !late) ring_.wake(true);
  }
  Lsn marked() const override { return marked_; }
  Duration mark_time() const override { return mark_time_; }

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    if (from < start()) return gone(from);
    const Lsn written = written_.get();
    const Lsn to = std::min({limit, written, from + into.size()});
    if (to <= from) return 0;
    if (copy_recent(from, into.first(to.bytes_since(from)))) {
      return to == written ? to.bytes_since(from) : whole_prefix({into.data(), to.bytes_since(from)});
    }
    return read_verified(from, limit, into.first(to.bytes_since(from)));
  }

  Result<std::size_t> skim(Lsn from, Lsn limit, ByteSpan into, const Omits& omits) override {
    const Lsn to = std::min({limit, flushed_.get(), from + into.size()});
    if (from < unforged_from_.load() || to <= from || from < start()) return read(from, limit, into);
    std::size_t size = 0;
    ring_.lend(from, to, [&](ByteView bytes) {
      std::size_t done = 0;
      const auto copy_until = [&](std::size_t end) { bytes.copy(into.data() + done, end - done, done); };
      size = for_each_bulky_record(bytes, from, [&](const Record& record) {
        if (record.edits.size() <= kHeadBytes || !omits(record)) return;
        copy_until(record.end.bytes_since(from) - record.edits.size() + kHeadBytes);
        done = record.end.bytes_since(from);
      });
      copy_until(size);
    });
    return size > 0 ? size : read(from, limit, into);
  }

  Result<> read_raw(Lsn from, ByteSpan into) override {
    if (from < start()) return gone(from);
    if (from + into.size() > written_.get()) {
      return fail(ErrorCode::kInvalid, "the log ends before {}", from + into.size());
    }
    while (!into.empty() && !ring_.copy_out(from, into)) {
      const std::size_t got = TRY(read_disk(from, into, from));
      into = into.subspan(got);
      from = from + got;
    }
    return {};
  }

  bool lend_raw(Lsn from, Lsn to, const std::function<void(ByteView)>& use) override {
    bool whole = false;
    if (from < start() || to > written_.get()) return false;
    ring_.lend(from, to, [&](ByteView bytes) {
      whole = from + bytes.size() == to;
      if (whole) use(bytes);
    });
    return whole;
  }
  Lsn buffer_end() const override { return ring_.room(); }

  void forget_flushed() override {
    recent_from_ = flushed_.get();
    disk_.forget();
  }

  void observe(LogObserver* observer) override {
    const std::lock_guard lock(observer_mutex_);
    CHECK(observer == nullptr || observer_ == nullptr);
    observer_ = observer;
  }

  Retention& retention() override { return keeper_.retention(); }

  LogStatistics statistics() const override {
    return {segments_->extent().size(), keeper_.room_bytes(end()), keeper_.bytes_per_second(),
            flushes_.load(), flush_time_.load()};
  }

  History history() const override { return *shared_history(); }
  Lsn start() const override { return keeper_.start(); }
  Lsn once_flushed() const override { return once_flushed_; }
  Lsn end() const override { return ring_.end(); }
  const Watermark& written() const override { return written_; }
  const Watermark& flushed() const override { return flushed_; }
  Watermark& saved() override { return saved_; }

 private:
  Result<> admit(Lsn LogRoom::* kind) const {
    TRY(keeper_.admit(written_.get(), kind));
    return stalled_ ? cannot_flush() : Result<>();
  }

  std::shared_ptr<const History> shared_history() const {
    const std::lock_guard lock(history_mutex_);
    return history_;
  }

  bool copy_recent(Lsn from, ByteSpan into) {
    return from >= recent_from_.load() && ring_.copy_out(from, into);
  }

  // Puts `bytes` past the ring's end, and gives the length of the intact records that they begin with.
  std::size_t copy_intact(ByteView bytes, const History& history) {
    const Lsn start = end();
    ring_.await_room(start + bytes.size());
    if (unforged_from_.load() == Lsn::max()) unforged_from_ = start;
    return intact_prefix_in_parallel(bytes, start, history, [&](Lsn at, ByteView records) {
      ring_.copy_in(at, records);
      for_each_bulky_record(records, at, [&](const Record& record) {
        if (record_ending_at(record.edits, record.end, history)) raise_to(unforged_from_, record.end);
      });
    });
  }

  std::unexpected<Error> gone(Lsn from) const {
    return fail(ErrorCode::kNotFound, "this node has no log at {}; its log starts at {}", from, start());
  }

  // At least one byte, and only flushed ones.
  Result<std::size_t> read_disk(Lsn from, ByteSpan into, Lsn ahead_until) {
    into = into.first(std::min(into.size(), flushed_.get().bytes_since(from)));
    auto got = disk_.read(from, into, ahead_until);
    if (from < start()) return gone(from);  // Retired under the read.
    if (got ? *got == 0 : got.error().code == ErrorCode::kNotFound) {
      return fail(ErrorCode::kCorrupt, "the log's file for {} is missing; resync this node", from);
    }
    return got;
  }

  Result<std::size_t> read_verified(Lsn from, Lsn limit, ByteSpan into) {
    const auto history = shared_history();
    std::size_t intact = 0;
    for (std::size_t filled = 0; filled < into.size() && from + filled < flushed_.get();) {
      const ByteSpan piece = into.subspan(filled, std::min(into.size() - filled, kVerifyBytes));
      const auto got = read_disk(from + filled, piece, limit);
      if (!got && intact == 0) return got;
      filled += got.value_or(0);
      intact += intact_prefix({into.data() + intact, filled - intact}, from + intact, *history);
      if (!got || filled - intact >= kMaxRecordBytes) break;
    }
    if (from < start()) return gone(from);
    if (intact > 0) return intact;
    // Either the limit is inside the first record, or that record is damaged.
    Bytes whole(kMaxRecordBytes, '\0');
    whole.resize(TRY(read_disk(from, whole, from)));
    if (intact_prefix(whole, from, *history) > 0) return 0;
    return fail(ErrorCode::kCorrupt, "the log is damaged at {}; resync this node", from);
  }

  // Every flush rewrites the block in which the log ends.
  Result<Bytes> last_block(Lsn end) const {
    Bytes block(end.bytes_since(block_start(end)), '\0');
    (void)TRY(read_unaligned(*segments_, block_start(end), block));
    return block;
  }

  void set_history(const History& history) {
    const std::lock_guard lock(history_mutex_);
    history_ = std::make_shared<const History>(history);
    timeline_ = history.timeline_from(end());
    witness_ = nullptr;
    late_marks_ = false;
  }

  FlushMark mark_at(Lsn durable) const { return {shared_history()->timeline_until(durable), durable}; }

  void continue_at(Lsn end, ByteView block) {
    ring_.reset(end, block);
    recent_from_ = Lsn();
    unforged_from_ = Lsn::max();
    saved_.reset(std::min(saved_.get(), end));
    marked_ = end;
    flushed_.reset(end);
    written_.reset(end);
    disk_.forget();
  }

  // A pipeline's commits are awaited only at its end, so they share one flush. Unless one is under way, the
  // waiter also starts the shipping, which then need not wait for the flusher to wake.
  void hurry(Lsn awaited) {
    if (awaited > end() || awaited <= std::max(ring_.urgent(), flushed_.get())) return;
    const WakeBatch wakes;
    ring_.urge(awaited);
    const std::unique_lock lock(flush_mutex_, std::try_to_lock);  // A cut replaces the links.
    if (lock && written_.get() == flushed_.get()) written_.raise(ring_.follow_links());
  }

  Result<> await_flush(Lsn position) const {
    while (flushed_.get() < position && !flushed_.wait(position, now() + kFullDiskRetry)) {
      if (stalled_) return cannot_flush();
    }
    return {};
  }

  Result<> drain() const { return await_flush(end()); }

  void run_flusher(const std::stop_token& stop) {
    const OnStop on_stop(stop, [this] { ring_.wake(true); });
    Instant due = kNever;
    while (!stop.stop_requested()) {
      std::unique_lock lock(flush_mutex_);
      const Lsn flushed = flushed_.get();
      const Lsn urgent = ring_.urgent();
      const Lsn filled = filled_towards(urgent);
      const std::uint64_t pending = filled.bytes_since(flushed);
      if (pending > 0 && due == kNever) due = now() + kLazyFlushDelay;
      if (pending > 0 && (urgent > flushed || pending >= kLazyFlushBytes || now() >= due)) {
        const Instant began = now();
        const bool done = flush(flushed, filled);
        lock.unlock();
        due = kNever;
        // A flush, its shipping and their wake-ups cost as much as a few transactions. While requests queue
        // for a processor, fewer flushes shorten that queue by more than they add to a commit.
        const Duration pause = began + std::min(queueing_delay(), kLazyFlushDelay) - now();
        if (!done || pause > Duration()) sleep_for(done ? pause : kFullDiskRetry, stop);
        continue;
      }
      const Instant mark_due = this->mark_due();
      if (mark_due != kNever && mark_due <= now()) {
        const bool done = went_through(store_mark(flushed));
        if (done) notify(&LogObserver::on_flushed, flushed);
        lock.unlock();
        if (!done) sleep_for(kFullDiskRetry, stop);
        continue;
      }
      lock.unlock();
      if (pending == 0) due = kNever;
      const auto wake_on = pending > 0 ? LogRing::WakeOn::kUrgentRecord : LogRing::WakeOn::kAnyRecord;
      ring_.sleep(wake_on, std::min(due, mark_due), [&] {
        const std::lock_guard relock(flush_mutex_);
        return stop.stop_requested() || ring_.urgent() != urgent || this->mark_due() != mark_due ||
               (pending == 0 && ring_.follow_links() != flushed_.get());
      });
    }
  }

  // When a mark goes alone.
  Instant mark_due() const {
    if (marked() >= flushed_.get()) return kNever;
    return late_marks_ ? flushed_at_ + longest_mark_delay(mark_time()) : flushed_at_;
  }

  // A record before a commit is usually a memcpy away from being filled, and a flush takes far longer.
  Lsn filled_towards(Lsn urgent) {
    Lsn filled = ring_.follow_links();
    for (int spins = 0; filled < urgent && spins < 200; ++spins) {
      spin_pause();
      filled = ring_.follow_links();
    }
    return filled;
  }

  Result<> record_reach(Lsn durable) {
    return control_.update(
        [&](ControlState& state) { state.log_reached = std::max(state.log_reached, durable); });
  }

  // False when the disk is full.
  bool went_through(const Result<>& stored) {
    if (!stored && stored.error().code != ErrorCode::kDiskFull) panic(stored.error().message);
    if (!stored && !stalled_)
      report_error("log.disk_full", "commits wait for space: {}", stored.error().message);
    stalled_ = !stored;
    return stored.has_value();
  }

  bool flush(Lsn from, Lsn to) {
    written_.raise(to);
    notify(&LogObserver::on_written, to);
    const Instant began = now();
    Result<> stored = store_blocks(from, to);
    // Or an empty folder, such as a bare mount point, would pass for this log.
    if (stored && from <= start()) stored = record_reach(to);
    if (!went_through(stored)) return false;
    flushed_at_ = now();
    flush_time_ = flush_time_.load() + (flushed_at_ - began);
    ++flushes_;
    note_flush_(to);
    flushed_.raise(to);
    notify(&LogObserver::on_flushed, to);
    ring_.release(to);
    keeper_.note_flushed(to);
    return true;
  }

  // Whole blocks go straight from the ring. Writers are still filling the last, so it is copied.
  Result<> store_blocks(Lsn from, Lsn to) {
    const Lsn last = block_start(to);
    const ByteView partial = ring_.view(last, to)[0];
    const ByteSpan padded = last_block_.span().first(block_end(to).bytes_since(last));
    std::fill_n(store_raw(padded.data(), partial), padded.size() - partial.size(), 0);
    const auto [first, wrapped] = ring_.view(block_start(from), last);
    const std::array parts{first, wrapped, view_of(padded)};
    const auto earlier = marked() < from ? std::optional(mark_for(from)) : std::nullopt;
    while (!TRY(segments_->write(block_start(from), parts, earlier))) TRY(keeper_.cover(block_end(to), true));
    if (earlier) marked_ = from;
    return late_marks_ && !witness_ && segments_->may_mark_later() ? Result<>() : store_mark(to);
  }

  // A mark that was found past the log's end must stay, since it shows damage.
  FlushMark mark_for(Lsn durable) const { return mark_at(std::max(durable, once_flushed())); }

  Result<> store_mark(Lsn durable) {
    const Instant began = now();
    const FlushMark mark = mark_for(durable);
    TRY(segments_->mark_last_write(mark));
    mark_time_ = mark_time() + (now() - began - mark_time()) / kMarkSamples;
    if (witness_) TRY(witness_(mark));
    marked_ = durable;
    return {};
  }

  void notify(void (LogObserver::*event)(Lsn), Lsn position) {
    const std::lock_guard lock(observer_mutex_);
    if (observer_ != nullptr) (observer_->*event)(position);
  }

  Control& control_;
  std::unique_ptr<Segments> segments_;
  LogRing ring_;
  Timeline timeline_;  // Changes only while nobody appends.
  std::atomic<Lsn> recent_from_;
  // All log from here on was received, and searched for forged records while it was in the processor's cache.
  std::atomic<Lsn> unforged_from_ = Lsn::max();
  alignas(64) Watermark written_;
  Watermark flushed_;
  const std::function<void(Lsn)> note_flush_;
  Watermark saved_;
  DiskReader disk_{*segments_, flushed_};
  LogKeeper keeper_;
  std::atomic<Lsn> once_flushed_;

  mutable Mutex history_mutex_;
  std::shared_ptr<const History> history_;  // Guarded by history_mutex_.
  Mutex observer_mutex_;
  LogObserver* observer_ = nullptr;  // Guarded by observer_mutex_.

  Mutex flush_mutex_;   // Held through each flush, cut and restart.
  Witness witness_;     // Guarded by flush_mutex_.
  Instant flushed_at_;  // The same.
  std::atomic<bool> late_marks_ = false;
  std::atomic<Lsn> marked_;
  std::atomic<Duration> mark_time_{};
  AlignedBuffer last_block_{kDirectAlignment};
  std::atomic<bool> stalled_ = false;
  std::atomic<std::uint64_t> flushes_ = 0;
  std::atomic<Duration> flush_time_{};
  Task flusher_;
};

}  // namespace

Result<std::unique_ptr<Log>> Log::open(Control& control, const LogOptions& options) {
  const ControlState state = control.state();
  auto segments = TRY(Segments::open(control.kept().files(), state.log_start));
  const Lsn end = TRY(find_end(*segments, state));
  // A resync has given its old log up. Otherwise the control file knows nothing of these files.
  if (segments->foreign() && state.condition != Condition::kResyncing) {
    return fail(
        ErrorCode::kCorrupt,
        "the log should start at {}, but its files start at {}, so they do not belong to this control "
        "file; resync this node",
        state.log_start, *segments->foreign());
  }
  // A mark past the end shows damage, so it must stay until a new timeline gives that log up.
  const FlushMark mark = TRY(read_flush_mark(control.data_dir(), end));
  if (mark.durable > end && mark.timeline == state.history.newest() &&
      state.condition != Condition::kResyncing) {
    if (mark.durable > segments->extent().end) return files_end_early(*segments, mark.durable);
    segments->note_written(mark.durable);
  }
  // All that it finds will be acknowledged as marked.
  if (end > std::max(vouched_end(state), reach_under(state.history, mark)))
    TRY(segments->mark_found(end, {state.history.timeline_until(end), end}));
  TRY(cut_abandoned_files(control.kept().files().folder(), state.history));
  TRY(segments->remove_strays(state.log_start));
  auto log = std::make_unique<SegmentedLog>(control, std::move(segments), end, mark, options);
  TRY(log->begin());
  return log;
}

Result<> Log::restart_closed(Control& control, Lsn start, const History& history) {
  TRY(record_restart(control, start, history));
  TRY(fault_point("log.restart.before_removal"));
  return TRY(Segments::open(control.kept().files(), start))->restart_at(start);
}

}  // namespace tideline
