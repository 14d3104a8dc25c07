// Fetches large values from the records that runs point to.
#pragma once

#include "repo/archive/chunk_finder.h"
#include "repo/runs/page_change.h"
#include "repo/store/fetch_cache.h"

namespace tideline::repo {

// Sixteen bytes, since a fill holds one for each value that is newer than the backup.
struct LoggedValue {
  Lsn record_end;
  std::uint32_t record_bytes;
  std::uint32_t page;

  static LoggedValue of(PageId page, RecordPlace record) {
    return {record.end, record.bytes, static_cast<std::uint32_t>(number_of(page))};
  }
  [[nodiscard]] Lsn record_start() const { return RecordPlace{record_end, record_bytes}.start(); }
};

// Thread-safe.
class LoggedValues {
 public:
  // Values in one chunk.
  struct Batch {
    Chunk chunk;
    std::span<const LoggedValue> values;
  };

  LoggedValues(ChunkFinder& archive, FetchCache& cache) : archive_(archive), cache_(cache) {}

  // Calls `visit` on that many threads.
  [[nodiscard]] Result<> in_batches(std::vector<LoggedValue> values, std::size_t threads,
                                    const std::function<Result<>(const Batch&)>& visit,
                                    const std::stop_token& stop) const;
  // Leaves each page as its record did, in the place that `place_of` gives.
  [[nodiscard]] Result<> read(const Batch& batch, const std::function<char*(PageId)>& place_of,
                              const std::stop_token& stop) const;

 private:
  ChunkFinder& archive_;
  FetchCache& cache_;
};

}  // namespace tideline::repo
