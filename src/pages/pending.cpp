#include "pages/pending.h"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <shared_mutex>

#include "pages/body_check.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kGlancedAtOnce = 16;

struct ShelvedRuns {
  Bytes bytes;
};

}  // namespace

PendingEdits::Slot::Slot(PendingEdits& all, PageId page)
    : all_(all), page_(page), stripe_(all.stripes_[stripe_of(group_of(page))]), lock_(stripe_.latch) {
  const auto found = stripe_.groups.find(group_of(page));
  group_ = found != stripe_.groups.end() ? found->second.get() : nullptr;
}

GroupEdits& PendingEdits::Slot::group() {
  if (group_ != nullptr) return *group_;
  group_ = (stripe_.groups[group_of(page_)] = std::make_unique<GroupEdits>(group_of(page_))).get();
  all_.account(0, group_->memory());
  return *group_;
}

// Replay passes over what a loaded page has. So a gap would follow the edits that it passes over here: those
// from before its last write, and those that replay has repeated since a restart.
bool PendingEdits::Slot::apply(char* page, bool torn, Lsn consistent_at) {
  if (bytes() == 0) return !torn;
  boost::container::small_vector<bool, 64> outdated;
  group_->for_each(page_, [&](const Edit& edit, Lsn position) {
    outdated.push_back(!torn && position <= page_position(page));
    torn = !apply_edit(page, torn, edit, position) || (torn && !may_mend(edit, position, consistent_at));
  });
  if (std::ranges::count(outdated, true) == 0) return !torn;
  const Bytes all = copy();
  forget();
  auto next = outdated.begin();
  for_each_copied(all, [&](const Edit& edit, Lsn position) {
    if (!*next++) append(edit, position);
  });
  return !torn;
}

Lsn PendingEdits::Slot::oldest() const {
  Lsn oldest = Lsn::max();
  if (bytes() != 0)
    group_->for_each(page_, [&](const Edit&, Lsn position) { oldest = std::min(oldest, position); });
  return oldest;
}

void PendingEdits::Slot::append(const Edit& edit, Lsn position) {
  const std::size_t before = group().memory();
  group_->append(edit, position);
  stripe_.news += edit.runs.size() + 1;
  all_.account(before, group_->memory());
}

void PendingEdits::Slot::forget() {
  if (bytes() == 0 && all_.inheriting_.load() == 0) return;
  const std::size_t before = group().memory();
  group_->forget(GroupEdits::bit_of(page_));
  ++stripe_.news;
  all_.account(before, group_->memory());
}

Bytes PendingEdits::Slot::copy() const {
  Bytes copied;
  if (bytes() == 0) return copied;
  group_->for_each(page_, [&](const Edit& edit, Lsn position) { append_copied(copied, edit, position); });
  return copied;
}

bool PendingEdits::apply(ByteView copied, char* page, bool torn, Lsn consistent_at) {
  for_each_copied(copied, [&](const Edit& edit, Lsn position) {
    torn = !apply_edit(page, torn, edit, position) || (torn && !may_mend(edit, position, consistent_at));
  });
  return !torn;
}

void PendingEdits::account(std::size_t before, std::size_t after) {
  if (after == before) return;
  const std::size_t had = memory_.fetch_add(after - before, std::memory_order_relaxed);
  const std::size_t has = had + (after - before);
  const std::size_t reserved = reserved_.load(std::memory_order_relaxed);
  if (has > reserved || has + 2 * budget_.step() < reserved) reserved_ = has + budget_.step();
  if (has > reserved) called_ = true;
  if (const std::size_t mark = budget_.merge_above(); has > reserved || (had <= mark && has > mark))
    wake_merger();
}

void PendingEdits::wake_merger() {
  const std::lock_guard lock(mutex_);
  merge_due_.notify_all();
}

bool PendingEdits::shelve(const PagePin& pin, std::size_t had) {
  Frame& frame = pin.frame();
  const std::unique_lock turn(frame.write_latch, std::try_to_lock);
  if (!turn) return false;
  const ReadLatch latch(pin);
  if (!frame.dirty()) return true;
  const std::size_t limit = budget_.shelving_limit(memory());
  if (!frame.ready() || frame.changed.bytes() > limit) return false;
  Bytes& runs = task_local<ShelvedRuns>().bytes;
  runs.clear();
  Encoder out(runs);
  put_body_check(out, body_check_of(frame.page));
  frame.changed.encode_runs(latch.body(), runs);
  {
    Slot slot(*this, pin.id());
    if (slot.bytes() > had || slot.bytes() + runs.size() > limit) return false;
    slot.append({pin.id(), stated_body_crc(frame.page), false, runs}, latch.position());
  }
  frame.dirty_since = Lsn::max();
  return true;
}

std::vector<PageId> PendingEdits::pages_past(Lsn position) const {
  std::vector<PageId> pages;
  for (const Stripe& stripe : stripes_) {
    const std::shared_lock lock(stripe.latch);
    for (const auto& [number, group] : stripe.groups) {
      if (group->newest() <= position) continue;
      for_each_page(number, group->pages(), [&, &edits = *group](PageId page) {
        bool past = position == Lsn();
        if (!past) edits.for_each(page, [&](const Edit&, Lsn at) { past = past || at > position; });
        if (past) pages.push_back(page);
      });
    }
  }
  return pages;
}

void PendingEdits::warm(std::span<const PageId> pages) const {
  for (const PageId page : pages) __builtin_prefetch(&stripes_[stripe_of(group_of(page))], 1);
  for (const PageId page : pages) {
    const Stripe& stripe = stripes_[stripe_of(group_of(page))];
    const std::shared_lock lock(stripe.latch);
    if (const auto found = stripe.groups.find(group_of(page)); found != stripe.groups.end())
      GroupEdits::warm(found->second.get());
  }
}

template <class Visit>
void PendingEdits::glance_at_groups(std::span<Frame* const> frames, Visit visit) const {
  const auto stripe_for = [this](PageId page) -> const Stripe& {
    return stripes_[stripe_of(group_of(page))];
  };
  for (const Frame* frame : frames) __builtin_prefetch(&stripe_for(frame->id), 1);
  while (!frames.empty()) {
    boost::container::static_vector<std::shared_lock<Latch>, kGlancedAtOnce> locks;
    boost::container::static_vector<Found, kGlancedAtOnce> all;
    for (; !frames.empty() && all.size() < kGlancedAtOnce; frames = frames.subspan(1)) {
      const PageId page = frames.front()->id;
      std::shared_lock lock(stripe_for(page).latch, std::try_to_lock);
      if (!lock) continue;
      locks.push_back(std::move(lock));
      all.push_back({page, nullptr});
    }
    std::size_t count = 0;
    for (const Found one : all) {
      const Groups& groups = stripe_for(one.page).groups;
      const auto found = groups.find(group_of(one.page));
      if (found == groups.end()) continue;
      GroupEdits::warm(found->second.get());
      all[count++] = {one.page, found->second.get()};
    }
    visit(std::span<const Found>(all.data(), count));
  }
}

void PendingEdits::warm_for_loading(std::span<Frame* const> frames) const {
  if (frames.size() < 2) return;
  glance_at_groups(frames, [](std::span<const Found> all) {
    std::array<std::uint32_t, kGlancedAtOnce> links{};
    // The longest chain gains nothing once it is alone.
    for (std::size_t step = 0, going = all.size(); going > 1; ++step) {
      for (std::size_t i = 0; i < all.size(); ++i) {
        if (step != 0 && links[i] == 0) continue;
        links[i] = all[i].group->warm_entry(all[i].page, links[i]);
        if (links[i] == 0) --going;
      }
    }
  });
}

void PendingEdits::warm_for_shelving(std::span<Frame* const> frames) const {
  for (const Frame* frame : frames) {
    warm_line(&frame->changed);
    warm_line(frame->page);
  }
  glance_at_groups(frames, [](std::span<const Found> all) {
    for (const Found one : all) one.group->warm_end();
  });
  for (Frame* frame : frames) {
    const std::shared_lock latch(frame->latch, std::try_to_lock);
    if (latch && frame->changed.bytes() <= EditBudget::kMostEvictedBytes)
      frame->changed.warm(page_body(frame->page));
  }
}

bool PendingEdits::wait_until_merge_is_due(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  return merge_due_.wait(lock, stop, [&] { return called_.exchange(false) || crowded() || any_overdue_; }) &&
         !stop.stop_requested();
}

// The disk works least if each group is merged at the same value of its bytes times its age, over its cost.
// A group that fills slowly is then merged emptier than a busy one, but less often.
std::vector<PageId> PendingEdits::choose_for_merge() {
  constexpr double kTransferPages = 4;  // What one more transfer costs.
  constexpr std::size_t kChosenOneIn = 32;
  struct Candidate {
    double worth;
    std::uint64_t group;
    std::uint32_t bytes;
    std::uint32_t pages;
  };
  const bool overdue_only = !crowded();
  if (!any_overdue_.exchange(false) && overdue_only) return {};
  Lsn newest;
  std::vector<Candidate> candidates;
  for (const bool weighing : {false, true}) {
    for (const Stripe& stripe : std::span(stripes_).first(weighing ? kStripes : kStripes / 4)) {
      const std::shared_lock lock(stripe.latch);
      for (const auto& [number, group] : stripe.groups) {
        newest = std::max(newest, group->newest());
        if (!weighing || group->pages() == 0 || (overdue_only && !group->overdue())) continue;
        const auto age = static_cast<double>(newest.bytes_since(group->born()) + 1);
        const auto bytes = static_cast<std::uint32_t>(group->memory());
        const auto pages = static_cast<std::uint32_t>(std::popcount(group->pages()));
        candidates.push_back({bytes * age / (pages + kTransferPages), number, bytes, pages});
      }
    }
  }
  const std::size_t count = std::min(candidates.size(), candidates.size() / kChosenOneIn + 4);
  if (overdue_only && count < candidates.size()) any_overdue_ = true;
  std::ranges::partial_sort(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(count), {},
                            [](const Candidate& one) { return std::pair(-one.worth, one.group); });
  candidates.resize(count);
  std::size_t bytes = 0;
  std::size_t page_count = 1;
  for (const Candidate& chosen : candidates) bytes += chosen.bytes, page_count += chosen.pages;
  if (!overdue_only && !budget_.approve_merge(bytes / page_count, memory())) return {};
  std::vector<PageId> pages;
  for (const Candidate& chosen : candidates) {
    Stripe& stripe = stripes_[stripe_of(chosen.group)];
    const std::lock_guard lock(stripe.latch);
    const auto found = stripe.groups.find(chosen.group);
    if (found == stripe.groups.end()) continue;
    found->second->start_anew();
    for_each_page(chosen.group, found->second->pages(), [&](PageId page) { pages.push_back(page); });
  }
  std::ranges::sort(pages);
  return pages;
}

std::size_t PendingEdits::unspilled_bytes() const {
  std::size_t bytes = 0;
  for (const Stripe& stripe : stripes_) {
    const std::shared_lock lock(stripe.latch);
    bytes += stripe.news;
  }
  return bytes;
}

Result<Lsn> PendingEdits::spill(std::uint64_t first, std::uint64_t count, Bytes& out,
                                const std::function<Result<>()>& drain) {
  Lsn reach;
  for (std::size_t index = 0; index < kStripes; ++index) {
    Stripe& stripe = stripes_[index];
    const bool everything = classes_between(first, index) < count;
    std::unique_lock lock(stripe.latch);
    if (std::exchange(stripe.news, 0) == 0 && !everything) continue;
    for (auto entry = stripe.groups.begin(); entry != stripe.groups.end();) {
      GroupEdits& group = *entry->second;
      if (everything || group.has_news()) {
        group.spill(everything, out);
        if (group.pages() != 0) reach = std::max(reach, group.newest());
        if (group.overdue()) any_overdue_ = true;
      }
      const auto visited = entry++;
      if (group.pages() != 0) continue;
      account(group.memory(), 0);
      stripe.groups.erase(visited);
    }
    lock.unlock();
    TRY(drain());
  }
  if (any_overdue_) wake_merger();
  return reach;
}

void PendingEdits::inherit(const Source& source) {
  std::vector<Stripe> earlier(kStripes);
  const Result<> read = source([&](std::span<const GroupEdits::Piece> pieces) {
    const std::uint64_t number = pieces.front().group;
    Stripe& stripe = earlier[stripe_of(number)];
    std::unique_lock lock(stripe.latch);
    std::unique_ptr<GroupEdits>& entry = stripe.groups[number];
    if (!entry) entry = std::make_unique<GroupEdits>(number);
    GroupEdits& group = *entry;
    lock.unlock();
    return group.inherit(pieces);
  });
  if (!read) failure_ = read.error();
  // Replay has gone on meanwhile, on several threads, and one would hardly catch up with them.
  constexpr std::size_t kBytesWorthAThread = kMiB;
  const std::size_t threads =
      std::min({memory() / kBytesWorthAThread + 1, cpu_count(), kMostInheritingThreads});
  (void)parallel_for("patch-reader", threads, read ? kStripes : 0, [&](std::size_t index) -> Result<> {
    const std::lock_guard lock(stripes_[index].latch);
    for (auto& [number, group] : earlier[index].groups) {
      if (group->pages() == 0) continue;
      std::unique_ptr<GroupEdits>& later = stripes_[index].groups[number];
      if (later) group->continue_with(*later);
      account(later ? later->memory() : 0, group->memory());
      later = std::move(group);
    }
    return {};
  });
  inheriting_ = 0;
  futex_wake(&inheriting_);
}

Result<> PendingEdits::await_inherited() const {
  while (inheriting_.load() != 0) futex_wait(inheriting_, 1);
  if (failure_) return fail(*failure_);
  return {};
}

std::optional<Error> PendingEdits::failure() const {
  return inheriting_.load() == 0 ? failure_ : std::nullopt;
}

}  // namespace tideline
