#include "repair/leap.h"

#include "pages/edit.h"
#include "repair/log_excerpt.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Less is fetched and replayed in a few tenths of a second, and the node stays whole.
constexpr std::uint64_t kLeastLeapBytes = 128 * kMiB;
constexpr std::uint64_t kLeastOverruledBytes = 64 * kKiB;
// What scattered pages are taken to be copied at, beside the live log.
constexpr double kCopiedBytesPerSecond = 400.0 * kMiB;
constexpr std::uint64_t kSampleBytes = 2 * kMiB;
constexpr std::uint64_t kUsualLogForEachPage = 2 * kKiB;

}  // namespace

std::optional<Lsn> leap_target(const RepairFacts& facts, Lsn members_have) {
  const PrimaryFacts& primary = facts.primary;
  const RepairPlan plan = plan_repair(facts);
  if (!primary.recorded() || primary.starved || plan.pages != PagesToCopy::kNone || plan.cuts ||
      facts.state.condition != Condition::kSound || facts.state.lacks_pages() || plan.fork == Lsn())
    return std::nullopt;
  if (primary.needed_by_others < plan.fork) return std::nullopt;  // Its own log may not go yet (I12).
  // It may come to save writes, so no member may need log from it that it never had. The archive may, since
  // the node waits for that before it counts as whole. But not for one that is stuck.
  const Lsn archived = primary.archived.value_or(Lsn::max());
  const bool archive_keeps_up = members_have.bytes_since(archived) <= archived.bytes_since(plan.fork);
  const Lsn target =
      std::min(primary.saved, std::max(primary.needed_by_others, archive_keeps_up ? members_have : Lsn()));
  const std::uint64_t least = fault_point("leap.by_size") ? kLeastLeapBytes : kLeastOverruledBytes;
  return target.bytes_since(plan.fork) >= least ? std::optional(target) : std::nullopt;
}

Result<> weigh_leap(const LeapFacts& facts, Lsn target) {
  const ControlState& state = facts.repair.state;
  const std::uint64_t skipped = target.bytes_since(state.gap_from.value_or(state.redo));
  // New pages take about as much log as they hold.
  const std::uint64_t most = state.page_count * kPageBytes + skipped;
  const std::uint64_t to_copy =
      std::min(most, skipped / std::max<std::uint64_t>(facts.log_for_each_page, 1) * kPageBytes);
  if (static_cast<double>(to_copy) > kCopiedBytesPerSecond * to_seconds(facts.deadline)) {
    return fail(ErrorCode::kTimeout, "up to {} MiB of pages would not be copied within rejoin_deadline",
                to_copy / kMiB);
  }
  // Only new pages and large values take more space, and the records of the values that they replace then go.
  if (const std::uint64_t needed = std::min(to_copy, skipped); needed > facts.free_bytes)
    return fail(ErrorCode::kDiskFull, "the pages may take {} MiB, and the disk lacks room", needed / kMiB);
  return {};
}

Result<> leap(DataFolder& folder, Lsn target) {
  return folder.reshaping([&]() -> Result<> {
    folder.discarded_rows.outlast_restart();
    TRY(fault_point("leap.before_mark"));
    TRY(folder.control().update([&](ControlState& state) {
      state.gap_from = std::min(state.gap_from.value_or(state.redo), state.redo);
      // With this, an election knows what the new log lacks.
      state.consistency_point = std::max(state.consistency_point, target);
    }));
    TRY(fault_point("leap.before_restart"));
    return folder.log().restart_at(target, folder.log().history());
  });
}

std::uint64_t sample_log_for_each_page(Log& log) {
  const Retention::Hold hold = log.retention().hold_all("weighing a leap");
  const Lsn end = log.flushed().get();
  Bytes raw(std::min(kSampleBytes, end.bytes_since(hold.position())), '\0');
  const Lsn start(end.offset() - raw.size());
  if (raw.size() < kSampleBytes || !log.read_raw(start, raw)) return kUsualLogForEachPage;
  std::vector<PageId> pages;
  const LogExcerpt excerpt = LogExcerpt::within(raw, start, log.history());
  for (RecordCursor cursor = excerpt.cursor(); const auto record = cursor.next();)
    (void)for_each_edit(record->edits, [&](const Edit& edit) { pages.push_back(edit.page); });
  sort_and_deduplicate(pages);
  return pages.empty() ? kUsualLogForEachPage : raw.size() / pages.size();
}

}  // namespace tideline
