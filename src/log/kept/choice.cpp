#include "log/kept/choice.h"

#include <algorithm>
#include <numeric>

#include "log/kept/pack.h"

namespace tideline {
namespace {

// More space means fewer moves; journal/collecting-kept-log.md has the curve.
constexpr std::uint64_t kBytesForRecord = 13 * kKiB;
// Past this, freeing a file copies at most a seventh of it, which a node that catches up can afford.
constexpr std::uint64_t kBytesForRecordWhileCatchingUp = 64 * kKiB;
constexpr std::uint64_t kMostChosenRecords = 1 << 22;  // Their ends take 32 MiB.

double density(FileUse use) { return static_cast<double>(use.records) / static_cast<double>(use.bytes + 1); }

bool fits(FileUse use, std::uint64_t largest_records) {
  return use.records <= PackWriter::kMostRecords &&
         use.record_bytes <= largest_records * kMostValueRecordBytes;
}

std::uint64_t gain(FileUse use) {
  return use.bytes - std::min(use.bytes, PackWriter::bytes_for(use.records, use.record_bytes));
}

std::uint64_t wanted_free_bytes(FileUse all, ReservedDisk disk) {
  return 2 * disk.reserve_bytes + all.bytes / 32;
}

}  // namespace

bool is_short_of_room(FileUse all, ReservedDisk disk) {
  return disk.free_bytes < wanted_free_bytes(all, disk);
}

std::uint64_t kept_budget(FileUse all, ReservedDisk disk, bool catching_up) {
  const std::uint64_t room = all.bytes + disk.free_bytes;
  return std::min(all.records * (catching_up ? kBytesForRecordWhileCatchingUp : kBytesForRecord),
                  room - std::min(room, wanted_free_bytes(all, disk)));
}

KeptGoal KeptPace::judge(FileUse all, ReservedDisk disk, bool catching_up) {
  put_off_bytes_ = catching_up ? all.bytes : std::min(put_off_bytes_, all.bytes);
  const std::uint64_t budget = kept_budget(all, disk, catching_up);
  const std::uint64_t tolerated = std::clamp(put_off_bytes_, budget, kept_budget(all, disk, true));
  return {.bytes = budget, .hurried = all.bytes > tolerated + tolerated / 16 + slack_bytes_};
}

std::vector<FileRun> choose_runs(std::span<const FileUse> files, std::uint64_t wanted_bytes,
                                 PackRecords pack) {
  std::vector<std::size_t> order(files.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return density(files[index]); });
  std::vector<bool> taken(files.size());
  std::vector<FileRun> runs;
  std::uint64_t freed = 0;
  std::uint64_t records = 0;
  for (const std::size_t seed : order) {
    if (freed >= wanted_bytes || records >= kMostChosenRecords) break;
    FileUse use = files[seed];
    if (taken[seed] || gain(use) <= use.bytes / 16 || !fits(use, pack.most)) continue;
    taken[seed] = true;
    // A neighbour that is about as empty would be next anyway. A small one joins so that files stay few.
    const auto take = [&](std::size_t index) {
      const FileUse joined{use.bytes + files[index].bytes, use.records + files[index].records,
                           use.record_bytes + files[index].record_bytes};
      if (taken[index] || !fits(joined, pack.usual) || gain(joined) <= joined.bytes / 16) return false;
      if (density(files[index]) > density(files[seed]) * 1.15 &&
          files[index].records > files[seed].records / 4)
        return false;
      taken[index] = true;
      use = joined;
      return true;
    };
    FileRun run{seed, seed + 1};
    while (run.first > 0 && take(run.first - 1)) --run.first;
    while (run.end < files.size() && take(run.end)) ++run.end;
    runs.push_back(run);
    freed += gain(use);
    records += use.records;
  }
  return runs;
}

}  // namespace tideline
