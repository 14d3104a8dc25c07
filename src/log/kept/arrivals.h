// Keeps records from before this node's log while its cache is open, so that pages may come to rest on them.
#pragma once

#include "log/kept/pack.h"

namespace tideline {

// Neighbouring records that one file holds, or that will be one pack.
struct RecordLot {
  std::size_t first = 0;  // Among those that were divided.
  std::size_t count = 0;
  Segments::Extent stretch;
  SharedRecordFile here;  // If this node has a file for those positions. Then no pack may take them.
};

// `ends` are in order. Those that can be in no kept file are left out.
[[nodiscard]] Result<std::vector<RecordLot>> divide_into_lots(KeptFiles& files, std::span<const Lsn> ends,
                                                              Lsn log_start);

// One lot's way into the kept files.
class Arrival {
 public:
  static constexpr std::size_t kLanes = KeptFiles::kArrivingPacks.size();

  // Those that run at once need a lane each.
  Arrival(KeptFiles& files, RecordLot lot, std::size_t lane);
  Arrival(const Arrival&) = delete;
  Arrival& operator=(const Arrival&) = delete;
  ~Arrival();

  // Verified ones. In order, unless the lot is here. False for one that nothing may rest on.
  [[nodiscard]] Result<bool> add(const Record& record);
  // Calls `adopt` once the records are durable, and while no collection runs: a census that missed their
  // pages would have them deleted. It is not called if a collection has taken the lot's positions meanwhile.
  [[nodiscard]] Result<> settle(const std::function<Result<>()>& adopt, const std::stop_token& stop);

 private:
  [[nodiscard]] bool is_undisturbed() const;

  KeptFiles& files_;
  const RecordLot lot_;
  const Path unfinished_;
  RecordFile pack_;
  std::optional<PackWriter> writer_;  // Until the pack has its name.
};

}  // namespace tideline
