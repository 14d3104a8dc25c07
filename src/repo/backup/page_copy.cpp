#include "repo/backup/page_copy.h"

#include <algorithm>
#include <mutex>

#include "base/logging.h"
#include "repo/backup/piece_order.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMaxThreads = 16;  // Each has up to 16 MiB of buffers.
constexpr std::size_t kMaxThreadsWhenBusy = 8;
constexpr std::uint64_t kMostSlicesInShare = 64;
// Once a node has nothing else to do, it waits this long for its helpers, and then does their work itself.
constexpr Duration kPatienceWithHelpers = 10s;

class RateLimit {
 public:
  explicit RateLimit(std::uint64_t bytes_per_second) : rate_(bytes_per_second) {}

  Result<> take(std::uint64_t bytes, const std::stop_token& stop) {
    if (rate_ != 0) {
      std::unique_lock lock(mutex_);
      paid_until_ = std::max(paid_until_, now()) + Duration(bytes * 1'000'000'000 / rate_);
      const Instant turn = paid_until_;
      lock.unlock();
      sleep_for(turn - now(), stop);
    }
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    return {};
  }

 private:
  const std::uint64_t rate_;
  Mutex mutex_;
  Instant paid_until_;  // Guarded by mutex_.
};

// Whether the node's log has moved lately. While it has, the node needs its processors for itself.
class Activity {
 public:
  Activity(PageSource& source, Lsn settled) : source_(source), settled_(settled) {}

  Result<bool> busy() {
    const std::lock_guard lock(mutex_);
    if (now() < busy_until_) return true;
    const Lsn settled = TRY(source_.begin({})).replay_start;
    if (std::exchange(settled_, settled) == settled) return false;
    busy_until_ = now() + 100ms;
    return true;
  }

 private:
  PageSource& source_;
  Mutex mutex_;  // Guards the next two.
  Lsn settled_;
  Instant busy_until_;
};

// What to do with a page. One that is free counts only if it has changed since the backup's start, because
// replay may then have edits for what it held before.
// The last two fill up a slice of an incremental, with pages that its parent has too.
enum Choice : char { kLeave, kCopy, kCopyIfChanged, kCopyAnyway, kBlankIfUnchanged };

// Consecutive slices, with all that a node needs to copy them.
struct Share {
  std::string id;
  BackupPlan plan;
  Mark free_by;  // See FreePages.
  std::uint64_t first_slice = 0;
  Bytes choices;  // One for each page.

  [[nodiscard]] std::uint64_t slice_count() const { return choices.size() / plan.slice_pages; }
  [[nodiscard]] std::uint64_t bytes() const {
    return (choices.size() - std::ranges::count(choices, kLeave)) * kPageBytes;
  }

  [[nodiscard]] Bytes encode() const {
    Bytes bytes;
    Encoder(bytes).put_sized(id).put_sized(plan.encode()).put(free_by).put(first_slice).put_sized(choices);
    return bytes;
  }
  static Result<Share> decode(ByteView bytes) {
    Decoder in(bytes);
    Share share{std::string(in.get_sized())};
    share.plan = TRY(BackupPlan::decode(in.get_sized()));
    share.free_by = in.get<Mark>();
    share.first_slice = in.get<std::uint64_t>();
    share.choices = in.get_sized();
    TRY(check_backup_id(share.id));
    const std::uint64_t slices = share.plan.slice_count();
    if (in.finished() && share.first_slice < slices && share.slice_count() <= slices - share.first_slice)
      return share;
    return fail(ErrorCode::kInvalid, "a share of a backup is malformed");
  }
};

// One thread's buffers.
class SliceCopier {
 public:
  SliceCopier(const PageCopy& copy, RateLimit& limit, std::stop_token stop)
      : copy_(copy), limit_(limit), stop_(std::move(stop)) {}

  // For a busy node. The next slice needs a processor only while it holds this.
  void hold(Mutex& turn) { turn_ = std::unique_lock(turn); }
  void release() { turn_ = {}; }

  // Nothing, if no page of the slice is worth storing.
  Result<std::optional<Piece>> copy(const Share& share, std::uint64_t slice, Pace pace) {
    const std::uint64_t slice_pages = share.plan.slice_pages;
    choices_ = ByteView(share.choices).substr((slice - share.first_slice) * slice_pages, slice_pages);
    fills_up_ = std::ranges::max(choices_) >= kCopyAnyway;
    std::vector<PageId> pages;
    for (std::uint64_t place = 0; place < slice_pages; ++place) {
      if (choices_[place] != kLeave) pages.push_back(PageId{slice * slice_pages + place});
    }
    if (pages.empty()) return std::nullopt;
    contents_.resize(slice_pages * Piece::kBytesPerPage);
    places_.clear();
    Lsn mark = share.free_by.position;
    std::span<const PageId> left = pages;
    TRY(transfer_in_steps(pages.size() * kPageBytes, pace, [&](std::size_t, std::size_t bytes) -> Result<> {
      if (left.empty()) return {};
      // Values are neighbours in the log only to some others of their slice, so they are asked for at once.
      const std::size_t count = has_met_value() ? left.size() : bytes / kPageBytes;
      mark = std::max(mark, TRY(read(share.plan, left.first(count))));
      left = left.subspan(count);
      return {};
    }));
    if (places_.empty()) return std::nullopt;
    const Framing framing{.note = put_values_last(contents_.data(), places_, pace)};
    std::memcpy(contents_.data() + places_.size() * kPageBytes, places_.data(),
                places_.size() * sizeof(Piece::PagePlace));
    contents_.resize(places_.size() * Piece::kBytesPerPage);

    // The source may have moved to a new timeline since the backup began.
    Piece piece{slice, mark, TRY(copy_.source.pages->begin(mark)).history.timeline_until(mark).id};
    TRY(fault_point("backup.before_piece"));
    const std::string key = BackupFolder(copy_.repository, share.id, stop_).key(piece);
    const auto on_encoded = [this] {
      const bool busy = turn_.owns_lock();
      release();
      if (busy && copy_.source.leftover) copy_.source.leftover->wait_to_send(scratch_.size(), stop_);
    };
    auto stored = copy_.repository.put(key, contents_.view(), scratch_, stop_, pace, on_encoded, framing);
    // A deposed primary may still be running the same backup. Its piece is as good.
    if (!stored && stored.error().code != ErrorCode::kExists) return fail(stored.error());
    piece.stored_bytes = scratch_.size();
    return piece;
  }

 private:
  [[nodiscard]] bool has_met_value() {
    return !places_.empty() &&
           *page_body(contents_.data() + (places_.size() - 1) * kPageBytes) == kLargeValueMark;
  }

  [[nodiscard]] bool is_worth_storing(const BackupPlan& plan, char choice, const char* page) const {
    if (choice == kCopyAnyway) return true;
    if (page_position(page) > (choice == kCopyIfChanged ? plan.start.position : plan.since)) return true;
    return fills_up_ && page_position(page) == Lsn();
  }

  Result<Lsn> read(const BackupPlan& plan, std::span<const PageId> pages) {
    const std::size_t bytes = pages.size() * kPageBytes;
    TRY(limit_.take(bytes, stop_));
    char* page = contents_.data() + places_.size() * kPageBytes;
    TRY(copy_.source.pages->read(pages, {page, bytes}));
    Lsn newest;
    for (const PageId id : pages) {
      const Piece::PagePlace place = number_of(id) % plan.slice_pages;
      // What a free page still holds must not outlive the backups that it was alive in.
      if (choices_[place] == kBlankIfUnchanged && page_position(page) <= plan.since) clear_page(page);
      if (is_worth_storing(plan, choices_[place], page)) {
        newest = std::max(newest, page_position(page));
        char* to = contents_.data() + places_.size() * kPageBytes;
        if (to != page) std::memcpy(to, page, kPageBytes);
        places_.push_back(place);
      }
      page += kPageBytes;
    }
    copy_.counters.read += bytes;
    return newest;
  }

  const PageCopy& copy_;
  RateLimit& limit_;
  const std::stop_token stop_;
  std::unique_lock<Mutex> turn_;
  ByteView choices_;
  bool fills_up_ = false;
  Blob contents_;
  Blob scratch_;
  std::vector<Piece::PagePlace> places_;
};

// Calls `step` on as many threads as the node can spare, until it gives false.
Result<> copy_here(const PageCopy& copy, RateLimit& limit, const std::stop_token& stop,
                   const std::function<Result<bool>(SliceCopier&, Pace)>& step) {
  const std::size_t threads = copy.options.threads != 0
                                  ? copy.options.threads
                                  : std::clamp<std::size_t>(cpu_count() * 3 / 2, 3, kMaxThreads);
  const std::size_t threads_when_busy = std::clamp<std::size_t>(cpu_count() / 2, 2, kMaxThreadsWhenBusy);
  Activity activity(*copy.source.pages, TRY(copy.source.pages->begin({})).replay_start);
  // An upload to S3 mostly waits, so two threads take turns on each processor.
  const std::size_t sharing = copy.repository.is_s3() ? 2 : 1;
  std::vector<Mutex> turns(threads_when_busy);
  std::atomic<bool> ended = false;
  return parallel_for("backup", threads, threads, [&](std::size_t thread) {
    SliceCopier copier(copy, limit, stop);
    const auto work = [&]() -> Result<> {
      while (!ended) {
        const bool busy = TRY(activity.busy());
        if (busy && thread >= sharing * threads_when_busy) {
          if (!sleep_for(10ms, stop)) return fail(ErrorCode::kStopped, "stopped");
          continue;
        }
        const bool gives_way = busy && copy.source.takes_commits && copy.source.takes_commits();
        if (busy) copier.hold(turns[thread % threads_when_busy]);
        const Result<bool> more = step(copier, gives_way ? Pace::kGiveWay : Pace::kFlatOut);
        copier.release();
        if (!TRY(more)) break;
      }
      return {};
    };
    Result<> outcome = work();
    ended = true;
    return outcome;
  });
}

// Hands a backup's slices out, to this node's threads and to other nodes, as each has time for them.
class Foreman {
 public:
  Foreman(const PageCopy& copy, const BackupRequest& request, const BackupPlan& plan, std::stop_token stop)
      : copy_(copy), request_(request), plan_(plan), stop_(std::move(stop)), limit_(request.max_rate) {}

  Result<PageCopy::Copied> run(const History& history) {
    TRY(choose_pages());
    for (const Piece& piece :
         TRY(BackupFolder(copy_.repository, request_.id, stop_).stored_pieces(pieces_.size()))) {
      if (piece.slice < pieces_.size() && !done_[piece.slice] &&
          history.timeline_until(piece.mark).id == piece.timeline_id)
        take_over(share_of(piece.slice, 1), {&piece, 1});
    }
    {
      std::vector<Task> helpers;
      for (const std::string& name :
           copy_.source.ask_helper ? request_.helpers : std::vector<std::string>()) {
        // Its first share is set aside now. This node's threads would take all of a small backup at once.
        helpers.push_back(
            start_task("backup-helper", [this, name, first = take_for_helper()](const std::stop_token& stop) {
              employ(name, first, stop);
            }));
      }
      TRY(work());
      std::unique_lock lock(mutex_);
      // In steps, so that a stall of this node does not use it up.
      for (Duration waited{}; shares_out_ != 0 && waited < kPatienceWithHelpers; waited += 100ms)
        (void)share_ended_.wait_for(lock, stop_, 100ms, [&] { return shares_out_ == 0; });
    }
    next_ = 0;
    TRY(work());
    PageCopy::Copied copied{.end = free_by_};
    for (const auto& piece : pieces_) {
      if (piece) copied.pieces.push_back(*piece);
    }
    return copied;
  }

 private:
  void mark_ranges(const std::vector<PageRange>& ranges, std::vector<bool>& pages) const {
    pages.assign(plan_.page_count, false);
    for (const auto& [first, count] : ranges) {
      const auto at = [&](std::uint64_t page) {
        return pages.begin() + static_cast<std::ptrdiff_t>(std::min(page, plan_.page_count));
      };
      std::fill(at(number_of(first)), at(number_of(first) + count), true);
    }
  }

  Result<> find_free_pages() {
    PageSource& source = *copy_.source.pages;
    FreePages free = TRY(copy_.source.free_pages(source, plan_.page_count));
    free_by_ = Mark::on(TRY(source.begin(free.position)).history, free.position);
    free_ = std::move(free.by_number);
    return {};
  }

  Result<> choose_pages() {
    PageSource& source = *copy_.source.pages;
    mark_ranges(plan_.parent.empty() ? std::vector<PageRange>{{PageId{0}, plan_.page_count}}
                                     : TRY(source.changed_since(plan_.since)),
                wanted_);
    free_.assign(plan_.page_count, false);
    // A page that an incremental leaves out comes from its parent, where it may be alive.
    if (copy_.source.free_pages && plan_.parent.empty()) {
      TRY(find_free_pages());
      std::vector<bool> changed;
      mark_ranges(TRY(source.changed_since(plan_.start.position)), changed);
      for (std::uint64_t page = 0; page < plan_.page_count; ++page) {
        if (free_[page] && !changed[page]) wanted_[page] = false;
      }
    }
    copy_.counters.total = std::ranges::count(wanted_, true) * kPageBytes;
    return plan_.parent.empty() ? Result<>() : choose_slices_to_fill_up();
  }

  // A restore reads no older piece once it has all pages of a slice. That is worth up to twice the size.
  Result<> choose_slices_to_fill_up() {
    for (std::uint64_t slice = 0; slice < filled_up_.size(); ++slice) {
      const std::uint64_t first = slice * plan_.slice_pages;
      const std::uint64_t pages = std::min(plan_.slice_pages, plan_.page_count - first);
      const auto begin = wanted_.begin() + static_cast<std::ptrdiff_t>(first);
      const std::uint64_t unchanged = std::count(begin, begin + static_cast<std::ptrdiff_t>(pages), false);
      filled_up_[slice] = unchanged <= pages / 2;
      if (filled_up_[slice]) copy_.counters.total += unchanged * kPageBytes;
    }
    return copy_.source.free_pages && std::ranges::count(filled_up_, true) != 0 ? find_free_pages()
                                                                                : Result<>();
  }

  [[nodiscard]] Share share_of(std::uint64_t first_slice, std::uint64_t slices) const {
    Share share{request_.id, plan_, free_by_, first_slice, Bytes(slices * plan_.slice_pages, kLeave)};
    const std::uint64_t first = first_slice * plan_.slice_pages;
    for (std::uint64_t page = first; page < std::min(first + share.choices.size(), plan_.page_count);
         ++page) {
      if (wanted_[page]) {
        share.choices[page - first] = free_[page] && plan_.parent.empty() ? kCopyIfChanged : kCopy;
      } else if (filled_up_[page / plan_.slice_pages]) {
        share.choices[page - first] = free_[page] ? kBlankIfUnchanged : kCopyAnyway;
      }
    }
    return share;
  }

  // Shares shrink towards the end, so that the nodes finish together.
  std::optional<Share> take(std::uint64_t most_slices) {
    std::unique_lock lock(mutex_);
    while (next_ < done_.size() && done_[next_]) ++next_;
    const std::uint64_t first = next_;
    const std::uint64_t fair = (done_.size() - first) / (2 * request_.helpers.size() + 2);
    while (next_ < done_.size() && !done_[next_] &&
           next_ - first < std::clamp<std::uint64_t>(fair, 1, most_slices))
      ++next_;
    const std::uint64_t slices = next_ - first;
    if (slices == 0) return std::nullopt;
    ++shares_out_;
    lock.unlock();
    return share_of(first, slices);
  }

  void finish(const Share& share, std::span<const Piece> pieces) {
    const std::lock_guard lock(mutex_);
    for (std::uint64_t slice = 0; slice < share.slice_count(); ++slice)
      done_[share.first_slice + slice] = true;
    for (const Piece& piece : pieces) {
      pieces_[piece.slice] = piece;
      copy_.counters.stored += piece.stored_bytes;
    }
  }

  // From another node, or an earlier run.
  void take_over(const Share& share, std::span<const Piece> pieces) {
    copy_.counters.read += share.bytes();
    finish(share, pieces);
  }

  void hand_back() {
    const std::lock_guard lock(mutex_);
    --shares_out_;
    share_ended_.notify_all();
  }

  Result<> work() {
    return copy_here(copy_, limit_, stop_, [&](SliceCopier& copier, Pace pace) -> Result<bool> {
      const auto share = take(1);
      if (!share) return false;
      const std::optional<Piece> piece = TRY(copier.copy(*share, share->first_slice, pace));
      finish(*share, piece ? std::span(&*piece, 1) : std::span<const Piece>());
      hand_back();
      return true;
    });
  }

  // One that has pages to copy.
  std::optional<Share> take_for_helper() {
    const std::uint64_t slices_a_second = request_.max_rate / (plan_.slice_pages * kPageBytes);
    const std::uint64_t most = request_.max_rate == 0
                                   ? kMostSlicesInShare
                                   : std::clamp<std::uint64_t>(slices_a_second / 4, 1, kMostSlicesInShare);
    std::optional<Share> share = take(most);
    for (; share && share->bytes() == 0; share = take(most)) {
      finish(*share, {});
      hand_back();
    }
    return share;
  }

  void employ(const std::string& helper, std::optional<Share> first, const std::stop_token& stop) {
    (void)fault_point("backup.helper_begins");
    const auto ask = [&](const Share& share) -> Result<std::vector<Piece>> {
      TRY(limit_.take(share.bytes(), stop));
      return decode_pieces(TRY(copy_.source.ask_helper(helper, share.encode(), stop)), plan_);
    };
    std::uint64_t bytes = 0;
    for (std::optional<Share> share = std::move(first); share; share = take_for_helper()) {
      const auto pieces = ask(*share);
      if (pieces) take_over(*share, *pieces);
      hand_back();
      if (!pieces)
        return report_warning("backup.helper_lost", "backup {} goes on without {}: {}", request_.id, helper,
                              pieces.error().message);
      bytes += share->bytes();
    }
    report_info("backup.helped", "{} read {} bytes for backup {}", helper, bytes, request_.id);
  }

  const PageCopy& copy_;
  const BackupRequest& request_;
  const BackupPlan& plan_;
  const std::stop_token stop_;
  RateLimit limit_;
  std::vector<bool> wanted_;  // These two are by page.
  std::vector<bool> free_;
  std::vector<bool> filled_up_ = std::vector<bool>(plan_.slice_count());
  Mark free_by_;

  Mutex mutex_;  // Guards the rest.
  CondVar share_ended_;
  std::uint64_t next_ = 0;
  std::size_t shares_out_ = 0;
  std::vector<bool> done_ = std::vector<bool>(plan_.slice_count());
  std::vector<std::optional<Piece>> pieces_{plan_.slice_count()};
};

}  // namespace

Result<PageCopy::Copied> PageCopy::run(const BackupRequest& request, const BackupPlan& plan,
                                       const History& history, const std::stop_token& stop) const {
  return Foreman(*this, request, plan, stop).run(history);
}

Result<Bytes> PageCopy::run_share(ByteView encoded, const std::stop_token& stop) const {
  const Share share = TRY(Share::decode(encoded));
  const History history =
      TRY(source.pages->begin(std::max(share.plan.start.position, share.free_by.position))).history;
  if (!share.plan.start.lies_on(history) || !share.free_by.lies_on(history)) {
    return fail(ErrorCode::kConflict, "this node follows another history");
  }
  std::vector<std::optional<Piece>> by_slice(share.slice_count());
  std::atomic<std::uint64_t> next = 0;
  RateLimit unlimited(0);
  TRY(copy_here(*this, unlimited, stop, [&](SliceCopier& copier, Pace pace) -> Result<bool> {
    const std::uint64_t index = next++;
    if (index < by_slice.size()) by_slice[index] = TRY(copier.copy(share, share.first_slice + index, pace));
    return index < by_slice.size();
  }));
  std::vector<Piece> pieces;
  for (const auto& piece : by_slice) {
    if (piece) pieces.push_back(*piece);
  }
  return encode_pieces(pieces);
}

}  // namespace tideline::repo
