#include "node/watches/page_check.h"

#include "base/logging.h"
#include "node/duties/mending.h"
#include "node/duties/page_vetting.h"
#include "runtime/backoff.h"
#include "runtime/either_stop.h"

namespace tideline {
namespace {

constexpr std::uint64_t kStepPages = 1024;
constexpr std::size_t kMostFindings = 16;
constexpr Duration kLongestGap = 1min;
constexpr Duration kSuspectGap = 2s;

}  // namespace

PageCheck::PageCheck(Storage& storage, Standing& standing, Links& links, Service& service,
                     std::function<void()> step_down)
    : config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      service_(service),
      step_down_(std::move(step_down)),
      task_(start_task("page-check", [this](const std::stop_token& stop) { run(stop); })),
      vetting_(start_task("page-vetting", [this](const std::stop_token& stop) { vet_as_primary(stop); })) {}

void PageCheck::describe(NodeStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.pages_checked = checked_;
  if (status.kept_log.lost_records > 0) {
    status.page_trouble =
        fmt::format("{} pages of large values are in files `log/*.kept` that are missing or cut short",
                    status.kept_log.lost_records);
  }
  if (!findings_.empty()) status.page_trouble = findings_.begin()->second;
}

// Meanwhile it follows up damage that another reader of the files has met, such as `tideline compare`.
bool PageCheck::rest(Duration time, const std::stop_token& stop) {
  for (const Instant until = now() + time; sleep_for(std::min(until - now(), kSuspectGap), stop);) {
    std::optional<PageId> suspect;
    if (const auto instance = service_.serving.borrow()) suspect = instance->cache().take_suspect();
    if (suspect) {
      const PageId first{number_of(*suspect) / kStepPages * kStepPages};
      std::unique_lock lock(mutex_);
      const bool known = findings_.contains(first);
      lock.unlock();
      if (!known) (void)check({first, kStepPages}, stop);
    }
    if (now() >= until) return true;
  }
  return false;
}

// A standby's role thread does it for that node.
void PageCheck::vet_as_primary(const std::stop_token& stop) {
  for (Backoff pause(kSuspectGap / 4, kLongestGap);
       needs_vetting(storage_) && sleep_for(pause.next(), stop);) {
    std::optional<PageVerdict> wrong;
    if (const auto instance = service_.serving.borrow(); instance && instance->promoted()) {
      const EitherStop either(stop, instance.recalled());
      wrong = vet_pages(links_, *instance, [](int /*percent*/) {}, either.token()).value_or(std::nullopt);
    } else {
      pause.reset();
    }
    if (wrong) act_on(*wrong, stop);
  }
}

void PageCheck::run(const std::stop_token& stop) {
  const Duration interval = config_.page_check_interval;
  if (interval == 0s) return;
  std::uint64_t steps = 1;
  std::optional<std::uint64_t> step;
  Instant next_recheck;
  for (Instant due = now(); rest(std::min(interval / static_cast<std::int64_t>(steps), kLongestGap), stop);) {
    const ControlState state = storage_.control().state();
    if (!standing_.view().serving() || state.lacks_pages() || state.gap_from) continue;
    if (links_.records.follows()) continue;  // Its nodes may have been filled from different backups.
    steps = state.page_count / kStepPages + 1;
    if (now() >= next_recheck) {
      next_recheck = now() + std::min(interval, kLongestGap);
      std::unique_lock lock(mutex_);
      const auto findings = findings_;
      lock.unlock();
      for (const auto& [first, what] : findings) (void)check({first, kStepPages}, stop);
    }
    if (now() < due) continue;
    // The clock says where to begin, so that restarts neither repeat nor skip much.
    if (!step) {
      const double phase = to_seconds(wall_now().time_since_epoch() % interval) / to_seconds(interval);
      step = static_cast<std::uint64_t>(phase * static_cast<double>(steps));
    }
    if (!check({PageId{*step % steps * kStepPages}, kStepPages}, stop)) continue;
    step = *step % steps + 1;
    due = std::max(due, now() - kLongestGap) + interval / static_cast<std::int64_t>(steps);
  }
}

Result<> PageCheck::check(PageRange range, const std::stop_token& stop) {
  const auto judge = [&]() -> Result<PageVerdict> {
    const auto instance = service_.serving.borrow();
    if (!instance) return fail(ErrorCode::kUnavailable, "it does not serve");
    return judge_own_pages(links_, instance->cache(), range, FirstWitness::kStandby,
                           EitherStop(stop, instance.recalled()).token());
  };
  act_on(TRY(judge()), stop);
  return {};
}

void PageCheck::act_on(const PageVerdict& verdict, const std::stop_token& stop) {
  {
    const std::scoped_lock lock(mutex_);
    checked_ += verdict.range.count;
    const bool known = findings_.erase(verdict.range.first) > 0;
    if (verdict.finding.empty()) return;
    if (findings_.size() < kMostFindings) findings_[verdict.range.first] = verdict.finding;
    if (!known) report_error("pages.differ", "{}", verdict.finding);
  }
  if (!verdict.may_be_fetched) return;
  const bool leads = standing_.view().state == NodeState::kPrimary;
  if (leads && !links_.records.known()->paused) return step_down_();
  const auto instance = service_.serving.borrow();
  if (!instance) return;
  if (!leads) return instance->note_damage(verdict.pages);
  // A page that is whole but differs is left alone, since writes may have built on it.
  if (instance->promoted()) {
    mend_in_place(instance->cache(), unreadable_pages(instance->cache(), verdict.range), links_,
                  verdict.suspects, EitherStop(stop, instance.recalled()).token());
  }
}

}  // namespace tideline
