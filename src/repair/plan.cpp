#include "repair/plan.h"

#include <algorithm>

#include "log/unfinished_work.h"

namespace tideline {
namespace {

// An empty folder replays this much log from the beginning, and clones when there is more.
constexpr Lsn kLongestReplayFromNothing{256 * kMiB};

// Less log than this is replayed without a thought, unless the cache or the redo distance is smaller still.
constexpr std::uint64_t kFarBehindBytes = 256 * kMiB;
// The primary reads each page's version to tell which changed. With this much missed log for each, that is a
// few hundredths of the catch-up, whatever the size of the database.
constexpr std::uint64_t kMissedBytesForEachPage = 64;

Lsn fork_of(const RepairFacts& facts) {
  return std::min(facts.log_end.value_or(Lsn()), facts.state.history.fork_from(facts.primary.history));
}

// What a catch-up by pages need not fetch. Zero where it must not run.
std::uint64_t skippable_bytes(const RepairFacts& facts) {
  const PrimaryFacts& primary = facts.primary;
  if (!primary.recorded() || primary.starved || facts.state.gap_from) return 0;
  return std::min(primary.saved, primary.needed_by_others).bytes_since(fork_of(facts));
}

bool has(const History& history, Timeline timeline) {
  return std::ranges::count(history.entries(), timeline, &History::Entry::timeline) > 0;
}

// Whether the node has followed no primary of this shard since that break. Only timelines that the primary
// has too count, since a recovery that lacks witnesses gives their numbers to others.
bool predates(const RepairFacts& facts, const Break& event) {
  return event.timeline.number != 0 &&
         std::ranges::none_of(facts.state.history.entries(), [&](const History::Entry& entry) {
           return entry.timeline.number >= event.timeline.number &&
                  has(facts.primary.history, entry.timeline);
         });
}

// Whether saved log may have been given up since an unfinished rewind copied its pages.
bool rewound_before_cut(const RepairFacts& facts) {
  const Timeline source = facts.state.promised;
  const Break cut = facts.breaks.last_cut();
  return source.number < cut.timeline.number || (!has(facts.primary.history, source) && predates(facts, cut));
}

// A restore leaves free pages blank, and the old history's log and page versions know nothing of that.
bool holds_undone_rollback(const RepairFacts& facts) {
  const auto was_restored = [restore = facts.breaks.last_restore()](const History& history) {
    return std::ranges::any_of(history.entries(),
                               [&](const History::Entry& entry) { return restore.began(entry.timeline); });
  };
  return was_restored(facts.state.history) && !was_restored(facts.primary.history);
}

bool predates_rollback(const RepairFacts& facts) { return predates(facts, facts.breaks.last_rollback()); }

bool needs_resync(const RepairFacts& facts) {
  const ControlState& state = facts.state;
  const PrimaryFacts& primary = facts.primary;
  if (facts.resync != ResyncCause::kNone || !facts.log_end || holds_undone_rollback(facts)) return true;
  if (state.condition == Condition::kResyncing || state.condition == Condition::kUnusable) return true;
  if (*facts.log_end == Lsn() && (primary.log_start > Lsn() || primary.log_end > kLongestReplayFromNothing))
    return true;

  // Copied pages were saved, so they are valid under every later primary, unless data loss was accepted.
  const Lsn fork = state.history.fork_from(primary.history);
  // Page versions stand in for the log, except for copies that replay has yet to confirm or mend.
  if (predates_rollback(facts)) {
    if (state.condition == Condition::kRewinding) return rewound_before_cut(facts);
    return *facts.log_end == Lsn() || state.consistency_point > std::max(fork, *facts.log_end);
  }
  const bool copied_lost_pages =
      state.condition == Condition::kRewinding ? rewound_before_cut(facts) : state.consistency_point > fork;
  return copied_lost_pages || (state.log_start > fork && predates(facts, facts.breaks.last_cut()));
}

// Should the node lead next, it must be able to fill the archive, and to serve the other members. One that
// starts from nothing leaves their older log to the archive.
Lsn new_log_start(const RepairFacts& facts, bool from_nothing) {
  const PrimaryFacts& primary = facts.primary;
  const Lsn needed =
      from_nothing ? primary.archived.value_or(primary.needed_by_others) : primary.needed_by_others;
  return std::min(primary.saved, std::max(needed, primary.log_start));
}

// Copied pages were saved, so only a rollback, an accepted loss or damage takes their worth away.
bool mark_holds(const RepairFacts& facts) {
  const std::optional<ResyncMark>& mark = facts.state.resync_mark;
  const Condition condition = facts.state.condition;
  return mark && (condition == Condition::kResyncing || condition == Condition::kSound) &&
         mark->timeline.number >= facts.breaks.last_restore().timeline.number &&
         facts.primary.history.timeline_until(mark->newest) == mark->timeline;
}

// Its stored list still names every page that differs, unless saved changes were given up since.
bool resumes_rewind(const RepairFacts& facts) {
  const ControlState& state = facts.state;
  return state.condition == Condition::kResyncing &&
         unfinished_work(state) == UnfinishedWork::kRewindBesideLog && facts.log_end &&
         facts.resync == ResyncCause::kNone && fork_of(facts) >= state.rewind_from &&
         !predates(facts, facts.breaks.last_cut()) && !predates_rollback(facts);
}

RepairPlan plan_at_once(const RepairFacts& facts) {
  const PrimaryFacts& primary = facts.primary;
  const Lsn end = facts.log_end.value_or(Lsn());
  const Lsn fork = fork_of(facts);
  RepairPlan plan{.fork = fork, .cuts = end > fork};
  plan.predates_restore = predates(facts, facts.breaks.last_restore());
  if (resumes_rewind(facts)) {
    plan.pages = PagesToCopy::kDiverged;
    plan.log_first = plan.resumes = true;
  } else if (plan.predates_restore || needs_resync(facts)) {
    plan.pages = PagesToCopy::kDiffering;
    plan.log_first = true;
    // The primary may need this very node to get its timeline recorded, and counts on any that can adopt its
    // history.
    const bool can_adopt =
        facts.state.condition == Condition::kSound && !needs_rewind(facts.state, primary.history);
    plan.waits_for_record =
        !primary.recorded() && end > Lsn() && !can_adopt && facts.state.condition != Condition::kResyncing;
    plan.log_from = new_log_start(facts, end == Lsn() || facts.resync == ResyncCause::kLogGone);
    // Without its log, a sound node's pages would be no copy until the resync ends.
    if (facts.resync == ResyncCause::kAsked && can_adopt && end > Lsn() && !plan.predates_restore)
      plan.log_from = std::min(plan.log_from, fork);
    plan.resumes = !plan.predates_restore && mark_holds(facts);
    if (plan.resumes && facts.resync != ResyncCause::kLogGone) {
      // Those pages need the log from their replay start on, though nobody else may.
      const Lsn wanted_from = std::max(fork, facts.state.resync_mark->replay_start);
      if (wanted_from >= primary.log_start) plan.log_from = std::min(plan.log_from, wanted_from);
    }
  } else if (needs_rewind(facts.state, primary.history) || predates_rollback(facts)) {
    // Even with no page to copy. The primary hands out pages only once it has carried the sequences forward,
    // so no other node can lead before that.
    plan.follows_rollback = predates_rollback(facts);
    plan.log_from = fork;
    plan.pages = PagesToCopy::kDiverged;
    plan.log_first = primary.starved;
    plan.waits_for_record = !primary.recorded();
  } else if (const std::uint64_t missed = skippable_bytes(facts); facts.absence && missed > 0) {
    plan.costs = costs_of(*facts.absence, missed, fork.bytes_since(facts.state.redo), facts.cache_bytes);
    if (plan.costs.by_pages < plan.costs.by_log) plan.pages = PagesToCopy::kChanged;
    plan.log_from = primary.needed_by_others;
  }
  return plan;
}

}  // namespace

bool needs_rewind(const ControlState& state, const History& target) {
  return state.condition == Condition::kRewinding ||
         std::max({state.ceiling, state.redo, state.consistency_point}) > state.history.fork_from(target);
}

// A resync that was asked for follows a rewind that is due, since the node is sound after that, and stays so
// if the resync cannot finish.
RepairPlan plan_repair(const RepairFacts& facts) {
  if (facts.resync == ResyncCause::kAsked) {
    RepairFacts unasked = facts;
    unasked.resync = ResyncCause::kNone;
    const RepairPlan plan = plan_at_once(unasked);
    if (plan.pages == PagesToCopy::kDiverged && !plan.log_first) return plan;
  }
  return plan_at_once(facts);
}

bool worth_surveying(const RepairFacts& facts) {
  const std::uint64_t far_behind =
      std::max(std::min({kFarBehindBytes, facts.cache_bytes, facts.redo_distance}),
               facts.state.page_count * kMissedBytesForEachPage);
  return !facts.absence && skippable_bytes(facts) > far_behind &&
         plan_repair(facts).pages == PagesToCopy::kNone;
}

}  // namespace tideline
