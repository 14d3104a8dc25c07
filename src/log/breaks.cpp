#include "log/breaks.h"

#include <algorithm>
#include <ranges>

namespace tideline {
namespace {

using enum Break::Kind;

constexpr Breaks::Kinds kLosses{kLoss, kRollback, kRestore, kPromotion};

bool is_one_of(const Break& each, Breaks::Kinds kinds) { return std::ranges::count(kinds, each.kind) > 0; }

bool may_be(Timeline noted, Timeline other) {
  return noted.number == other.number && (noted.id == 0 || noted.id == other.id);
}

std::vector<Break>::const_iterator next_to_go(const std::vector<Break>& entries) {
  return std::ranges::find_if(
      entries, [&](const Break& each) { return std::ranges::count(entries, each.kind, &Break::kind) > 1; });
}

}  // namespace

bool Break::began(Timeline other) const { return timeline.number != 0 && may_be(timeline, other); }

bool Break::is_missed_by(const History& history) const {
  const auto is_rival = [&](const History::Entry& entry) {
    return entry.timeline.number == timeline.number && !began(entry.timeline);
  };
  if (history.newest().number < timeline.number || std::ranges::any_of(history.entries(), is_rival))
    return true;
  // After a loss, an abandonment may still go on from a log that is longer than the fork.
  return fork && !is_one_of(*this, {kLoss, kAbandonment, kPromotion, kMove}) &&
         history.timeline_from(*fork).number < timeline.number;
}

void Breaks::add(const Break& next) {
  entries_.push_back(next);
  if (entries_.size() <= kMostEntries) return;
  entries_.erase(next_to_go(entries_));
}

void Breaks::note_fork(Timeline recorded_before, Lsn fork) {
  for (Break& each : entries_) {
    if (!each.fork && each.timeline.number > recorded_before.number) each.fork = fork;
  }
}

Break Breaks::newest_of(Kinds kinds) const {
  for (const Break& each : std::views::reverse(entries_)) {
    if (is_one_of(each, kinds)) return each;
  }
  return {};
}

Break Breaks::last_cut() const {
  return newest_of({kLoss, kAbandonment, kRollback, kRestore, kPromotion, kMove});
}

Break Breaks::last_loss() const { return newest_of(kLosses); }

Break Breaks::last_rollback() const { return newest_of({kRollback, kRestore, kUndoneRollback}); }

Break Breaks::last_restore() const { return newest_of({kRestore, kUndoneRollback}); }

Break Breaks::last_promotion() const { return newest_of({kPromotion, kMove}); }

Break Breaks::last_refill() const { return newest_of({kRestore, kUndoneRollback, kPromotion, kMove}); }

std::uint64_t Breaks::count_losses(std::uint64_t after, std::uint64_t until) const {
  // Any timeline before the oldest entry that a full list could drop may have begun with a loss.
  const std::uint64_t listed_from =
      entries_.size() < kMostEntries ? 0 : next_to_go(entries_)->timeline.number;
  const std::uint64_t unknown_until =
      std::max(after, std::min(until, std::max<std::uint64_t>(listed_from, 1) - 1));
  const auto listed = std::ranges::count_if(entries_, [&](const Break& each) {
    return is_one_of(each, kLosses) && unknown_until < each.timeline.number && each.timeline.number <= until;
  });
  return unknown_until - after + static_cast<std::uint64_t>(listed);
}

bool Breaks::left_unread(Timeline shared, Timeline last) const {
  bool was_lost = false;
  bool was_read = false;
  for (const Break& each : entries_) {
    if (!is_one_of(each, kLosses) || each.timeline.number <= shared.number) continue;
    if (!each.all_read_of) return true;
    was_lost = true;
    was_read = was_read || may_be(*each.all_read_of, last);
  }
  return was_lost && !was_read;
}

}  // namespace tideline
