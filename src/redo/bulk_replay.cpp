#include "redo/bulk_replay.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <ranges>

#include "redo/log_sorter.h"
#include "redo/spill.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::uint64_t kUsualSectionBytes = 8 * kMiB;
constexpr std::uint64_t kMinSectionBytes = 32 * kPageBytes;
constexpr std::uint64_t kMaxSectionBytes = kGiB;
// A write of this size costs a disk little more than its bytes do.
constexpr std::uint64_t kEfficientWriteBytes = 256 * kKiB;
// With a short memory, a table that is rewritten in laps would get each home just after it needed it.
constexpr std::uint64_t kRememberedSweeps = 256;
// Room for the stretch that it is sorting. More only takes homes away.
constexpr std::uint64_t kLeastListBytesForThread = 9 * kMiB;
// Writing all sections out costs up to twice the pages' size, so it is done once in this many times as much
// log.
constexpr std::uint64_t kLegFactor = 2;
constexpr std::uint64_t kLeastNotesInLeg = 8;

// Large enough that a section's share of a sweep makes an efficient write, if memory allows.
std::uint64_t choose_section_pages(const BulkReplay& job) {
  const std::uint64_t affordable =
      std::clamp<std::uint64_t>(job.memory_bytes / 4 / (2 * job.threads), kMinSectionBytes, kMaxSectionBytes);
  const std::uint64_t shares = std::max<std::uint64_t>(job.memory_bytes / 8 * 3 / kEfficientWriteBytes, 1);
  const std::uint64_t wanted = std::max(kUsualSectionBytes, job.base.page_count * kPageBytes / shares);
  const std::uint64_t slices = std::min(wanted, affordable) / kPageBytes / job.base.slice_pages;
  return std::max<std::uint64_t>(slices, 1) * job.base.slice_pages;
}

// One pool of threads does all: whichever is free sorts the next stretch of log, or visits a section that is
// due. So no stage waits for another while there is work. The log is taken in legs, and at the end of each
// all edits are in the files.
class Replay {
 public:
  Replay(const BulkReplay& job, std::stop_token stop) : job_(job), stop_(std::move(stop)) {
    kept_.slice_pages = job.base.slice_pages;
    const SectionBuilder::Origin origin{kept_, job.base.read, job.base.position, job.files.page_count()};
    for (std::size_t i = 0; i < job.threads; ++i) {
      workers_.emplace_back(LogSorter(memory_, section_pages_),
                            SectionBuilder(job.files, origin, section_pages_), AlignedBuffer(section_bytes_));
    }
  }

  Result<> run() {
    const std::uint64_t page_count = std::max(job_.base.page_count, job_.files.page_count());
    TRY(job_.files.grow(page_count));
    add_sections(page_count, std::nullopt);
    while (true) {
      TRY(spill_.prepare(job_.max_scratch_bytes));
      const std::uint64_t leg_bytes =
          std::max(kLegFactor * job_.files.page_count() * kPageBytes, kLeastNotesInLeg * job_.noting_bytes);
      leg_end_ = std::min(job_.to, dealt_ + leg_bytes);
      claimed_ = dealt_;
      closing_ = false;
      const Result<> worked = parallel_for("replay", workers_.size(), workers_.size(),
                                           [&](std::size_t worker) { return work(workers_[worker]); });
      // A sync that failed must not be tried again.
      if (!worked && (noting_ || worked.error().code == ErrorCode::kIo)) return worked;
      if (worked && dealt_ == job_.to) return finish();
      const Result<> noted = job_.store_progress(standing());
      TRY(worked);
      TRY(noted);
      if (lacks_room_for_ != 0) TRY(make_room());
    }
  }

 private:
  using Lock = std::unique_lock<Mutex>;

  struct Worker {
    LogSorter sorter;
    SectionBuilder builder;
    AlignedBuffer spilled;
  };
  struct Site {
    // These two belong to the thread that is visiting.
    Section section;
    Spill::Account spilled;

    std::vector<EditList> waiting;
    std::uint64_t waiting_bytes = 0;
    std::optional<Lsn> reached;     // By its pages in the files.
    std::uint64_t fresh_bytes = 0;  // Of its edits since the last sweep.
    std::uint64_t heat = 0;         // The same for earlier sweeps, fading.
    bool called = false;            // It is due, or being visited.
    bool housed = false;
    bool owes = true;  // The files lack something that it has been given.
  };

  Result<> work(Worker& worker) {
    set_disk_urgency(job_.urgency);
    Lock lock(mutex_);
    while (!failed_) {
      Result<> done;
      if (stop_.stop_requested()) {
        done = fail(ErrorCode::kStopped, "stopped");
      } else if (may_sort() && (due_.empty() || sorting_ < workers_.size() / 2)) {
        done = sort_stretch(worker, lock);
      } else if (!due_.empty()) {
        done = visit(worker, lock);
      } else if (sorting_ + visiting_ != 0) {
        changed_.wait(lock);
        continue;
      } else if (claimed_ < leg_end_) {
        sweep();
      } else if (!close_leg()) {
        return {};
      }
      failed_ = failed_ || !done;
      changed_.notify_all();
      TRY(std::move(done));
    }
    return {};
  }

  bool may_sort() const {
    if (claimed_ >= leg_end_) return false;
    const bool idle = waiting_bytes_ == 0 && sorting_ + visiting_ == 0;
    return idle || memory_.bytes_in_use() + sorting_bytes_ < list_budget_;
  }

  Result<> sort_stretch(Worker& worker, Lock& lock) {
    const Lsn start = claimed_;
    const BulkReplay::Stretch stretch = TRY(job_.find_stretch(start));
    claimed_ = stretch.end;
    ++sorting_;
    sorting_bytes_ += stretch.end.bytes_since(start);
    lock.unlock();
    Result<> grown;
    auto sorted = [&]() -> Result<SortedLog> {
      TRY(fault_point("replay.batch"));
      SortedLog log = TRY(worker.sorter.sort(TRY(stretch.load()), start));
      grown = job_.files.grow(log.page_count);
      return log;
    }();
    lock.lock();
    --sorting_;
    sorting_bytes_ -= stretch.end.bytes_since(start);
    if (!sorted) return fail(sorted.error());
    if (!grown && grown.error().code != ErrorCode::kDiskFull) return grown;
    if (!grown) {
      leg_end_ = std::min(leg_end_, start);
      lacks_room_for_ = std::max(lacks_room_for_, sorted->page_count);
    }
    sorted_.emplace(start, *std::move(sorted));
    while (!sorted_.empty() && sorted_.begin()->first == dealt_ && dealt_ < leg_end_)
      deal(sorted_.extract(sorted_.begin()).mapped());
    return {};
  }

  // Edits that wait on disk are written and read once. From half the section's size on, its pages cost no
  // more than that.
  bool is_many(std::uint64_t bytes) const { return bytes >= section_bytes_ / 2; }

  void deal(const SortedLog& log) {
    add_sections(log.page_count, dealt_);
    for (const auto& [section, list] : log.shares) {
      Site& site = sites_[section];
      site.waiting.push_back(list);
      site.waiting_bytes += list.size;
      site.fresh_bytes += list.size;
      waiting_bytes_ += list.size;
      if (site.called) continue;
      uncalled_bytes_ += list.size;
      if (is_many(site.waiting_bytes)) call(site);
    }
    job_.bytes_done += log.end.bytes_since(dealt_);
    dealt_ = log.end;
    // The rest of the memory fills while the sweep is under way.
    if (uncalled_bytes_ >= list_budget_ / 5 * 2) sweep();
  }

  void add_sections(std::uint64_t page_count, std::optional<Lsn> reached) {
    while (sites_.size() * section_pages_ < page_count) {
      const std::uint64_t index = sites_.size();
      Site& site = sites_.emplace_back();
      site.section.range = {PageId{index * section_pages_}, section_pages_};
      site.spilled.section = index;
      site.reached = reached;
    }
  }

  void call(Site& site) {
    if (std::exchange(site.called, true)) return;
    uncalled_bytes_ -= site.waiting_bytes;
    due_.push_back(&site);
  }

  // The more sections share the lists' memory, the more of it they need. Homes have what is left.
  void sweep() {
    std::uint64_t homeless = 0;
    std::vector<std::uint64_t> heats;
    for (Site& site : sites_) {
      site.heat += std::exchange(site.fresh_bytes, 0) - site.heat / kRememberedSweeps;
      heats.push_back(claim_to_home(site));
      if (site.called || (site.waiting.empty() && !site.housed)) continue;
      if (!site.housed) ++homeless;
      call(site);
    }
    list_budget_ = std::clamp(homeless * kEfficientWriteBytes * 5 / 2, list_budget_, shared_bytes_);
    while (!has_room_for(homes_) && !spare_homes_.empty()) {
      spare_homes_.pop_back();
      --homes_;
    }
    const std::uint64_t room = (shared_bytes_ - list_budget_) / section_bytes_;
    std::ranges::sort(heats, std::greater());
    least_claim_ = room < heats.size() ? heats[room] + 1 : 0;
  }

  // A home saves transfers in step with the section's edits. Moving costs some, so a tenant counts double.
  static std::uint64_t claim_to_home(const Site& site) { return site.heat * (site.housed ? 2 : 1); }

  bool has_room_for(std::uint64_t homes) const {
    return list_budget_ + homes * section_bytes_ <= shared_bytes_;
  }

  // False once all is in the files.
  bool close_leg() {
    closing_ = true;
    for (const auto& [start, log] : std::exchange(sorted_, {})) {
      for (const SortedLog::Share& share : log.shares) memory_.release(share.list.block);
    }
    for (Site& site : sites_) {
      if (site.owes || !site.waiting.empty()) call(site);
    }
    return !due_.empty();
  }

  // Whether the section stays in memory after this visit.
  bool house(Site& site) {
    if (closing_ || claim_to_home(site) < least_claim_ || !has_room_for(homes_)) return false;
    if (site.housed) return true;
    if (spare_homes_.empty() && !has_room_for(homes_ + 1)) return false;
    site.housed = true;
    if (spare_homes_.empty()) {
      spare_homes_.emplace_back(section_bytes_);
      ++homes_;
    }
    site.section.home = std::move(spare_homes_.back());
    spare_homes_.pop_back();
    return true;
  }

  Result<> visit(Worker& worker, Lock& lock) {
    Site& site = *due_.front();
    due_.pop_front();
    const bool stays = house(site);
    const std::vector<EditList> waiting = std::exchange(site.waiting, {});
    const std::uint64_t bytes = std::exchange(site.waiting_bytes, 0);
    const bool may_spill = !closing_ && !site.housed && !is_many(bytes);
    const Lsn position = dealt_;
    waiting_bytes_ -= bytes;
    ++visiting_;
    lock.unlock();
    const Result<bool> written = take_edits(worker, site, waiting, may_spill, stays);
    for (const EditList& list : waiting) memory_.release(list.block);
    lock.lock();
    --visiting_;

    site.owes = !TRY(written);
    if (*written) note_written(site, position);
    site.called = false;
    uncalled_bytes_ += site.waiting_bytes;
    if (is_many(site.waiting_bytes)) call(site);
    return closing_ ? store_progress_if_due(lock) : Result<>();
  }

  // Gives whether the section was written.
  Result<bool> take_edits(Worker& worker, Site& site, std::span<const EditList> waiting, bool may_spill,
                          bool stays) {
    std::vector<ByteView> newest;
    for (const EditList& list : waiting) newest.push_back(list.bytes());
    if (may_spill && TRY(spill_.append(site.spilled, newest, worker.spilled.span()))) return false;
    std::vector<ByteView> lists = TRY(spill_.take(site.spilled, worker.spilled.span()));
    lists.insert(lists.end(), newest.begin(), newest.end());
    TRY(worker.builder.advance(site.section, lists));
    if (stays) return false;
    if (!site.section.in_files) {
      const std::uint64_t first = std::min(number_of(site.section.range.first), job_.base.page_count);
      job_.bytes_done += std::min(section_pages_, job_.base.page_count - first) * kPageBytes;
    }
    TRY(worker.builder.write(site.section));
    return true;
  }

  // A page that does not fit yet is known only to this run, so the next must meet it again.
  void note_written(Site& site, Lsn position) {
    if (std::ranges::count(site.section.torn, true) == 0) site.reached = position;
    if (closing_) unnoted_bytes_ += section_bytes_;
    if (!std::exchange(site.housed, false)) return;
    AlignedBuffer home = std::move(site.section.home);
    if (has_room_for(homes_)) {
      spare_homes_.push_back(std::move(home));
    } else {
      --homes_;
    }
  }

  Result<> store_progress_if_due(Lock& lock) {
    if (unnoted_bytes_ < job_.noting_bytes || noting_) return {};
    noting_ = true;
    unnoted_bytes_ = 0;
    const SliceProgress now = standing();
    lock.unlock();
    Result<> noted = job_.store_progress(now);
    lock.lock();
    noting_ = !noted;
    return noted;
  }

  SliceProgress standing() const {
    const auto later = [&](std::optional<Lsn> reached, PageId page) {
      if (!reached) return kept_.of(page);
      return std::optional(std::max(*reached, kept_.of(page).value_or(job_.base.position)));
    };
    SliceProgress now{.slice_pages = kept_.slice_pages};
    for (const Site& site : sites_) {
      const bool current = !site.called && !site.owes && site.waiting.empty() && site.section.torn.empty();
      for (std::uint64_t page = 0; page < section_pages_; page += now.slice_pages)
        now.slices.push_back(later(current ? dealt_ : site.reached, site.section.range.first + page));
    }
    now.beyond = later(dealt_, PageId{sites_.size() * section_pages_});
    return now;
  }

  // Pages come first: edits that wait on disk give way to them.
  Result<> make_room() {
    TRY(spill_.release());
    for (Site& site : sites_) site.spilled = {.section = site.spilled.section};
    return job_.files.grow(std::exchange(lacks_room_for_, 0));
  }

  // Pages are judged only now, since a later edit may overwrite whatever was wrong.
  Result<> finish() const {
    SliceProgress end = standing();
    Result<> verdict;
    for (const Site& site : std::views::reverse(sites_)) {
      const std::vector<bool>& torn = site.section.torn;
      const auto first = std::find(torn.begin(), torn.end(), true);
      if (first == torn.end()) continue;
      for (std::uint64_t page = 0; page < section_pages_; page += end.slice_pages)
        end.slices[(number_of(site.section.range.first) + page) / end.slice_pages].reset();
      const PageId page = site.section.range.first + (first - torn.begin());
      verdict = kept_.of(page)
                    ? fail(ErrorCode::kCorrupt,
                           "page {} of the folder does not fit the log; restore again, to fetch it",
                           number_of(page))
                    : fail(ErrorCode::kCorrupt,
                           "page {} of the backup does not fit the log; restore from an earlier backup",
                           number_of(page));
    }
    TRY(job_.store_progress(end));
    return verdict;
  }

  const BulkReplay& job_;
  const std::stop_token stop_;
  const std::uint64_t section_pages_ = choose_section_pages(job_);
  const std::uint64_t section_bytes_ = section_pages_ * kPageBytes;
  // For lists and homes. Each thread has two sections of its own.
  const std::uint64_t shared_bytes_ =
      job_.memory_bytes - std::min(job_.memory_bytes / 4 * 3, 2 * job_.threads * section_bytes_);
  SliceProgress kept_ = job_.kept;
  ListMemory memory_;
  Spill spill_{job_.scratch};
  std::deque<Worker> workers_;

  Mutex mutex_;  // Guards the rest.
  CondVar changed_;
  Lsn dealt_ = kept_.earliest(job_.base.position);  // All edits up to here have reached their sections.
  Lsn claimed_;                                     // For sorting.
  Lsn leg_end_;                                     // No stretch of this leg begins here or later.
  std::map<Lsn, SortedLog> sorted_;                 // By start, until those before them are dealt.
  std::deque<Site> sites_;
  std::deque<Site*> due_;
  std::vector<AlignedBuffer> spare_homes_;
  std::uint64_t homes_ = 0;  // Spare ones too.
  std::uint64_t least_claim_ = 0;
  // With a short log the pages need only pass through.
  std::uint64_t list_budget_ = job_.to.bytes_since(dealt_) < job_.base.page_count * kPageBytes / 2
                                   ? shared_bytes_
                                   : std::min(shared_bytes_, job_.threads* kLeastListBytesForThread);
  std::uint64_t sorting_bytes_ = 0;
  std::uint64_t waiting_bytes_ = 0;
  std::uint64_t uncalled_bytes_ = 0;  // Of those, in sections that are not called.
  std::uint64_t unnoted_bytes_ = 0;
  std::uint64_t lacks_room_for_ = 0;  // A page count.
  std::size_t sorting_ = 0;
  std::size_t visiting_ = 0;
  bool closing_ = false;
  bool noting_ = false;
  bool failed_ = false;
};

}  // namespace

Result<> BulkReplay::run(const std::stop_token& stop) const { return Replay(*this, stop).run(); }

}  // namespace tideline
