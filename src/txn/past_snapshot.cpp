// Taking a snapshot of an earlier moment: see X12 in README.md.
#include <fmt/ranges.h>

#include <algorithm>

#include "log/each_record.h"
#include "txn/chronicle.h"
#include "txn/state.h"

namespace tideline::txn {
namespace {

// Up to 0.6.0, a commit read the clock before it took its place in the log, so times were a little out of
// order.
constexpr Duration kUsualDisorder = 1s;
// A standby learns of a commit's listing about half a second after the commit.
constexpr Duration kPollGap = 20ms;
constexpr int kMostPolls = 100;

using View = Snapshot::View;

std::unexpected<Error> out_of_window() {
  return fail(ErrorCode::kInvalid,
              "it is outside the history window; `tideline status` shows how far back that reaches");
}

// One look at the chronicle. Each function gives nothing if the moment is not listed yet.
class MomentSearch {
 public:
  explicit MomentSearch(TransactionState& state) : state_(state), chronicle_(state.database.cache) {}

  Result<std::optional<View>> operator()(const std::string& name) const {
    const std::vector<Lsn> points = TRY(chronicle_.points_named(name));
    if (points.empty()) return std::nullopt;
    if (points.size() == 1) return (*this)(points.front());
    return fail(ErrorCode::kInvalid, "several restore points have that name, at {}; give one's position",
                fmt::join(points, ", "));
  }

  Result<std::optional<View>> operator()(Lsn position) const {
    std::optional<Stretch> found;
    TRY(chronicle_.each_stretch([&](const Stretch& stretch) {
      if (stretch.open() || position < stretch.end) found = stretch;
      return !found;
    }));
    if (!found) return std::nullopt;
    if (position < found->start) return out_of_window();
    if (found->open()) return present_if_unchanged(*found, position);
    const std::vector<ListedCommit> commits = TRY(commits_of(*found));
    return view_after(
        *found, {commits.begin(), std::ranges::upper_bound(commits, position, {}, &ListedCommit::position)});
  }

  Result<std::optional<View>> operator()(WallTime time) const {
    const bool on_primary = state_.database.primary.load() != nullptr;
    if (on_primary && time > wall_now()) return fail(ErrorCode::kInvalid, "it is in the future");
    if (on_primary && !state_.database.history->has_noted_unclear_times()) return std::nullopt;
    if (on_primary) state_.reader.depend_on(TRY(state_.database.history->cover_time(time)));
    const std::optional<View> view = TRY(by_commit_times(time, on_primary));
    // This comes second, since it is logged before the end of the stretch that it bears on.
    if (!TRY(chronicle_.is_unclear(time))) return view;
    return fail(ErrorCode::kInvalid,
                "commits of that time may have been given up, as by a rollback, or the primary's clock "
                "passed it twice; give a position instead");
  }

 private:
  Result<std::optional<View>> by_commit_times(WallTime time, bool on_primary) const {
    std::optional<Stretch> found;
    Lsn previous_end;
    WallTime latest;
    bool in_doubt = false;
    const auto pass = [&](WallTime from, WallTime to) {
      if (latest > time && from <= time && from + kUsualDisorder < latest) in_doubt = true;
      latest = std::max(latest, to);
    };
    TRY(chronicle_.each_stretch([&](const Stretch& stretch) {
      if (!found && (stretch.open() || stretch.latest > time)) found = stretch;
      if (!found) previous_end = stretch.end;
      if (!stretch.open()) pass(stretch.earliest, stretch.latest);
      return true;
    }));
    if (!found) return std::nullopt;
    if (found->start != previous_end && time < found->since) return out_of_window();
    // Only a later commit tells a standby that it has all those up to a time.
    if (found->open())
      return on_primary && has_logged_all_until(time) ? present_if_unchanged(*found, Lsn()) : std::nullopt;

    const std::vector<ListedCommit> commits = TRY(commits_of(*found));
    latest = {};
    for (const ListedCommit& commit : commits) pass(commit.time, commit.time);
    if (in_doubt) {
      return fail(ErrorCode::kInvalid,
                  "the primary's clock went back, and passed that time twice; give a position instead");
    }
    const auto is_later = [&](const ListedCommit& commit) { return commit.time > time; };
    return view_after(*found, {commits.begin(), std::ranges::find_if(commits, is_later)});
  }

  // Otherwise a commit with such a time may yet take its place, and a second read of that time would differ.
  [[nodiscard]] bool has_logged_all_until(WallTime time) const {
    const auto is_stamping = [](const Database::Parts::Counters& each) { return each.stamping.load() != 0; };
    return wall_now() > time && std::ranges::none_of(state_.database.counters, is_stamping);
  }

  Result<std::vector<ListedCommit>> commits_of(const Stretch& stretch) const {
    std::vector<ListedCommit> commits = TRY(chronicle_.commits_of(stretch));
    if (commits.empty()) return out_of_window();
    return commits;
  }

  // Given the first commits of the stretch. The present comes second: a page can be ahead of replay.
  Result<std::optional<View>> view_after(const Stretch& stretch, std::span<const ListedCommit> seen) const {
    const View present = TRY(state_.view_of_now());
    if (present.position < stretch.end) return std::nullopt;
    return View{.position = seen.empty() ? stretch.base : seen.back().position,
                .decided = stretch.decided,
                .unstarted = stretch.unstarted,
                .catalog_version =
                    stretch.catalog_version + std::ranges::count_if(seen, &ListedCommit::changes_catalog),
                .decided_at = stretch.base,
                .may_be_overtaken = present.may_be_overtaken};
  }

  Result<std::optional<View>> present_if_unchanged(const Stretch& open, Lsn at_least) const {
    const View present = TRY(state_.view_of_now());
    Log& log = state_.database.cache.log();
    if (present.position < std::max(at_least, open.base) ||
        !log.written().wait(present.position, now() + kPollGap, {}))
      return std::nullopt;
    const Result<> unchanged = for_each_record(log, open.base, present.position, [](const Record& record) {
      return record.kind == RecordKind::kCommit ? fail(ErrorCode::kConflict, "a commit") : Result<>();
    });
    return unchanged ? std::optional(present) : std::nullopt;
  }

  TransactionState& state_;
  Chronicle chronicle_;
};

Result<View> await_view(TransactionState& state, const Moment& moment) {
  for (int polls = 0; polls < kMostPolls; ++polls) {
    if (const std::optional<View> view = TRY(std::visit(MomentSearch(state), moment))) return *view;
    TRY(state.database.waits.check_interrupt(state.waiter));
    if (polls > 0) sleep_for(kPollGap);
    if (state.database.primary.load() != nullptr) TRY(state.database.history->run_round());
  }
  if (std::holds_alternative<std::string>(moment))
    return fail(ErrorCode::kInvalid, "the history window has no restore point of that name");
  if (std::holds_alternative<Lsn>(moment))
    return fail(ErrorCode::kInvalid, "this node's history has not reached it");
  return fail(ErrorCode::kInvalid,
              "this node knows of no later commit, so it may lack an earlier one; ask the primary");
}

}  // namespace

Result<> Transaction::go_back_to(const Moment& moment) {
  TransactionState& state = *state_;
  if (state.first_view || has_written())
    return fail(ErrorCode::kInvalid, "the transaction has already seen the present");
  if (state.database.options.history_window == Duration())
    return fail(ErrorCode::kInvalid, "this node keeps no history, since its history_window is 0");

  const Snapshot present = TRY(latest_snapshot());  // It holds clean-up back for any later view.
  const View view = TRY(await_view(state, moment));
  const Snapshot held(state, view);
  // Clean-up says how far it may go, and then looks at the sessions. So one of the two sees the other.
  state.waiter.oldest_snapshot.store(std::ranges::min(state.held_positions));
  const Primary* primary = state.database.primary.load();
  const Lsn horizon =
      primary != nullptr ? primary->cleaning_to.load() : TRY(read_meta(state.database.cache)).meta.horizon;
  if (view.oldest() < std::min(horizon, present.position())) return out_of_window();

  set_isolation(Isolation::kRepeatableRead);
  state.first_view = view;
  state.hold(view.oldest());
  return {};
}

}  // namespace tideline::txn
