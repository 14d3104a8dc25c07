#include "repair/leap.h"

#include "log/data_folder.h"
#include "pages/page.h"
#include "runtime/fault.h"
#include "runtime/holes.h"

namespace tideline {
namespace {

// Less is fetched and replayed in a few tenths of a second, and the node stays whole.
constexpr std::uint64_t kLeastLeapBytes = 128 * kMiB;
constexpr std::uint64_t kLeastOverruledBytes = 64 * kKiB;
// A node that kept running starts no process, and keeps its warm pages if it replays.
constexpr std::uint64_t kTimesMoreWithOpenCache = 4;

Result<std::uint64_t> occupied_by_pages(const Control& control) {
  const Path folder = control.data_dir() / data_folder::kPages;
  std::uint64_t bytes = 0;
  for (const std::string& name : TRY(list_directory(folder))) {
    if (name.ends_with(".pages")) bytes += occupied_bytes(TRY(File::open(folder / name, {})));
  }
  return bytes;
}

}  // namespace

std::optional<Lsn> leap_target(const RepairFacts& facts, Lsn members_have, Leaper leaper) {
  const PrimaryFacts& primary = facts.primary;
  const RepairPlan plan = plan_repair(facts);
  if (!primary.recorded() || (primary.starved && leaper != Leaper::kStuck) ||
      plan.pages != PagesToCopy::kNone || plan.cuts || facts.state.condition != Condition::kSound ||
      facts.state.lacks_pages() || plan.fork == Lsn())
    return std::nullopt;
  if (primary.needed_by_others < plan.fork) return std::nullopt;  // Its own log may not go yet (I12).
  // It may come to save writes, so no member may need log from it that it never had. The archive may, since
  // the node waits for that before it counts as whole. But not for one that is stuck.
  const Lsn archived = primary.archived.value_or(Lsn::max());
  const bool archive_keeps_up = members_have.bytes_since(archived) <= archived.bytes_since(plan.fork);
  const Lsn target =
      std::min(primary.saved, std::max(primary.needed_by_others, archive_keeps_up ? members_have : Lsn()));
  const bool by_size = leaper != Leaper::kStuck && fault_point("leap.by_size");
  const std::uint64_t least = (by_size ? kLeastLeapBytes : kLeastOverruledBytes) *
                              (leaper == Leaper::kRunning ? kTimesMoreWithOpenCache : 1);
  return target.bytes_since(plan.fork) >= least ? std::optional(target) : std::nullopt;
}

// Only new pages and large values take more space, and each took about as much log as it holds.
Result<> require_room_to_leap(const Control& control, Lsn target, std::uint64_t free_bytes,
                              const std::function<Result<std::uint64_t>()>& primarys_pages) {
  const ControlState state = control.state();
  const std::uint64_t skipped = target.bytes_since(state.gap_from.value_or(state.redo));
  if (skipped <= free_bytes) return {};
  const std::uint64_t all = TRY(primarys_pages()) * kPageBytes;
  const std::uint64_t needed = std::min(skipped, all - std::min(all, TRY(occupied_by_pages(control))));
  if (needed <= free_bytes) return {};
  return fail(ErrorCode::kDiskFull, "the pages may take {} MiB, and the disk lacks room", needed / kMiB);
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

}  // namespace tideline
