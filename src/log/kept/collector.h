// Gives the space of kept files back, on a thread of its own. Internal to the log.
#pragma once

#include "log/kept/choice.h"
#include "log/kept/files.h"
#include "log/log.h"
#include "runtime/task.h"

namespace tideline {

class Collector {
 public:
  Collector(KeptLog& kept, Bin& bin, const LogOptions& options);

 private:
  using Extent = Segments::Extent;
  struct Spared {
    Extent stretch;
    Instant until;
  };

  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_due(Duration since_last) const;
  Result<> collect(const std::stop_token& stop);
  // Calls `visit` for each needed record and each of these ordered stretches that it may touch. Gives how
  // many records there are.
  template <class Visit>
  Result<std::uint64_t> census(std::span<const Extent> stretches, const std::stop_token& stop, Visit visit);
  Result<> pack_each(std::span<const Extent> chosen, bool hurried, const std::stop_token& stop);
  Result<> pack(Extent stretch, std::vector<Lsn> ends, const Path& unfinished, const std::stop_token& stop);
  // Gives its size, or nothing if one of the records needs a file that is missing.
  Result<std::optional<std::uint64_t>> write_pack(const RecordFile& pack, std::span<const Lsn> ends,
                                                  const Path& unfinished, const std::stop_token& stop);
  void spare(Extent stretch);
  [[nodiscard]] bool is_spared(const RecordFile& file);
  [[nodiscard]] Result<ReservedDisk> disk() const;

  KeptLog& kept_;
  KeptFiles& files_;
  Bin& bin_;
  const LogOptions options_;
  Duration census_time_;
  Mutex mutex_;
  std::vector<Spared> spared_ GUARDED_BY(mutex_);
  Task thread_;
};

}  // namespace tideline
