#include "node/duties/page_vetting.h"

#include "base/logging.h"
#include "log/pages_vetted.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::uint64_t kStepPages = 1024;
constexpr std::size_t kStepsAtOnce = 4;
constexpr Duration kNoteGap = 10s;

}  // namespace

bool needs_vetting(const Storage& storage) {
  return pages_vetted(storage.control().data_dir()) != kAllPages && !storage.control().state().lacks_pages();
}

// The recorded primary's pages are what clients have seen, and what the others are compared with. A standby
// that nothing speaks against is no more in doubt than that, unless it may have missed a rollback.
Result<> require_pages_fit_to_lead(const Storage& storage, const ShardRecord& record, const std::string& self,
                                   Mandate mandate) {
  if (self == record.primary || mandate == Mandate::kAcceptDataLoss || !needs_vetting(storage)) return {};
  if (next_pages_differ(storage.control().data_dir())) {
    return fail(ErrorCode::kUnavailable,
                "{} may lack saved writes, since its pages differed from the primary's. Start {}, or let "
                "another node lead; if none can, run `tideline failover --accept-data-loss`",
                self, record.primary);
  }
  if (mandate != Mandate::kNone || record.last_rollback() == 0) return {};
  return fail(ErrorCode::kUnavailable,
              "waiting for another node to lead, since its pages have not been compared after the upgrade. "
              "If it missed no rollback by 0.5.0, run `tideline failover --to {}`",
              self);
}

Result<std::optional<PageVerdict>> vet_pages(Links& links, Instance& instance,
                                             const std::function<void(int percent)>& on_progress,
                                             const std::stop_token& stop) {
  const Path& folder = links.config.data_dir;
  const std::uint64_t count = TRY(instance.cache().source().begin(Lsn())).page_count;
  Instant noted_at = now();
  for (std::uint64_t done = pages_vetted(folder); done < count; done += kStepsAtOnce * kStepPages) {
    on_progress(static_cast<int>(100 * done / count));
    TRY(fault_point("vetting.step"));
    std::array<PageVerdict, kStepsAtOnce> verdicts;
    const std::size_t steps = std::min(kStepsAtOnce, (count - done - 1) / kStepPages + 1);
    TRY(parallel_for("page-vetting", steps, steps, [&](std::size_t step) -> Result<> {
      const PageRange range{PageId{done + step * kStepPages}, kStepPages};
      verdicts.at(step) = TRY(judge_own_pages(links, instance.cache(), range, FirstWitness::kPrimary, stop));
      if (verdicts.at(step).nodes > 1 || links.records.known()->members.size() == 1) return {};
      return fail(ErrorCode::kUnavailable, "no other node offers its pages");
    }));
    const auto wrong =
        std::ranges::find_if(verdicts, [](const PageVerdict& each) { return !each.finding.empty(); });
    if (wrong != verdicts.end() || now() > noted_at + kNoteGap) {
      (void)note_pages_vetted(folder, done, wrong != verdicts.end());
      noted_at = now();
    }
    if (wrong != verdicts.end()) return std::move(*wrong);
  }
  // An edit by 0.5.0 has no second checksum, so a stale block could pass for a torn write until its page is
  // written. A node that cannot write now serves all the same, and does this again later.
  if (instance.cache().checkpoint({}, stop) && note_pages_vetted(folder))
    report_info("pages.vetted", "all {} pages that an earlier release left are checked", count);
  return std::nullopt;
}

}  // namespace tideline
