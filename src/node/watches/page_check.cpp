#include "node/watches/page_check.h"

#include <list>

#include "base/logging.h"
#include "node/duties/mending.h"
#include "repair/damaged_pages.h"
#include "repair/page_comparison.h"
#include "runtime/either_stop.h"

namespace tideline {
namespace {

constexpr std::uint64_t kStepPages = 1024;
constexpr std::size_t kMostFindings = 16;
constexpr Duration kLongestGap = 1min;
constexpr Duration kSuspectGap = 2s;

// The primary first, since it wins a tie. A member that does not serve is left out.
Result<PageComparison> compare_with(Links& links, std::size_t most_peers, PageRange range,
                                    std::size_t& compared, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  std::vector<Member> ring = record.members;
  const auto self = std::ranges::find(ring, links.config.name, &Member::name);
  if (self == ring.end()) return fail(ErrorCode::kUnavailable, "it is no member");
  std::ranges::rotate(ring, self);
  // A primary has better things to do.
  std::stable_partition(ring.begin() + 1, ring.end(),
                        [&](const Member& each) { return each.name != record.primary; });
  std::list<MemberPages> sources;
  std::vector<ComparedNode> nodes;
  for (const Member& member : ring) {
    if (nodes.size() > most_peers) break;
    const MemberPages& pages = sources.emplace_back(links, member, stop);
    if (member.name != links.config.name && !pages->begin(Lsn())) continue;
    nodes.insert(member.name == record.primary ? nodes.begin() : nodes.end(), {member.name, &*pages});
  }
  compared = nodes.size();
  return compare_range(nodes, range);
}

// The node refuses a whole range for one page.
std::vector<PageId> unreadable_pages(Service& service, PageRange range) {
  std::vector<PageId> pages;
  const auto instance = service.serving.borrow();
  for (std::uint64_t i = 0; instance && i < range.count && pages.size() <= kMostPagesMended; ++i) {
    const auto digest = instance->cache().source().digest({range.first + i, 1});
    if (!digest && digest.error().code == ErrorCode::kCorrupt) pages.push_back(range.first + i);
  }
  return pages;
}

}  // namespace

PageCheck::PageCheck(Storage& storage, Standing& standing, Links& links, Service& service,
                     std::function<void()> step_down)
    : config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      service_(service),
      step_down_(std::move(step_down)),
      task_(start_task("page-check", [this](const std::stop_token& stop) { run(stop); })) {}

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

void PageCheck::run(const std::stop_token& stop) {
  const Duration interval = config_.page_check_interval;
  if (interval == 0s) return;
  std::uint64_t steps = 1;
  std::optional<std::uint64_t> step;
  Instant next_recheck;
  for (Instant due = now(); rest(std::min(interval / static_cast<std::int64_t>(steps), kLongestGap), stop);) {
    if (!standing_.view().serving() || storage_.control().state().lacks_pages()) continue;
    steps = storage_.control().state().page_count / kStepPages + 1;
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

// A page that is whole but differs is left alone, since writes may have built on it.
Result<> PageCheck::mend_as_primary(PageRange range, const std::set<std::string>& suspects,
                                    const std::stop_token& stop) {
  std::vector<PageId> pages = unreadable_pages(service_, range);
  const auto instance = service_.serving.borrow();
  if (!instance || !instance->promoted()) return {};
  mend_in_place(instance->cache(), std::move(pages), links_, suspects,
                EitherStop(stop, instance.recalled()).token());
  return {};
}

Result<> PageCheck::check(PageRange range, const std::stop_token& stop) {
  std::size_t nodes = 0;
  PageComparison comparison = TRY(compare_with(links_, 1, range, nodes, stop));
  if (comparison.difference_count > 0)
    comparison = TRY(compare_with(links_, kMaxMembers, range, nodes, stop));

  std::set<std::string> suspects;
  std::vector<PageId> pages;
  std::string finding;
  for (const auto& [name, what, page] : comparison.differences) {
    suspects.insert(name);
    if (name != config_.name) continue;
    if (finding.empty()) finding = what;
    std::ranges::copy(page ? std::vector{*page} : unreadable_pages(service_, range),
                      std::back_inserter(pages));
  }
  {
    const std::scoped_lock lock(mutex_);
    checked_ += range.count;
    const bool known = findings_.erase(range.first) > 0;
    if (finding.empty()) return {};
    if (findings_.size() < kMostFindings) findings_[range.first] = finding;
    if (!known) report_error("pages.differ", "{}", finding);
  }
  // It leaves the shard only while two sound nodes remain. One of two does so if its own checksums fail.
  const bool pair_suffices =
      links_.records.known()->members.size() == 2 &&
      std::ranges::none_of(comparison.differences, [](const auto& each) { return each.page.has_value(); });
  if (pages.empty() || nodes < suspects.size() + (pair_suffices ? 1 : 2)) return {};
  if (standing_.view().state == NodeState::kPrimary) {
    if (links_.records.known()->paused) return mend_as_primary(range, suspects, stop);
    step_down_();
  } else if (const auto instance = service_.serving.borrow()) {
    pages.resize(std::min(pages.size(), kMostPagesMended + 1));
    instance->note_damage(std::move(pages));
  }
  return {};
}

}  // namespace tideline
