// Gives the space of kept files back, on a thread of its own. Internal to the log.
#pragma once

#include "log/kept/choice.h"
#include "log/kept/files.h"
#include "log/kept/heat.h"
#include "log/kept/record_sizes.h"
#include "log/log.h"
#include "runtime/task.h"

namespace tideline {

class Collector {
 public:
  // How the log is written.
  struct Load {
    std::function<std::uint64_t()> bytes_per_second;  // Lately.
    std::function<std::uint64_t()> segment_bytes;
    std::function<Lsn()> flushed;
  };

  Collector(KeptLog& kept, Bin& bin, const LogOptions& options, Load load);

 private:
  using Extent = Segments::Extent;
  struct Spared {
    Extent stretch;
    Instant until;
  };
  struct Chosen {
    Extent stretch;
    std::uint64_t bytes;  // Of its files.
  };
  struct Count {
    std::uint64_t records = 0;
    std::uint64_t without_file = 0;
  };
  struct Written {
    std::uint64_t bytes = 0;
    std::uint64_t used_bytes = 0;
    std::optional<Lsn> unreadable;  // The record at which the pack was given up.
  };

  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_near_reserve() const;
  [[nodiscard]] bool is_due(Duration since_last) const;
  [[nodiscard]] std::vector<SharedRecordFile> find_lost_files() const;
  Result<> collect(const std::stop_token& stop);
  // Calls `visit` for each needed record and each of these ordered stretches that it may touch.
  template <class Visit>
  Result<Count> census(std::span<const Extent> stretches, const std::stop_token& stop, Visit visit);
  Result<std::vector<FileUse>> weigh(std::span<const SharedRecordFile> files,
                                     std::span<const RecordSample> samples);
  Result<> pack_each(std::span<const Chosen> chosen, bool hurried, const std::stop_token& stop);
  Result<> pack(Chosen chosen, std::vector<Lsn> ends, const Path& unfinished, const std::stop_token& stop);
  Result<Written> write_pack(const RecordFile& pack, std::uint64_t replaced_bytes, std::span<const Lsn> ends,
                             const Path& unfinished, const std::stop_token& stop);
  void spare(Lsn unreadable, Extent run);
  [[nodiscard]] bool is_spared(const RecordFile& file);
  [[nodiscard]] Result<ReservedDisk> disk() const;

  KeptLog& kept_;
  KeptFiles& files_;
  Bin& bin_;
  const LogOptions options_;
  const Load load_;
  Duration census_time_;
  KeptPace pace_{2 * options_.largest_segment_bytes};
  RecordSizes sizes_;
  FileHeat heat_;
  bool is_short_ = false;  // Of room, in this round.
  // With the log there, the files would take their most. Each record that is copied moves it on.
  std::atomic<std::uint64_t> due_at_offset_ = 0;
  std::vector<SharedRecordFile> lost_files_;
  Mutex mutex_;
  std::vector<Spared> spared_ GUARDED_BY(mutex_);
  Task thread_;
};

}  // namespace tideline
