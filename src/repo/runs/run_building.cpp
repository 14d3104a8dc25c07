#include "repo/runs/run_building.h"

#include "runtime/task_local.h"

namespace tideline::repo {
namespace {

constexpr std::uint64_t kZoneBytes = 11 * kMiB;
constexpr std::size_t kZonesAtOnce = 3;  // They mostly wait for S3.
constexpr std::size_t kRequestsForZone = 8;
constexpr std::uint64_t kDirectoryMemoryBytes = 32 * kMiB;

}  // namespace

Result<Bytes> changes_in_archive(ChunkFinder& archive, Stretch stretch, std::size_t threads,
                                 const std::stop_token& stop, Leftover* leftover) {
  std::vector<Chunk> chunks;
  for (Lsn next = stretch.from; next < stretch.to; next = chunks.back().usable_end)
    chunks.push_back(TRY(archive.covering(next, stop)));
  std::vector<Bytes> lists(chunks.size());
  const Result<> read = parallel_for("read-log", threads, chunks.size(), [&](std::size_t i) -> Result<> {
    if (leftover != nullptr) leftover->wait_to_send(chunks[i].usable_end.bytes_since(chunks[i].start), stop);
    auto& [records, scratch] = task_local<ObjectBuffers>();
    TRY(load_chunk(archive.repository(), chunks[i], archive.history(), records, scratch, stop));
    const Lsn from = i == 0 ? stretch.from : chunks[i - 1].usable_end;
    lists[i] = TRY(list_changes(records.view(), chunks[i].start, {from, stretch.to}));
    return {};
  });
  TRY(archive.heed(read));
  return merge_changes(std::move(lists));
}

Result<> merge_runs(const Runs& runs, Run& into, const std::stop_token& stop, Leftover* leftover) {
  const std::vector<PageRange> zones = zones_of(runs, page_count_of(runs), kZoneBytes);
  std::vector<Run> shares(zones.size(), into);
  FetchCache cache(kDirectoryMemoryBytes);
  TRY(parallel_for("merge-runs", kZonesAtOnce, zones.size(), [&](std::size_t i) -> Result<> {
    const Bytes list = TRY(read_changes(runs, {&zones[i], 1}, cache, stop, nullptr, kRequestsForZone));
    if (leftover != nullptr) leftover->wait_to_send(list.size(), stop);
    return shares[i].append(list, stop);
  }));
  for (const Run& share : shares) {
    into.parts.insert(into.parts.end(), share.parts.begin(), share.parts.end());
    into.marks.insert(into.marks.end(), share.marks.begin(), share.marks.end());
  }
  return {};
}

}  // namespace tideline::repo
