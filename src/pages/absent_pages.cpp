#include "pages/absent_pages.h"

#include <set>

#include "log/log.h"
#include "pages/files.h"
#include "pages/vacant.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Both are sorted, and not empty.
bool overlap(const std::vector<PageId>& some, const std::vector<PageId>& others) {
  if (some.back() < others.front() || others.back() < some.front()) return false;
  return std::ranges::any_of(some, [&](PageId page) { return std::ranges::binary_search(others, page); });
}

// No range spans two files.
void add_to(std::vector<PageRange>& ranges, PageId page) {
  if (ranges.empty() || ranges.back().first + ranges.back().count != page ||
      number_of(page) % PageFiles::kSegmentPages == 0)
    ranges.push_back({page, 0});
  ++ranges.back().count;
}

}  // namespace

AbsentPages::Turn::Turn(AbsentPages& owner, std::span<const PageBuffer> pages) : owner_(owner) {
  for (const PageBuffer& page : pages) pages_.push_back(page.id);
  sort_and_deduplicate(pages_);
  MutexLock lock(owner_.mutex_);
  while (std::ranges::any_of(owner_.turns_, [this](const auto* taken) { return overlap(pages_, *taken); }))
    owner_.turn_ended_.wait(lock);
  owner_.turns_.push_back(&pages_);
}

AbsentPages::Turn::~Turn() {
  const MutexLock lock(owner_.mutex_);
  std::erase(owner_.turns_, &pages_);
  owner_.turn_ended_.notify_all();
}

Result<> AbsentPages::begin(Control& control, const Origin& origin, const History& history) {
  TRY(control.update([&](ControlState& state) {
    state.origin = origin;
    state.page_count = 0;
    state.consistency_point = std::max(state.consistency_point, origin.position);
  }));
  const auto files = TRY(PageFiles::open(control, 0));
  TRY(files->shrink(0));
  TRY(files->grow(origin.page_count, PageFiles::Growth::kSparse));
  const std::uint64_t page_count = TRY(files->sync());
  TRY(files->positions().confirm());
  TRY(fault_point("absent.laid_out"));
  TRY(control.update([&](ControlState& state) { state.page_count = page_count; }));
  return Log::restart_closed(control, origin.position, history);
}

AbsentPages::AbsentPages(PageFiles& files, const Origin& origin)
    : files_(files),
      position_(origin.position),
      page_count_(origin.page_count),
      count_(page_count_),
      present_((page_count_ + kStretchPages - 1) / kStretchPages),
      has_space_(present_.size(), origin.read_only) {}  // A copy takes space only for what it reads.

Result<bool> AbsentPages::is_absent(PageId page) const {
  return is_absent(page, TRY(files_.version_of(page)));
}

Result<> AbsentPages::fetch(std::span<const PageBuffer> pages) const {
  std::vector<PageId> absent;
  for (const PageBuffer& page : pages) {
    if (TRY(is_absent(page.id))) absent.push_back(page.id);
  }
  if (absent.empty()) return {};
  if (!fetch_) return fail(ErrorCode::kIo, "page {} has not been restored yet", number_of(absent.front()));
  sort_and_deduplicate(absent);
  return fetch_(std::move(absent));
}

// No log could mend a fetched page that a crash tore, so it is synced before it gets its version. A page may
// become logged meanwhile, and that version stays.
Result<> AbsentPages::store(std::span<const PageBuffer> pages) {
  if (pages.empty()) return {};
  const Turn turn(*this, pages);
  std::vector<PageBuffer> vacant;
  std::vector<PageBuffer> placed;
  std::vector<PageBuffer> filled;
  std::vector<PageRange> holes;
  std::set<std::uint64_t> stretches;
  for (const PageBuffer& each : pages) {
    if (!TRY(is_absent(each.id))) continue;
    if (!page_is_intact(each.id, each.page) || page_position(each.page) > position_)
      return fail(ErrorCode::kIo, "the repository gave a wrong page {}", number_of(each.id));
    const bool is_hole = is_vacant(each.id, each.page);
    stretches.insert(number_of(each.id) / kStretchPages);
    if (is_hole) add_to(holes, each.id);
    (is_hole ? vacant : placed).push_back(each);
    if (!is_hole && page_position(each.page) != Lsn()) filled.push_back(each);
  }
  for (const std::uint64_t stretch : stretches) TRY(take_space(stretch));
  for (const PageRange hole : holes) TRY(files_.punch(hole));
  TRY(files_.write_in_place(filled));
  TRY(fault_point("absent.written"));
  files_.sync_places(filled);
  TRY(fault_point("absent.synced"));
  for (const auto [id, page] : placed) TRY(files_.positions().learn(id, page_position(page)));
  for (const auto [id, page] : vacant) TRY(files_.positions().learn_hole(id, page_position(page)));
  for (const std::uint64_t stretch : stretches) TRY(recount(stretch));
  return {};
}

Result<std::vector<PageRange>> AbsentPages::absent_in(std::uint64_t stretch) const {
  const PageId first{stretch * kStretchPages};
  std::vector<PageVersion> versions(pages_in(stretch));
  TRY(files_.positions().read(first, versions));
  std::vector<PageRange> ranges;
  for (std::size_t i = 0; i < versions.size(); ++i) {
    if (is_absent(first + i, versions[i])) add_to(ranges, first + i);
  }
  return ranges;
}

// Neighbours arrive at different times, and would otherwise end up all over the disk.
Result<> AbsentPages::take_space(std::uint64_t stretch) {
  MutexLock lock(mutex_);
  if (has_space_[stretch]) return {};
  lock.unlock();
  for (const PageRange range : TRY(absent_in(stretch))) TRY(files_.take_places(range));
  lock.lock();
  has_space_[stretch] = true;
  return {};
}

Result<> AbsentPages::recount(std::uint64_t stretch) {
  std::uint64_t present = pages_in(stretch);
  for (const PageRange range : TRY(absent_in(stretch))) present -= range.count;
  const MutexLock lock(mutex_);
  if (present > present_[stretch]) count_ -= present - std::exchange(present_[stretch], present);
  return {};
}

Result<> AbsentPages::take_census(const std::stop_token& stop) {
  for (std::uint64_t stretch = 0; stretch * kStretchPages < page_count_; ++stretch) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
    TRY(recount(stretch));
  }
  return {};
}

}  // namespace tideline
