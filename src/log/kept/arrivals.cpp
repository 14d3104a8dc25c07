#include "log/kept/arrivals.h"

#include <algorithm>

#include "runtime/fault.h"

namespace tideline {

Result<std::vector<RecordLot>> divide_into_lots(KeptFiles& files, std::span<const Lsn> ends, Lsn log_start) {
  TRY(files.load());
  // Those of all lanes must fit into a small part of the disk's reserve.
  const std::size_t most =
      std::clamp(TRY(disk_space(files.folder())).total_bytes / 64 / Arrival::kLanes, 128 * kKiB, 32 * kMiB) /
      kMostValueRecordBytes;
  std::vector<RecordLot> lots;
  const auto divide = [&](Segments::Extent within, const SharedRecordFile& here) {
    const auto last = std::ranges::upper_bound(ends, within.end);
    for (auto next = std::ranges::upper_bound(ends, within.start); next < last;) {
      const std::span<const Lsn> some(next, std::min<std::size_t>(most, last - next));
      const Lsn start = std::max(within.start, Lsn(some.front().bytes_since(Lsn(kMostValueRecordBytes))));
      lots.push_back(
          {static_cast<std::size_t>(next - ends.begin()), some.size(), {start, some.back()}, here});
      within.start = some.back();
      next += std::ssize(some);
    }
  };
  for (const SharedRecordFile& file : files.list_kept()) divide({file->start, file->end}, file);
  for (const Segments::Extent gap : files.gaps_before_log(log_start)) divide(gap, nullptr);
  return lots;
}

Arrival::Arrival(KeptFiles& files, RecordLot lot, std::size_t lane)
    : files_(files), lot_(std::move(lot)), unfinished_(files.folder() / KeptFiles::kArrivingPacks.at(lane)) {}

Arrival::~Arrival() {
  if (writer_) (void)remove_file(unfinished_);
}

Result<bool> Arrival::add(const Record& record) {
  // The start of a record may lie in a file that goes meanwhile.
  if (lot_.here) return lot_.here->is_pack() || record.start >= lot_.here->start;
  if (!writer_) {
    pack_ = {lot_.stretch.start, lot_.stretch.end, files_.next_pack_number()};
    writer_.emplace(
        TRY(File::open(unfinished_, {.create = true, .urgency = Urgency::kCatchingUp, .direct = true})),
        pack_.pack, lot_.count);
  }
  TRY(writer_->add(record.end, stored_bytes(record)));
  return true;
}

bool Arrival::is_undisturbed() const {
  if (lot_.here) return files_.ending_at(lot_.stretch.end) == lot_.here;
  return std::ranges::any_of(files_.gaps_before_log(Lsn::max()), [this](Segments::Extent gap) {
    return gap.start <= lot_.stretch.start && lot_.stretch.end <= gap.end;
  });
}

Result<> Arrival::settle(const std::function<Result<>()>& adopt, const std::stop_token& stop) {
  if (writer_) pack_.bytes = TRY(writer_->finish());
  TRY(fault_point("gap.pack_written"));
  std::unique_lock packing(files_.packing_mutex(), std::defer_lock);
  // A collection may take long, and a mutex would not hear the stop.
  while (!packing.try_lock()) {
    if (!sleep_for(1ms, stop)) return fail(ErrorCode::kStopped, "keeping records was stopped");
  }
  if (!is_undisturbed()) return {};
  if (writer_) {
    Bin unused(files_.folder());
    TRY(files_.install(pack_, unfinished_, unused));
    writer_.reset();
  }
  TRY(fault_point("gap.pack_installed"));
  return adopt();
}

}  // namespace tideline
