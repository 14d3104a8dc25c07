// One task cuts chunks from the log. Each is compressed and uploaded by a task of its own, beside the others.
#include "repo/archive/archiver.h"

#include <algorithm>
#include <list>
#include <map>

#include "base/logging.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/claim.h"
#include "repo/archive/landmarks.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr Duration kFirstRetry = 50ms;
constexpr Duration kSlowestRetry = 2s;
constexpr std::size_t kUploadsWhileFailing = 4;
constexpr Duration kSpareMemoryStays = 10s;
constexpr std::uint64_t kMostHiddenMarkers = 2000;  // See Repository::keeps_removed().

class StreamArchiver final : public Archiver {
 public:
  StreamArchiver(std::shared_ptr<Repository> repository, Log& log, const ArchiveOptions& options,
                 IfAbsent if_absent, std::shared_ptr<Leftover> leftover,
                 std::shared_ptr<ArchiveFollower> follower, OtherArchive other)
      : repository_(std::move(repository)),
        log_(log),
        options_(options),
        history_(log.history()),
        leftover_(std::move(leftover)),
        follower_(std::move(follower)),
        if_absent_(if_absent),
        source_(log, history_, std::move(other), options),
        thread_(start_task("archiver", [this](const std::stop_token& stop) { run(stop); })) {}

  const Watermark& archived() const override { return archived_; }

  bool drain(Instant deadline, const std::stop_token& stop) override {
    const Lsn target = log_.saved().get();
    {
      const std::lock_guard lock(mutex_);
      wanted_ = std::max(wanted_, target);
      filling_.request_stop();
      settling_.request_stop();
    }
    return marked_.wait(target, deadline, stop);
  }

  ArchiveStatus status() const override {
    const std::lock_guard lock(mutex_);
    ArchiveStatus status{.archived = archived_.get(), .log_bytes = log_bytes_, .failure = failure_};
    if (log_.saved().get() > status.archived) {
      status.delay =
          now() - (uploads_.empty() ? uncut_since_.value_or(now()) : uploads_.begin()->second.since);
    }
    // A restored shard's log begins at its target, which no pulse may claim of an archive that is empty.
    if (!found_log_ && log_bytes_ == 0) status.archived = Lsn();
    return status;
  }

 private:
  struct Upload {
    Instant since;  // When its first byte was saved, or a little earlier.
    bool done = false;
  };
  // The memory for one upload at a time.
  struct Slot {
    Blob records;
    Blob scratch;
    std::optional<Instant> idle_since;  // Guarded by mutex_.
    Task upload;
  };
  struct Cut {
    Lsn start;
    Lsn confirmed;
    std::string folder;
    std::vector<std::string> landmarks;
  };

  void run(const std::stop_token& stop) {
    // Until the timeline's first record is saved, the timeline may yet be abandoned.
    if (history_.entries().empty() || !log_.saved().wait(history_.entries().back().start + 1, kNever, stop)) {
      return;
    }
    if (!persist(stop, [&] { return find_start(stop); })) return;
    if (!persist(stop, [&] { return begin_stream(stop); })) return;
    stored_.raise(next_);
    if (follower_) follower_->on_archived(next_);
    const Task marker = start_task("archive-end", [&](const std::stop_token&) { mark_ends(stop); });
    std::list<Slot> slots;
    while (log_.saved().wait(next_ + 1, kNever, stop)) {
      Slot* slot = take_slot(slots, stop);
      auto cut = slot != nullptr ? cut_chunk(slot->records, stop) : std::nullopt;
      if (!cut) return;
      if (leftover_) leftover_->wait_to_send(slot->records.size(), stop);
      slot->upload = start_task("archive-put", [this, slot, cut = *std::move(cut),
                                                stop](const std::stop_token&) { upload(cut, *slot, stop); });
    }
  }

  // Null on a stop. The first that is idle, so that the rest stay so and give their memory back.
  Slot* take_slot(std::list<Slot>& slots, const std::stop_token& stop) {
    std::list<Slot> spent;
    std::unique_lock lock(mutex_);
    const auto is_idle = [](const Slot& slot) { return slot.idle_since.has_value(); };
    const auto may_go_on = [&] {
      const std::size_t busy = slots.size() - std::ranges::count_if(slots, is_idle);
      return busy < std::max<std::size_t>(
                        failure_ ? std::min(options_.threads, kUploadsWhileFailing) : options_.threads, 1);
    };
    if (!uploaded_.wait(lock, stop, may_go_on)) return nullptr;
    while (slots.size() > 1 && is_idle(slots.back()) &&
           *slots.back().idle_since < now() - kSpareMemoryStays) {
      spent.splice(spent.end(), slots, std::prev(slots.end()));
    }
    const auto idle = std::ranges::find_if(slots, is_idle);
    Slot& slot = idle != slots.end() ? *idle : slots.emplace_back();
    slot.idle_since.reset();
    return &slot;
  }

  // Tries until it succeeds, or gives false on a stop.
  bool persist(const std::stop_token& stop, const std::function<Result<>()>& attempt) {
    Result<> outcome = attempt();
    if (outcome) return true;
    note_failure(outcome.error(), 1, stop);
    for (Backoff pause(kFirstRetry, kSlowestRetry); !outcome;) {
      if (!sleep_for(pause.next(), stop)) return false;
      outcome = attempt();
      if (!outcome) note_failure(outcome.error(), 0, stop);
    }
    const std::lock_guard lock(mutex_);
    if (--failing_threads_ == 0) {
      failure_.reset();
      report_info("archive.resumed", "archiving to {} works again", repository_->url());
    }
    return true;
  }

  void note_failure(const Error& error, std::size_t newly_failing, const std::stop_token& stop) {
    if (stop.stop_requested()) return;
    const std::lock_guard lock(mutex_);
    if (!failure_)
      report_warning("archive.stuck", "the log is kept until archiving works: {}", error.message);
    failure_ = error;
    failing_threads_ += newly_failing;
  }

  Result<> find_start(const std::stop_token& stop) {
    auto connected =
        if_absent_ == IfAbsent::kCreate ? repository_->create(stop) : repository_->connect_to_write(stop);
    if (!connected && connected.error().code == ErrorCode::kNotFound) {
      connected.error().message += ", or begin a new one with `tideline backup init`";
    }
    TRY(std::move(connected));
    if_absent_ = IfAbsent::kWait;
    TRY(require_admitted(*repository_, history_, stop));
    ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, history_, stop));
    const Lsn end = TRY(archive.end());
    found_log_ = end != Lsn();
    finder_.emplace(history_, TRY(archive.time_before(end)));
    next_ = batch_ = TRY(source_.start_after(end, stop));
    if (end != Lsn() && end < next_) report_gap(end);
    return {};
  }

  void report_gap(Lsn from) const {
    report_error("archive.gap",
                 "the repository lacks the log from {} to {}, which this node no longer has; "
                 "take a new backup",
                 from, next_);
  }

  Result<> read_next(Lsn saved, Blob& records, const std::stop_token& stop) {
    for (Lsn from = next_; (next_ = TRY(source_.read(from, saved, records, stop))) != from; from = next_)
      report_gap(from);
    if (records.size() > 0) return {};
    return fail(ErrorCode::kUnavailable, "the node has no saved log past {} yet", next_);
  }

  Result<> begin_stream(const std::stop_token& stop) {
    const StreamName stream{history_.newest(), next_, nonce_};
    TRY(repository_->connect_to_write(stop));
    TRY(fault_point("archive.before_history"));
    TRY(repository_->put(stream.history_key(), history_.encode(), stop));
    TRY(fault_point("archive.after_history"));
    const std::lock_guard lock(mutex_);
    stream_ = stream;
    return {};
  }

  void upload(const Cut& cut, Slot& slot, const std::stop_token& stop) {
    const ByteView records = slot.records.view();
    const std::string key =
        cut.folder + '/' + ChunkName::describe(records, cut.start, cut.confirmed, options_).to_string();
    const bool stored = persist(stop, [&, again = false]() mutable -> Result<> {
      // Whatever answers after an outage may not be this shard's repository.
      if (std::exchange(again, true)) TRY(repository_->connect_to_write(stop));
      TRY(fault_point("archive.before_chunk"));
      for (const std::string& landmark : cut.landmarks) TRY(repository_->put(landmark, {}, stop));
      TRY(repository_->put(key, records, slot.scratch, stop));
      return fault_point("archive.after_chunk");
    });
    if (!stored) return;
    if (follower_) follower_->on_stored(records, cut.start);
    finish_upload(cut.start + records.size(), slot);
    archived_.raise(cut.confirmed);
    if (follower_) follower_->on_archived(stored_.get());
  }

  std::optional<Cut> cut_chunk(Blob& records, const std::stop_token& stop) {
    const std::size_t chunk_bytes = std::max<std::size_t>(options_.chunk_bytes, kMaxRecordBytes);
    if (!await_log(next_ + chunk_bytes, stop)) return std::nullopt;
    const Instant cut_at = now();
    Lsn saved;
    if (!persist(stop, [&] { return read_next(saved = log_.saved().get(), records, stop); }))
      return std::nullopt;

    if (chunks_cut_ == options_.chunks_in_batch * options_.batches_in_stream ||
        hidden_markers_ >= kMostHiddenMarkers) {
      if (!persist(stop, [&] { return begin_stream(stop); })) return std::nullopt;
      chunks_cut_ = hidden_markers_ = 0;
    }
    if (chunks_cut_++ % options_.chunks_in_batch == 0) batch_ = next_;
    Cut cut{next_, stored_.get(), stream_.batch_folder(batch_), finder_->keys_for(records.view(), next_)};
    next_ = next_ + records.size();
    const std::lock_guard lock(mutex_);
    uploads_[next_] = {uncut_since_.value_or(cut_at)};
    if (next_ >= saved) {
      uncut_since_.reset();
    } else if (saved.bytes_since(next_) < chunk_bytes && !source_.is_in_backlog()) {
      uncut_since_ = cut_at;
    }
    return cut;
  }

  // Until the chunk is full, has waited long enough, or is wanted at once.
  bool await_log(Lsn full, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!uncut_since_) uncut_since_ = now();
    if (wanted_ <= next_) {
      const Instant deadline = *uncut_since_ + options_.max_delay;
      std::stop_source filling = filling_ = {};
      lock.unlock();
      const OnStop on_stop(stop, [&] { filling.request_stop(); });
      (void)log_.saved().wait(full, deadline, filling.get_token());
    }
    return !stop.stop_requested();
  }

  // Under load each chunk is confirmed by later ones. This confirms the last, so that their loss would
  // show as a gap and not as an earlier end.
  void mark_ends(const std::stop_token& stop) {
    std::string previous;
    for (Instant next_due; stored_.wait(marked_.get() + 1, kNever, stop) && !stop.stop_requested();) {
      rest_until(next_due, stop);
      next_due = now() + options_.max_delay / 2;
      std::unique_lock lock(mutex_);
      const Lsn end = stored_.get();
      const std::string key = stream_.end_key(end);
      lock.unlock();
      if (!persist(stop, [&] { return repository_->put(key, {}, stop); })) return;
      archived_.raise(end);
      if (!previous.empty() && repository_->tidy({&previous, 1}, stop) != Removal::kGone) ++hidden_markers_;
      previous = key;
      marked_.raise(end);
    }
  }

  // Unless drain() does not want to wait.
  void rest_until(Instant due, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (wanted_ > marked_.get() || now() >= due) return;
    std::stop_source settling = settling_ = {};
    lock.unlock();
    const OnStop on_stop(stop, [&] { settling.request_stop(); });
    sleep_for(due - now(), settling.get_token());
  }

  void finish_upload(Lsn end, Slot& slot) {
    const std::lock_guard lock(mutex_);
    slot.idle_since = now();
    uploaded_.notify_one();
    uploads_[end].done = true;
    for (auto first = uploads_.begin(); first != uploads_.end() && first->second.done;
         first = uploads_.erase(first)) {
      log_bytes_ += first->first.bytes_since(stored_.get());
      stored_.raise(first->first);
    }
  }

  const std::shared_ptr<Repository> repository_;
  Log& log_;
  const ArchiveOptions options_;
  const History history_;
  const std::shared_ptr<Leftover> leftover_;
  const std::shared_ptr<ArchiveFollower> follower_;
  Watermark stored_;    // Without a hole.
  Watermark archived_;  // And confirmed by another object, so that no single loss makes it pass for the end.
  std::atomic<bool> found_log_ = false;            // In the repository, at the start.
  Watermark marked_;                               // By an end marker.
  std::atomic<std::uint64_t> hidden_markers_ = 0;  // Outdated in this stream, but kept by the bucket.

  // Only the task that cuts uses these.
  IfAbsent if_absent_;
  LogOrOther source_;
  const std::uint64_t nonce_ = StreamName::new_nonce();
  std::optional<LandmarkFinder> finder_;
  Lsn next_;
  Lsn batch_;
  std::uint64_t chunks_cut_ = 0;  // In this stream.

  mutable Mutex mutex_;  // Guards the rest.
  StreamName stream_;
  CondVar uploaded_;
  std::map<Lsn, Upload> uploads_;  // By end, from the first unfinished one on.
  std::optional<Instant> uncut_since_ = now();
  Lsn wanted_;
  std::stop_source filling_;   // Cuts short the wait for a chunk to fill.
  std::stop_source settling_;  // Cuts short the wait before an end marker.
  std::uint64_t log_bytes_ = 0;
  std::size_t failing_threads_ = 0;
  std::optional<Error> failure_;

  Task thread_;
};

}  // namespace

std::unique_ptr<Archiver> Archiver::start(std::shared_ptr<Repository> repository, Log& log,
                                          const ArchiveOptions& options, IfAbsent if_absent,
                                          std::shared_ptr<Leftover> leftover,
                                          std::shared_ptr<ArchiveFollower> follower, OtherArchive other) {
  return std::make_unique<StreamArchiver>(std::move(repository), log, options, if_absent, std::move(leftover),
                                          std::move(follower), std::move(other));
}

}  // namespace tideline::repo
