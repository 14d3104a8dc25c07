#include "log/kept/record_sizes.h"

namespace tideline {

// Reservoir sampling, with a hash of the end for chance.
void RecordSample::add(Lsn end) {
  const std::uint64_t chance = end.offset() * 0x9E3779B97F4A7C15 >> 32;
  const std::uint64_t place = count_ < ends_.size() ? count_ : chance * (count_ + 1) >> 32;
  if (place < ends_.size()) ends_.at(place) = end;
  ++count_;
}

std::optional<std::uint64_t> RecordSizes::known(const RecordFile& file, std::uint64_t records) const {
  const MutexLock lock(mutex_);
  const auto found = sizes_.find(file.start);
  if (found == sizes_.end()) return std::nullopt;
  const Size size = found->second;
  if (size.pack != file.pack || records < size.records - size.records / 32) return std::nullopt;
  return size.bytes;
}

Result<std::uint64_t> RecordSizes::measure(KeptLog& kept, const RecordFile& file,
                                           const RecordSample& sample) {
  std::uint64_t sampled = sample.ends().size() * kMostValueRecordBytes;
  TRY(kept.read(sample.ends(), Urgency::kBulk, [&](std::size_t, const Record& record) {
    sampled -= kMostValueRecordBytes - record.end.bytes_since(record.start);
  }));
  const std::uint64_t bytes = sampled * sample.count() / sample.ends().size();
  note(file, sample.count(), bytes);
  return bytes;
}

void RecordSizes::note(const RecordFile& file, std::uint64_t records, std::uint64_t bytes) {
  forget(file);
  const MutexLock lock(mutex_);
  sizes_[file.start] = {file.pack, records, bytes};
}

void RecordSizes::forget(const RecordFile& file) {
  const MutexLock lock(mutex_);
  sizes_.erase(sizes_.lower_bound(file.start), sizes_.lower_bound(file.end));
}

}  // namespace tideline
