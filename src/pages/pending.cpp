#include "pages/pending.h"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <shared_mutex>

#include "pages/body_check.h"
#include "pages/glance.h"
#include "pages/patch_reader.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// So many groups are weighed for one choice, so that neither its time nor its memory grows with the data.
constexpr std::size_t kMostWeighedGroups = 16'384;
// Others may take the edits' room without a word.
constexpr Duration kLongestMergerRest = 1s;

struct ShelvedRuns {
  Bytes bytes;
};

boost::container::small_vector<PageId, 64> pages_in(std::span<Frame* const> frames) {
  boost::container::small_vector<PageId, 64> pages;
  for (const Frame* frame : frames) pages.push_back(frame->id);
  return pages;
}

// Of reading and writing these pages of a group; see EditBudget::Merge.
std::uint32_t cost_of_merging(GroupPages pages) {
  std::uint32_t cost = 0;
  for (int last = -1; pages != 0; pages &= pages - 1) {
    const int at = std::countr_zero(pages);
    const bool joins = last >= 0 && std::cmp_less_equal(at - last - 1, EditBudget::kMostFilledPages);
    cost += joins ? at - last : 2;
    last = at;
  }
  return 2 * cost;
}

}  // namespace

PendingEdits::Slot::Slot(PendingEdits& all, PageId page)
    : all_(all), page_(page), stripe_(all.stripes_[class_of(group_of(page))]), lock_(stripe_.latch) {
  const auto found = stripe_.groups.find(group_of(page));
  group_ = found != stripe_.groups.end() ? found->second.get() : nullptr;
}

GroupEdits& PendingEdits::Slot::change_group() {
  if (group_ == nullptr) {
    group_ = (stripe_.groups[group_of(page_)] = std::make_unique<GroupEdits>(group_of(page_))).get();
    all_.account(0, group_->memory());
  }
  if (!group_->has_news()) stripe_.changed.push_back(static_cast<std::uint32_t>(group_of(page_)));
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
  const std::size_t before = change_group().memory();
  const std::size_t had = bytes();
  group_->append(edit, position);
  stripe_.news += edit.runs.size() + 1;
  all_.account(before, group_->memory());
  count(bytes() - had, had == 0);
}

void PendingEdits::Slot::count(std::size_t edit_bytes, bool begins_chain) {
  stripe_.inflow.bytes += edit_bytes;
  stripe_.inflow.edits += 1;
  stripe_.inflow.chains += begins_chain ? 1 : 0;
  all_.count_inflow(stripe_);
}

bool PendingEdits::Slot::takes_more() const { return bytes() < all_.busy_bytes() && all_.has_room(); }

void PendingEdits::Slot::forget() {
  const bool inherited = is_inherited();
  if (bytes() == 0 && inherited) return;
  if (!inherited) stripe_.written[group_of(page_)] |= GroupEdits::bit_of(page_);
  const std::size_t before = change_group().memory();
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

void PendingEdits::count_inflow(Stripe& stripe) {
  if (stripe.inflow.bytes < budget_.step() / kGroupClasses) return;
  const auto [bytes, edits, chains, stubbed] = std::exchange(stripe.inflow, {});
  inflow_edits_.fetch_add(edits, std::memory_order_relaxed);
  inflow_chains_.fetch_add(chains, std::memory_order_relaxed);
  inflow_stubbed_.fetch_add(stubbed, std::memory_order_relaxed);
  const std::uint64_t had = inflow_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  if (had < budget_.step() && had + bytes >= budget_.step()) call_merger();
}

EditBudget::Inflow PendingEdits::take_inflow() {
  return {inflow_bytes_.exchange(0), inflow_edits_.exchange(0), inflow_chains_.exchange(0),
          inflow_stubbed_.exchange(0)};
}

void PendingEdits::wake_merger() {
  const MutexLock lock(mutex_);
  merge_due_.notify_all();
}

bool PendingEdits::shelve(const PagePin& pin, std::size_t had) {
  Frame& frame = pin.frame();
  const std::unique_lock turn(frame.write_latch, std::try_to_lock);
  if (!turn) return false;
  const ReadLatch latch(pin);
  if (!frame.dirty()) return true;
  const std::size_t limit = budget_.shelving_limit(memory());
  if (!frame.ready() || frame.changed.bytes() > std::max(limit, EditBudget::kMostEvictedBytes)) return false;
  Bytes& runs = task_local<ShelvedRuns>().bytes;
  runs.clear();
  Encoder out(runs);
  put_body_check(out, body_check_of(frame.page));
  frame.changed.encode_runs(latch.body(), runs);
  {
    Slot slot(*this, pin.id());
    if (slot.bytes() > had || slot.bytes() + runs.size() > limit) {
      slot.count(runs.size(), slot.bytes() == 0);  // It shares its write with the page's other edits, if any.
      return false;
    }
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

template <class Visit>
void PendingEdits::glance_at_groups(std::span<const PageId> pages, Visit visit) const {
  const auto stripe_for = [this](PageId page) -> const Stripe& { return stripes_[class_of(group_of(page))]; };
  const auto latch_for = [&](PageId page) -> Latch& { return stripe_for(page).latch; };
  glance_at(pages, latch_for, [&](std::span<const PageId> latched) {
    boost::container::static_vector<Found, kGlancedAtOnce> all;
    for (const PageId page : latched) {
      const Groups& groups = stripe_for(page).groups;
      const auto found = groups.find(group_of(page));
      if (found == groups.end()) continue;
      GroupEdits::warm(found->second.get());
      all.push_back({page, found->second.get()});
    }
    visit(std::span<const Found>(all.data(), all.size()));
  });
}

void PendingEdits::warm(std::span<const PageId> pages) const {
  glance_at_groups(pages, [](std::span<const Found> all) {
    for (const Found one : all) one.group->warm_end();
  });
}

void PendingEdits::warm_for_loading(std::span<Frame* const> frames) const {
  if (frames.size() < 2) return;
  const auto pages = pages_in(frames);
  glance_at_groups({pages.data(), pages.size()}, [](std::span<const Found> all) {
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
  const auto pages = pages_in(frames);
  warm({pages.data(), pages.size()});
  for (Frame* frame : frames) {
    const std::shared_lock latch(frame->latch, std::try_to_lock);
    if (latch && frame->changed.bytes() <= EditBudget::kMostEvictedBytes)
      frame->changed.warm(page_body(frame->page));
  }
}

bool PendingEdits::wait_until_merge_is_due(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  (void)merge_due_.wait_for(lock, stop, kLongestMergerRest,
                            [&] { return called_.exchange(false) || crowded(); });
  return !stop.stop_requested();
}

// The disk works least if each group is merged at the same value of its bytes times its age, over its cost.
// A group that fills slowly is then merged emptier than a busy one, but less often.
std::vector<PageId> PendingEdits::choose_for_merge() {
  constexpr double kTransferPages = 4;  // What one more transfer costs.
  constexpr std::size_t kChosenOneIn = 32;
  struct Candidate {
    Lsn born;
    std::uint32_t group;
    std::uint32_t bytes;
    GroupPages pages;
    float worth = 0;
  };
  Lsn newest;
  std::vector<Candidate> candidates;
  for (std::size_t left = kGroupClasses; left > 0 && candidates.size() < kMostWeighedGroups; --left) {
    const Stripe& stripe = stripes_.at(next_to_weigh_++ % kGroupClasses);
    const std::shared_lock lock(stripe.latch);
    for (const auto& [number, group] : stripe.groups) {
      newest = std::max(newest, group->newest());
      if (group->pages() == 0) continue;
      candidates.push_back({group->born(), static_cast<std::uint32_t>(number),
                            static_cast<std::uint32_t>(group->memory()), group->pages()});
    }
  }
  if (candidates.empty()) return {};
  for (Candidate& one : candidates) {
    const auto age = static_cast<double>(newest.bytes_since(one.born) + 1);
    one.worth = static_cast<float>(one.bytes * age / (std::popcount(one.pages) + kTransferPages));
  }
  const std::size_t count = std::min(candidates.size(), candidates.size() / kChosenOneIn + 4);
  std::ranges::partial_sort(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(count), {},
                            [](const Candidate& one) { return std::pair(-one.worth, one.group); });
  EditBudget::Merge merge;
  std::vector<std::uint32_t> chosen;
  for (const Candidate& one : std::span(candidates).first(count)) {
    merge.bytes += one.bytes;
    merge.pages += std::popcount(one.pages);
    merge.cost += cost_of_merging(one.pages);
    chosen.push_back(one.group);
  }
  return budget_.approve(merge, memory()) ? pages_to_merge(chosen) : std::vector<PageId>();
}

std::vector<PageId> PendingEdits::take_overdue() {
  std::vector<std::uint32_t> groups;
  {
    const MutexLock lock(mutex_);
    groups.swap(overdue_);
  }
  return pages_to_merge(groups);
}

std::vector<PageId> PendingEdits::pages_to_merge(std::span<const std::uint32_t> groups) {
  std::vector<PageId> pages;
  for (const std::uint32_t number : groups) {
    Stripe& stripe = stripes_[class_of(number)];
    const std::lock_guard lock(stripe.latch);
    const auto found = stripe.groups.find(number);
    if (found == stripe.groups.end()) continue;
    found->second->start_anew();
    for_each_page(number, found->second->pages(), [&](PageId page) { pages.push_back(page); });
  }
  sort_and_deduplicate(pages);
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

// It visits only the groups that have changed, since there are millions.
Result<Lsn> PendingEdits::spill(std::uint64_t first, std::uint64_t count, Bytes& out,
                                const std::function<Result<>(std::size_t)>& drain) {
  Lsn reach;
  std::vector<std::uint32_t> numbers;
  std::vector<std::uint32_t> overdue;
  for (std::size_t index = 0; index < kGroupClasses; ++index) {
    Stripe& stripe = stripes_[index];
    const bool everything = classes_between(first, index) < count;
    CHECK(!everything || inheritance_.has(index));
    std::unique_lock lock(stripe.latch);
    if (std::exchange(stripe.news, 0) == 0 && !everything) continue;
    numbers.clear();
    if (everything) {
      for (const auto& [number, group] : stripe.groups) numbers.push_back(static_cast<std::uint32_t>(number));
    } else {
      numbers = stripe.changed;
    }
    stripe.changed.clear();
    for (const std::uint32_t number : numbers) {
      const auto entry = stripe.groups.find(number);
      GroupEdits& group = *entry->second;
      group.spill(everything, out);
      if (group.pages() != 0) {
        reach = std::max(reach, group.newest());
        if (everything && group.overdue()) overdue.push_back(number);
      } else {
        account(group.memory(), 0);
        stripe.groups.erase(entry);
      }
    }
    lock.unlock();
    TRY(drain(index));
  }
  if (!overdue.empty()) {
    const MutexLock lock(mutex_);
    overdue_ = std::move(overdue);  // Any that were not taken will be overdue at their next turn too.
    called_ = true;
    merge_due_.notify_all();
  }
  return reach;
}

bool PendingEdits::inherit(std::size_t group_class, std::span<const GroupEdits::Piece> pieces) {
  Groups earlier;
  std::size_t gained = 0;
  const bool whole = for_each_group(pieces, [&](std::span<const GroupEdits::Piece> own) {
    auto group = std::make_unique<GroupEdits>(own.front().group);
    if (!group->inherit(own)) return false;
    if (group->pages() == 0) return true;
    gained += group->memory();
    earlier.emplace(own.front().group, std::move(group));
    return true;
  });
  if (!whole) return false;
  Stripe& stripe = stripes_.at(group_class);
  std::size_t lost = 0;
  {
    const std::lock_guard lock(stripe.latch);
    for (const auto& [number, pages] : std::exchange(stripe.written, {})) {
      const auto found = earlier.find(number);
      if (found == earlier.end()) continue;
      lost += found->second->memory();
      found->second->forget_spilled(pages);
      if (found->second->pages() == 0) {
        earlier.erase(found);
      } else {
        gained += found->second->memory();
      }
    }
    for (auto& [number, later] : stripe.groups) {
      std::unique_ptr<GroupEdits>& group = earlier[number];
      if (!group) {
        group = std::move(later);
        continue;
      }
      lost += group->memory() + later->memory();
      group->continue_with(*later);
      gained += group->memory();
    }
    stripe.groups.swap(earlier);
    if (gained > lost) budget_.accept(memory() + (gained - lost));
    account(lost, gained);
    inheritance_.add(group_class);
  }
  return true;
}

// All are asked for first, so that their files are read side by side.
Result<> PendingEdits::await_inherited(std::span<const PagePin> pins) {
  if (inheritance_.is_complete()) return {};
  for (const PagePin& pin : pins) {
    if (!pin.frame().loaded()) inheritance_.want(class_of(group_of(pin.id())));
  }
  for (const PagePin& pin : pins) {
    if (!pin.frame().loaded()) TRY(await_inherited(pin.id()));
  }
  return {};
}

}  // namespace tideline
