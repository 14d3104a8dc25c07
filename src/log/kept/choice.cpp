#include "log/kept/choice.h"

#include <algorithm>
#include <numeric>

#include "log/kept/pack.h"

namespace tideline {
namespace {

// More space means fewer moves, which matters only while the log keeps the disk busy. The curve is in
// journal/cheaper-collecting.md.
constexpr std::uint64_t kBytesForRecord = 13 * kKiB;
constexpr std::uint64_t kBytesForRecordAtPeak = 15 * kKiB;
// Rather than make commits wait. This halves the copying. See journal/spare-time.md.
constexpr std::uint64_t kMostBytesForRecordAtPeak = 18 * kKiB;
constexpr std::uint64_t kCalmBytesPerSecond = 16 * kMiB;
constexpr std::uint64_t kPeakBytesPerSecond = 64 * kMiB;
// Past this, freeing a file copies at most a seventh of it, which a node that catches up can afford.
constexpr std::uint64_t kBytesForRecordWhileCatchingUp = 64 * kKiB;
constexpr std::uint64_t kMostChosenRecords = 1 << 22;  // Their ends take 32 MiB.
constexpr double kAboutAsRipe = 1.3;

std::uint64_t bytes_for_record(std::uint64_t log_bytes_per_second, std::uint64_t at_peak) {
  const std::uint64_t rate = std::clamp(log_bytes_per_second, kCalmBytesPerSecond, kPeakBytesPerSecond);
  return kBytesForRecord + (at_peak - kBytesForRecord) * (rate - kCalmBytesPerSecond) /
                               (kPeakBytesPerSecond - kCalmBytesPerSecond);
}

bool fits(FileUse use, std::uint64_t largest_records) {
  return use.records <= PackWriter::kMostRecords &&
         use.record_bytes <= largest_records * kMostValueRecordBytes;
}

std::uint64_t gain(FileUse use) {
  return use.bytes - std::min(use.bytes, PackWriter::bytes_for(use.records, use.record_bytes));
}

// The empty quarter of a loose pack looks like garbage, and its successor may be as loose.
bool is_worth_packing(FileUse use, PackRecords pack) {
  return gain(use) > use.bytes / (pack.may_be_loose ? 3 : 16);
}

// Waiting spares the copying of what dies meanwhile, and costs the room that the garbage takes.
double worth_of_waiting(FileUse use) {
  return use.heat * static_cast<double>(use.records) / static_cast<double>(gain(use) + 1);
}

std::uint64_t wanted_free_bytes(FileUse all, ReservedDisk disk) {
  return 2 * disk.reserve_bytes + all.bytes / 32;
}

std::uint64_t room_for(FileUse all, ReservedDisk disk, std::uint64_t bytes_for_each) {
  const std::uint64_t room = all.bytes + disk.free_bytes;
  return std::min(all.records * bytes_for_each, room - std::min(room, wanted_free_bytes(all, disk)));
}

}  // namespace

bool is_short_of_room(FileUse all, ReservedDisk disk) {
  return disk.free_bytes < wanted_free_bytes(all, disk);
}

std::uint64_t kept_budget(FileUse all, ReservedDisk disk, bool catching_up,
                          std::uint64_t log_bytes_per_second) {
  return room_for(all, disk,
                  catching_up ? kBytesForRecordWhileCatchingUp
                              : bytes_for_record(log_bytes_per_second, kBytesForRecordAtPeak));
}

KeptGoal KeptPace::judge(FileUse all, ReservedDisk disk, bool catching_up, std::uint64_t log_bytes_per_second,
                         std::uint64_t freed_bytes) {
  const std::uint64_t budget = kept_budget(all, disk, catching_up, log_bytes_per_second);
  const std::uint64_t most = std::max(
      budget, room_for(all, disk, bytes_for_record(log_bytes_per_second, kMostBytesForRecordAtPeak)));
  // Room that was taken once makes copying cheaper, so only enough of it is freed for the next bad spell.
  const std::uint64_t taken = all.bytes + freed_bytes;
  const std::uint64_t goal = std::clamp(taken - std::min(taken, (most - budget) / 2), budget, most);
  put_off_bytes_ = catching_up ? all.bytes : std::min(put_off_bytes_, all.bytes);
  // Nor is what a peak left. The files never shrink while the load lasts, so the margin is room too.
  const std::uint64_t at_peak = std::max(budget, room_for(all, disk, kMostBytesForRecordAtPeak));
  const std::uint64_t put_off = std::min(put_off_bytes_, kept_budget(all, disk, true));
  const std::uint64_t tolerated = std::max(at_peak + at_peak / 64, put_off + put_off / 16);
  const bool hurried = all.bytes > tolerated + slack_bytes_;
  return {.bytes = hurried ? most : goal, .most_bytes = most, .hurried = hurried};
}

std::vector<FileRun> choose_runs(std::span<const FileUse> files, std::uint64_t wanted_bytes,
                                 PackRecords pack) {
  std::vector<double> patience(files.size());
  std::ranges::transform(files, patience.begin(), worth_of_waiting);
  std::vector<std::size_t> order(files.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return patience[index]; });
  std::vector<bool> taken(files.size());
  const auto may_begin = [&](std::size_t index) {
    return !taken[index] && is_worth_packing(files[index], pack) && fits(files[index], pack.most);
  };
  std::vector<FileRun> runs;
  std::uint64_t freed = 0;
  std::uint64_t records = 0;
  const auto wants_more = [&] { return freed < wanted_bytes && records < kMostChosenRecords; };
  for (const std::size_t seed : order) {
    if (!wants_more()) break;
    // A neighbour that is about as ripe would be next anyway. A small one joins so that files stay few.
    const auto is_ripe = [&](std::size_t index) { return patience[index] <= patience[seed] * kAboutAsRipe; };
    const auto join = [&](FileUse& use, std::size_t index) {
      const FileUse joined{use.bytes + files[index].bytes, use.records + files[index].records,
                           use.record_bytes + files[index].record_bytes};
      if (taken[index] || !fits(joined, pack.usual) || !is_worth_packing(joined, pack)) return false;
      if (!is_ripe(index) && files[index].records > files[seed].records / 4) return false;
      taken[index] = true;
      use = joined;
      return true;
    };
    if (!may_begin(seed)) continue;
    // From the oldest of those on. Runs around single files would leave scraps between them, whose packs are
    // too small to fill a file that is reused.
    std::size_t first = seed;
    while (first > 0 && may_begin(first - 1) && is_ripe(first - 1)) --first;
    for (; first <= seed && wants_more(); first = runs.back().end) {
      FileUse use = files[first];
      taken[first] = true;
      FileRun run{first, first + 1};
      while (run.first > 0 && join(use, run.first - 1)) --run.first;
      while (run.end < files.size() && join(use, run.end)) ++run.end;
      runs.push_back(run);
      freed += gain(use);
      records += use.records;
    }
  }
  return runs;
}

}  // namespace tideline
