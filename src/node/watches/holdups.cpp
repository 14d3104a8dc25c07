#include "node/watches/holdups.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "runtime/task.h"

namespace tideline {
namespace {

using sql::SessionInfo;
using Cause = Holdups::Cause;

constexpr int kLooks = 10;
constexpr Duration kBetweenLooks = 25ms;

Cause cause_of(Wait wait) {
  switch (wait) {
    case Wait::kWorker:
      return Cause::kProcessor;
    case Wait::kStandby:
      return Cause::kStandby;
    case Wait::kTurn:
      return Cause::kFlowControl;
    default:
      return Cause::kDisk;
  }
}

// A query that reads from the disk holds up no commit by itself.
bool holds_up_a_commit(const SessionInfo& session) {
  if (!session.blockers.empty()) return true;
  return session.waits_for &&
         (session.writes || (session.waits_for != Wait::kRead && session.waits_for != Wait::kFrame));
}

std::uint64_t count_of(const Histogram& histogram) {
  const auto counts = histogram.counts().in_bucket;
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

}  // namespace

void Holdups::look_at(std::span<const SessionInfo> sessions) {
  ++looks_;
  std::map<std::uint64_t, const SessionInfo*> by_id;
  for (const SessionInfo& session : sessions) by_id[session.id] = &session;
  for (const SessionInfo& session : sessions) {
    oldest_transaction_ = std::max(oldest_transaction_, session.transaction_age.value_or(Duration()));
    if (!holds_up_a_commit(session)) continue;
    // A deadlock that is not yet broken is a ring, so the steps are bounded.
    const SessionInfo* root = &session;
    for (std::size_t steps = 0; steps < sessions.size() && !root->blockers.empty(); ++steps) {
      const auto next = by_id.find(root->blockers.front());
      if (next == by_id.end()) break;
      root = next->second;
    }
    by_id[session.id] = root;  // A short cut for those behind it.
    ++seen_.at(std::to_underlying(root->waits_for ? cause_of(*root->waits_for) : Cause::kLock));
    if (root != &session && !root->waits_for &&
        (!holder_ || holder_->transaction_age < root->transaction_age))
      holder_ = *root;
  }
}

double Holdups::sessions(std::size_t cause) const {
  return static_cast<double>(seen_.at(cause)) / static_cast<double>(std::max<std::size_t>(looks_, 1));
}

CommitWatch watch_commits(sql::Engine& engine, const Histogram& commit_times, const std::stop_token& stop) {
  CommitWatch watch;
  const Instant began = now();
  const Duration processor = processor_time();
  const std::uint64_t commits = count_of(commit_times);
  for (int look = 0; look < kLooks; ++look) {
    const std::vector<SessionInfo> sessions = engine.sessions();
    const auto at_work = [](const SessionInfo& each) {
      return each.state != "idle" || each.state_age < kBetweenLooks;
    };
    if (look == 0 && std::ranges::none_of(sessions, at_work)) return watch;
    watch.holdups.look_at(sessions);
    if (!sleep_for(kBetweenLooks, stop)) break;
  }
  const double seconds = to_seconds(now() - began);
  watch.commits_per_second = static_cast<double>(count_of(commit_times) - commits) / seconds;
  watch.cores_used = to_seconds(processor_time() - processor) / seconds;
  return watch;
}

}  // namespace tideline
